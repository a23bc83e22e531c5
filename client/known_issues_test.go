package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// Expected: the ledger refuses the second use, as it does in a batch of version 2. Version 1 states no checked-through
// time, and stays valid for programs that sign their own transfers.
func TestKnownIssueForgottenIDPaysAgainInABatchOfVersion1(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		commitPastTransfer(network, "invoice-17", 5)
		advanceToPresent(network)
		repeat := apitest.NewTransfer(0, 5)
		repeat.ID = "invoice-17"
		config := network.GetClientConfig(0)
		operations := []client.Operation{repeat}
		deadlineMs := time.Now().Add(time.Minute).UnixMilli()
		version2, err := chain.SignBatchV2(network.ChainID, payerFirm, config.Key, deadlineMs, chain.BatchNonce{}, operations)
		require.NoError(t, err)
		version1, err := chain.SignBatch(network.ChainID, payerFirm, config.Key, deadlineMs, operations)
		require.NoError(t, err)
		results := network.CommitBlock(version2, version1).Results
		require.Equal(t, client.ReasonHistoryNotChecked, results[0].Reason)
		require.Equal(t, client.Result{Outcome: client.OutcomeSettled}, results[1])
	})
}
