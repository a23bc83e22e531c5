package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestCommandsWorkWhileEveryEndpointOfTheProfileIsDown(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	own, path := network.Validators[0], filepath.Join(t.TempDir(), "client.toml")
	profile, err := client.ReadProfile(own.GetProfilePath())
	require.NoError(t, err)
	profile.Endpoints = profile.Endpoints[:1]
	require.NoError(t, client.WriteProfile(path, profile))
	transfer := func(flags ...string) error {
		arguments := []string{"transfer", "firm-000/EUR", "firm-001/EUR", "1.00", "EUR", "--profile", path}
		_, err := devnettest.RunCommand(t, append(arguments, flags...)...)
		return err
	}
	for _, fail := range []func() error{own.Pause, own.Kill} {
		require.NoError(t, fail())
		require.NoError(t, transfer(), "the addresses come from the peer ports")
		require.FileExists(t, profile.CacheFile)
		require.NoError(t, transfer(), "the addresses come from the cache")
		require.NoError(t, os.WriteFile(profile.CacheFile, []byte(`{"addresses": [{"record": "AQ=="}]}`), 0o600))
	}
	require.ErrorContains(t, transfer("--endpoint", own.APIAddress), "nothing was sent")
	output, err := devnettest.RunCommand(t, "account", "show", "firm-000/EUR", "--profile", path)
	require.NoError(t, err)
	require.Contains(t, output, "999996.00 EUR")
}
