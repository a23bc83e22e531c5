package submission

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// Machine submits operations until each has a result or times out. A Token identifies an operation's caller in
// its Completion. A Machine is not safe for concurrent use.
type Machine[Token any] struct {
	config      Config
	environment Environment
	backoff     *Backoff
	queue       queue[Token]
	signer      batchSigner[Token]
	retries     retryTable[Token]
	pool        *pool
	flow        flowControl
	latency     latencyEstimator
	backlog     backlogState
	volume      volumeLimit

	// checkAlarm covers all timeouts. An input that can change one schedules it for the present.
	checkAlarm alarm
	isClosed   bool
	// oldest has been the oldest submission from oldestSince on.
	oldest      *submission[Token]
	oldestSince time.Time
}

// New returns a Machine without sessions. config has at least one endpoint, and no zero limit or duration.
func New[Token any](config Config, environment Environment) *Machine[Token] {
	m := &Machine[Token]{
		config: config, environment: environment, backoff: NewBackoff(config.Seed),
		flow: flowControl{minGap: config.MinBatchGap},
	}
	m.queue.byBatchID = map[chain.Hash]*submission[Token]{}
	m.signer = batchSigner[Token]{environment: environment, lifetime: config.BatchLifetime, byBatchID: m.queue.byBatchID}
	m.pool = newPool(config, environment, m.backoff, &m.checkAlarm)
	return m
}

// Connect opens the sessions ahead of the first operation.
func (m *Machine[Token]) Connect(now time.Time) {
	m.pool.standby.activeAt = now
	m.checkAlarm.schedule(now)
}

// SetPublishedEndpoints replaces the endpoints that serve as a fallback for the configured ones.
func (m *Machine[Token]) SetPublishedEndpoints(now time.Time, published []PublishedEndpoint) {
	for _, e := range m.pool.setPublished(published) {
		if e.session != nil {
			m.pool.endSession(now, e.session, fmt.Errorf("%s is no longer published", e.address))
		}
	}
	m.checkAlarm.schedule(now)
}

// Close completes every operation as pending, and closes the sessions.
func (m *Machine[Token]) Close(now time.Time) {
	m.isClosed, m.queue.unsent, m.queue.isolated = true, nil, nil
	for _, source := range []*list.List{&m.queue.waiting, &m.queue.abandoned, &m.queue.suspended} {
		for source.Len() > 0 {
			m.finishPending(now, m.queue.getFirst(source), ErrClosed)
		}
	}
	m.retries = retryTable[Token]{}
	for len(m.pool.sessions) > 0 {
		m.pool.closeSession(m.pool.sessions[0])
	}
}

// IsInOutage reports whether every endpoint is down.
func (m *Machine[Token]) IsInOutage() bool { return m.pool.current == nil }

// GetLastFailure returns the latest cause of a delay since the last result, or nil.
func (m *Machine[Token]) GetLastFailure() error { return m.pool.lastFailure }

// FindBatch returns a batch with the operations of batchID, or nil if they need no result any more.
func (m *Machine[Token]) FindBatch(batchID chain.Hash) *chain.Batch {
	if sub := m.queue.byBatchID[batchID]; sub != nil {
		return sub.getBatch()
	}
	return nil
}

// TakeCompletions returns the completions since its last call.
func (m *Machine[Token]) TakeCompletions() []Completion[Token] {
	completions := m.queue.completions
	m.queue.completions = nil
	return completions
}

// Advance applies the timeouts and sends what may be sent. It returns when to call it again if no input arrives
// before then, which is after now, or the zero time.
func (m *Machine[Token]) Advance(now time.Time) time.Time {
	for !m.isClosed {
		if dueAt := m.checkAlarm.dueAt; !dueAt.IsZero() && !now.Before(dueAt) {
			m.checkAlarm = alarm{}
			m.checkTimeouts(now)
		}
		var next alarm
		m.sendSubmissions(now, &next)
		m.sendIsolated(now)
		if dueAt := m.checkAlarm.dueAt; dueAt.IsZero() || !next.checkDue(now, dueAt) {
			return next.dueAt
		}
	}
	return time.Time{}
}

