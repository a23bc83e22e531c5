package client

import (
	"container/list"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// maxOperationsBytes lets a batch cross between sites within one initial congestion window. A larger
	// batch would save under a microsecond of signature checking per transfer.
	maxOperationsBytes = 12 << 10
	// The gap between batches grows by MinBatchGap for every gapGrowthBatches outstanding batches,
	// so that a slow network receives fewer and larger batches.
	gapGrowthBatches = 256
	// The gap also grows with the square of the measured latency, so that validators that are short of
	// CPU get fewer signatures to check. It is 16 ms at 500 ms, and adds at most 6% to a wait.
	latencyGapScale = 16 * time.Second
	maxLatencyGap   = 60 * time.Millisecond
)

// submission is a group of operations that is signed, sent and resent as one batch.
type submission struct {
	operations []Operation
	callbacks  []func(*Receipt, error)
	byteCount  int
	// The timeout runs from the last operation, and a submission stays open for a bounded time, so
	// that no operation times out early and none much too late.
	openedAt, expiresAt time.Time
	element             *list.Element // In submitter.submissions or submitter.abandoned; nil once finished.

	// batches holds every signed form, the current one last. A result for any of them finishes it.
	batches []*Batch
	// sessions holds the sessions that have received the current batch and not refused it.
	sessions []*session
	// route is where the submission is outstanding; nil while it waits to be sent.
	route     *route
	sentAt    time.Time
	isExpired bool // A validator reported that the current batch's deadline has passed.

	sendCount, refusalCount int
	// refusingRoutes holds the distinct routes that have refused it permanently.
	refusingRoutes []*route
}

// submitter owns the operations that have no result yet. This file batches and completes them;
// failover.go decides where and when they are sent.
type submitter struct {
	client *Client

	mutex sync.Mutex
	// completions run after the mutex is released, so that a callback may submit.
	completions []func()
	isClosed    bool
	timer       *time.Timer
	timerAt     time.Time

	submissions    list.List     // Those whose callers wait, oldest first.
	abandoned      list.List     // Those that have timed out and are still outstanding.
	unsent         []*submission // Those without a route, in sending order; finished ones are skipped.
	byBatchID      map[Hash]*submission
	pendingCount   int
	lastBatchAt    time.Time
	scratch        codec.Writer
	capacitySignal chan struct{} // Non-nil while a caller waits for capacity.

	failover
}

func newSubmitter(c *Client) *submitter {
	s := &submitter{client: c, byBatchID: map[Hash]*submission{}, failover: newFailover(c)}
	s.timer = time.AfterFunc(time.Hour, s.handleTimer)
	s.timer.Stop()
	return s
}

// advanceAndUnlock ends every event: it sends what may be sent, arms the timer, releases the mutex
// and runs the callbacks of finished operations.
func (s *submitter) advanceAndUnlock() {
	if !s.isClosed {
		s.sendSubmissions(time.Now())
	}
	completions := s.completions
	s.completions = nil
	s.mutex.Unlock()
	for _, complete := range completions {
		complete()
	}
}

// scheduleTimer makes handleTimer run at instant or earlier.
func (s *submitter) scheduleTimer(instant time.Time) {
	if s.timerAt.IsZero() || instant.Before(s.timerAt) {
		s.timerAt = instant
		s.timer.Reset(time.Until(instant))
	}
}

func (s *submitter) handleTimer() {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if s.isClosed {
		return
	}
	now := time.Now()
	s.timerAt = time.Time{}
	for s.submissions.Len() > 0 {
		oldest := s.submissions.Front().Value.(*submission)
		if now.Before(oldest.expiresAt) {
			s.scheduleTimer(oldest.expiresAt)
			break
		}
		s.expireSubmission(oldest, now)
	}
	s.checkRoutes(now)
}

