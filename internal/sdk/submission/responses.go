package submission

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// permanentRefusalLimit is how many validators must refuse a batch permanently before it is abandoned.
	permanentRefusalLimit = 3
	// maxPauseCount is how many pauses without a result end the use of an endpoint that accepts nothing.
	maxPauseCount = 3
)

// BeginVerification announces a response that the driver has yet to verify. Until its HandleResponse, the
// session's silence is the driver's and not the validator's. A driver that takes no time need not call it.
func (m *Machine[Token]) BeginVerification(now time.Time, id SessionID) {
	if sender := m.pool.findSession(id); sender != nil {
		sender.recordArrival(now)
		sender.isVerifying = true
	}
}

// HandleSessionEnd takes the failure of a session, an invalid response included. It ignores a closed session.
func (m *Machine[Token]) HandleSessionEnd(now time.Time, id SessionID, cause error) {
	if ended := m.pool.findSession(id); ended != nil {
		m.pool.endSession(now, ended, cause)
		m.checkAlarm.schedule(now)
	}
}

// HandleResponse takes a response whose commits the driver has verified. It ignores a closed session.
func (m *Machine[Token]) HandleResponse(now time.Time, id SessionID, response Response) {
	sender := m.pool.findSession(id)
	if sender == nil {
		return
	}
	sender.window = response.SendWindow
	if m.pool.handleResponse(now, sender, &response) {
		m.flow.recordChainProgress()
	}
	for _, result := range response.Results {
		if sub := m.queue.byBatchID[result.BatchID]; sub != nil {
			m.handleReceipts(now, sender, sub, result.Receipts)
		}
	}
	for _, refusal := range response.Refusals {
		m.requeueFailedBatches()
		sub := m.queue.byBatchID[refusal.BatchID]
		if sub != nil && sub.getBatch().ID == refusal.BatchID && slices.Contains(sub.receivers, sender) {
			m.handleRefusal(now, sender, sub, refusal, response.Height)
		}
	}
	if len(response.Results) > 0 {
		m.checkBacklog(now, sender)
	}
	m.checkAlarm.schedule(now)
}

func (m *Machine[Token]) handleReceipts(
	now time.Time,
	sender *session,
	sub *submission[Token],
	receipts []chain.Receipt,
) {
	for index := range receipts {
		if receipts[index].Result.Reason == chain.ReasonBatchExpired {
			sub.isExpired = true
			m.delaySubmission(now, sub, errors.New("batch reached a block after its deadline; check the local clock"))
			return
		}
	}
	// A resent batch gives no sample (Karn's rule), unless the answer is to its first send: then the
	// network has become slower, and the estimate must follow.
	if sub.sendCount == 1 || len(sub.receivers) > 0 && sub.receivers[0] == sender {
		m.latency.addSample(m.environment.GetVerifiedHeight(), now.Sub(sub.sentAt))
		m.pool.detour.checkLatency(now, m.latency.mean)
	}
	if sender.endpoint.failure == nil {
		sender.endpoint.failureCount = 0
	}
	for _, contradicted := range sub.refusingEndpoints {
		if contradicted != sender.endpoint && contradicted.failure == nil {
			cause := fmt.Errorf("%s has refused a batch that another validator has accepted", contradicted.address)
			m.pool.failEndpoint(now, contradicted, failureUnreliable, cause)
		}
	}
	sender.resultAt, m.pool.lastFailure = now, nil
	m.flow.recordResult(sub.class)
	m.finishSubmission(now, sub, Completion[Token]{Receipts: receipts})
	m.volume.height = min(m.volume.height, m.environment.GetVerifiedHeight()) // A faulty validator may have claimed any.
	if sub.class.usesVolume() && m.volume.isActive(now) {
		m.volume.recordResult(now, sub.sentAt, sub.weight, m.queue.hasBacklog())
	}
}

