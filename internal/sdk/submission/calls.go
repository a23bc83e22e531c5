package submission

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// Call is one caller's wait for the receipt of a valid operation.
type Call[Token any] struct {
	Operation chain.Operation
	Token     Token
	// IsVersion2 selects the version of every batch that carries Operation.
	IsVersion2 bool
	// ReceivedAt is the start of Config.Timeout. It is not in the future.
	ReceivedAt time.Time
	// Deadline, if not zero, is when the caller stops waiting. The submission continues until Config.Timeout, unless
	// it waits for the member's volume.
	Deadline time.Time
	// LastBlockTimeMs, if not 0, bounds the deadline of every batch that carries Operation.
	LastBlockTimeMs int64
}

func (c *Call[Token]) getDeadline(timeout time.Duration) time.Time {
	if expiresAt := c.ReceivedAt.Add(timeout); c.Deadline.IsZero() || expiresAt.Before(c.Deadline) {
		return expiresAt
	}
	return c.Deadline
}

// Enqueue is EnqueueCall for an operation that is received now, in the lowest batch version that can carry it.
func (m *Machine[Token]) Enqueue(now time.Time, operation chain.Operation, token Token) error {
	return m.EnqueueCall(now, &Call[Token]{
		Operation: operation, Token: token, IsVersion2: operation.RequiresProtocolV5(), ReceivedAt: now,
	})
}

// EnqueueCall accepts call, for which exactly one Completion follows, or returns ErrQueueFull, ErrClosed or a
// *VolumeError.
func (m *Machine[Token]) EnqueueCall(now time.Time, call *Call[Token]) error {
	switch {
	case m.isClosed:
		return ErrClosed
	case m.IsFull():
		return ErrQueueFull
	case m.countPending() == 0:
		m.Connect(now)
	}
	if err := m.checkVolume(now, call); err != nil {
		return err
	}
	m.addCall(now, call)
	return nil
}

// IsFull reports whether EnqueueCall would return ErrQueueFull.
func (m *Machine[Token]) IsFull() bool { return m.countPending() >= m.config.MaxPending }

func (m *Machine[Token]) countPending() int { return m.queue.pendingCount + len(m.retries.waiting) }

func (m *Machine[Token]) addCall(now time.Time, call *Call[Token]) {
	timeout := m.config.Timeout
	m.checkAlarm.schedule(call.ReceivedAt.Add(timeout))
	switch target := m.retries.findOriginal(now, call); {
	case target == nil:
		sub := m.queue.addCall(&m.config, m.volume.limitBatchBytes(now, m.flow.getMaxBatchBytes()), call,
			m.volume.selectClass(now, &call.Operation), m.computeLatestSendTime(call))
		if deadline := call.getDeadline(timeout); deadline.Equal(call.Deadline) {
			m.retries.addOriginal(sub, len(sub.operations)-1, deadline)
		}
	case target.receipt == nil:
		m.retries.attachRetry(target, *call, timeout)
		m.queue.resumeSubmission(target.submission)
	default:
		m.retries.removeOriginal(target)
		m.completeCall(call, Completion[Token]{Receipts: []chain.Receipt{*target.receipt}})
	}
}

func (m *Machine[Token]) completeCall(call *Call[Token], completion Completion[Token]) {
	completion.Tokens, completion.Operations = []Token{call.Token}, []chain.Operation{call.Operation}
	m.queue.completions = append(m.queue.completions, completion)
}

// newTimeoutError includes a *VolumeError if the volume has been the limit since receivedAt.
func (m *Machine[Token]) newTimeoutError(receivedAt time.Time) error {
	timeout := fmt.Errorf("no receipt within %s", m.config.Timeout)
	if m.volume.refusedAt.After(receivedAt) {
		return errors.Join(timeout, m.volume.cause, m.pool.lastFailure)
	}
	return errors.Join(timeout, m.pool.lastFailure)
}

