package submission

import "time"

const (
	// A validator's credit counts only within these bounds, so that a faulty one cannot stop the client.
	minCreditBytes = 2 * maxOperationsBytes
	maxBatchGap    = 60 * time.Millisecond
	// batchOverheadBytes is about the size of a batch's header and signature.
	batchOverheadBytes = 160
	// stallTimeoutCount result timeouts in a row suggest that the whole network is stalled.
	stallTimeoutCount = 2
)

// flowControl limits the load that the client puts on the network to the credit that its validator advertises. A
// backlog then waits in the client, unsigned, where it neither expires nor is repeated by a failover. A refusal causes
// a pause.
type flowControl struct {
	minGap time.Duration
	// credit is the latest of the endpoint in use. While it is zero, window and estimateBatchGap replace it.
	credit                                                      Credit
	window                                                      sendWindow
	outstandingBytes, outstandingOperations, outstandingBatches int
	lastBatchAt, pausedUntil                                    time.Time
	// timeoutCount and pauseCount count result timeouts and pauses since the last result.
	timeoutCount, pauseCount int
}

// getSendTime returns the earliest time for the next batch. canGrow means that more operations may still join it.
func (f *flowControl) getSendTime(canGrow bool, latency time.Duration) time.Time {
	if !canGrow {
		return f.pausedUntil
	}
	gap := f.credit.BatchGap
	if f.credit.ByteCount == 0 {
		gap = estimateBatchGap(latency)
	}
	return getLater(f.pausedUntil, f.lastBatchAt.Add(max(f.minGap, min(gap, maxBatchGap))))
}

// hasCapacity reports whether a further batch may be outstanding. A stall allows only one batch.
func (f *flowControl) hasCapacity(operationCount, byteCount int) bool {
	switch {
	case f.outstandingBatches == 0 || f.timeoutCount >= stallTimeoutCount:
		return f.outstandingBatches == 0
	case f.credit.ByteCount == 0:
		return f.outstandingOperations+operationCount <= f.window.size
	}
	return uint64(f.outstandingBytes+byteCount+batchOverheadBytes) <= max(f.credit.ByteCount, minCreditBytes)
}

func (f *flowControl) acquire(operationCount, byteCount int) {
	f.outstandingBatches++
	f.outstandingOperations += operationCount
	f.outstandingBytes += byteCount + batchOverheadBytes
}

func (f *flowControl) release(operationCount, byteCount int) {
	f.outstandingBatches--
	f.outstandingOperations -= operationCount
	f.outstandingBytes -= byteCount + batchOverheadBytes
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
