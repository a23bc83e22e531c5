package submission

import "time"

const (
	// A batch of smallBatchBytes crosses between sites within one initial congestion window. A send window grows with
	// its use, so a firm with batchesPerWindow of them keeps its connections warm. Its batches then grow up to
	// largeBatchBytes, which saves the validators' CPU time for each batch. See
	// journal/decisions/consensus/batch-size.md.
	smallBatchBytes  = 12 << 10
	largeBatchBytes  = 48 << 10
	batchesPerWindow = 48
	// A validator's send window counts only within these bounds, so that a faulty one cannot stop the client.
	minWindowBytes = 2 * smallBatchBytes
	maxBatchGap    = 500 * time.Millisecond
	// batchOverheadBytes is about the size of a batch's header and signature.
	batchOverheadBytes = 160
	// maxIsolatedBatches bounds the outstanding batches of classIsolated.
	maxIsolatedBatches = 64
	// stallTimeoutCount result timeouts in a row suggest that the whole network is stalled.
	stallTimeoutCount = 2
)

// batchLoad is what flow control knows of a batch.
type batchLoad struct {
	byteCount int
	class     quotaClass
}

// flowControl limits the load that the client puts on the network to the send window that its validator advertises. A
// backlog then waits in the client, unsigned, where it neither expires nor is repeated by a failover. A refusal causes
// a pause.
type flowControl struct {
	minGap time.Duration
	// window is the latest of the endpoint in use, and zero before its first response.
	window                               SendWindow
	outstandingBytes, outstandingBatches int
	outstandingClassBatches              [classCount]int
	lastBatchAt                          time.Time
	// pause applies to all batches, and each of classPauses to those of one class.
	pause       sendPause
	classPauses [classCount]sendPause
	// timeoutCount counts result timeouts since the last result.
	timeoutCount int
	// isFullyRefused means that a validator has refused every outstanding batch as overloaded since the last result.
	isFullyRefused bool
}

// getSendTime returns the earliest time for the next batch. canGrow means that more operations may still join it.
// A member at its volume gathers them longest, since each batch costs as much as another operation.
func (f *flowControl) getSendTime(canGrow, isAtVolume bool) time.Time {
	if !canGrow {
		return f.pause.endsAt
	}
	gap := min(f.window.BatchGap, maxBatchGap)
	if isAtVolume {
		gap = maxBatchGap
	}
	return getLater(f.pause.endsAt, f.lastBatchAt.Add(max(f.minGap, gap)))
}

// getMaxBatchBytes returns the size of the operations at which a batch ends.
func (f *flowControl) getMaxBatchBytes() int {
	return int(min(max(smallBatchBytes, f.window.ByteCount/batchesPerWindow), largeBatchBytes))
}

// hasCapacity reports whether a further batch may be outstanding. A stall or a full refusal allows only one batch
// of each class, since the ledger admits one class while another waits for its quota.
func (f *flowControl) hasCapacity(load batchLoad, isWindowReserved bool) bool {
	if f.outstandingClassBatches[load.class] == 0 {
		return true
	}
	return f.timeoutCount < stallTimeoutCount && !f.isFullyRefused && !isWindowReserved &&
		uint64(f.outstandingBytes+load.byteCount+batchOverheadBytes) <= max(f.window.ByteCount, minWindowBytes)
}

// addOutstanding accounts for a batch that is sent (countChange 1) or released (countChange -1).
func (f *flowControl) addOutstanding(load batchLoad, countChange int) {
	f.outstandingBatches += countChange
	if load.class != classIsolated {
		f.outstandingBytes += countChange * (load.byteCount + batchOverheadBytes)
	}
	f.outstandingClassBatches[load.class] += countChange
}

func (f *flowControl) recordResult(class quotaClass) {
	f.timeoutCount = 0
	f.pause.count = 0
	f.classPauses[class].count = 0
	f.isFullyRefused = false
}

func (f *flowControl) recordResultTimeout() { f.timeoutCount++ }

// recordChainProgress ends a stall, since a validator has committed a further block.
func (f *flowControl) recordChainProgress() {
	f.timeoutCount = min(f.timeoutCount, stallTimeoutCount-1)
}
