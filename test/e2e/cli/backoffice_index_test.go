package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/cli/backoffice"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestBackupOfTheIndexAnswersAndProvesWithoutAValidator(t *testing.T) {
	t.Parallel()
	network, directory := devnettest.Start(t, devnet.Options{}), t.TempDir()
	payer, payee := network.Members[0].GetProfilePath(), network.Members[1].GetProfilePath()
	requireOutcome(t, "settled", 0, payer, "transfer", "firm-000/EUR", "firm-001/EUR", "12.50", "EUR", "--id", "rent")
	end := time.Now().Format(time.RFC3339Nano)
	requireOutcome(t, "settled", 0, payer, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR")
	requireCommand(t, "index", "--profile", payee)
	expected := requireCommand(t, "statement", "firm-001/EUR", "--to", end, "--profile", payee)
	require.Regexp(t, `\ncredit,.*,12.50,1000012.50,.*\nclosing,`, expected)
	require.NoError(t, network.StopAll())

	backupPath := filepath.Join(directory, "backup.index")
	requireCommand(t, "index", "--backup", backupPath, "--profile", payee)
	require.NoError(t, os.Chmod(backupPath, 0o400))
	runOnBackup := func(arguments ...string) (string, error) {
		return devnettest.RunCommand(t,
			append(arguments, "--index", backupPath, "--profile", payee, "--timeout", "1s")...)
	}
	statement, err := runOnBackup("statement", "firm-001/EUR", "--to", end)
	require.NoError(t, err)
	require.Equal(t, expected, statement)
	positions, err := runOnBackup("positions", "--to", end)
	require.NoError(t, err)
	require.Contains(t, positions, "\nfirm-000,EUR,1,12.50,0,0.00,12.50\n")
	_, err = runOnBackup("statement", "firm-001/EUR")
	require.ErrorContains(t, err, "pass --offline")

	output, err := runOnBackup("history", "firm-001/EUR", "--offline", "--receipts")
	require.NoError(t, err)
	var page backoffice.HistoryPage
	require.NoError(t, json.Unmarshal([]byte(output), &page))
	require.Len(t, page.Entries, 2)
	receiptPath := filepath.Join(directory, "receipt.json")
	require.NoError(t, os.WriteFile(receiptPath, page.Entries[1].Receipt, 0o600))
	require.Contains(t, requireCommand(t, "receipt", "verify", receiptPath, "--profile", payee), "rent")

	data, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	backupPath += ".truncated"
	require.NoError(t, os.WriteFile(backupPath, data[:2*4096], 0o600))
	_, err = runOnBackup("index", "--verify")
	require.ErrorContains(t, err, "the index is damaged")
}
