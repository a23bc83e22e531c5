package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// submitKeyOfPrunedCancel returns the result of a payment whose key was cancelled in a block that is pruned.
func submitKeyOfPrunedCancel(t *testing.T, protocolVersion uint32) (receipt *client.Receipt, err error) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{ProtocolVersion: protocolVersion, Store: blocklog.Options{SegmentBytes: 1}})
		cancel := client.Operation{Kind: client.KindCancel, ID: "order-17", CreatedAtMs: time.Now().UnixMilli()}
		network.CommitBlock(network.SignBatch(0, cancel))
		var height uint64
		for range 5 { // A validator keeps its last four blocks in memory.
			height = network.CommitBlock().Header.Height
		}
		for _, validator := range network.Validators {
			require.NoError(t, validator.Store.Prune(height))
		}
		network.CommitContinuously(20 * time.Millisecond)
		transfer := apitest.NewTransfer(0, 1)
		transfer.Keys[0] = cancel.ID
		receipt, err = apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), transfer)
	})
	return receipt, err
}

func TestPaymentWithTheKeyOfAPrunedCancelIsADuplicate(t *testing.T) {
	t.Parallel()
	receipt, err := submitKeyOfPrunedCancel(t, chain.ProtocolV6)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeCancelled, receipt.Result.OriginalOutcome)
}

// Expected: the receipt duplicate. Without the cancel's block, the client cannot tell it from an import's link.
func TestKnownIssueKeyOfAPrunedCancelStaysPendingUnderProtocolV5(t *testing.T) {
	t.Parallel()
	_, err := submitKeyOfPrunedCancel(t, chain.ProtocolV5)
	require.ErrorAs(t, err, new(*client.PendingError))
	require.ErrorIs(t, err, client.ErrPruned)
}

// Expected: the stream leaves within a second. Until an idle chain's next block is due, nothing tells the two apart.
func TestKnownIssueStreamWaitsForACutOffValidatorThatClaimsToBeReady(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		errLate, deliveredAt := errors.New("a block is late"), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
		defer cancel()
		err := apitest.NewClient(t, network.GetClientConfig(0)).StreamCommits(ctx, 0, func(client.Commit) error {
			if network.Validators[0].IsCutOff.Swap(true) && time.Since(deliveredAt) > chain.IdleBlockIntervalMs*time.Millisecond {
				return errLate
			}
			deliveredAt = time.Now()
			return nil
		})
		require.ErrorIs(t, err, errLate)
	})
}
