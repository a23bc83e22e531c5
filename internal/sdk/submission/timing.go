package submission

import (
	"math/rand/v2"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	// MaxRetryDelay limits the backoff of a client that has no working endpoint.
	MaxRetryDelay = time.Second
	minRetryDelay = 50 * time.Millisecond
	// initialLatency replaces the measured latency until the first receipt.
	initialLatency   = time.Second
	minResultTimeout = 300 * time.Millisecond
	maxResultTimeout = 8 * time.Second
)

// Backoff computes retry delays. It is not safe for concurrent use.
type Backoff struct {
	random *rand.Rand
}

// NewBackoff returns a Backoff whose jitter follows from seed.
func NewBackoff(seed uint64) *Backoff { return &Backoff{rand.New(rand.NewPCG(seed, 0))} }

// ComputeDelay returns the delay after failureCount consecutive failures: 50 ms, doubling up to
// limit, with up to a quarter removed at random.
func (b *Backoff) ComputeDelay(failureCount int, limit time.Duration) time.Duration {
	delay := backoff.ComputeDelay(minRetryDelay, limit, failureCount-1)
	return delay - time.Duration(b.random.Int64N(int64(delay/4)))
}

// alarm is the earliest of the times at which something is due. The zero value means none.
type alarm struct {
	dueAt time.Time
}

func (a *alarm) schedule(instant time.Time) {
	if a.dueAt.IsZero() || instant.Before(a.dueAt) {
		a.dueAt = instant
	}
}

// checkDue reports whether instant has come, and otherwise schedules it.
func (a *alarm) checkDue(now, instant time.Time) bool {
	if now.Before(instant) {
		a.schedule(instant)
		return false
	}
	return true
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// latencyEstimator holds the smoothed receipt latency and its mean deviation, as in RFC 6298.
type latencyEstimator struct {
	mean, deviation time.Duration // Zero before the first sample.
	sampledHeight   uint64
}

// addSample takes one sample per block, from the first batch that it answers. The later batches of
// a block waited less, and would pull the estimate below the interval between blocks.
func (l *latencyEstimator) addSample(height uint64, sample time.Duration) {
	if height == l.sampledHeight {
		return
	}
	l.sampledHeight, sample = height, min(sample, maxResultTimeout)
	if l.mean == 0 {
		l.mean, l.deviation = sample, sample/4
	}
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / 8
	l.mean += (sample - l.mean) / 8
}

// computeResultTimeout returns how long an endpoint may hold batches without delivering any result.
func (l *latencyEstimator) computeResultTimeout(
	expectedLatency, minBlockInterval time.Duration, timeoutCount int,
) time.Duration {
	timeout := 2 * initialLatency
	if l.mean > 0 {
		timeout = max(l.mean*3/2+2*l.deviation, minResultTimeout)
	}
	return backoff.ComputeDelay(max(timeout, expectedLatency*3/2)+minBlockInterval, maxResultTimeout, timeoutCount)
}