// expireSubmission answers the callers of sub with a timeout. An outstanding batch stays outstanding, but
// is never sent again: it still loads the network, and behind a long queue its result is the only
// evidence that the route works and that the window may grow.
func (s *submitter) expireSubmission(sub *submission, now time.Time) {
	cause := errors.Join(fmt.Errorf("no receipt within %s", s.client.config.Timeout), s.lastFailure)
	if sub.route == nil {
		s.finishPending(sub, cause)
		return
	}
	if s.isLate(sub, now) || now.Sub(sub.sentAt) > s.client.config.Timeout/2 {
		s.window.restart()
	}
	s.answerCallers(sub, s.buildPendingResults(sub, cause))
	s.submissions.Remove(sub.element)
	sub.element = s.abandoned.PushBack(sub)
}

func (sub *submission) isAbandoned() bool { return sub.callbacks == nil }

func (s *submitter) enqueue(operation Operation, onResult func(*Receipt, error)) error {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if s.isClosed {
		return ErrClosed
	}
	if s.pendingCount >= s.client.config.MaxPending {
		return ErrQueueFull
	}
	config, now := &s.client.config, time.Now()
	s.scratch.Buffer = s.scratch.Buffer[:0]
	operation.EncodeTo(&s.scratch)
	var open *submission
	if len(s.unsent) > 0 {
		open = s.unsent[len(s.unsent)-1]
	}
	if open == nil || open.element == nil || open.batches != nil || len(open.operations) >= config.MaxBatchOperations ||
		open.byteCount+len(s.scratch.Buffer) > maxOperationsBytes || now.Sub(open.openedAt) > config.Timeout/16 {
		open = &submission{openedAt: now}
		open.element = s.submissions.PushBack(open)
		s.unsent = append(s.unsent, open)
		s.scheduleTimer(now.Add(config.Timeout))
	}
	open.operations, open.callbacks = append(open.operations, operation), append(open.callbacks, onResult)
	open.byteCount += len(s.scratch.Buffer)
	open.expiresAt = now.Add(config.Timeout)
	s.pendingCount++
	return nil
}

// sendSubmissions sends unsent submissions in order, as far as the gap and the failover state allow.
func (s *submitter) sendSubmissions(now time.Time) {
	for len(s.unsent) > 0 {
		// A submission that would time out before its result is left to time out unsent.
		if next := s.unsent[0]; next.element != nil && next.expiresAt.Sub(now) >= min(s.latency, s.client.config.Timeout/2) {
			gap := max(s.client.config.MinBatchGap*time.Duration(1+s.outstandingBatches/gapGrowthBatches), computeLatencyGap(s.latency))
			isOpen := len(s.unsent) == 1 && next.batches == nil && len(next.operations) < s.client.config.MaxBatchOperations
			if isOpen && now.Sub(s.lastBatchAt) < gap {
				s.scheduleTimer(s.lastBatchAt.Add(gap))
				return
			}
			r := s.selectRoute(now, len(next.operations))
			if r == nil {
				return
			}
			s.sendSubmission(next, r, now)
		}
		s.unsent[0] = nil
		s.unsent = s.unsent[1:]
	}
}

func computeLatencyGap(latency time.Duration) time.Duration {
	latency = min(latency, time.Second)
	return min(latency*latency/latencyGapScale, maxLatencyGap)
}

func (s *submitter) sendSubmission(sub *submission, r *route, now time.Time) {
	config := &s.client.config
	// A resend repeats the batch's bytes while its deadline is far, so that validators drop the duplicate.
	if sub.batches == nil || sub.isExpired || sub.getBatch().DeadlineMs < now.Add(config.BatchLifetime/3).UnixMilli() {
		batch, err := s.signBatch(sub.operations, now)
		if err != nil {
			s.finishSubmission(sub, func(int) (*Receipt, error) { return nil, err })
			return
		}
		sub.operations, sub.batches, sub.sessions, sub.isExpired = batch.Operations, append(sub.batches, batch), nil, false
		s.byBatchID[batch.ID], s.lastBatchAt = sub, now
	}
	if ss := s.getSession(r); !slices.Contains(sub.sessions, ss) {
		ss.sendRequest(&apiv1.SubmitStreamRequest{Batch: sub.getBatch().Encoded, MinHeight: s.client.height.Load()})
		sub.sessions = append(sub.sessions, ss)
		sub.sendCount++
	}
	s.assignRoute(sub, r, now)
}

