package mempool

import (
	"math"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// Backlog holds the batches that this validator has accepted until their signer has credit for them. Broadcasting
// copies a batch to every validator, so a backlog must wait at its origin. A client that follows the advertised
// credit keeps most of it unsigned on its own side.
type Backlog struct {
	pool    *Occupancy
	waiting *Pool[struct{}]
	// Controller computes the credits.
	Controller *CreditController
}

// NewBacklog returns a backlog whose caller adds each released batch to pool.
func NewBacklog(pool *Occupancy) *Backlog {
	controller := &CreditController{pool: pool, demands: map[string]int{}, signerBytes: map[string]int{}}
	return &Backlog{pool: pool, waiting: New[struct{}](), Controller: controller}
}

// GetSize returns the number of waiting batches and their bytes.
func (b *Backlog) GetSize() (batchCount, bytes int) { return b.waiting.GetSize() }

// IsWaiting reports whether the batch with id has been added and not released.
func (b *Backlog) IsWaiting(id chain.Hash) bool { return b.waiting.Get(id) != nil }

// GetSignerCost returns the sum of the costs of a signer's batches, here and in the pool.
func (b *Backlog) GetSignerCost(signer string) quota.Cost {
	cost := b.waiting.GetSignerCost(signer)
	cost.Add(b.pool.GetSignerCost(signer), 1)
	return cost
}

// Add queues a verified batch, or returns ErrFull. A signer may queue twice its credit, which bounds the wait by
// twice the time of a commit. While the pool is below its target, the queue also takes up to one block from any
// signer, for clients that read no credit. It always takes one batch of each key, so that no key can keep out its own
// revocation.
func (b *Backlog) Add(now time.Duration, batch *chain.Batch, network Network) error {
	credits := b.Controller.updateCredits(now, network)
	limits := Limits{SignerBytes: 2 * credits.getShare(batch.Signer)} // A stall revokes no credit for batches in transit.
	if b.pool.bytes < credits.TargetBytes {
		limits.SharedBytes = network.MaxBlockBytes
	}
	if !b.waiting.HasCapacity(batch.Signer, limits, false) && !b.waiting.hasKey(batch.Signer, batch.Key) {
		limits.SignerBytes = math.MaxInt
	}
	return b.waiting.Add(batch, limits, false)
}

// Update is Pool.Update. A waiting batch commits if its client has failed over to another validator.
func (b *Backlog) Update(committedIDs []chain.Hash, blockTimeMs int64) {
	b.waiting.Update(committedIDs, blockTimeMs)
}

// Release removes and returns the next batch to broadcast, or nil. Each signer's leave in arrival order.
func (b *Backlog) Release(now time.Duration, network Network) *chain.Batch {
	credits := b.Controller.updateCredits(now, network)
	batch := b.waiting.takeOldest(func(signer string) bool {
		return b.pool.GetSignerBytes(signer) < credits.getPendingLimit(signer) &&
			b.pool.HasCapacity(signer, network.GetPoolLimits(), false)
	})
	if batch != nil {
		b.Controller.recordRelease(now, batch, network)
	}
	return batch
}
