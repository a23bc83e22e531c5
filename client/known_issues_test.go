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
