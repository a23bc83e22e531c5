package component

import "time"

const (
	// budgetBurst stays well below the queue of a consensus connection, so that relayed bytes displace no vote.
	budgetBurst = 300 * time.Millisecond
	// messageCostBytes is charged on top of each message's content.
	messageCostBytes = 256
	// MaxBudgetDebt caps the charges, so that a budget recovers within a bounded time.
	MaxBudgetDebt = 10 * time.Second
)

// Budget is a token bucket. A charge is the time in which the permitted rate would spend it.
type Budget struct{ spentUntil time.Duration }

// IsSpent reports whether the charges are more than burst ahead of now.
func (b *Budget) IsSpent(now, burst time.Duration) bool { return b.spentUntil > now+burst }

// GetHalfBurstTime returns the time from which half of the burst of TryCharge is free.
func (b *Budget) GetHalfBurstTime() time.Duration { return b.spentUntil - budgetBurst/2 }

// Charge adds cost.
func (b *Budget) Charge(now, cost time.Duration) {
	b.spentUntil = min(max(b.spentUntil, now)+cost, now+MaxBudgetDebt)
}

// TryCharge charges a message of byteCount bytes and reports true, unless the budget is spent.
func (b *Budget) TryCharge(now time.Duration, byteCount, bytesPerSecond int) bool {
	if b.IsSpent(now, budgetBurst) {
		return false
	}
	b.Charge(now, time.Duration(byteCount+messageCostBytes)*time.Second/time.Duration(bytesPerSecond))
	return true
}
