package quota

import (
	"fmt"
	"slices"
	"strings"
)

// Meter charges the batches of one block, in order.
type Meter struct {
	previous Usage
	rules    Rules
	timeMs   int64
	payers   map[string]*payer
	// volumeShare is the result of computeVolumeShare for this block.
	volumeShare int64
	// operationCount and load are the sums over all payers.
	operationCount, load int64
}

type payer struct {
	signerBuckets
	operationCount, load int64
	// isCharged is false if the payer was only checked.
	isCharged bool
}

// BeginBlock returns the meter of the block with timeMs that follows u, under the rules at its start.
func (u Usage) BeginBlock(rules Rules, timeMs int64) *Meter {
	return &Meter{
		previous: u, rules: rules, timeMs: timeMs, payers: map[string]*payer{},
		volumeShare: u.computeVolumeShare(rules, timeMs-u.timeMs),
	}
}

func (m *Meter) getPayer(name string) *payer {
	p := m.payers[name]
	if p == nil {
		name = strings.Clone(name) // It may alias a batch.
		p = &payer{signerBuckets: m.previous.refillBuckets(m.rules, name, m.timeMs, m.volumeShare)}
		m.payers[name] = p
	}
	return p
}

// Check reports why a batch with cost and operationCount, paid by the member with name, does not fit
// the block. No limit excludes a batch permanently: the first one may exceed a limit on operations, and a
// bucket that is not empty may be overdrawn.
func (m *Meter) Check(name string, cost Cost, operationCount int) error {
	p := m.getPayer(name)
	if m.operationCount > 0 && m.operationCount+int64(operationCount) > m.rules.GetQuotas("")[BlockOperations] {
		return &ExceededError{name, BlockOperations.String()}
	}
	if p.operationCount > 0 && p.operationCount+int64(operationCount) > p.limits[SignerOperations] {
		return &ExceededError{name, SignerOperations.String()}
	}
	if bucket, found := p.findEmptyBucket(cost); found {
		return &ExceededError{name, bucket.String()}
	}
	return nil
}

// IsWithoutCapacity reports whether Load or Volume of the member with name is empty.
func (m *Meter) IsWithoutCapacity(name string) bool {
	p := m.getPayer(name)
	return p.getLevel(Load) <= 0 || p.getLevel(Volume) <= 0
}

// Charge takes the cost of a batch that has passed Check.
func (m *Meter) Charge(name string, cost Cost, operationCount int) {
	p := m.getPayer(name)
	p.isCharged = true
	for bucket, amount := range cost {
		p.used[bucket] += amount * scale
	}
	p.operationCount, m.operationCount = p.operationCount+int64(operationCount), m.operationCount+int64(operationCount)
	p.load, m.load = p.load+cost[Load], m.load+cost[Load]
}

// Finish returns the usage after the block.
func (m *Meter) Finish() Usage {
	next := m.previous
	next.timeMs = m.timeMs
	entries := make([]*signerUsage, 0, len(m.payers))
	addEntry := func(b signerBuckets, ownLoad int64) {
		b.creditLoad(m.load - ownLoad)
		b.usageClock = next.usageClock
		entries = append(entries, new(b.signerUsage))
	}
	if hasDiskBudget(m.rules) {
		next.networkLoad += m.load
	} else { // A shared refill depends on every signer.
		for usage := range next.iterateSigners() {
			if p := m.payers[usage.signer]; p == nil || !p.isCharged {
				addEntry(m.previous.refillStored(m.rules, usage, m.timeMs, m.volumeShare), 0)
			}
		}
	}
	for _, p := range m.payers {
		if p.isCharged {
			addEntry(p.signerBuckets, p.load)
		}
	}
	slices.SortFunc(entries, func(a, b *signerUsage) int { return strings.Compare(a.signer, b.signer) })
	return next.replaceSigners(entries)
}

// ExceededError means that Member has used up the bucket, or reached the limit, named Quota.
type ExceededError struct {
	Member, Quota string
}

func (e *ExceededError) Error() string {
	return fmt.Sprintf("%s is at its quota %s", e.Member, e.Quota)
}
