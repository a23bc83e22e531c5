package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
