// Package mempool holds the verified batches that wait for a block, with a fair share of the space
// and of each block for every signer.
package mempool

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/recent"
)

// Reasons to refuse a batch. Only ErrFull may end with a retry of the same batch.
var (
	ErrFull       = errors.New("mempool has no space for this signer")
	ErrExpired    = errors.New("batch deadline has passed")
	ErrUnknownKey = errors.New("key is not a payment key of the signer")
)

const (
	// The pool holds backlogBlocks blocks for any signer, and beyond that each signer's fair share of
	// as many. At full load about six blocks are still broadcasting or are undecided.
	backlogBlocks = 12
	// relayedLimitFactor multiplies the limits for batches that another validator has accepted, since
	// dropping one costs a fetch when a proposal names it.
	relayedLimitFactor = 2
	// committedGenerationSize bounds each of the two generations of remembered committed IDs.
	committedGenerationSize = 1 << 15
)

// Limits bounds the pool. A signer within SignerBytes is always admitted; a larger backlog is
// admitted while the whole pool is within SharedBytes.
type Limits struct {
	SignerBytes int
	SharedBytes int
}

// GetPoolLimits returns the limits of a validator's pool.
func (n Network) GetPoolLimits() Limits {
	sharedBytes := backlogBlocks * n.MaxBlockBytes
	return Limits{SignerBytes: sharedBytes / n.ValidatorCount, SharedBytes: sharedBytes}
}

type signatureSuffix [16]byte

type signerQueue struct {
	batches []*chain.Batch // In arrival order.
	bytes   int
	cost    quota.Cost
	// countsByKey holds the number of batches of each key that has any.
	countsByKey map[chain.PublicKey]int
	// Update skips a queue unless it hasCommitted batches or its earliestDeadlineMs has passed.
	hasCommitted       bool
	earliestDeadlineMs int64
}

// Pool is the set of pending batches. It is not safe for concurrent use.
type Pool struct {
	batches map[chain.ShortID]*chain.Batch
	// bySignature repeats batches, but for those whose signatures collide.
	bySignature map[signatureSuffix]*chain.Batch
	queues      map[string]*signerQueue
	signers     []string // The keys of queues, in insertion order.
	bytes       int
	// nextSigner is the index in signers at which takeOldest starts.
	nextSigner int
	// committed keeps late copies of recently committed batches from being proposed again.
	committed recent.Set[chain.ShortID]
}

// New returns an empty pool.
func New() *Pool {
	return &Pool{
		batches: map[chain.ShortID]*chain.Batch{}, queues: map[string]*signerQueue{},
		bySignature: map[signatureSuffix]*chain.Batch{},
	}
}

// GetSize returns the number of batches and their bytes.
func (p *Pool) GetSize() (batchCount, byteCount int) { return len(p.batches), p.bytes }

// Get returns a pending batch, or nil.
func (p *Pool) Get(id chain.Hash) *chain.Batch {
	if batch := p.batches[chain.Shorten(id)]; batch != nil && batch.ID == id {
		return batch
	}
	return nil
}

// GetByShortID returns a pending batch, or nil. The pool holds one batch per short ID; only a signer
// that makes two of its own collide can lose one to that.
func (p *Pool) GetByShortID(id chain.ShortID) *chain.Batch { return p.batches[id] }

// FindEncoded returns the pending batch with the bytes encoded, or nil. It may miss one, and only spares a
// duplicate its decoding.
func (p *Pool) FindEncoded(encoded []byte) *chain.Batch {
	if batch := p.bySignature[getSignatureSuffix(encoded)]; batch != nil && bytes.Equal(batch.Encoded, encoded) {
		return batch
	}
	return nil
}

// getSignatureSuffix returns the end of an encoded batch, which is that of its signature.
func getSignatureSuffix(encoded []byte) (suffix signatureSuffix) {
	if offset := len(encoded) - len(suffix); offset >= 0 {
		suffix = signatureSuffix(encoded[offset:])
	}
	return suffix
}

