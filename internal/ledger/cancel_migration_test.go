package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// The inherited records take three blocks to search, and the chain halts for two retention periods after the first.
func TestCancelsOfProtocolV1BecomePermanentUnderProtocolV4(t *testing.T) {
	const blockCount, batchOperations = 20, 2000
	h := newShortRetentionHarness(t, chain.ProtocolV1)
	for blockIndex := range blockCount {
		operations := make([]chain.Operation, batchOperations)
		for index := range operations {
			operations[index] = h.buildTransfer(fmt.Sprint(blockIndex, "-", index), 1)
		}
		operations[blockIndex] = chain.Operation{Kind: chain.KindCancel, ID: fmt.Sprint(blockIndex), CreatedAtMs: h.timeMs}
		h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, operations...)}})
		if blockIndex == blockCount/2 {
			h.writeCheckpoint()
		}
	}
	h.activateProtocol(chain.ProtocolV4)
	h.advanceTime(2 * shortRetentionMs)
	h.writeCheckpoint()
	h.restart()
	require.NotZero(t, h.state.logs[idLog].GetFirstLive(), "the searched records expire")
	h.advanceTime(1)
	h.advanceTime(1)
	require.Equal(t, h.state.logs[idLog].GetEnd(), h.state.logs[idLog].GetFirstLive())
	require.Empty(t, h.ListRecords("cancel-migration/", "cancel-migration0", 1))
	for blockIndex := range blockCount {
		require.Equal(t, chain.OutcomeCancelled, h.submit(firmA, h.buildTransfer(fmt.Sprint(blockIndex), 1)).Outcome)
	}

	// A validator that has committed no block reads the same records from the uncommitted ancestors.
	other := newHarness(t, disk.NewMemory(), h.genesis, Options{SegmentRecords: 1})
	var parent *Execution
	for _, block := range h.blocks {
		execution, err := other.Execute(parent, block.input)
		require.NoError(t, err)
		require.Equal(t, block.header.StateHash, execution.StateHash, "height %d", block.input.Height)
		parent = execution
	}
}
