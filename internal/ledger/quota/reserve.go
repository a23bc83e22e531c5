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
	// Changes may overdraw Volume by changeOverdraft, so that a member at its quota can submit a vote. Own changes may
	// by ownChangeOverdraft, which no other batch reaches.
	changeOverdraft    = 512 << 10
	ownChangeOverdraft = 4 << 20
	// A block's changes cost at most blockChangeEntries times changeWeight, divided by the state's entries.
	blockChangeEntries = 1 << 18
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

// ChangeCharge is what decides whether a signer can pay for the changes of a batch.
type ChangeCharge struct {
	Signer string
	// Amount is their cost in Governance. CostsVolume holds from protocol 6 on.
	Amount      int64
	CostsVolume bool
	// IsOwnChange is called only if the batch needs a reserve.
	IsOwnChange func() bool
}

func (b *signerBuckets) checkChanges(charge ChangeCharge) (isReserved bool, err error) {
	isOverdrawn := func(overdraft int64) bool { return charge.CostsVolume && b.getLevel(Volume) <= -overdraft*scale }
	leavesReserve := b.leavesReserve(charge.Amount)
	switch {
	case leavesReserve && !isOverdrawn(changeOverdraft):
		return false, nil
	case !isOverdrawn(ownChangeOverdraft) && charge.IsOwnChange():
		return true, nil
	case leavesReserve || isOverdrawn(ownChangeOverdraft):
		return false, &ExceededError{charge.Signer, Volume.String()}
	}
	return false, &ExceededError{charge.Signer, Governance.String()}
}

// CheckChanges returns an *ExceededError unless the signer can pay for charge at timeMs: without the reserves for its
// own changes, or from them.
func (u Usage) CheckChanges(rules Rules, charge ChangeCharge, timeMs int64) (isReserved bool, err error) {
	b := u.getBuckets(rules, charge.Signer, timeMs)
	return b.checkChanges(charge)
}

// CheckChanges is Usage.CheckChanges after the batches that m has charged.
func (m *Meter) CheckChanges(charge ChangeCharge) error {
	_, err := m.getPayer(charge.Signer).checkChanges(charge)
	return err
}

// ComputeBlockChangeLimit returns the most that the changes of one block cost in Governance, if the governance state
// has entryCount entries. Each change copies and validates them.
func ComputeBlockChangeLimit(entryCount int) int64 {
	return max(maxChangeCost, blockChangeEntries*changeWeight/int64(entryCount))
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
