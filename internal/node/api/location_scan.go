package api

import (
	"context"

	"github.com/wickerline/wickerline/chain"
)

// locationScan extends commitFeed.locations backwards over the blocks that have not been published. All searches share
// it, so that a block is read about once. commitFeed.mutex guards it.
type locationScan struct {
	// lowestHeader is that of the lowest block from which on all are published or scanned. It is nil before the first.
	lowestHeader *chain.Header
	batchCount   int // In those blocks.
}

// scanForBatch continues the scan until the batch has a location, a block cannot be read, or the blocks are older than
// limitMs.
func scanForBatch(ctx context.Context, s *Server, batchID chain.Hash, limitMs int64) {
	for !s.feed.hasLocation(batchID) {
		block := readEarlierBlock(ctx, s, s.feed.getScanHeight(s.backend.Ledger.GetHeight(), limitMs))
		if block == nil {
			return
		}
		s.feed.publishScannedBlock(block)
	}
}

// getScanHeight returns the next height to scan, which is tipHeight at first. It returns 0 once the blocks are older
// than limitMs, or no mempool remembers their batches.
func (f *commitFeed) getScanHeight(tipHeight uint64, limitMs int64) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch lowest := f.scan.lowestHeader; {
	case f.scan.batchCount >= locationGenerationSize:
		return 0
	case lowest == nil:
		return tipHeight
	case lowest.TimeMs < limitMs:
		return 0
	default:
		return lowest.Height - 1
	}
}

// publishScannedBlock ends the waits for the batches of block, unless another search has advanced the scan meanwhile.
func (f *commitFeed) publishScannedBlock(block *chain.CommittedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if lowest := f.scan.lowestHeader; lowest != nil && block.Header.Height != lowest.Height-1 {
		return
	}
	f.scan.lowestHeader = block.Header
	f.scan.batchCount += len(block.Batches)
	for batchID, location := range iterateLocations(block) {
		if !f.locations.Has(getLocationKey(batchID)) {
			f.addEarlierLocation(batchID, location)
		}
	}
}
