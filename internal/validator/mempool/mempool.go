// Package mempool holds the verified batches that wait for a block, with a fair share of the space
// and of each block for every signer. No operation scans the pending batches. See journal/decisions/consensus/mempool-without-scans.md.
package mempool

import (
	"bytes"
	"container/heap"
	"errors"
	"iter"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// Reasons to refuse a batch. Only ErrFull may end with a retry of the same batch.
var (
	ErrFull       = errors.New("mempool has no space for this signer")
	ErrExpired    = errors.New("batch deadline has passed")
	ErrUnknownKey = errors.New("key is not a payment key of the signer")
)

// Entry is a pending batch, with the State that the pool's owner keeps for it.
type Entry[S any] struct {
	Batch *chain.Batch
	// ShortID repeats that of Batch, which spares a report a cache miss.
	ShortID chain.ShortID
	// Sequence is positive, and rises in order of arrival.
	Sequence uint64
	State    S

	signatureSuffix uint64
	heapIndex       int
}

type signerQueue[S any] struct {
	all entryQueue[S]
	// separatelyPaid repeats the entries for which isSeparatelyPaid holds.
	separatelyPaid entryQueue[S]
}

// isSeparatelyPaid reports whether a signer may be able to pay cost while it cannot pay for its transfers.
func isSeparatelyPaid(cost quota.Cost) bool { return cost[quota.Cancels]+cost[quota.Governance] > 0 }

// Pool is the set of pending batches. It is not safe for concurrent use.
type Pool[S any] struct {
	Occupancy
	entries map[chain.ShortID]*Entry[S]
	// bySignature repeats the batches, but for those whose signatures end alike.
	bySignature  map[uint64]*chain.Batch
	queues       map[string]*signerQueue[S] // It has the keys of Occupancy.bySigner.
	deadlines    deadlineHeap[S]
	lastSequence uint64
	// nextSigner is the index in signers at which takeOldest starts.
	nextSigner int
}

// New returns an empty pool.
func New[S any]() *Pool[S] {
	return &Pool[S]{
		Occupancy: Occupancy{bySigner: map[string]*signerTotals{}},
		entries:   map[chain.ShortID]*Entry[S]{}, queues: map[string]*signerQueue[S]{},
		bySignature: map[uint64]*chain.Batch{},
	}
}

// Get returns a pending batch, or nil.
func (p *Pool[S]) Get(id chain.Hash) *chain.Batch {
	if e := p.entries[chain.Shorten(id)]; e != nil && e.Batch.ID == id {
		return e.Batch
	}
	return nil
}

// FindEntry returns the entry of a pending batch, or nil. The pool holds one batch per short ID; only a signer
// that makes two of its own collide can lose one to that.
func (p *Pool[S]) FindEntry(id chain.ShortID) *Entry[S] { return p.entries[id] }

// FindEncoded returns the pending batch with the bytes encoded, or nil. It may miss one, and only spares a
// duplicate its decoding.
func (p *Pool[S]) FindEncoded(encoded []byte) *chain.Batch {
	if batch := p.bySignature[getSignatureSuffix(encoded)]; batch != nil && bytes.Equal(batch.Encoded, encoded) {
		return batch
	}
	return nil
}

// getSignatureSuffix returns the end of an encoded batch, which is that of its signature.
func getSignatureSuffix(encoded []byte) (suffix uint64) {
	for _, value := range encoded[max(0, len(encoded)-8):] {
		suffix = suffix<<8 | uint64(value)
	}
	return suffix
}

// GetLastSequence returns the sequence number of the latest batch that the pool has taken.
func (p *Pool[S]) GetLastSequence() uint64 { return p.lastSequence }

// IterateAfter yields the entries of signer whose sequence numbers exceed sequence, in order. The pool must not change
// meanwhile.
func (p *Pool[S]) IterateAfter(signer string, sequence uint64) iter.Seq[*Entry[S]] {
	return func(yield func(*Entry[S]) bool) {
		if queue := p.queues[signer]; queue != nil {
			for _, slot := range queue.all.listFrom(sequence + 1) {
				if slot.entry != nil && !yield(slot.entry) {
					return
				}
			}
		}
	}
}

// Add inserts a batch whose signature and key the caller has verified. A pending batch is ignored.
func (p *Pool[S]) Add(batch *chain.Batch, limits Limits, isRelayed bool) error {
	if p.entries[batch.GetShortID()] != nil {
		return nil
	}
	if !p.HasCapacity(batch.Signer, limits, isRelayed) {
		return ErrFull
	}
	queue := p.queues[batch.Signer]
	if queue == nil {
		queue = new(signerQueue[S])
		p.queues[batch.Signer] = queue
	}
	p.lastSequence++
	e := &Entry[S]{Batch: batch, ShortID: batch.GetShortID(), Sequence: p.lastSequence}
	e.signatureSuffix = getSignatureSuffix(batch.Encoded)
	p.entries[e.ShortID] = e
	p.bySignature[e.signatureSuffix] = batch
	heap.Push(&p.deadlines, e)
	cost := prepared.GetMaxCost(batch)
	p.countBatch(batch, cost, 1)
	if queue.all.appendEntry(e); isSeparatelyPaid(cost) {
		queue.separatelyPaid.appendEntry(e)
	}
	return nil
}

// RemoveEntry removes a pending batch.
func (p *Pool[S]) RemoveEntry(e *Entry[S]) {
	batch, queue := e.Batch, p.queues[e.Batch.Signer]
	delete(p.entries, e.ShortID)
	delete(p.bySignature, e.signatureSuffix)
	heap.Remove(&p.deadlines, e.heapIndex)
	cost := prepared.GetMaxCost(batch)
	p.countBatch(batch, cost, -1)
	if queue.all.removeEntry(e); isSeparatelyPaid(cost) {
		queue.separatelyPaid.removeEntry(e)
	}
	if len(queue.all.slots) == 0 {
		delete(p.queues, batch.Signer)
	}
}

// Update removes the batches of a committed block, and those whose deadline precedes its time.
func (p *Pool[S]) Update(committedIDs []chain.Hash, blockTimeMs int64) {
	for _, id := range committedIDs {
		if e := p.entries[chain.Shorten(id)]; e != nil {
			p.RemoveEntry(e)
		}
	}
	for len(p.deadlines) > 0 && p.deadlines[0].deadlineMs < blockTimeMs {
		p.RemoveEntry(p.deadlines[0].entry)
	}
}

// takeOldest removes and returns the oldest batch of the next signer in turn that isAllowed, or nil.
func (p *Pool[S]) takeOldest(isAllowed func(signer string) bool) *chain.Batch {
	for range p.signers {
		p.nextSigner %= len(p.signers)
		signer := p.signers[p.nextSigner]
		if p.nextSigner++; isAllowed(signer) {
			e := p.queues[signer].all.slots[0].entry
			p.RemoveEntry(e)
			return e.Batch
		}
	}
	return nil
}
