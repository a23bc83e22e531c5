package mempool

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const (
	// The validators together aim at baseSpreadBlocks blocks of pending batches, plus what they commit
	// in spreadHorizon, up to the pool's shared limit.
	baseSpreadBlocks = 4
	spreadHorizon    = time.Second
	// maxInitialBytes is the most that a signer sends at once. A small network has larger shares, but fewer
	// connections to carry them. See journal/quotas.md.
	maxInitialBytes = 72 << 10
)

// Network is what a Pacer needs to know of the validators.
type Network struct {
	MaxBlockBytes  int
	ValidatorCount int
	// FeedbackDelay is the time in which a spread batch reaches every pool. It must be positive.
	FeedbackDelay time.Duration
}

// Pacer holds the batches that this validator has accepted until the network has capacity for them.
// Spreading copies a batch to every validator, so a backlog must wait at its origin: after a stall,
// all origins would otherwise flood the links that the next heights need.
//
// A signer with few pending batches never waits. Beyond that, batches leave while the signer is within
// its fair share or the pool is below its target, at a rate that at most doubles per FeedbackDelay, since the pool shows the other
// origins' batches only that much later. See journal/partition-backlog.md.
type Pacer struct {
	pool, waiting *Pool

	intervalEnd                time.Duration
	spreadBytes, previousBytes int // Released in the current interval and in the one before.
	// committedBytes decays with the time constant spreadHorizon.
	committedBytes int
}

// NewPacer returns a pacer whose caller adds each released batch to pool.
func NewPacer(pool *Pool) *Pacer { return &Pacer{pool: pool, waiting: New()} }

// GetSize returns the number of waiting batches and their bytes.
func (p *Pacer) GetSize() (batchCount, bytes int) { return p.waiting.GetSize() }

// GetSignerCost returns the sum of the costs of a signer's batches, here and in the pool.
func (p *Pacer) GetSignerCost(signer string) quota.Cost {
	cost := p.waiting.GetSignerCost(signer)
	cost.Add(p.pool.GetSignerCost(signer), 1)
	return cost
}

// Add queues a verified batch, or returns ErrFull. A signer may queue its share plus as much as it has in
// the pool, which bounds the wait by about the pool's own. While the pool is below its target, the queue
// also takes up to one block from any signer.
func (p *Pacer) Add(batch *chain.Batch, network Network) error {
	targetBytes := p.getTargetBytes(network)
	limits := Limits{SignerBytes: targetBytes/network.ValidatorCount + p.pool.getSignerBytes(batch.Signer)}
	if p.pool.bytes < targetBytes {
		limits.SharedBytes = network.MaxBlockBytes
	}
	return p.waiting.Add(batch, limits, false)
}

func (p *Pacer) getTargetBytes(network Network) int {
	return min(baseSpreadBlocks*network.MaxBlockBytes+p.committedBytes, network.GetPoolLimits().SharedBytes)
}

// RecordCommit takes the batch bytes of a decided block.
func (p *Pacer) RecordCommit(byteCount int) { p.committedBytes += byteCount }

// GetIntervalEnd returns the time from which Release may succeed although the pool has not changed.
func (p *Pacer) GetIntervalEnd() time.Duration { return p.intervalEnd }

// Release removes and returns the next batch to spread, or nil. Each signer's leave in arrival order.
func (p *Pacer) Release(now time.Duration, network Network) *chain.Batch {
	if now >= p.intervalEnd {
		p.startInterval(now, network.FeedbackDelay)
	}
	targetBytes := p.getTargetBytes(network)
	shareBytes := targetBytes / network.ValidatorCount
	initialBytes := min(shareBytes, maxInitialBytes)
	isWithinRate := p.spreadBytes < initialBytes+2*p.previousBytes
	batch := p.waiting.takeOldest(func(signer string) bool {
		signerBytes := p.pool.getSignerBytes(signer)
		return signerBytes < initialBytes || isWithinRate && (p.pool.bytes < targetBytes || signerBytes < shareBytes)
	})
	if batch != nil {
		if p.spreadBytes == 0 && p.previousBytes == 0 {
			p.intervalEnd = now + network.FeedbackDelay // A burst gets a whole interval before its rate doubles.
		}
		p.spreadBytes += len(batch.Encoded)
	}
	return batch
}

func (p *Pacer) startInterval(now, length time.Duration) {
	elapsed := now - p.intervalEnd + length
	if p.previousBytes = p.spreadBytes; elapsed >= 2*length {
		p.previousBytes = 0
	}
	p.committedBytes -= int(float64(p.committedBytes) * min(elapsed, spreadHorizon).Seconds() / spreadHorizon.Seconds())
	p.intervalEnd, p.spreadBytes = now+length, 0
}