// IsKnown reports whether a batch is pending or was committed recently.
func (p *Pool) IsKnown(id chain.ShortID) bool { return p.batches[id] != nil || p.committed.Has(id) }

// Add inserts a batch whose signature and key the caller has verified. A pending batch is ignored.
func (p *Pool) Add(batch *chain.Batch, limits Limits, isRelayed bool) error {
	if p.batches[batch.GetShortID()] != nil {
		return nil
	}
	queue := p.queues[batch.Signer]
	if queue == nil {
		queue = &signerQueue{countsByKey: map[chain.PublicKey]int{}}
		p.queues[batch.Signer], p.signers = queue, append(p.signers, batch.Signer)
	}
	if !p.HasCapacity(batch.Signer, limits, isRelayed) {
		return ErrFull
	}
	p.batches[batch.GetShortID()], queue.batches = batch, append(queue.batches, batch)
	queue.bytes += len(batch.Encoded)
	queue.countsByKey[batch.Key]++
	queue.earliestDeadlineMs = min(queue.earliestDeadlineMs, batch.DeadlineMs)
	p.bytes += len(batch.Encoded)
	p.bySignature[getSignatureSuffix(batch.Encoded)] = batch
	queue.cost.Add(prepared.GetMaxCost(batch), 1)
	return nil
}

// HasCapacity reports whether Add would take a new batch of signer.
func (p *Pool) HasCapacity(signer string, limits Limits, isRelayed bool) bool {
	if isRelayed {
		limits = Limits{limits.SignerBytes * relayedLimitFactor, limits.SharedBytes * relayedLimitFactor}
	}
	return p.bytes < limits.SharedBytes || p.GetSignerBytes(signer) < limits.SignerBytes
}

// hasKey reports whether key has signed a pending batch of signer.
func (p *Pool) hasKey(signer string, key chain.PublicKey) bool {
	queue := p.queues[signer]
	return queue != nil && queue.countsByKey[key] > 0
}

// GetSignerBytes returns the size of the pending batches of signer.
func (p *Pool) GetSignerBytes(signer string) int {
	if queue := p.queues[signer]; queue != nil {
		return queue.bytes
	}
	return 0
}

// GetSignerCost returns the sum of the costs of a signer's pending batches.
func (p *Pool) GetSignerCost(signer string) quota.Cost {
	if queue := p.queues[signer]; queue != nil {
		return queue.cost
	}
	return quota.Cost{}
}

// takeOldest removes and returns the oldest batch of the next signer in turn that isAllowed, or nil.
func (p *Pool) takeOldest(isAllowed func(signer string) bool) *chain.Batch {
	if len(p.batches) == 0 {
		return nil
	}
	for range p.signers {
		signer := p.signers[p.nextSigner]
		p.nextSigner = (p.nextSigner + 1) % len(p.signers)
		if queue := p.queues[signer]; len(queue.batches) > 0 && isAllowed(signer) {
			batch := queue.batches[0]
			queue.batches[0], queue.batches = nil, queue.batches[1:]
			p.removeBatch(queue, batch)
			return batch
		}
	}
	return nil
}

func (p *Pool) removeBatch(queue *signerQueue, batch *chain.Batch) {
	delete(p.batches, batch.GetShortID())
	delete(p.bySignature, getSignatureSuffix(batch.Encoded))
	queue.bytes -= len(batch.Encoded)
	if queue.countsByKey[batch.Key]--; queue.countsByKey[batch.Key] == 0 {
		delete(queue.countsByKey, batch.Key)
	}
	p.bytes -= len(batch.Encoded)
	queue.cost.Add(prepared.GetMaxCost(batch), -1)
}

