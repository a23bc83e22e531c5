package fork

import "time"

// probeTimeout, with two round trips, is how long a search waits for a conflicting commit. It keeps the probes and
// their answers within a peer's budget.
const probeTimeout = 200 * time.Millisecond

// search bisects for the first height at which a peer's chain differs from the local one. A peer answers a probe only
// if it has another block, so silence counts as agreement. A lost message or a pruned block misleads the search, but
// not its user: only two blocks with one parent prove the result. Until then the search starts again.
type search struct {
	// conflictHeight is the lowest height at which the peer has claimed another block; 0 if it has claimed none.
	conflictHeight uint64
	// isFirstDifference means that both blocks at conflictHeight have one parent.
	isFirstDifference bool
	// agreedHeight is the highest height whose probe got no answer, and probedHeight that of the latest probe.
	agreedHeight, probedHeight uint64
	nextProbe                  time.Duration
}

func (s *search) recordConflict(height uint64, isFirstDifference bool) {
	if s.conflictHeight == 0 || height < s.conflictHeight {
		s.conflictHeight = height
		s.isFirstDifference = false
	}
	s.isFirstDifference = s.isFirstDifference || isFirstDifference && height == s.conflictHeight
}

// planProbe returns the height at which to compare the chains next, and sets nextProbe. Once the range is empty it
// repeats conflictHeight, since the caller may have dropped that answer.
func (s *search) planProbe(now, roundTrip time.Duration) (height uint64) {
	if s.probedHeight < s.conflictHeight {
		s.agreedHeight = s.probedHeight
	}
	if s.agreedHeight >= s.conflictHeight { // An answer was late.
		s.agreedHeight = 0
	}
	if s.isFirstDifference || s.agreedHeight+1 == s.conflictHeight {
		s.probedHeight = 0
		s.nextProbe = now + broadcastInterval
		return s.conflictHeight
	}
	s.probedHeight = s.agreedHeight + (s.conflictHeight-s.agreedHeight)/2
	s.nextProbe = now + probeTimeout + 2*roundTrip
	return s.probedHeight
}
