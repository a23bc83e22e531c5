package batches

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Assembly collects the batches of one proposed block, from its compact block or its manifest.
//
// Nothing authenticates a compact block's short IDs until all are matched, so a wrong list never makes
// the block invalid: the assembly drops it, and the caller fetches the manifest.
type Assembly struct {
	// Manifest is nil until the full batch IDs are known.
	Manifest *chain.Manifest
	// Err says why the block can never be valid. The caller may set it too.
	Err error
	// LateAt is set by the caller once it has had to ask for missing batches. One that arrives later has not come from the
	// local site.
	LateAt monotonic.Optional

	pool     *Pool
	isClosed bool
	compact  *wire.CompactBlock // Only until Manifest is known.
	// batches is in block order, with nil for each that is missing.
	batches []*chain.Batch
	// indexes finds a batch's index. collisions has those of the manifest's IDs whose short ID an earlier one has.
	indexes      map[chain.ShortID]uint32
	collisions   map[chain.Hash]uint32
	missingCount int
	byteCount    int
	// arrivals holds the indexes of the batches in order of arrival. It follows arrivalOffset arrivals for earlier lists.
	arrivals      []uint32
	arrivalOffset int
}

// resetList starts again with a list of batchCount batches.
func (a *Assembly) resetList(batchCount int) {
	a.releaseEntries()
	a.compact = nil
	a.batches = make([]*chain.Batch, batchCount)
	a.indexes = make(map[chain.ShortID]uint32, batchCount)
	a.arrivalOffset += len(a.arrivals)
	a.arrivals = make([]uint32, 0, batchCount)
	a.missingCount = batchCount
	a.byteCount = 0
}

// releaseEntries makes the pending batches that the assembly has taken count as not proposed.
func (a *Assembly) releaseEntries() {
	for _, index := range a.arrivals {
		if e := a.pool.mempool.FindEntry(a.batches[index].GetShortID()); e != nil && e.State.assembly == a {
			e.State.assembly = nil
			a.pool.getCursors(e.Batch.Signer).rewindTo(e.Sequence)
		}
	}
}

// SetCompactBlock starts to match the short IDs of compact. It reports false, and does nothing, if the
// assembly has a list already.
func (a *Assembly) SetCompactBlock(compact *wire.CompactBlock) bool {
	if a.Manifest != nil || a.compact != nil {
		return false
	}
	a.resetList(len(compact.ShortIDs))
	for index, id := range compact.ShortIDs {
		a.indexes[id] = uint32(index)
	}
	if len(a.indexes) < len(a.batches) {
		a.resetList(0) // The header of a block with two equal short IDs does not match the empty list.
	}
	a.compact = compact
	for index := range a.batches {
		if e := a.pool.mempool.FindEntry(compact.ShortIDs[index]); e != nil && a.isWaitingForBatches() {
			a.setBatch(uint32(index), e.Batch, e)
		}
	}
	return true
}

// ResolveCompactBlock sets Manifest, and reports true, if the compact block is complete and matches its
// header. It drops one that does not match, and with shouldDrop also one that is incomplete.
func (a *Assembly) ResolveCompactBlock(shouldDrop bool) bool {
	compact := a.compact
	if compact == nil || a.missingCount > 0 && !a.isOversized() && !shouldDrop {
		return false
	}
	if a.missingCount == 0 {
		if ids := chain.ListBatchIDs(a.batches); chain.ComputeDataHash(ids, compact.Evidence) == compact.Header.DataHash {
			a.Manifest = &chain.Manifest{Header: compact.Header, Evidence: compact.Evidence, BatchIDs: ids}
			a.compact = nil
			a.checkSize()
			return true
		}
	}
	a.resetList(0)
	return false
}

// SetBlock completes the assembly from block, and reports whether Manifest was unknown.
func (a *Assembly) SetBlock(block *chain.Block) bool {
	isNew := a.SetManifest(block.Manifest)
	for _, batch := range block.Batches {
		a.addBatch(batch)
	}
	return isNew
}

// SetManifest takes the pending batches that manifest names, and reports whether Manifest was unknown.
func (a *Assembly) SetManifest(manifest *chain.Manifest) bool {
	if a.Manifest != nil {
		return false
	}
	a.Manifest = manifest
	if len(manifest.BatchIDs) > wire.MaxBlockBatches {
		a.Err = fmt.Errorf("manifest names %d batches, more than any block holds", len(manifest.BatchIDs))
		a.resetList(0)
		return true
	}
	a.resetList(len(manifest.BatchIDs))
	a.collisions = map[chain.Hash]uint32{}
	for index, id := range manifest.BatchIDs {
		if _, isTaken := a.indexes[chain.Shorten(id)]; !isTaken {
			a.indexes[chain.Shorten(id)] = uint32(index)
		} else if _, isNamed := a.findIndex(id); !isNamed {
			a.collisions[id] = uint32(index)
		} else {
			a.Err = errors.New("manifest names a batch twice")
		}
		if e := a.pool.mempool.FindEntry(chain.Shorten(id)); e != nil && e.Batch.ID == id && a.isWaitingForBatches() {
			a.setBatch(uint32(index), e.Batch, e)
		}
	}
	return true
}

