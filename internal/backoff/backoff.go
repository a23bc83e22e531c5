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
