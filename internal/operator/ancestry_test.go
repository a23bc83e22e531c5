package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

func TestSavedReceiptIsConfirmedAfterItsSignersHaveLostTheirShare(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	profile, directory := c.Members[0].GetProfilePath(), t.TempDir()
	savedPath, confirmedPath := filepath.Join(directory, "saved.json"), filepath.Join(directory, "confirmed.json")
	runCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1.00", "EUR", "--receipt", savedPath, "--profile", profile)
	c.applySoleQuorum(c.signByAll(c.proposeChange(governance.SetStake, "firm-001", "1000000")))
	var changeHeight uint64
	c.waitForReport(c.Validators[1], "in the next epoch", func(r *monitor.Report) bool {
		if changeHeight == 0 {
			changeHeight = r.Height
		}
		return r.Height > changeHeight+uint64(c.Genesis.PipelineDepth)+1
	})

	confirmed := runCommand(t, "receipt", "confirm", savedPath, "--profile", profile)
	require.Contains(t, confirmed, `"receipt": "Ag`, "the first byte of the receipt must be 2")
	require.NoError(t, os.WriteFile(confirmedPath, []byte(confirmed), 0o600))
	expected := runCommand(t, "receipt", "verify", savedPath, "--profile", profile)
	require.Contains(t, expected, "settled")
	c.applyToEach((*devnet.Validator).Stop, c.Validators...)
	require.Equal(t, expected, runCommand(t, "receipt", "verify", confirmedPath, "--profile", profile))
}