// findIndex returns the index of the batch with id. Without Manifest it matches only the short ID.
func (a *Assembly) findIndex(id chain.Hash) (index uint32, isNamed bool) {
	index, isNamed = a.indexes[chain.Shorten(id)]
	if isNamed && a.Manifest != nil && a.Manifest.BatchIDs[index] != id {
		index, isNamed = a.collisions[id]
	}
	return index, isNamed
}

// addBatch takes batch, and reports true, if it is missing.
func (a *Assembly) addBatch(batch *chain.Batch) bool {
	if !a.isWaitingForBatches() {
		return false
	}
	index, isNamed := a.findIndex(batch.ID)
	if !isNamed || a.batches[index] != nil {
		return false
	}
	a.setBatch(index, batch, a.pool.mempool.FindEntry(batch.GetShortID()))
	return true
}

// setBatch fills index. e is the entry with the short ID of batch, or nil.
func (a *Assembly) setBatch(index uint32, batch *chain.Batch, e *entry) {
	if e != nil && e.Batch.ID == batch.ID {
		e.State.assembly = a
	}
	a.batches[index] = batch
	a.arrivals = append(a.arrivals, index)
	a.missingCount--
	a.byteCount += len(batch.Encoded)
	a.checkSize()
}

func (a *Assembly) checkSize() {
	if a.isOversized() && a.Manifest != nil {
		a.Err = fmt.Errorf("batches exceed %d bytes", chain.MaxBlockBytesLimit)
	}
}

func (a *Assembly) isOversized() bool { return a.byteCount > chain.MaxBlockBytesLimit }

func (a *Assembly) isWaitingForBatches() bool {
	return a.missingCount > 0 && a.Err == nil && !a.isOversized()
}

// lacksShortID reports whether the assembly waits for a batch with id.
func (a *Assembly) lacksShortID(id chain.ShortID) bool {
	if !a.isWaitingForBatches() {
		return false
	}
	index, isNamed := a.indexes[id]
	return isNamed && a.batches[index] == nil
}

// ListMissingIndexes returns the indexes in the block of the batches that the assembly knows it lacks.
func (a *Assembly) ListMissingIndexes() (indexes []uint32) {
	for index, batch := range a.batches {
		if batch == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// FindBatch returns the batch with id if Manifest names it and it has arrived, and otherwise nil.
func (a *Assembly) FindBatch(id chain.Hash) *chain.Batch {
	if index, isNamed := a.findIndex(id); isNamed && a.Manifest != nil {
		return a.batches[index]
	}
	return nil
}

// FindBatchAt returns the batch with index in the block if it has arrived, and otherwise nil.
func (a *Assembly) FindBatchAt(index uint32) *chain.Batch {
	if uint64(index) >= uint64(len(a.batches)) {
		return nil
	}
	return a.batches[index]
}

// ListArrivals returns the indexes in the block of the batches that have arrived since the call that returned cursor,
// or of all for 0.
func (a *Assembly) ListArrivals(cursor int) (indexes []uint32, nextCursor int) {
	return a.arrivals[max(cursor-a.arrivalOffset, 0):], a.arrivalOffset + len(a.arrivals)
}

// CountBytes returns the size of the batches that have arrived.
func (a *Assembly) CountBytes() int { return a.byteCount }

// HasList reports whether the assembly knows which batches it lacks.
func (a *Assembly) HasList() bool { return a.missingCount > 0 }

// EstimateMissingBytes returns the size of the missing batches by the header's count of operations, if each takes
// operationBytes.
func (a *Assembly) EstimateMissingBytes(operationBytes int) int {
	var operationCount int
	if a.compact != nil {
		operationCount = a.compact.Header.OperationCount
	} else if a.Manifest != nil {
		operationCount = a.Manifest.Header.OperationCount
	}
	for _, index := range a.arrivals {
		operationCount -= len(a.batches[index].Operations)
	}
	operationCount = min(max(operationCount, a.missingCount), chain.MaxBlockBytesLimit)
	// A batch's header and signature take about the least size of a batch.
	return min(operationCount*operationBytes+a.missingCount*chain.MinBatchBytes, chain.MaxBlockBytesLimit)
}

// BuildBlock returns the block, or nil while Manifest or a batch is missing.
func (a *Assembly) BuildBlock() *chain.Block {
	if a.Manifest == nil || a.Err != nil || a.missingCount > 0 {
		return nil
	}
	return &chain.Block{Manifest: a.Manifest, Batches: slices.Clone(a.batches)}
}