// expireCalls answers the calls that have timed out. A batch that was sent remains: it still loads the network, its
// result serves their retries, and behind a long queue that result is the only evidence that the endpoint works.
func (m *Machine[Token]) expireCalls(now time.Time) {
	q := &m.queue
	for q.waiting.Len() > 0 && m.checkAlarm.checkDue(now, q.getFirst(&q.waiting).expiresAt) {
		sub := q.getFirst(&q.waiting)
		if sub == m.signer.current { // HandleSignature is due, and names the cause.
			break
		}
		if sub.batches == nil || sub.sentAt.IsZero() {
			m.finishPending(now, sub, m.newTimeoutError(sub.openedAt))
			continue
		}
		q.abandonSubmission(sub, m.newTimeoutError(sub.openedAt))
		m.retries.addRemainingOriginals(now, sub)
	}
	for q.suspended.Len() > 0 && m.checkAlarm.checkDue(now, q.getFirst(&q.suspended).expiresAt) {
		m.finishPending(now, q.getFirst(&q.suspended), nil)
	}
	var cause error
	for expired := m.retries.takeExpiredRetry(now, &m.checkAlarm); expired != nil; {
		if cause == nil {
			cause = m.newTimeoutError(expired.ReceivedAt)
		}
		m.completeCall(&expired.Call, Completion[Token]{Cause: cause, IsPending: true})
		expired = m.retries.takeExpiredRetry(now, &m.checkAlarm)
	}
	m.retries.dropLateReceipts(now, m.config.MaxPending, &m.checkAlarm)
}

// suspendSubmission takes an abandoned submission that is neither outstanding nor queued. It remains for a retry or a
// late result while its batch can be sent again.
func (m *Machine[Token]) suspendSubmission(now time.Time, sub *submission[Token]) {
	if !m.signer.hasUsableBatch(now, sub) {
		m.finishPending(now, sub, nil)
		return
	}
	m.queue.abandoned.Remove(sub.element)
	sub.element, sub.isSuspended = m.queue.suspended.PushBack(sub), true
	sub.expiresAt = now.Add(m.config.BatchLifetime)
	m.checkAlarm.schedule(sub.expiresAt)
}

// finishSubmission answers the callers of sub and their retries.
func (m *Machine[Token]) finishSubmission(now time.Time, sub *submission[Token], completion Completion[Token]) {
	m.releaseSession(sub)
	m.queue.removeSubmission(sub)
	m.queue.answerCallers(sub, completion)
	m.finishOriginals(now, sub, completion.Receipts)
}

func (m *Machine[Token]) finishPending(now time.Time, sub *submission[Token], cause error) {
	m.finishSubmission(now, sub, Completion[Token]{Cause: cause, IsPending: true})
}

// finishOriginals passes receipts, which may be nil, to the retries of sub. Those that get no final one are queued.
func (m *Machine[Token]) finishOriginals(now time.Time, sub *submission[Token], receipts []chain.Receipt) {
	for _, source := range sub.originals {
		isFinal := receipts != nil && receipts[source.index].Result.Outcome != chain.OutcomeRefused
		if isFinal && !now.Before(source.callerDeadline) {
			m.retries.keepReceipt(source, receipts[source.index], now.Add(m.config.BatchLifetime))
		} else {
			m.retries.removeOriginal(source)
		}
		for _, attached := range m.retries.takeRetries(source) {
			switch {
			case isFinal:
				m.completeCall(&attached.Call, Completion[Token]{Receipts: []chain.Receipt{receipts[source.index]}})
			case m.isClosed:
				m.completeCall(&attached.Call, Completion[Token]{Cause: ErrClosed, IsPending: true})
			case !now.Before(attached.getDeadline(m.config.Timeout)):
				cause := m.newTimeoutError(attached.ReceivedAt)
				m.completeCall(&attached.Call, Completion[Token]{Cause: cause, IsPending: true})
			default:
				m.addCall(now, &attached.Call)
			}
		}
	}
	sub.originals = nil
}
