// Package release identifies the build of the running program.
package release

import "runtime/debug"

// nextVersion is the release that this source leads to.
const nextVersion = "0.5.0"

// stampedVersion is set by the linker in scripts/build-release.
var stampedVersion string

// GetVersion returns the version of a release build. Any other build is a pre-release of nextVersion, with its commit
// if the Go toolchain recorded one, which it does not in an archive or a linked worktree.
func GetVersion() string {
	if stampedVersion != "" {
		return stampedVersion
	}
	var settings []debug.BuildSetting
	if information, found := debug.ReadBuildInfo(); found {
		settings = information.Settings
	}
	return formatSourceVersion(settings)
}

func formatSourceVersion(settings []debug.BuildSetting) string {
	const commitDigits = 12
	var commit, suffix string
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			commit = "+" + setting.Value[:min(len(setting.Value), commitDigits)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".modified"
		}
	}
	return nextVersion + "-dev" + commit + suffix
}
