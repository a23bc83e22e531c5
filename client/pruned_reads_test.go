package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

func TestStatusOfAForgottenIDWaitsForNoUnreadyEndpoint(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Age: 9 * dayDuration})
		commitPastTransfer(network, "invoice-17", 5)
		advanceToPresent(network)
		network.CommitContinuously(blockInterval)
		network.Validators[2].IsNotReady.Store(true)
		key := client.LookupKey{Signer: payerFirm, ID: "unused"}
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).GetOperationStatus(t.Context(), key)
		require.ErrorIs(t, err, client.ErrPruned)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestReadOfAPrunedBlockWaitsOnlyForAnUnreadyEndpointThatHoldsIt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		for range 10 {
			network.CommitBlock()
		}
		archive, config := network.Validators[2], network.GetClientConfig(0)
		network.Validators[0].PruneBlocks(8)
		network.Validators[1].PruneBlocks(8)
		archive.PruneBlocks(4)
		archive.IsNotReady.Store(true)
		config.OnRetry = func(error) { archive.IsNotReady.Store(false) }
		sdk := apitest.NewClient(t, config)

		_, err := sdk.GetBlock(t.Context(), 2)
		require.ErrorIs(t, err, client.ErrPruned)
		require.True(t, archive.IsNotReady.Load(), "the read has waited")
		_, err = sdk.GetBlock(t.Context(), 6)
		require.NoError(t, err)
	})
}
