package compatibility

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/devnet"
	"github.com/wickerline/wickerline/internal/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/home"
)

var generatedName = flag.String("generate", "", "write new fixtures to testdata/`NAME`, which must not exist")

func TestGenerateFixtures(t *testing.T) {
	if *generatedName == "" {
		t.Skip("runs only with -generate NAME")
	}
	directory := generateFixtures(t)
	checkFixtures(t, directory)
	if !t.Failed() {
		require.NoError(t, os.CopyFS(filepath.Join("testdata", *generatedName), os.DirFS(directory)))
	}
}

// generateFixtures returns a directory with the files of firm-000, without any private key. The data
// directory has a checkpoint, sealed block and ID segments, and an epoch change.
func generateFixtures(t *testing.T) string {
	parameters := chain.GetDefaultParameters()
	parameters.MinBlockIntervalMs, parameters.IDRetentionMs = 250, 32_000
	network := devnettest.Start(t, devnet.Options{Parameters: parameters, ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 10"}})
	directory, validator := t.TempDir(), network.Validators[0]
	runCommand := func(arguments ...string) {
		t.Helper()
		_, err := devnettest.RunCommand(t, arguments...)
		require.NoError(t, err, arguments)
	}
	runAsFirm := func(arguments ...string) {
		t.Helper()
		runCommand(append(arguments, "--profile", validator.GetProfilePath(), "--endpoint", validator.APIAddress)...)
	}

	runAsFirm("account", "open", "firm-000/savings", "EUR")
	runCommand("account", "issue", "firm-000/savings", "500.00", "EUR", "--profile", network.GetIssuerProfilePath())
	runAsFirm("cancel", cancelledID)
	changePath := filepath.Join(t.TempDir(), "change.json")
	runCommand("governance", "propose", "--genesis", network.GetGenesisPath(), "--output", changePath, "set_stake", "firm-003", "2")
	for _, member := range network.Members {
		runCommand("governance", "sign", changePath, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath))
	}
	runAsFirm("governance", "submit", changePath)
	// An ID segment is sealed after a sixteenth of the retention period, which is 8 block intervals.
	for range fillerCount {
		runAsFirm("transfer", "firm-000/JPY", "firm-002/JPY", "1", "JPY")
	}
	runAsFirm("transfer", "firm-000/savings", "firm-001/EUR", "12.50", "EUR", "--id", settledID, "--memo", "Rechnung Nr. 17, Köln", "--receipt", filepath.Join(directory, receiptFileName))
	runCommand("snapshot", "export", "--home", validator.Directory, filepath.Join(directory, snapshotFileName))
	require.NoError(t, network.KillAll())

	require.NoError(t, os.CopyFS(filepath.Join(directory, dataDirectoryName), os.DirFS(filepath.Join(validator.Directory, dataDirectoryName))))
	for _, path := range []string{network.GetGenesisPath(), filepath.Join(validator.Directory, home.ConfigFileName)} {
		require.NoError(t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	return directory
}
