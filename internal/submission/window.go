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

// sendWindow bounds the operations that are sent and unanswered, as TCP's congestion window does. A
// backlog then waits in the client, unsigned, where it neither expires nor is repeated by a failover.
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
