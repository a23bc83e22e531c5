package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// Expected: the ledger itself refuses the second use, which needs IDs that are kept forever.
func TestKnownIssueForgottenIDPaysAgainWithoutAClientsCheck(t *testing.T) {
	network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
	commitPastTransfer(network, "invoice-17", 5)
	advanceToPresent(network)
	repeat := apitest.NewTransfer(0, 5)
	repeat.ID = "invoice-17"
	require.Equal(t, client.Result{Outcome: client.OutcomeSettled},
		network.CommitBlock(network.SignBatch(0, repeat)).Results[0])
}

// Expected: the ledger or the client refuses the repeat.
func TestKnownIssueClientThatHasNotSeenAShortenedRetentionPaysAgain(t *testing.T) {
	require.Equal(t, client.Result{Outcome: client.OutcomeSettled}, repeatAfterShortening(t, chain.ProtocolV3, 0, 0))
	require.Equal(t, client.Result{Outcome: client.OutcomeSettled},
		repeatAfterShortening(t, chain.ProtocolV4, 2*time.Hour, 2*time.Hour))
}
