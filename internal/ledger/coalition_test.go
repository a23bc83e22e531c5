package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	referenceFirmCount = 120
	coalitionSize      = 39
	floodIntervalMs    = 50
	floodBatchCount    = 8 // Per block. They take half of block_operations.
)

// coalitionFlood meters blocks without executing them, so that a test reaches the end of the default bursts.
type coalitionFlood struct {
	*harness
	batches   []*chain.Batch
	nextIndex int
}

func newCoalitionFlood(t *testing.T) *coalitionFlood {
	f := &coalitionFlood{harness: newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(referenceFirmCount, 2), Options{})}
	for index := range coalitionSize {
		f.batches = append(f.batches, f.buildTransferBatch(referenceFirmCount-1-index, 2000))
	}
	return f
}

func (f *coalitionFlood) buildTransferBatch(firmIndex, count int) *chain.Batch {
	signer := ledgertest.GetFirmName(firmIndex)
	transfers := make([]chain.Operation, count)
	for index := range transfers {
		transfers[index] = f.buildOwnTransfer(signer, fmt.Sprint(index), 1)
	}
	batch, err := ledgertest.SignBatch(f.getProtocolAt(f.GetHeight()+1), f.chainID,
		signer, ledgertest.GetPaymentKey(signer), f.timeMs+600_000, transfers)
	require.NoError(f.t, err)
	f.PrepareBatch(batch)
	return batch
}

// meterBlock offers the coalition's next batches to a block, and requires that honestBatches fit behind them.
func (f *coalitionFlood) meterBlock(honestBatches []*chain.Batch) {
	f.timeMs += floodIntervalMs
	selection, err := f.BeginSelection(nil, Input{Height: f.GetHeight() + 1, TimeMs: f.timeMs, Proposer: firmB})
	require.NoError(f.t, err)
	for range floodBatchCount {
		batch := f.batches[f.nextIndex%coalitionSize]
		f.nextIndex++
		_ = selection.Add(batch, false) // A batch beyond its quota is left out.
	}
	for _, batch := range honestBatches {
		require.NoError(f.t, selection.Add(batch, false))
	}
	f.state.usage = selection.meter.Finish()
}

func TestCoalitionWithinItsQuotasTakesNoQuotaFromOtherMembers(t *testing.T) {
	f := newCoalitionFlood(t)
	// A Zipf distribution of 16,000 transfers a second, which is the rate of a burst or of a backlog that drains.
	var honestBatches []*chain.Batch
	for index := range referenceFirmCount - coalitionSize {
		honestBatches = append(honestBatches, f.buildTransferBatch(index, 1+150/(index+1)))
	}
	for range 500_000 / floodIntervalMs {
		f.meterBlock(nil)
	}
	for range 60_000 / floodIntervalMs {
		f.meterBlock(honestBatches)
	}
}
