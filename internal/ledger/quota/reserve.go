package quota

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// The last of reserveDivisor parts of Governance is reserved for a member's own changes. They need its consensus
	// key, so a stolen payment key cannot spend what its revocation costs.
	reserveDivisor = 16
	// maxChangeCost is what the largest change takes from Governance.
	maxChangeCost = changeWeight + chain.MaxPayloadBytes
	// Without the reserve, a validator admits one burst of changes from its clients and one and a half from its peers.
	maxPendingBursts = 3
)

// CanEverPay reports whether a batch with cost, which may not use the reserve, fits a full Governance bucket.
func (l *Limits) CanEverPay(cost Cost) bool {
	burst := l.GetBurst(Governance)
	return cost[Governance] <= max(burst-burst/reserveDivisor, maxChangeCost)
}

// ComputeLeastOwnCost returns how much of pendingCost, the Governance cost of a signer's pending batches, must be that
// of own changes. The rest may be stranded, and can never take from the reserve.
func (l *Limits) ComputeLeastOwnCost(pendingCost int64) int64 {
	return max(0, pendingCost-maxPendingBursts*max(l.GetBurst(Governance), maxChangeCost))
}

// leavesReserve reports whether amount can be taken from Governance without the reserve. A full bucket pays for any one
// change, so that no setting excludes it.
func (b *signerBuckets) leavesReserve(amount int64) bool {
	return b.getLevel(Governance)-amount*scale >= b.getBurst(Governance)/reserveDivisor*scale ||
		b.used[Governance] == 0 && amount <= maxChangeCost
}

// LeavesReserve reports whether signer can take amount from Governance at timeMs without the reserve.
func (u Usage) LeavesReserve(rules Rules, signer string, amount, timeMs int64) bool {
	b := u.getBuckets(rules, signer, timeMs)
	return b.leavesReserve(amount)
}

// LeavesReserve reports whether the member with name can take amount from Governance without the reserve.
func (m *Meter) LeavesReserve(name string, amount int64) bool {
	return m.getPayer(name).leavesReserve(amount)
}

// GetReplayLevel returns what remains in the Replay bucket of the proposer with name, and its burst and its rate.
func (m *Meter) GetReplayLevel(name string) (level, burst, rate int64) {
	p := m.getPayer(name)
	return p.getLevel(Replay) / scale, p.getBurst(Replay), p.getRate(Replay)
}

// GetReplayBurst returns the capacity of the Replay bucket of a validator without a setting of its own.
func GetReplayBurst(rules Rules) int64 {
	return rules.GetQuotas("").GetBurst(Replay) / int64(rules.CountValidators())
}

// IsReplayScarce reports whether any member has used over a quarter of its Replay bucket.
func (u Usage) IsReplayScarce(rules Rules) bool {
	return slices.ContainsFunc(u.replayPayers, func(name string) bool {
		b := u.refillBuckets(rules, name, u.timeMs, 0)
		return 4*b.used[Replay] > b.getBurst(Replay)*scale
	})
}
