package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// BuildPayabilityTest returns a function that takes each signer's pending batches in order, and reports whether the
// signer can pay for a batch within periodMs, after the earlier ones that passed. It decides nothing in consensus.
func (l *Ledger) BuildPayabilityTest(periodMs int64) func(*chain.Batch) bool {
	committed := l.getContents().state
	rules := committed.registry.governance
	pendingCosts := map[string]quota.Cost{}
	return func(batch *chain.Batch) bool {
		if !committed.getProtocol().HasQuotas {
			return true
		}
		pending := pendingCosts[batch.Signer]
		_, err := checkChangesPayable(l, committed, batch, pending, committed.usage.GetTimeMs()+periodMs)
		if err != nil || checkAcceptable(l, batch, committed) != nil ||
			isObsolete(batch, rules, 0, committed.horizonMs) ||
			committed.usage.CheckPayable(rules, batch.Signer, committed.computeLeastCost(batch), pending, periodMs) != nil {
			return false
		}
		pending.Add(prepared.GetMaxCost(batch), 1)
		pendingCosts[batch.Signer] = pending
		return true
	}
}