func (m *Machine[Token]) checkTimeouts(now time.Time) {
	if m.countPending() > 0 {
		m.pool.standby.activeAt = now
	}
	m.dropLateCalls(now)
	m.expireCalls(now)
	m.requeueFailedBatches()
	m.checkResultTimeouts(now)
	m.requeueFailedBatches()
	m.pool.advance(now)
	m.requeueFailedBatches()
}

// checkResultTimeouts fails the endpoints that respond but deliver no results, or that hold one batch
// for half of its lifetime while they answer others.
func (m *Machine[Token]) checkResultTimeouts(now time.Time) {
	for _, open := range m.pool.sessions {
		open.isResultOverdue = false
		if open.outstandingBatches == 0 {
			continue
		}
		blockInterval := m.environment.GetMinBlockInterval()
		overdueAt := open.resultAt.Add(m.latency.computeResultTimeout(0, blockInterval, m.flow.timeoutCount))
		if !m.checkAlarm.checkDue(now, overdueAt) {
			continue
		}
		open.isResultOverdue = true
		expectedLatency := m.pool.checkExpectedLatency(now, open, overdueAt)
		timeout := m.latency.computeResultTimeout(expectedLatency, blockInterval, m.flow.timeoutCount)
		if m.checkAlarm.checkDue(now, open.resultAt.Add(timeout)) {
			m.flow.recordResultTimeout()
			cause := fmt.Errorf("%s delivered no result for %s", open.endpoint.address, timeout.Round(time.Millisecond))
			if open.isSuspected {
				cause = newSilenceError(now, open)
			}
			m.pool.failEndpoint(now, open.endpoint, failureNoResult, cause)
		}
	}
	oldest := cmp.Or(m.queue.getFirst(&m.queue.abandoned), m.queue.getFirst(&m.queue.waiting))
	if oldest == nil || oldest.session == nil || oldest.session.endpoint.failure != nil {
		return
	}
	if oldest != m.oldest { // In a long queue every batch waits long, but none is the oldest for long.
		m.oldest, m.oldestSince = oldest, now
	}
	if age := now.Sub(getLater(oldest.sentAt, m.oldestSince)); age > m.config.BatchLifetime/2 {
		e := oldest.session.endpoint
		cause := fmt.Errorf("%s has not answered one batch for %s", e.address, age.Round(time.Second))
		m.pool.failEndpoint(now, e, failureNoResult, cause)
	}
}

// requeueFailedBatches queues the outstanding batches of failed endpoints, oldest first, for another endpoint.
func (m *Machine[Token]) requeueFailedBatches() {
	for _, failed := range m.pool.failedSessions {
		moved := m.queue.listOutstanding(failed)
		for _, sub := range moved {
			m.releaseSession(sub)
		}
		m.queue.unsent = append(moved, m.queue.unsent...)
		slices.SortStableFunc(m.queue.unsent, compareKinds)
	}
	m.pool.failedSessions = nil
}

