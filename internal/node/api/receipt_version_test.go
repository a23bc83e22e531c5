package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// removePrecommits restarts validator with a block log in which the block at height has only an ancestry proof.
func removePrecommits(t *testing.T, network *apitest.Network, validator *apitest.Validator, height uint64) {
	validator.Stop()
	replacement, err := blocklog.Open(disk.NewMemory(), network.ChainID, blocklog.Options{})
	require.NoError(t, err)
	child, err := validator.Store.ReadBlock(height + 1)
	require.NoError(t, err)
	_, lastHeight := validator.Store.GetRange()
	for copiedHeight := uint64(1); copiedHeight <= lastHeight; copiedHeight++ {
		block, err := validator.Store.ReadBlock(copiedHeight)
		require.NoError(t, err)
		if copiedHeight == height {
			block.Certificate = chain.CertifyByHeaders(height, []*chain.Header{child.Header}, child.Certificate)
		}
		replacement.AppendCommit(block, nil)
	}
	_, err = replacement.Sync()
	require.NoError(t, err)
	validator.Store = replacement
	validator.Start()
}

func TestAncestryProofReachesOnlyAClientThatAllowsIt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		transfer := apitest.NewTransfer(0, 1)
		batch := network.SignBatch(0, transfer)
		height := network.CommitBlock(batch).Header.Height
		network.CommitBlock()
		removePrecommits(t, network, network.Validators[0], height)

		service, ctx := newService(t, network.Validators[0], "", nil), t.Context()
		requireNotReady := func(_ any, err error) {
			t.Helper()
			requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
		}
		requireNotReady(service.GetOperationStatus(ctx,
			&apiv1.GetOperationStatusRequest{Signer: batch.Signer, Id: transfer.ID}))
		requireNotReady(service.GetBlock(ctx, &apiv1.GetBlockRequest{Height: height}))
		requireNotReady(service.GetBlock(ctx, &apiv1.GetBlockRequest{Height: height, HeaderOnly: true}))
		requireNotReady(service.GetPaymentState(ctx,
			&apiv1.GetPaymentStateRequest{Signer: batch.Signer, Id: transfer.ID}))
		requireNotReady(service.ListEntries(ctx, &apiv1.ListEntriesRequest{Firm: batch.Signer}))
		response, err := service.Submit(ctx, &apiv1.SubmitRequest{Batch: batch.Encoded})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PENDING, response.GetState())
		require.Contains(t, response.GetMessage(), "is not available")

		config := network.GetClientConfig(0)
		config.Endpoints = config.Endpoints[:1]
		receipt, err := apitest.NewClient(t, config).GetOperationStatus(ctx,
			client.LookupKey{Signer: batch.Signer, ID: transfer.ID})
		require.NoError(t, err)
		require.EqualValues(t, 2, codec.Encode(receipt)[0])
	})
}
