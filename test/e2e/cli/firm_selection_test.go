package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestUnknownFirmIsAnErrorAndGetsNoIndex(t *testing.T) {
	t.Parallel()
	profile := devnettest.Start(t, devnet.Options{ValidatorCount: 1}).Members[0].GetProfilePath()
	for firm, expected := range map[string]string{"*": "must have 1 to 32", "firm-00": `unknown firm "firm-00"`} {
		requireCommandError(t, expected, profile, "positions", "--firm", firm)
		requireCommandError(t, expected, profile, "watch", "--firm", firm)
		require.NoFileExists(t, filepath.Join(filepath.Dir(profile), firm+firmindex.Extension))
	}
}
