package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func TestCheckFailsForALatePostponementUnderProtocolV3(t *testing.T) {
	state := governance.NewState(ledgertest.NewGenesis(4, 4))
	state.Parameters.ProtocolVersion = chain.ProtocolV3
	change := &governance.Change{Actions: []governance.Action{
		{Kind: governance.ActivateProtocol, Value: chain.ProtocolV3, Height: 1000},
	}}
	require.ErrorContains(t, checkUpgradeReadiness(nil, nil, state, change), "active or about to start")
	state.PendingProtocol = governance.Activation{Version: chain.ProtocolV4, Height: 1000}
	require.NoError(t, checkUpgradeReadiness(nil, nil, state, change), "the vote cancels the schedule")
}
