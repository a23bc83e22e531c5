package submission

import "time"

const (
	// restartOperations is the window after a stall: about one signer's share of a mempool.
	restartOperations = 256
	// windowIncrement is the least growth of the window per timely result, in operations.
	windowIncrement = 16
	// A result is late after 1/lateResultDivisor of the time until its batch would time out or fail over.
	// One more doubling of the window then still answers every batch in time.
	lateResultDivisor = 4
	// minLateDelay exceeds the latency of a healthy network, so that a short Timeout does not limit the rate.
	minLateDelay = 1500 * time.Millisecond
)

// estimateBatchGap returns the gap for a validator that advertises none. It grows with the square of latency, so that
// validators that are short of CPU get fewer signatures to check, and is 16 ms at 500 ms.
func estimateBatchGap(latency time.Duration) time.Duration {
	latency = min(latency, time.Second)
	return latency * latency / (16 * time.Second)
}

// sendWindow bounds the operations that are sent and unanswered, as TCP's congestion window does, for a validator of
// release 0.1.0, which advertises no credit.
type sendWindow struct {
	size, maxSize int
	// isProbing means that the window doubles per round trip; otherwise it grows by about an eighth.
	isProbing bool
}

func newSendWindow(maxSize int) sendWindow { return sendWindow{size: maxSize, maxSize: maxSize} }

// restart follows a stall or a timeout, after which all clients would send their backlogs at once.
func (w *sendWindow) restart() { w.size, w.isProbing = min(w.size, restartOperations), true }

// recordOverload shrinks the window to what the validator has accepted.
func (w *sendWindow) recordOverload(outstandingCount int) {
	w.size, w.isProbing = max(min(w.size, outstandingCount), 1), false
}

// recordResult takes the result of a batch of operationCount, which outstandingCount still includes.
func (w *sendWindow) recordResult(operationCount, outstandingCount int, isLate bool) {
	switch {
	case isLate:
		w.size = min(w.size, max(min(w.size, outstandingCount)-operationCount/4, restartOperations))
	case w.isProbing:
		w.size = min(w.size+operationCount, w.maxSize)
	default:
		w.size = min(w.size+windowIncrement+operationCount/8, w.maxSize)
	}
}
