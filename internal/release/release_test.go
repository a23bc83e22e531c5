package release

import (
	"encoding/json"
	"os"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSourceBuildNamesItsReleaseAndItsCommit(t *testing.T) {
	require.Equal(t, nextVersion+"-dev", GetVersion())
	require.Equal(t, nextVersion+"-dev+0123456789ab.modified", formatSourceVersion([]debug.BuildSetting{
		{Key: "vcs.revision", Value: "0123456789abcdef"}, {Key: "vcs.modified", Value: "true"},
	}))
}

func TestTypeScriptClientHasTheVersionOfTheRelease(t *testing.T) {
	for _, name := range []string{"package.json", "package-lock.json"} {
		data, err := os.ReadFile("../../clients/typescript/" + name)
		require.NoError(t, err)
		var manifest struct{ Version string }
		require.NoError(t, json.Unmarshal(data, &manifest))
		require.Equal(t, nextVersion, manifest.Version, "run `npm version %s` beside %s", nextVersion, name)
	}
}
