package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// operationBuffers hold one element per operation during Execute.
type operationBuffers struct {
	// keys holds the index keys of the IDs, and after them the prepared.FurtherKeys of all batches.
	keys      []idindex.Key
	contents  []idindex.ContentDigest
	transfers []prepared.Transfer
	// batchStarts holds the index of each batch's first operation, and then the number of operations.
	batchStarts []int
	// furtherStarts holds the index in keys of each operation's first further key, and then len(keys). It is empty if
	// the block has none.
	furtherStarts []int32
}

func (b *operationBuffers) resizeForBatches(batches []*chain.Batch, protocol *chain.Protocol) (operationCount int) {
	b.batchStarts = append(b.batchStarts[:0], 0)
	for _, batch := range batches {
		operationCount += len(batch.Operations)
		b.batchStarts = append(b.batchStarts, operationCount)
	}
	b.keys = slices.Grow(b.keys[:0], operationCount)[:operationCount]
	b.contents = slices.Grow(b.contents[:0], operationCount)[:operationCount]
	b.transfers = slices.Grow(b.transfers[:0], operationCount)[:operationCount]
	b.appendFurtherKeys(batches, protocol)
	return operationCount
}

func (b *operationBuffers) appendFurtherKeys(batches []*chain.Batch, protocol *chain.Protocol) {
	b.furtherStarts = b.furtherStarts[:0]
	fillStarts := func(count int) {
		for len(b.furtherStarts) < count {
			b.furtherStarts = append(b.furtherStarts, int32(len(b.keys)))
		}
	}
	for index, batch := range batches {
		further := prepared.GetFurtherKeys(batch, protocol)
		if further == nil {
			continue
		}
		fillStarts(b.batchStarts[index])
		start := int32(len(b.keys))
		for _, count := range further.Counts {
			b.furtherStarts = append(b.furtherStarts, start)
			start += int32(count)
		}
		b.keys = append(b.keys, further.Keys...)
	}
	if len(b.furtherStarts) > 0 {
		fillStarts(len(b.contents) + 1)
	}
}

// getFurtherRange returns the indexes in keys of the further keys of the operation at index.
func (b *operationBuffers) getFurtherRange(index int) (start, end int) {
	if len(b.furtherStarts) == 0 {
		return 0, 0
	}
	return int(b.furtherStarts[index]), int(b.furtherStarts[index+1])
}

func (b *operationBuffers) fillFromBatches(
	batches []*chain.Batch, resolver prepared.Resolver, runner chain.ParallelRunner,
) {
	runner.RunRanges(len(b.contents), func(start, end int) {
		// A range takes the batches that start in it.
		firstBatch, _ := slices.BinarySearch(b.batchStarts, start)
		endBatch, _ := slices.BinarySearch(b.batchStarts, end)
		for index := firstBatch; index < endBatch; index++ {
			batch := batches[index]
			batchStart := b.batchStarts[index]
			prepared.CopyKeys(b.keys[batchStart:], batch)
			prepared.CopyTransfers(b.transfers[batchStart:], batch, resolver)
			for offset := range batch.OperationDigests {
				b.contents[batchStart+offset] = idindex.ContentDigest(batch.OperationDigests[offset][:])
			}
		}
	})
}
