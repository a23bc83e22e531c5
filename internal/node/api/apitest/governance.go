package apitest

import (
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// CommitVote commits a change that every firm and extraKeys have signed, and requires it to settle.
func (n *Network) CommitVote(t TB, extraKeys []*chain.PrivateKey, actions ...governance.Action) {
	timeMs := n.GetTime().UnixMilli()
	change, err := ledgertest.BuildGovernance(n.ChainID, client.GenerateID(timeMs), timeMs, len(n.Genesis.Firms),
		extraKeys, actions...)
	require.NoError(t, err)
	require.Equal(t, chain.Result{Outcome: chain.OutcomeSettled}, n.CommitBlock(n.SignBatch(0, change)).Results[0])
}
