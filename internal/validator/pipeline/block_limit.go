package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

const (
	// The limit of a block starts at initialBytesPerLink for each other site, and stays above minBlockLimit.
	initialBytesPerLink, minBlockLimit = 48 << 10, 16 << 10
	// The limit is the highest of limitSampleCount estimates, so neither a lost packet nor the blocks of a faulty
	// proposer's run lower it.
	limitSampleCount = 8
	// Over a needed link a height takes two round trips: the proposal, the fetch, its answer and the votes. The target
	// adds one for a repeated fetch, and targetQueueDelay for the block's own bytes.
	targetRoundTrips, targetQueueDelay = 3, 1500 * time.Millisecond
	// One delay may have another cause than the size, so an estimate differs from its block by a bounded factor.
	minGain, maxGain = 0.6, 1.5
)

// blockLimiter sizes and spaces the blocks while the quorum needs a slow link. The heights in flight act as a
// congestion window: if they take longer than the target to be decided, blocks shrink in proportion, and otherwise
// they grow. It uses only the local clock and decided blocks, so no claim of a peer enters it.
// See journal/decisions/consensus/needed-slow-site.md.
type blockLimiter struct {
	// startedAt is set while a link is needed.
	startedAt    monotonic.Optional
	initialBytes int
	// estimates holds the block sizes that would have met the target, and roundTrips the link's, at the last decisions.
	estimates  []int
	roundTrips []time.Duration
	// blockSizes holds the bytes of the last decided blocks that arrived after startedAt.
	blockSizes []int
	// latestDelay is the time from the arrival of the last decided block to its decision, or 0.
	latestDelay time.Duration
}

// updateLink takes the round trip of the needed links, which is 0 if there are none.
func (l *blockLimiter) updateLink(now, roundTrip time.Duration, linkCount int) {
	switch {
	case roundTrip == 0:
		*l = blockLimiter{}
	case !l.startedAt.IsSet():
		l.startedAt.Set(now)
		l.initialBytes = max(linkCount, 1) * initialBytesPerLink
		l.estimates = []int{l.initialBytes}
	}
}

// recordDecision takes a block of byteCount bytes that arrived at arrivedAt, and is decided at now.
func (l *blockLimiter) recordDecision(now, arrivedAt, roundTrip time.Duration, byteCount int) {
	if !l.startedAt.IsSet() {
		return
	}
	l.roundTrips = recent.Append(l.roundTrips, roundTrip, limitSampleCount)
	if !l.startedAt.IsReached(arrivedAt) {
		return // It has waited for the backlog of the onset.
	}
	l.latestDelay = max(now-arrivedAt, time.Millisecond)
	l.blockSizes = recent.Append(l.blockSizes, byteCount, limitSampleCount)
	limit, target := l.getMaxBytes(), l.getTargetDelay()
	if 2*byteCount < limit && l.latestDelay < target {
		return // A small block in good time says nothing about larger ones.
	}
	gain := min(max(float64(target)/float64(l.latestDelay), minGain), maxGain)
	estimate := max(int(gain*float64(min(byteCount, limit))), minBlockLimit)
	l.estimates = recent.Append(l.estimates, estimate, limitSampleCount)
}

// getMaxBytes returns the bytes of batches at which a new block ends, or 0 if no link is needed.
func (l *blockLimiter) getMaxBytes() int {
	if !l.startedAt.IsSet() {
		return 0
	}
	return slices.Max(l.estimates)
}

// estimateRate returns the bytes per second of the recent blocks, or at the start those of the first limit.
func (l *blockLimiter) estimateRate(pipelineDepth uint64) int {
	blockBytes := l.initialBytes
	if len(l.blockSizes) == limitSampleCount {
		blockBytes = slices.Sorted(slices.Values(l.blockSizes))[limitSampleCount/2]
	}
	return int(float64(blockBytes) * float64(pipelineDepth) / max(l.latestDelay, l.getTargetDelay()).Seconds())
}

// getTargetDelay returns the time that a height should take.
func (l *blockLimiter) getTargetDelay() time.Duration {
	roundTrip := time.Second
	if len(l.roundTrips) > 0 {
		roundTrip = slices.Min(l.roundTrips)
	}
	return targetRoundTrips*roundTrip + targetQueueDelay
}

// getInterval returns the least interval between proposals, or 0 if no link is needed. It is short if the heights are
// decided without that link after all.
func (l *blockLimiter) getInterval(pipelineDepth uint64) time.Duration {
	if !l.startedAt.IsSet() {
		return 0
	}
	delay := l.getTargetDelay()
	if l.latestDelay > 0 {
		delay = min(delay, 2*l.latestDelay)
	}
	return delay / time.Duration(pipelineDepth)
}
