package quota

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// maxPenaltyDebtMs bounds the overdraft that penalties cause, in time to refill. A member whose payments
// fail is slowed down, but never shut out for long.
const maxPenaltyDebtMs = 1000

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
}

// BeginBlock returns the meter of the block with timeMs that follows u, under the rules at its start.
func (u Usage) BeginBlock(rules Rules, timeMs int64) *Meter {
	return &Meter{
		previous: u, rules: rules, timeMs: timeMs, payers: make(map[string]*payer, len(u.signers)),
		volumeShare: u.computeVolumeShare(rules, timeMs-u.timeMs),
	}
}

func (m *Meter) getPayer(name string) *payer {
	p := m.payers[name]
	if p == nil {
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

// SelectCancelCost returns what the member with name pays for a batch of cancels whose usual cost is cost.
func (m *Meter) SelectCancelCost(name string, cost Cost) Cost {
	if p := m.getPayer(name); p.getLevel(Load) <= 0 || p.getLevel(Volume) <= 0 {
		return cost.ConvertToCancels()
	}
	return cost
}

// Charge takes the cost of a batch that has passed Check.
func (m *Meter) Charge(name string, cost Cost, operationCount int) {
	p := m.getPayer(name)
	for bucket, amount := range cost {
		p.used[bucket] += amount * scale
	}
	p.operationCount, m.operationCount = p.operationCount+int64(operationCount), m.operationCount+int64(operationCount)
	p.load, m.load = p.load+cost[Load], m.load+cost[Load]
}

// ChargePenalty takes the penalty for the results of a batch with cost. It follows the block's last
// Charge, so that a proposer knows what fits without executing it.
func (m *Meter) ChargePenalty(signer string, cost Cost, results []chain.Result) {
	for index, amount := range cost.computePenalty(results) {
		if bucket := Bucket(index); amount > 0 {
			p := m.getPayer(signer)
			p.used[bucket] += max(0, min(amount*scale, p.getLevel(bucket)+p.getRate(bucket)*maxPenaltyDebtMs))
		}
	}
}

// Finish returns the usage after the block. Each signer's Load is refilled by half of the others' load,
// so the limit of a busy member rises with the traffic of the whole network.
func (m *Meter) Finish() Usage {
	for _, usage := range m.previous.signers {
		m.getPayer(usage.signer)
	}
	next := Usage{m.timeMs, make([]signerUsage, 0, len(m.payers))}
	for _, p := range m.payers {
		usage := p.signerUsage
		if usage.used[Load] = max(0, p.used[Load]-(m.load-p.load)*scale/2); usage.used != [BucketCount]int64{} {
			next.signers = append(next.signers, usage)
		}
	}
	slices.SortFunc(next.signers, func(a, b signerUsage) int { return strings.Compare(a.signer, b.signer) })
	return next
}

// ExceededError means that Member has used up the bucket, or reached the limit, named Quota.
type ExceededError struct {
	Member, Quota string
}

func (e *ExceededError) Error() string {
	return fmt.Sprintf("%s is at its quota %s", e.Member, e.Quota)
}
