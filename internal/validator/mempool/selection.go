package mempool

import (
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// probeSlotCount is how many of each signer's oldest and newest batches HasEligible tests.
	probeSlotCount = 4
	// After maxRefusalCount refusals of one signer's batches, a selection tries only as many of its newest, and those
	// that are separately paid. So neither a backlog nor a flood by a stolen key keeps out a cancel or a revocation.
	maxRefusalCount = 256
	quantumBytes    = 4 << 10
)

// HasEligible reports whether one of the oldest or the newest batches of a signer isEligible. One that lies between
// ineligible ones counts once those have left the pool.
func (p *Pool[S]) HasEligible(isEligible func(*Entry[S]) bool) bool {
	isMatch := func(slot queueSlot[S]) bool { return slot.entry != nil && isEligible(slot.entry) }
	return slices.ContainsFunc(p.signers, func(signer string) bool {
		slots := p.queues[signer].all.slots
		newestStart := max(0, len(slots)-probeSlotCount)
		return slices.ContainsFunc(slots[newestStart:], isMatch) ||
			slices.ContainsFunc(slots[:min(newestStart, probeSlotCount)], isMatch)
	})
}

// selectionCursor is one signer's state in a selection.
type selectionCursor[S any] struct {
	queue        *signerQueue[S]
	remaining    []queueSlot[S]
	refusalCount int
	creditBytes  int
	// prepaidShare is the part of a batch that creditBytes must cover. It is uniform over the rotations, so that the
	// mean share of a block does not depend on the size of the batches.
	prepaidShare float64
}

// recordRefusal follows the refusal of the batch that precedes c.remaining.
func (c *selectionCursor[S]) recordRefusal() {
	if c.refusalCount++; c.refusalCount != maxRefusalCount || len(c.remaining) <= maxRefusalCount {
		return
	}
	newest := c.remaining[len(c.remaining)-maxRefusalCount:]
	paid := c.queue.separatelyPaid.listFrom(c.remaining[0].sequence)
	c.remaining = slices.Concat(paid[:len(paid)-len(c.queue.separatelyPaid.listFrom(newest[0].sequence))], newest)
}

// Shares says how a selection divides a block.
type Shares struct {
	// MaxBytes bounds the selection. If TargetBytes is not 0, the batch that reaches it is the last.
	MaxBytes, TargetBytes int
	// Rotation chooses the signer that is served first.
	Rotation uint64
	// UsedBytes holds what each signer has had in earlier blocks. The others catch up first.
	UsedBytes map[string]int
}

// Select returns batches within shares, each signer's in arrival order. It divides the bytes by deficit round robin. It
// calls tryAdd once for each entry that isEligible and whose turn has come, in block order, and skips the batch if that
// fails.
func (p *Pool[S]) Select(shares Shares, isEligible, tryAdd func(*Entry[S]) bool) (selected []*chain.Batch) {
	maxBytes := shares.MaxBytes
	cursors := make([]selectionCursor[S], len(p.signers))
	for index := range cursors {
		c := &cursors[index]
		signer := p.signers[(int(shares.Rotation%uint64(len(cursors)))+index)%len(cursors)]
		c.queue = p.queues[signer]
		c.creditBytes = -shares.UsedBytes[signer]
		c.remaining = c.queue.all.slots
		_, c.prepaidShare = math.Modf(float64(index) * math.Phi)
	}
	for len(cursors) > 0 {
		for index := range cursors {
			c := &cursors[index]
			for c.creditBytes += quantumBytes; len(c.remaining) > 0; {
				e := c.remaining[0].entry
				if e == nil || !isEligible(e) {
					c.remaining = c.remaining[1:]
					continue
				}
				byteCount := len(e.Batch.Encoded)
				if byteCount > maxBytes {
					c.remaining = nil
					break
				}
				// The first signer may always start, so small batches cannot starve a large one.
				if int(c.prepaidShare*float64(byteCount)) > c.creditBytes && (len(selected) > 0 || c.creditBytes < 0) {
					break
				}
				if c.remaining = c.remaining[1:]; !tryAdd(e) {
					c.recordRefusal()
					continue
				}
				selected = append(selected, e.Batch)
				c.creditBytes -= byteCount
				maxBytes -= byteCount
				if shares.TargetBytes > 0 && shares.MaxBytes-maxBytes >= shares.TargetBytes {
					return selected
				}
			}
		}
		cursors = slices.DeleteFunc(cursors, func(c selectionCursor[S]) bool { return len(c.remaining) == 0 })
	}
	return selected
}
