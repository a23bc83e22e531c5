package batches

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/monotonic"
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
	// keys names the batches in block order: by ID, or for a compact block by padShortID.
	keys []chain.Hash
	// batches has an element for each key.
	batches      map[chain.Hash]assemblySlot
	missingCount int
	byteCount    int
	// arrivals holds the indexes of the batches in order of arrival. It follows arrivalOffset arrivals for earlier lists.
	arrivals      []uint32
	arrivalOffset int
}

// assemblySlot is an index in the block, and its batch or nil.
type assemblySlot struct {
	batch *chain.Batch
	index uint32
}

func padShortID(id chain.ShortID) (key chain.Hash) {
	binary.BigEndian.PutUint64(key[:], uint64(id))
	return key
}

func (a *Assembly) getKey(id chain.Hash) chain.Hash {
	if a.compact != nil {
		return padShortID(chain.Shorten(id))
	}
	return id
}

// setKeys starts again with the list keys, and takes the pending batches that it names.
func (a *Assembly) setKeys(compact *wire.CompactBlock, keys []chain.Hash) {
	a.compact = compact
	a.keys = keys
	a.batches = make(map[chain.Hash]assemblySlot, len(keys))
	for index, key := range keys {
		a.batches[key] = assemblySlot{index: uint32(index)}
	}
	a.arrivalOffset += len(a.arrivals)
	a.arrivals = nil
	a.missingCount = len(a.batches)
	a.byteCount = 0
	for _, key := range keys {
		if batch := a.pool.mempool.GetByShortID(chain.Shorten(key)); batch != nil {
			a.addBatch(batch)
		}
	}
}

// SetCompactBlock starts to match the short IDs of compact. It reports false, and does nothing, if the
// assembly has a list already.
func (a *Assembly) SetCompactBlock(compact *wire.CompactBlock) bool {
	if a.Manifest != nil || a.compact != nil {
		return false
	}
	keys := make([]chain.Hash, len(compact.ShortIDs))
	for index, id := range compact.ShortIDs {
		keys[index] = padShortID(id)
	}
	a.setKeys(compact, keys)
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
		batches := a.listBatches()
		if ids := chain.ListBatchIDs(batches); chain.ComputeDataHash(ids, compact.Evidence) == compact.Header.DataHash {
			manifest := &chain.Manifest{Header: compact.Header, Evidence: compact.Evidence, BatchIDs: ids}
			return a.SetBlock(&chain.Block{Manifest: manifest, Batches: batches})
		}
	}
	a.setKeys(nil, nil)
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
		a.setKeys(nil, nil)
	} else if a.setKeys(nil, manifest.BatchIDs); len(a.batches) != len(a.keys) {
		a.Err = errors.New("manifest names a batch twice")
	}
	return true
}

func (a *Assembly) addBatch(batch *chain.Batch) {
	if !a.isMissing(batch.ID) {
		return
	}
	if e := a.pool.entries[batch.GetShortID()]; e != nil {
		e.assembly = a
	}
	key := a.getKey(batch.ID)
	index := a.batches[key].index
	a.batches[key] = assemblySlot{batch, index}
	a.arrivals = append(a.arrivals, index)
	a.missingCount--
	a.byteCount += len(batch.Encoded)
	if a.isOversized() && a.compact == nil {
		a.Err = fmt.Errorf("batches exceed %d bytes", chain.MaxBlockBytesLimit)
	}
}

func (a *Assembly) isOversized() bool { return a.byteCount > chain.MaxBlockBytesLimit }

func (a *Assembly) isWaitingForBatches() bool {
	return a.missingCount > 0 && a.Err == nil && !a.isOversized()
}

func (a *Assembly) isMissing(id chain.Hash) bool {
	if !a.isWaitingForBatches() {
		return false
	}
	slot, isNamed := a.batches[a.getKey(id)]
	return isNamed && slot.batch == nil
}

// ListMissingIndexes returns the indexes in the block of the batches that the assembly knows it lacks.
func (a *Assembly) ListMissingIndexes() (indexes []uint32) {
	for index, key := range a.keys {
		if a.batches[key].batch == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// FindBatch returns the batch with id if Manifest names it and it has arrived, and otherwise nil.
func (a *Assembly) FindBatch(id chain.Hash) *chain.Batch { return a.batches[id].batch }

// FindBatchAt returns the batch with index in the block if it has arrived, and otherwise nil.
func (a *Assembly) FindBatchAt(index uint32) *chain.Batch {
	if uint64(index) >= uint64(len(a.keys)) {
		return nil
	}
	return a.batches[a.keys[index]].batch
}

// ListArrivals returns the indexes in the block of the batches that have arrived since the call that returned cursor,
// or of all for 0.
func (a *Assembly) ListArrivals(cursor int) (indexes []uint32, nextCursor int) {
	return a.arrivals[max(cursor-a.arrivalOffset, 0):], a.arrivalOffset + len(a.arrivals)
}

// CountBytes returns the size of the batches that have arrived.
func (a *Assembly) CountBytes() int { return a.byteCount }

func (a *Assembly) listBatches() (batches []*chain.Batch) {
	for _, key := range a.keys {
		batches = append(batches, a.batches[key].batch)
	}
	return batches
}

// BuildBlock returns the block, or nil while Manifest or a batch is missing.
func (a *Assembly) BuildBlock() *chain.Block {
	if a.Manifest == nil || a.Err != nil || a.missingCount > 0 {
		return nil
	}
	return &chain.Block{Manifest: a.Manifest, Batches: a.listBatches()}
}
