package submission

import "time"

const (
	// A batch of smallBatchBytes crosses between sites within one initial congestion window. From a gap of busyBatchGap
	// the validators' CPU time for each batch matters more, and the limit grows up to largeBatchBytes. It follows the
	// square of the gap, which is proportional to the network's pending bytes.
	smallBatchBytes = 12 << 10
	largeBatchBytes = 48 << 10
	busyBatchGap    = 25 * time.Millisecond
	// minBatchesPerCredit keeps small the batches of a firm that sends too little to keep its connections warm.
	minBatchesPerCredit = 48
	// A validator's credit counts only within these bounds, so that a faulty one cannot stop the client.
	minCreditBytes = 2 * smallBatchBytes
	maxBatchGap    = 500 * time.Millisecond
	// batchOverheadBytes is about the size of a batch's header and signature.
	batchOverheadBytes = 160
	// stallTimeoutCount result timeouts in a row suggest that the whole network is stalled.
	stallTimeoutCount = 2
)

// batchLoad is what flow control knows of a batch.
type batchLoad struct {
	byteCount      int
	hasOnlyCancels bool
}

// flowControl limits the load that the client puts on the network to the credit that its validator advertises. A
// backlog then waits in the client, unsigned, where it neither expires nor is repeated by a failover. A refusal causes
// a pause.
type flowControl struct {
	minGap time.Duration
	// credit is the latest of the endpoint in use, and zero before its first response.
	credit                                                         Credit
	outstandingBytes, outstandingBatches, outstandingCancelBatches int
	lastBatchAt, pausedUntil                                       time.Time
	// timeoutCount and pauseCount count result timeouts and pauses since the last result.
	timeoutCount, pauseCount int
	// isFullyRefused means that a validator has refused every outstanding batch as overloaded since the last result.
	isFullyRefused bool
}

// getSendTime returns the earliest time for the next batch. canGrow means that more operations may still join it.
func (f *flowControl) getSendTime(canGrow bool) time.Time {
	if !canGrow {
		return f.pausedUntil
	}
	return getLater(f.pausedUntil, f.lastBatchAt.Add(max(f.minGap, min(f.credit.BatchGap, maxBatchGap))))
}

// getMaxBatchBytes returns the size of the operations at which a batch ends.
func (f *flowControl) getMaxBatchBytes() int {
	ratio := max(1, float64(f.credit.BatchGap)/float64(busyBatchGap))
	byteCount := min(smallBatchBytes*ratio*ratio, float64(f.credit.ByteCount/minBatchesPerCredit), largeBatchBytes)
	return max(smallBatchBytes, int(byteCount))
}

// hasCapacity reports whether a further batch may be outstanding. A stall or a full refusal allows only one batch.
// One batch of cancels is always allowed: the ledger admits it when the signer's other batches wait for its quota.
func (f *flowControl) hasCapacity(load batchLoad) bool {
	if f.outstandingBatches == 0 || load.hasOnlyCancels && f.outstandingCancelBatches == 0 {
		return true
	}
	return f.timeoutCount < stallTimeoutCount && !f.isFullyRefused &&
		uint64(f.outstandingBytes+load.byteCount+batchOverheadBytes) <= max(f.credit.ByteCount, minCreditBytes)
}

// addOutstanding accounts for a batch that is sent (countChange 1) or released (countChange -1).
func (f *flowControl) addOutstanding(load batchLoad, countChange int) {
	f.outstandingBatches += countChange
	f.outstandingBytes += countChange * (load.byteCount + batchOverheadBytes)
	if load.hasOnlyCancels {
		f.outstandingCancelBatches += countChange
	}
}

func (f *flowControl) recordResult() {
	f.timeoutCount = 0
	f.pauseCount = 0
	f.isFullyRefused = false
}

func (f *flowControl) recordResultTimeout() { f.timeoutCount++ }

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
