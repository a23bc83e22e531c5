package batches

import "time"

const (
	// minArrivalMargin covers a route that is longer than the proposal's, the wait at the distributor and verification.
	minArrivalMargin = 20 * time.Millisecond
	// backlogMargin applies within backlogMemory of a full block. Older batches can then fill the next one, and a block
	// that waits for a batch lowers the rate.
	backlogMargin, backlogMemory = 50 * time.Millisecond, 200 * time.Millisecond
	// A block that waited longer than toleratedWait for its batches adds marginStep to the margin, and any other takes
	// that from it. The margin so follows the median, which a third of the proposers cannot raise.
	toleratedWait, marginStep = 20 * time.Millisecond, 5 * time.Millisecond
)

// arrivalMargin estimates how long after its arrival here a batch is ready in every pool that a proposal from here can
// reach. By the triangle inequality the batch is there no later than the proposal, so only queues and verification
// need a margin, and not the round trip. The validator learns it from how long the others' blocks wait for their
// batches here. See journal/throughput.md.
type arrivalMargin struct {
	extra time.Duration
}

func (m *arrivalMargin) getMargin(roundTrip time.Duration) time.Duration {
	return min(minArrivalMargin+m.extra, roundTrip)
}

func (m *arrivalMargin) recordWait(wait, roundTrip time.Duration) {
	if wait > toleratedWait {
		m.extra = min(m.extra+marginStep, roundTrip)
	} else {
		m.extra = max(m.extra-marginStep, 0)
	}
}
