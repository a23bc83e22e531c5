package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestReceiptSourceBuildsTheReceiptsOfItsBlock(t *testing.T) {
	block := &chain.CommittedBlock{Block: &chain.Block{Manifest: &chain.Manifest{Header: &chain.Header{Height: 7}}}}
	key := chain.GeneratePrivateKey()
	for batchIndex, operationCount := range []int{3, 1, 2} {
		var operations []chain.Operation
		for range operationCount {
			operations = append(operations, chain.Operation{
				Kind: chain.KindCancel, ID: fmt.Sprint(len(block.Results)), CreatedAtMs: 1, CheckedThroughMs: 1,
			})
			block.Results = append(block.Results, chain.Result{Outcome: chain.OutcomeCancelled})
		}
		batch, err := chain.SignBatchV2(chain.Hash{}, fmt.Sprint("firm-", batchIndex), key, 1, chain.BatchNonce{}, operations)
		require.NoError(t, err)
		block.Batches = append(block.Batches, batch)
	}
	source := newReceiptSource(block)
	for index := -1; index <= len(block.Results); index++ {
		receipt, err := source.buildReceipt(index)
		require.Equal(t, block.BuildReceipt(index), receipt)
		require.Equal(t, receipt == nil, err != nil)
	}
}

func TestReceiptCacheStaysWithinItsLimit(t *testing.T) {
	const heldCount = 10
	var cache receiptCache
	for height := range uint64(3 * heldCount) {
		source := &receiptSource{
			commit: chain.Commit{Header: &chain.Header{Height: height}}, byteCount: maxReceiptCacheBytes / heldCount,
		}
		cache.addSource(source)
		cache.addSource(source)
		require.Same(t, source, cache.getSource(height))
	}
	require.Len(t, cache.byHeight, heldCount)
	require.LessOrEqual(t, cache.byteCount, maxReceiptCacheBytes)
}
