package compatibility

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	rejectedChangeFileName = "rejected-change.json"
	foreignGroupID         = "trade-17"
	foreignGroupPayee      = "firm-003"
)

// generateV4Operations commits the records that protocol 4 adds: those of a group's payee and of a rejected change.
func generateV4Operations(current program, network *devnet.Network, directory string) {
	submitter := network.Members[1]
	legPaths := []string{filepath.Join(current.t.TempDir(), "leg.json"), filepath.Join(current.t.TempDir(), "leg.json")}
	for _, path := range legPaths {
		current.runAs(submitter, "transfer", "firm-001/JPY", foreignGroupPayee+"/JPY", "1", "JPY", "--prepare", path)
	}
	current.runAs(submitter, "group", legPaths[0], legPaths[1], "--id", foreignGroupID)

	path := filepath.Join(directory, rejectedChangeFileName)
	current.proposeChange(network, path, "set_stake", "absent", "1")
	current.signChange(path, network.Members...)
	output, _ := devnettest.RunProgram(current.t, current.path, "governance", "submit", path,
		"--profile", submitter.GetProfilePath())
	require.Contains(current.t, output, "invalid_change")
}

func checkV4Ledger(t *testing.T, state *ledger.Ledger) {
	require.NotEmpty(t, state.ListRecords("id-height/", "id-height0", math.MaxInt))
}

// checkV4Records continues the chain in directory with the operations that read the records of protocol 4.
func checkV4Records(t *testing.T, directory string) {
	c := continueChain(t, directory, dataDirectoryName)
	members, _ := c.GetGovernance()
	if members.Protocol.Version == chain.ProtocolV4 { // Later, a cancel concerns only the signer's own ID.
		cancel := chain.Operation{Kind: chain.KindCancel, ID: foreignGroupID, CreatedAtMs: c.timeMs}
		key := members.FindFirm(foreignGroupPayee).PaymentKeys[0]
		result := c.commitBlock(ledgertest.BuildUnsignedBatch(foreignGroupPayee, key, c.timeMs+1, cancel))[0]
		require.Equal(t, chain.OutcomeConflict, result.Outcome)
	}

	change, err := operator.ReadChange(filepath.Join(directory, rejectedChangeFileName))
	require.NoError(t, err)
	_, err = members.ApplyChange(c.chainID, change, c.GetHeight()+1, c.timeMs, acceptingVerifier{})
	require.ErrorContains(t, err, "was rejected, which is final")
}
