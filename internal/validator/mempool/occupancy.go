package mempool

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const (
	// The pool holds backlogBlocks blocks for any signer, and beyond that each signer's fair share of
	// as many. At full load about six blocks are still broadcasting or are undecided.
	backlogBlocks = 12
	// relayedLimitFactor multiplies the limits for batches that another validator has accepted, since
	// dropping one costs a fetch when a proposal names it.
	relayedLimitFactor = 2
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

// Occupancy holds the totals of a Pool, and those of each signer that has pending batches.
type Occupancy struct {
	batchCount, bytes int
	bySigner          map[string]*signerTotals
	signers           []string // The keys of bySigner.
}

type signerTotals struct {
	index int // In Occupancy.signers.
	bytes int
	cost  quota.Cost
	// countsByKey holds the number of batches of each key that has any.
	countsByKey map[chain.PublicKey]int
}

// GetSize returns the number of batches and their bytes.
func (o *Occupancy) GetSize() (batchCount, byteCount int) { return o.batchCount, o.bytes }

// ListSigners returns the signers that have pending batches. The list is valid until the pool changes.
func (o *Occupancy) ListSigners() []string { return o.signers }

// GetSignerBytes returns the size of the pending batches of signer.
func (o *Occupancy) GetSignerBytes(signer string) int {
	if totals := o.bySigner[signer]; totals != nil {
		return totals.bytes
	}
	return 0
}

// GetSignerCost returns the sum of the costs of a signer's pending batches.
func (o *Occupancy) GetSignerCost(signer string) quota.Cost {
	if totals := o.bySigner[signer]; totals != nil {
		return totals.cost
	}
	return quota.Cost{}
}

// HasCapacity reports whether Pool.Add would take a new batch of signer.
func (o *Occupancy) HasCapacity(signer string, limits Limits, isRelayed bool) bool {
	if isRelayed {
		limits = Limits{limits.SignerBytes * relayedLimitFactor, limits.SharedBytes * relayedLimitFactor}
	}
	return o.bytes < limits.SharedBytes || o.GetSignerBytes(signer) < limits.SignerBytes
}

// hasKey reports whether key has signed a pending batch of signer.
func (o *Occupancy) hasKey(signer string, key chain.PublicKey) bool {
	totals := o.bySigner[signer]
	return totals != nil && totals.countsByKey[key] > 0
}

// countBatch adds batch, which costs cost, to the totals if sign is 1, and subtracts it if sign is -1.
func (o *Occupancy) countBatch(batch *chain.Batch, cost quota.Cost, sign int) {
	totals := o.bySigner[batch.Signer]
	if totals == nil {
		totals = &signerTotals{index: len(o.signers), countsByKey: map[chain.PublicKey]int{}}
		o.bySigner[batch.Signer] = totals
		o.signers = append(o.signers, batch.Signer)
	}
	o.batchCount += sign
	o.bytes += sign * len(batch.Encoded)
	totals.bytes += sign * len(batch.Encoded)
	totals.cost.Add(cost, int64(sign))
	if totals.countsByKey[batch.Key] += sign; totals.countsByKey[batch.Key] == 0 {
		delete(totals.countsByKey, batch.Key)
	}
	if len(totals.countsByKey) == 0 {
		last := o.signers[len(o.signers)-1]
		o.signers[totals.index] = last
		o.bySigner[last].index = totals.index
		o.signers = o.signers[:len(o.signers)-1]
		delete(o.bySigner, batch.Signer)
	}
}
