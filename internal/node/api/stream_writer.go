package api

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const minHeartbeatInterval = 20 * time.Millisecond

// streamWriter writes the responses of one SubmitStream, and heartbeats in between while the validator owes an
// answer. Heartbeats have their own timer, so that a slow read of a block does not look like a frozen machine.
type streamWriter struct {
	server        *Server
	send          func(*apiv1.SubmitStreamResponse) error
	isAnswerOwed  func() bool
	interval      atomic.Int64 // A time.Duration; 0 until the client asks for heartbeats.
	timer         *time.Timer
	isTimerActive atomic.Bool
	// timerMutex keeps an earlier interval from replacing a later one in timer.
	timerMutex sync.Mutex
	// signer is the one whose credit the responses advertise: that of the last batch, or else of the credential.
	signer atomic.Pointer[string]
	// minHeight is that of the latest request. A validator that forwards can serve a batch at any height.
	minHeight atomic.Uint64

	mutex     sync.Mutex
	writtenAt time.Time
	isClosed  bool
}

func newStreamWriter(s *Server, send func(*apiv1.SubmitStreamResponse) error, isAnswerOwed func() bool) *streamWriter {
	w := &streamWriter{server: s, send: send, isAnswerOwed: isAnswerOwed}
	w.signer.Store(new(string))
	w.timer = time.AfterFunc(time.Hour, w.handleTimer)
	w.timer.Stop()
	return w
}

// setHeartbeatInterval ignores an intervalMs of 0.
func (w *streamWriter) setHeartbeatInterval(intervalMs uint32) {
	interval := max(time.Duration(intervalMs)*time.Millisecond, minHeartbeatInterval)
	if intervalMs > 0 && w.interval.Swap(int64(interval)) != int64(interval) {
		w.resetTimer(0) // An answer may be owed already.
	}
}

// resetTimer starts an interval of which elapsed has passed.
func (w *streamWriter) resetTimer(elapsed time.Duration) {
	w.timerMutex.Lock()
	defer w.timerMutex.Unlock()
	w.isTimerActive.Store(true)
	w.timer.Reset(time.Duration(w.interval.Load()) - elapsed)
}

// startHeartbeats follows a change that makes isAnswerOwed true. It never waits for a write.
func (w *streamWriter) startHeartbeats() {
	if w.interval.Load() > 0 && !w.isTimerActive.Load() {
		w.resetTimer(0)
	}
}

func (w *streamWriter) handleTimer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isTimerActive.Store(false); w.isClosed || !w.isAnswerOwed() {
		return
	}
	interval := time.Duration(w.interval.Load())
	if time.Since(w.writtenAt) >= interval && w.writeLocked(new(apiv1.SubmitStreamResponse)) != nil {
		return
	}
	w.resetTimer(time.Since(w.writtenAt))
}

// writeResponse adds the validator's height, readiness and credit to response.
func (w *streamWriter) writeResponse(response *apiv1.SubmitStreamResponse) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writeLocked(response)
}

func (w *streamWriter) writeLocked(response *apiv1.SubmitStreamResponse) error {
	if w.isClosed {
		return net.ErrClosed
	}
	response.Height, response.Readiness = w.server.backend.Ledger.GetHeight(), apiv1.Readiness_READINESS_READY
	if w.server.backend.isForwarding() {
		response.Height = max(response.Height, w.minHeight.Load(), w.server.feed.forwardedHeight.Load())
	}
	if w.server.checkReadyToSubmit() != nil {
		response.Readiness = apiv1.Readiness_READINESS_NOT_READY
	}
	response.IsSlow = w.server.backend.GetStatus().IsSlow
	if getCredits := w.server.backend.GetCredits; getCredits != nil {
		if credits := getCredits(); credits != nil {
			response.CreditBytes = uint64(credits.GetClientCredit(*w.signer.Load()))
			response.BatchGapMs = uint32(credits.BatchGap.Milliseconds())
			response.ExpectedLatencyMs = uint32(credits.ExpectedLatency.Milliseconds())
		}
	}
	w.writtenAt = time.Now()
	return w.send(response)
}

// close precedes the handler's return, after which the stream must not be written.
func (w *streamWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.timer.Stop()
}