// sendSubmissions sends in order, as far as flow control allows, and skips the classes that must wait. It
// schedules sendAlarm if only time is missing.
func (m *Machine[Token]) sendSubmissions(now time.Time, sendAlarm *alarm) {
	if current := m.pool.current; current != nil && current.session != nil && current.session.hasResponded {
		m.flow.window = current.session.window
	}
	q := &m.queue
	isDraining := m.backlog.checkDraining()
	isWindowReserved := false // For a submission that was skipped.
	for index := 0; index < len(q.unsent); {
		next := q.unsent[index]
		// A new submission that would time out before its result is left to time out unsent.
		if next.element == nil || next.batches == nil && next != m.signer.current &&
			next.expiresAt.Sub(now) < min(m.latency.mean, m.config.Timeout/2) {
			q.removeUnsent(index)
			continue
		}
		// An abandoned batch is sent again only for retries, and never signed again.
		if next.tokens == nil && (!next.hasRetries() || !m.signer.hasUsableBatch(now, next)) {
			q.removeUnsent(index)
			m.suspendSubmission(now, next)
			continue
		}
		hasCapacity := m.flow.hasCapacity(next.batchLoad, isWindowReserved) &&
			(next.class != classPayments || !isDraining)
		// Only a change can pass a payment.
		if m.pool.current == nil ||
			!hasCapacity && next.class == classPayments && q.pendingClassCounts[classChanges] == 0 {
			return
		}
		if isPaused := !sendAlarm.checkDue(now, m.flow.classPauses[next.class].endsAt); isPaused || !hasCapacity {
			isWindowReserved = isWindowReserved || !isPaused
			index = max(index+1, q.countUnsentThrough(min(next.class.getRank(), lastRank-1)))
			continue
		}
		canGrow := index == len(q.unsent)-1 && next.signedAt.IsZero() && len(next.operations) < m.config.MaxBatchOperations
		if !sendAlarm.checkDue(now, m.flow.getSendTime(canGrow, next.class.usesVolume() && m.volume.isActive(now))) {
			return
		}
		err := m.signer.signIfNeeded(now, next)
		if errors.Is(err, ErrSignaturePending) {
			return
		}
		q.removeUnsent(index)
		m.sendOrFail(now, next, err)
	}
}

// sendIsolated sends the operations of refused batches within a window of their own, so that they delay no others.
func (m *Machine[Token]) sendIsolated(now time.Time) {
	q := &m.queue
	for len(q.isolated) > 0 && m.pool.current != nil &&
		m.flow.outstandingClassBatches[classIsolated] < maxIsolatedBatches {
		if next := q.isolated[0]; next.element != nil {
			err := m.signer.signIfNeeded(now, next)
			if errors.Is(err, ErrSignaturePending) {
				return
			}
			m.sendOrFail(now, next, err)
		}
		q.isolated[0], q.isolated = nil, q.isolated[1:]
	}
}

// sendOrFail takes the result of batchSigner.signIfNeeded.
func (m *Machine[Token]) sendOrFail(now time.Time, sub *submission[Token], err error) {
	if err != nil {
		// A refusal is no proof: a faulty validator can refuse a batch and still forward it.
		m.finishSubmission(now, sub, Completion[Token]{Cause: err, IsPending: sub.sendCount > 0})
		return
	}
	m.flow.lastBatchAt = getLater(m.flow.lastBatchAt, sub.signedAt)
	m.sendSubmission(now, sub, m.pool.getSession(now, m.pool.current))
}

// HandleSignature takes the result of the Environment.SignBatch that has returned ErrSignaturePending.
func (m *Machine[Token]) HandleSignature(now time.Time, batch *chain.Batch, err error) {
	if sub, err := m.signer.completeSignature(batch, err); err != nil {
		m.sendOrFail(now, sub, err)
	}
	m.checkAlarm.schedule(now)
}

func (m *Machine[Token]) sendSubmission(now time.Time, sub *submission[Token], receiver *session) {
	if !slices.Contains(sub.receivers, receiver) {
		m.environment.Send(receiver.id, Request{Batch: sub.getBatch(), MinHeight: m.environment.GetVerifiedHeight()})
		sub.receivers = append(sub.receivers, receiver)
		sub.sendCount++
	}
	if receiver.outstandingBatches == 0 {
		receiver.recordRequest(now.Add(m.backlog.uploadDelay))
		receiver.resultAt = now
		m.checkAlarm.schedule(now)
	}
	sub.session, sub.sentAt = receiver, now
	receiver.outstandingBatches++
	m.flow.addOutstanding(sub.batchLoad, 1)
}

func (m *Machine[Token]) releaseSession(sub *submission[Token]) {
	if sub.session != nil {
		sub.session.outstandingBatches--
		m.flow.addOutstanding(sub.batchLoad, -1)
		sub.session = nil
	}
}
