// Package backoff is the one formula of every delay, timeout and penalty that grows with repetition.
package backoff

import "time"

// ComputeDelay returns first, doubled doublingCount times, and at most limit. It never overflows. A doublingCount
// below zero counts as zero.
func ComputeDelay(first, limit time.Duration, doublingCount int) time.Duration {
	if doublingCount = max(doublingCount, 0); first > limit>>doublingCount {
		return limit
	}
	return first << doublingCount
}

// Period is a measure against a fault that lasts longer each time that the fault returns. The zero value is inactive.
type Period struct {
	// Until is the end of the period, which its owner may bring forward.
	Until      time.Duration
	startCount int
}

// Start begins a period of length first, or, if the last one ended at most memory ago, of four times that one's
// length, up to limit.
func (p *Period) Start(now, first, limit, memory time.Duration) {
	if now > p.Until+memory {
		p.startCount = 0
	}
	p.Until, p.startCount = now+ComputeDelay(first, limit, 2*p.startCount), p.startCount+1
}