func (m *Machine[Token]) handleRefusal(
	now time.Time, sender *session, sub *submission[Token], refusal Refusal, height uint64,
) {
	sub.receivers = slices.DeleteFunc(sub.receivers, func(receiver *session) bool { return receiver == sender })
	if refusal.Kind == RefusalExpired {
		sub.isExpired = true
		sender.needsCommit = true
		m.pool.sendPing(now, sender)
	} else {
		sub.refusalCount++
	}
	isPermanent := refusal.Kind == RefusalPermanent || refusal.Kind == RefusalMalformed
	isOverloaded := refusal.Kind == RefusalOverloaded || refusal.Kind == RefusalAtVolume
	isRepeated := slices.Contains(sub.refusingEndpoints, sender.endpoint.getPrimary())
	if isPermanent && !isRepeated {
		sender.refusedAt = now
		sub.refusingEndpoints = append(sub.refusingEndpoints, sender.endpoint.getPrimary())
	}
	switch {
	case sub.session != sender: // The submission is queued, or outstanding elsewhere.
	case sub.isExpired:
		m.delaySubmission(now, sub, refusal.Cause)
	case isOverloaded && !sub.class.usesVolume():
		m.delayClass(now, sub, refusal.Cause)
	case refusal.Kind == RefusalAtVolume:
		m.handleVolumeRefusal(now, sub, height, refusal.Cause)
	case isOverloaded:
		m.delayOverloaded(now, sub, refusal.Cause)
	case refusal.Kind == RefusalRetryable:
		m.pool.failEndpoint(now, sender.endpoint, failureUnreliable, refusal.Cause)
	default:
		m.handlePermanentRefusal(now, sub, refusal, isRepeated)
	}
}

// handlePermanentRefusal asks further validators, since one may be misconfigured or faulty. isRepeated means that the
// endpoint has refused sub before, and so that too few others answer.
func (m *Machine[Token]) handlePermanentRefusal(
	now time.Time, sub *submission[Token], refusal Refusal, isRepeated bool,
) {
	cause := refusal.Cause
	isConfirmed := len(sub.refusingEndpoints) >= min(permanentRefusalLimit, len(m.pool.ranked))
	switch {
	case refusal.Kind == RefusalMalformed && len(sub.tokens) > 1 && (isConfirmed || isRepeated):
		m.releaseSession(sub)
		m.queue.splitSubmission(sub)
		m.finishOriginals(now, sub, nil)
	case !isConfirmed:
		refusing := sub.session.endpoint
		if next := m.pool.findHealthy(sub.refusingEndpoints); next != nil {
			m.releaseSession(sub)
			m.sendSubmission(now, sub, next.session)
		} else {
			m.pool.failEndpoint(now, refusing, failureUnreliable, cause)
		}
	case sub.refusalCount < sub.sendCount:
		m.finishPending(now, sub, errors.New(cause.Error()+"; an earlier copy was not refused"))
	default:
		m.finishSubmission(now, sub, Completion[Token]{Cause: cause})
	}
}

// delaySubmission queues sub to be sent again after a pause.
func (m *Machine[Token]) delaySubmission(now time.Time, sub *submission[Token], cause error) {
	m.pool.lastFailure = cause
	if receiver := sub.session; receiver != nil {
		m.requeueSubmission(sub)
		if receiver.outstandingBatches == 0 && m.flow.pause.count >= maxPauseCount {
			m.pool.failEndpoint(now, receiver.endpoint, failureUnreliable, cause)
		}
	}
	m.flow.pause.startNext(now, m.backoff)
}

// delayOverloaded is delaySubmission for a batch that a validator has refused as overloaded.
func (m *Machine[Token]) delayOverloaded(now time.Time, sub *submission[Token], cause error) {
	m.delaySubmission(now, sub, cause)
	m.flow.isFullyRefused = m.flow.isFullyRefused || m.flow.outstandingBatches == 0
}

// delayClass queues the outstanding sub to be sent again after a pause of its class alone. The refusals may be false,
// so after every maxPauseCount pauses the next endpoint is asked at once.
func (m *Machine[Token]) delayClass(now time.Time, sub *submission[Token], cause error) {
	m.pool.lastFailure = cause
	refusing := sub.session.endpoint
	m.requeueSubmission(sub)
	pause := &m.flow.classPauses[sub.class]
	if pause.startNext(now, m.backoff) && pause.count%(maxPauseCount+1) == 0 {
		m.pool.failEndpoint(now, refusing, failureUnreliable, cause)
		pause.endsAt = now
	}
}

// requeueSubmission takes sub from its session, and queues it.
func (m *Machine[Token]) requeueSubmission(sub *submission[Token]) {
	m.releaseSession(sub)
	m.queue.insertUnsent(sub)
}
