package api

import (
	"context"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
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
	scanLimitMs := prepared.GetEarliestCreationMs(batch) - chain.MaxCreationLeadMs
	needsScan := height == 0 && mayCommitUnrecorded(s, batch) &&
		s.feed.getScanHeight(s.backend.Ledger.GetHeight(), scanLimitMs) > 0
	isRecorded := height > 0
	if !isRecorded {
		height = findHeightByOperations(s, batch)
	}
	if height == 0 && !needsScan || !q.searchSlots.TryAcquire(1) {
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
		} else if isRecorded {
			s.feed.publishMissingBlock(batchID, height)
		} else if needsScan {
			scanForBatch(ctx, s, batchID, scanLimitMs)
		}
	})
}

// mayCommitUnrecorded reports whether the ledger keeps no record of the block that holds batch.
func mayCommitUnrecorded(s *Server, batch *chain.Batch) bool {
	rules, _ := s.backend.Ledger.GetGovernance()
	return !rules.Protocol.HasQuotas || prepared.GetLatestCreationMs(batch) < s.backend.Ledger.GetIDHorizonMs()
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
	if block := readEarlierBlock(ctx, s, height); block != nil {
		for id, location := range iterateLocations(block) {
			if id == batchID {
				return location, true
			}
		}
	}
	return batchLocation{}, false
}

// readEarlierBlock reads a block as a costly read. It returns nil if height is 0 or the read fails.
func readEarlierBlock(ctx context.Context, s *Server, height uint64) *chain.CommittedBlock {
	if height == 0 {
		return nil
	}
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil
	}
	defer endRead()
	block, _ := readAnyBlock(s, height)
	return block
}
