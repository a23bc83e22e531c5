package submission

import "time"

const (
	// The gap between batches grows by MinBatchGap for every gapGrowthBatches outstanding batches,
	// so that a slow network receives fewer and larger batches.
	gapGrowthBatches = 256
	// The gap also grows with the square of the measured latency, so that validators that are short of
	// CPU get fewer signatures to check. It is 16 ms at 500 ms, and adds at most 6% to a wait.
	latencyGapScale = 16 * time.Second
	maxLatencyGap   = 60 * time.Millisecond
	// stallTimeoutCount result timeouts in a row suggest that the whole network is stalled.
	stallTimeoutCount = 2
)

// flowControl limits the load that the client puts on the network, by a gap between batches, a window of
// outstanding operations, and a pause after a refusal.
type flowControl struct {
	minGap                                    time.Duration
	window                                    sendWindow
	outstandingOperations, outstandingBatches int
	lastBatchAt, pausedUntil                  time.Time
	// timeoutCount and pauseCount count result timeouts and pauses since the last result.
	timeoutCount, pauseCount int
}

// getSendTime returns the earliest time for the next batch. canGrow means that more operations may still join it.
func (f *flowControl) getSendTime(canGrow bool, latency time.Duration) time.Time {
	if !canGrow {
		return f.pausedUntil
	}
	latency = min(latency, time.Second)
	backlogGap := f.minGap * time.Duration(1+f.outstandingBatches/gapGrowthBatches)
	gap := max(backlogGap, min(latency*latency/latencyGapScale, maxLatencyGap))
	return getLater(f.pausedUntil, f.lastBatchAt.Add(gap))
}

// hasCapacity reports whether a batch of operationCount may be outstanding. A stall allows only one batch.
func (f *flowControl) hasCapacity(operationCount int) bool {
	return f.outstandingBatches == 0 ||
		f.timeoutCount < stallTimeoutCount && f.outstandingOperations+operationCount <= f.window.size
}

func (f *flowControl) acquire(operationCount int) {
	f.outstandingBatches++
	f.outstandingOperations += operationCount
}

func (f *flowControl) release(operationCount int) {
	f.outstandingBatches--
	f.outstandingOperations -= operationCount
}

// recordResult takes the result of a batch that is not yet released.
func (f *flowControl) recordResult(operationCount int, isLate bool) {
	f.timeoutCount, f.pauseCount = 0, 0
	f.window.recordResult(operationCount, f.outstandingOperations, isLate)
}

func (f *flowControl) recordResultTimeout() {
	if f.timeoutCount++; f.timeoutCount >= stallTimeoutCount {
		f.window.restart()
	}
}

// recordChainProgress ends a stall, since a validator has committed a further block.
func (f *flowControl) recordChainProgress() {
	f.timeoutCount = min(f.timeoutCount, stallTimeoutCount-1)
}

func (f *flowControl) pauseSending(now time.Time, backoff *Backoff) {
	if !now.Before(f.pausedUntil) {
		f.pauseCount++
		f.pausedUntil = now.Add(backoff.ComputeDelay(f.pauseCount, MaxRetryDelay))
	}
}
