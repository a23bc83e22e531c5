package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// Expected: the ledger refuses the second use, as it does in a batch of version 2. Version 1 states no checked-through
// time, and stays valid for programs that sign their own transfers.
func TestKnownIssueForgottenIDPaysAgainInABatchOfVersion1(t *testing.T) {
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
}

// Expected: the read ends with the answers of the ready validators. The unready one may be the only archive.
func TestKnownIssueReadOfPrunedDataWaitsForAnUnreadyEndpoint(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
	commitPastTransfer(network, "invoice-17", 5)
	advanceToPresent(network)
	network.CommitContinuously(blockInterval)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := network.GetClientConfig(0)
	key := client.LookupKey{Signer: payerFirm, ID: "unused"}
	_, err := apitest.NewClient(t, config).GetOperationStatus(ctx, key)
	require.ErrorIs(t, err, client.ErrPruned)

	network.Validators[2].IsNotReady.Store(true)
	config.OnRetry = func(cause error) {
		if errors.Is(cause, client.ErrPruned) {
			cancel() // Otherwise the retries continue until config.Timeout.
		}
	}
	_, err = apitest.NewClient(t, config).GetOperationStatus(ctx, key)
	require.ErrorIs(t, err, client.ErrPruned)
	require.ErrorIs(t, err, context.Canceled)
}
