package submission

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	// MinHedgeDelay is the time without progress after which a read also asks the next validator. It doubles after
	// every second hedge. It is also the interval at which a driver calls Hedger.Advance.
	MinHedgeDelay = 200 * time.Millisecond
	maxHedgeDelay = 2 * time.Second
	// busyHedgeDelay applies while the validator answers the client's other reads.
	busyHedgeDelay = time.Second
	// A later download continues only while it is minSpeedup times as fast as the earliest. Equal ones share the
	// client's own link.
	minSpeedup = 2
)

// ReadProgress is the state of one running attempt of a read.
type ReadProgress struct {
	// ID is unique within the read, and higher for a later attempt.
	ID int
	// ByteCount is the size of its response so far.
	ByteCount int64
	// IsEndpointBusy means that its endpoint has answered another read since the attempt began.
	IsEndpointBusy bool
}

// Hedger decides when one read asks a further validator, and which of its downloads end. Bytes prove nothing until an
// answer is complete, so progress only delays a hedge, and in the last third of the read's time it counts for nothing.
// See journal/decisions/clients/endpoint-pool.md.
type Hedger struct {
	firstDelay              time.Duration
	attemptedAt, urgentAt   time.Time
	hedgeCount, cancelCount int
	// baselines holds the byte counts of each later download and of the earliest when Advance first saw both.
	baselines map[int]downloadBaseline
}

type downloadBaseline struct {
	earliestID                   int
	byteCount, earliestByteCount int64
}

// NewHedger returns the Hedger of a read that ends at deadline. firstDelay is at least MinHedgeDelay.
func NewHedger(now, deadline time.Time, firstDelay time.Duration) *Hedger {
	return &Hedger{firstDelay: firstDelay, attemptedAt: now, urgentAt: now.Add(deadline.Sub(now) / 3 * 2)}
}

// RecordAttempt notes the start of an attempt.
func (h *Hedger) RecordAttempt(now time.Time) { h.attemptedAt = now }

// Advance takes the running attempts, earliest first. It returns those to cancel, whether to start a further one, and
// when to call it again.
func (h *Hedger) Advance(now time.Time, running []ReadProgress) (cancelledIDs []int, isHedgeDue bool, next time.Time) {
	delay := backoff.ComputeDelay(h.firstDelay, max(h.firstDelay, maxHedgeDelay), h.hedgeCount/2)
	if now.Before(h.urgentAt) {
		cancelledIDs = h.selectSlowDownloads(running)
		if h.cancelCount > 0 && slices.ContainsFunc(running, ReadProgress.isDownloading) {
			delay = backoff.ComputeDelay(maxHedgeDelay, h.urgentAt.Sub(h.attemptedAt), h.cancelCount-1)
		} else if len(h.baselines) > 0 || len(running) == 1 && running[0].IsEndpointBusy {
			delay = max(delay, busyHedgeDelay)
		}
	}
	dueAt := h.attemptedAt.Add(delay)
	if isHedgeDue = !now.Before(dueAt); isHedgeDue {
		h.attemptedAt = now
		h.hedgeCount++
	} else if dueAt.Before(now.Add(MinHedgeDelay)) {
		return cancelledIDs, false, dueAt
	}
	return cancelledIDs, isHedgeDue, now.Add(MinHedgeDelay)
}

func (p ReadProgress) isDownloading() bool { return p.ByteCount > 0 }

// selectSlowDownloads never selects the earliest download, so a faulty validator cannot displace an honest one.
func (h *Hedger) selectSlowDownloads(running []ReadProgress) (cancelledIDs []int) {
	earliestIndex := slices.IndexFunc(running, ReadProgress.isDownloading)
	if earliestIndex < 0 {
		return nil
	}
	earliest, previous := running[earliestIndex], h.baselines
	h.baselines = map[int]downloadBaseline{}
	for _, later := range running[earliestIndex+1:] {
		baseline, isKnown := previous[later.ID]
		switch {
		case !later.isDownloading():
		case !isKnown || baseline.earliestID != earliest.ID:
			h.baselines[later.ID] = downloadBaseline{earliest.ID, later.ByteCount, earliest.ByteCount}
		case later.ByteCount-baseline.byteCount < minSpeedup*(earliest.ByteCount-baseline.earliestByteCount):
			cancelledIDs = append(cancelledIDs, later.ID)
			h.cancelCount++
		default:
			h.baselines[later.ID] = baseline
		}
	}
	return cancelledIDs
}
