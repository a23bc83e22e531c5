package batches

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// No pending batch has committed. Each is looked up in the ledger once, before its admission and usually off the
// validator's thread. committedSet covers the blocks from that lookup to the admission, and each later block removes its
// own batches.

const (
	// A generation of committedSet has at least committedGenerationSize IDs. It is kept until the ledger has applied
	// lookupMarginHeights blocks after it, so that few lookups are outdated at their admission.
	committedGenerationSize = 1 << 14
	lookupMarginHeights     = 8
)

// PreparedBatch is a batch that is ready for execution, with the result of its lookup in the ledger.
type PreparedBatch struct {
	*chain.Batch
	isCommitted  bool
	lookupHeight uint64
}

// PrepareBatches prepares batches, whose signatures are valid, for their admission. It may read the disk, and is safe
// from any goroutine.
func PrepareBatches(registry Registry, batches ...*chain.Batch) []PreparedBatch {
	for _, batch := range batches {
		registry.PrepareBatch(batch)
	}
	isCommitted, height := registry.FindCommittedBatches(batches)
	results := make([]PreparedBatch, len(batches))
	for index, batch := range batches {
		results[index] = PreparedBatch{Batch: batch, isCommitted: isCommitted[index], lookupHeight: height}
	}
	return results
}

// committedSet holds the short IDs of the batches in the last heightCount decided blocks.
type committedSet struct {
	recent.Set[chain.ShortID]
	heightCount, newerHeightCount uint64
	newerIDCount                  int
}

// addBlock adds the ids of the block at the tip of view.
func (s *committedSet) addBlock(view component.View, ids []chain.Hash) {
	unappliedCount := view.Height - min(view.AppliedHeight, view.Height)
	if s.newerIDCount >= committedGenerationSize && s.newerHeightCount >= unappliedCount+lookupMarginHeights {
		s.Rotate(0)
		s.heightCount = s.newerHeightCount
		s.newerHeightCount = 0
		s.newerIDCount = 0
	}
	for _, id := range ids {
		s.Put(chain.Shorten(id), struct{}{})
	}
	s.heightCount++
	s.newerHeightCount++
	s.newerIDCount += len(ids)
}

// isCommitted reports whether a decided block holds batch.
func (p *Pool) isCommitted(view component.View, batch PreparedBatch) bool {
	if !batch.isCommitted && batch.lookupHeight+p.committed.heightCount < view.Height {
		batch = PrepareBatches(p.registry, batch.Batch)[0]
	}
	return batch.isCommitted || p.committed.Has(batch.GetShortID())
}