// signBatch moves the deadline until the batch ID is unused: signing is deterministic, and two
// submissions may hold equal operations.
func (s *submitter) signBatch(operations []Operation, now time.Time) (*Batch, error) {
	config := &s.client.config
	for deadlineMs := now.Add(config.BatchLifetime).UnixMilli(); ; deadlineMs++ {
		batch, err := chain.SignBatch(config.Verifier.chainID, config.Signer, config.Key, deadlineMs, operations)
		if err != nil || s.byBatchID[batch.ID] == nil {
			return batch, err
		}
	}
}

func (sub *submission) getBatch() *Batch { return sub.batches[len(sub.batches)-1] }

// findBatch returns a batch of the unfinished submission with batchID, or nil.
func (s *submitter) findBatch(batchID []byte) *Batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sub := s.findSubmission(batchID); sub != nil {
		return sub.getBatch()
	}
	return nil
}

func (s *submitter) findSubmission(batchID []byte) *submission {
	if len(batchID) != len(Hash{}) {
		return nil
	}
	return s.byBatchID[Hash(batchID)]
}

func (s *submitter) handleReceipts(ss *session, batch *Batch, receipts []Receipt) {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	sub := s.byBatchID[batch.ID]
	if sub == nil {
		return
	}
	if slices.ContainsFunc(receipts, func(receipt Receipt) bool { return receipt.Result.Reason == chain.ReasonBatchExpired }) {
		sub.isExpired = true
		s.delaySubmission(sub, errors.New("batch reached a block after its deadline; check the local clock"))
		return
	}
	s.recordProgress(ss.route, sub, time.Now())
	s.finishSubmission(sub, func(index int) (*Receipt, error) {
		receipt := &receipts[index]
		if receipt.Result.Outcome == chain.OutcomeRefused {
			return nil, s.client.newPendingError(&receipt.Operation, &RefusedCopyError{receipt})
		}
		return receipt, nil
	})
}

// finishSubmission removes sub and answers its callers, if it still has any.
func (s *submitter) finishSubmission(sub *submission, getResult func(index int) (*Receipt, error)) {
	s.releaseRoute(sub)
	s.submissions.Remove(sub.element)
	s.abandoned.Remove(sub.element)
	sub.element = nil
	for _, batch := range sub.batches {
		delete(s.byBatchID, batch.ID)
	}
	s.answerCallers(sub, getResult)
}

// answerCallers calls each callback of sub with getResult of its index once the mutex is free.
func (s *submitter) answerCallers(sub *submission, getResult func(index int) (*Receipt, error)) {
	callbacks := sub.callbacks
	sub.callbacks = nil
	if s.pendingCount -= len(callbacks); s.capacitySignal != nil {
		close(s.capacitySignal)
		s.capacitySignal = nil
	}
	s.completions = append(s.completions, func() {
		for index, callback := range callbacks {
			callback(getResult(index))
		}
	})
}

func (s *submitter) finishPending(sub *submission, cause error) {
	s.finishSubmission(sub, s.buildPendingResults(sub, cause))
}

func (s *submitter) buildPendingResults(sub *submission, cause error) func(index int) (*Receipt, error) {
	operations := sub.operations
	return func(index int) (*Receipt, error) { return nil, s.client.newPendingError(&operations[index], cause) }
}

// getCapacitySignal returns a channel that is closed once pendingCount is below the limit.
func (s *submitter) getCapacitySignal() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingCount < s.client.config.MaxPending {
		return closedSignal
	}
	if s.capacitySignal == nil {
		s.capacitySignal = make(chan struct{})
	}
	return s.capacitySignal
}

var closedSignal = func() chan struct{} {
	signal := make(chan struct{})
	close(signal)
	return signal
}()

func (s *submitter) close() {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	s.isClosed, s.unsent = true, nil
	s.timer.Stop()
	for s.submissions.Len() > 0 {
		s.finishPending(s.submissions.Front().Value.(*submission), ErrClosed)
	}
}