// Update removes the batches of a committed block, and those whose deadline precedes its time.
func (p *Pool) Update(committedIDs []chain.Hash, blockTimeMs int64) {
	p.committed.Rotate(committedGenerationSize)
	for _, id := range committedIDs {
		p.committed.Put(chain.Shorten(id), struct{}{})
		if batch := p.batches[chain.Shorten(id)]; batch != nil {
			delete(p.batches, chain.Shorten(id))
			p.queues[batch.Signer].hasCommitted = true
		}
	}
	for _, signer := range p.signers {
		queue := p.queues[signer]
		if !queue.hasCommitted && queue.earliestDeadlineMs >= blockTimeMs {
			continue
		}
		queue.hasCommitted, queue.earliestDeadlineMs = false, math.MaxInt64
		queue.batches = slices.DeleteFunc(queue.batches, func(batch *chain.Batch) bool {
			if p.batches[batch.GetShortID()] != nil && batch.DeadlineMs >= blockTimeMs {
				queue.earliestDeadlineMs = min(queue.earliestDeadlineMs, batch.DeadlineMs)
				return false
			}
			p.removeBatch(queue, batch)
			return true
		})
	}
}

// DeleteFunc passes each signer's batches to shouldDelete in arrival order, and removes those for which it is true.
func (p *Pool) DeleteFunc(shouldDelete func(*chain.Batch) bool) {
	for _, signer := range p.signers {
		queue := p.queues[signer]
		queue.batches = slices.DeleteFunc(queue.batches, func(batch *chain.Batch) bool {
			isDeleted := shouldDelete(batch)
			if isDeleted {
				p.removeBatch(queue, batch)
			}
			return isDeleted
		})
	}
}

// HasEligible reports whether Select would return a batch.
func (p *Pool) HasEligible(isEligible func(*chain.Batch) bool) bool {
	return len(p.batches) > 0 && slices.ContainsFunc(p.signers, func(signer string) bool {
		return slices.ContainsFunc(p.queues[signer].batches, isEligible)
	})
}

// Select returns eligible batches of at most maxBytes in all, each signer's in arrival order. It
// shares the bytes by deficit round robin; rotation chooses the signer that is served first.
func (p *Pool) Select(maxBytes int, rotation uint64, isEligible func(*chain.Batch) bool) []*chain.Batch {
	return p.SelectWith(maxBytes, rotation, isEligible, func(*chain.Batch) bool { return true })
}

// SelectWith is Select that calls tryAdd once for each batch whose turn has come, in block order, and
// skips the batch if that fails.
func (p *Pool) SelectWith(
	maxBytes int, rotation uint64, isEligible, tryAdd func(*chain.Batch) bool,
) (selected []*chain.Batch) {
	const quantumBytes = 4 << 10
	type cursor struct {
		remaining   []*chain.Batch
		creditBytes int
		// prepaidShare is the part of a batch that creditBytes must cover. It is uniform over the rotations, so that the
		// mean share of a block does not depend on the size of the batches.
		prepaidShare float64
	}
	cursors := make([]cursor, len(p.signers))
	for index := range cursors {
		cursors[index].remaining = p.queues[p.signers[(int(rotation%uint64(len(cursors)))+index)%len(cursors)]].batches
		_, cursors[index].prepaidShare = math.Modf(float64(index) * math.Phi)
	}
	for len(cursors) > 0 {
		for index := range cursors {
			c := &cursors[index]
			for c.creditBytes += quantumBytes; len(c.remaining) > 0; c.remaining = c.remaining[1:] {
				batch := c.remaining[0]
				if !isEligible(batch) {
					continue
				}
				if len(batch.Encoded) > maxBytes {
					c.remaining = nil
					break
				}
				// The first signer may always start, so small batches cannot starve a large one.
				if int(c.prepaidShare*float64(len(batch.Encoded))) > c.creditBytes && len(selected) > 0 {
					break
				}
				if !tryAdd(batch) {
					continue
				}
				selected = append(selected, batch)
				c.creditBytes -= len(batch.Encoded)
				maxBytes -= len(batch.Encoded)
			}
		}
		cursors = slices.DeleteFunc(cursors, func(c cursor) bool { return len(c.remaining) == 0 })
	}
	return selected
}
