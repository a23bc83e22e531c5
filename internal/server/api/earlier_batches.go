package api

import (
	"context"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// maxSearchCount bounds one signer's searches that wait for their turn to read. A further batch needs a resend.
	maxSearchCount = 256
	// searchDelay lets a block answer a newly signed retry first, for which a search finds nothing.
	searchDelay = time.Second
)

// searchEarlierBlocks ends the waits for batch if it has committed in a block that the feed does not know, such as one
// before the start or a snapshot. The other validators may drop the batch, so that no later block would hold it.
func searchEarlierBlocks(ctx context.Context, s *Server, batch *chain.Batch) {
	q := getCaller(ctx).quota
	height := s.backend.Ledger.FindBatchHeight(batch)
	if height == 0 {
		height = findHeightByOperations(s, batch)
	}
	if height == 0 || !q.searchSlots.TryAcquire(1) {
		return
	}
	batchID := batch.ID
	time.AfterFunc(searchDelay, func() {
		defer q.searchSlots.Release(1)
		q.searchMutex.Lock()
		defer q.searchMutex.Unlock()
		if s.feed.hasLocation(batchID) {
			return
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxWait) // The next call may use the location.
		defer cancel()
		if location, found := findBatch(ctx, s, batchID, height); found {
			s.feed.publishEarlierBatch(batchID, location)
		}
	})
}

// findHeightByOperations returns the unpublished block that may hold a batch without a record in the ledger, or 0.
func findHeightByOperations(s *Server, batch *chain.Batch) (height uint64) {
	first := s.feed.getFirstHeader()
	// An operation that is a repeat or is refused does not lead to the batch's block, so two are tried.
	for _, operation := range []*chain.Operation{&batch.Operations[0], &batch.Operations[len(batch.Operations)-1]} {
		if first != nil && operation.CreatedAtMs > first.TimeMs+chain.MaxCreationLeadMs {
			continue
		}
		position, found, err := s.backend.Ledger.LookUpID(batch.Signer, operation.ID)
		if found && err == nil && (first == nil || position.Height < first.Height) {
			height = max(height, position.Height)
		}
	}
	return height
}

// findBatch returns the location of a batch in the block at height, if that holds it and can be read.
func findBatch(ctx context.Context, s *Server, batchID chain.Hash, height uint64) (batchLocation, bool) {
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return batchLocation{}, false
	}
	defer endRead()
	block, refusal := s.readBlock(height)
	if refusal != nil {
		return batchLocation{}, false
	}
	firstIndex := 0
	for batchIndex, batch := range block.Batches {
		if batch.ID == batchID {
			return batchLocation{height, uint32(batchIndex), uint32(firstIndex)}, true
		}
		firstIndex += len(batch.Operations)
	}
	return batchLocation{}, false
}
