// Package release identifies the build of the running program.
package release

import "runtime/debug"

// stampedVersion is set by the linker in scripts/build-release.
var stampedVersion string

// GetVersion returns the version of a release build. For any other build it returns the module version that
// the Go toolchain recorded, which names the commit.
func GetVersion() string {
	if info, found := debug.ReadBuildInfo(); found && stampedVersion == "" {
		return info.Main.Version
	}
	return stampedVersion
}
