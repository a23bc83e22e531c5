package submission

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// A member at its volume gets a fixed rate. Its client refuses the calls that this rate cannot serve in time, so that
// the volume pays only for receipts that a caller waits for. See journal/decisions/clients/volume-admission.md.

const (
	idleBlockInterval = chain.IdleBlockIntervalMs * time.Millisecond
	// volumeLimitTimeout, plus the latency, is how long a refusal at a new height shows that the volume is the limit.
	// In a stall no bucket refills, so a refusal at the same height shows nothing.
	volumeLimitTimeout = 2 * idleBlockInterval
	// operationWeightBytes is what the ledger charges for an operation besides its encoding.
	operationWeightBytes = 128
	// The signature and the record of a batch with minBatchBytes of operations cost at most a tenth more.
	minBatchBytes = 3 << 10
	// The rate is measured over minRateWindow to maxRateWindow.
	minRateWindow = 2 * MaxRetryDelay
	maxRateWindow = 32 * time.Second
	// In an overload a new call needs overloadWaitFactor times its estimated wait, or the error of the rate would turn
	// refusals into late drops.
	overloadWaitFactor    = 2
	lateCallCheckInterval = 100 * time.Millisecond
)

// VolumeError means that the member's volume cannot pay for an operation before its deadline.
type VolumeError struct {
	// Refusal is the latest statement of a validator that the volume is exhausted.
	Refusal error
}

func (e *VolumeError) Error() string {
	return "the member's quota volume cannot pay for the operation in time: " + e.Refusal.Error()
}

// callDemand is what a call needs of the volume.
type callDemand struct {
	weight int
	// latestSendAt is the time after which its receipt would probably be too late.
	latestSendAt time.Time
}

// volumeLimit measures the rate of a client whose batches wait for the member's volume. Other clients of the member
// take from the same bucket, so only a measurement gives this one's share.
type volumeLimit struct {
	// The limit applies from startedAt until endsAt.
	startedAt, endsAt time.Time
	// cause is the latest refusal at a new height, at refusedAt.
	cause     *VolumeError
	refusedAt time.Time
	// height is the highest of a refusal since the last result.
	height uint64
	// paidWeight is that of the batches with a result since windowStart.
	paidWeight  float64
	windowStart time.Time
	// weightPerSecond errs on the high side, and is 0 until it is measured.
	weightPerSecond float64
	nextCheckAt     time.Time
	// isOverloaded means that a call has been refused or dropped, so the backlog is no burst that can wait.
	isOverloaded bool
}

func (v *volumeLimit) isActive(now time.Time) bool { return now.Before(v.endsAt) }

// estimateWait returns the time for which batches with weight take the volume, or 0 if that is unknown.
func (v *volumeLimit) estimateWait(weight int) time.Duration {
	if v.weightPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(weight) / v.weightPerSecond * float64(time.Second))
}

// limitBatchBytes keeps the overdraft of a batch to about a second, since no call is served until it is repaid. The
// operations of a batch have at least a third of its weight.
func (v *volumeLimit) limitBatchBytes(now time.Time, maxBytes int) int {
	if !v.isActive(now) {
		return maxBytes
	}
	return min(maxBytes, max(minBatchBytes, int(v.weightPerSecond/3)))
}

// measureRate takes a refusal at now, when batches with admittedWeight have no result yet. That includes one more
// batch, which may have overdrawn the bucket before the window.
func (v *volumeLimit) measureRate(now time.Time, admittedWeight int) {
	window := now.Sub(v.windowStart)
	if window >= minRateWindow {
		// The refusal may follow its block by a pause.
		v.weightPerSecond = (v.paidWeight + float64(admittedWeight)) / (window - MaxRetryDelay).Seconds()
	}
	if window > maxRateWindow {
		v.paidWeight /= 2
		v.windowStart = now.Add(-window / 2)
	}
}

// handleVolumeRefusal takes the refusal of sub, which is outstanding, by a validator at height. That one may be faulty,
// so the limit begins only if the standbys refuse sub too, or have had the time to connect.
func (m *Machine[Token]) handleVolumeRefusal(now time.Time, sub *submission[Token], height uint64, cause error) {
	v := &m.volume
	if height > v.height && !v.isActive(now) {
		sub.volumeWitnesses = append(sub.volumeWitnesses, sub.session.endpoint.getPrimary())
		isConfirmed := len(sub.volumeWitnesses) >= min(permanentRefusalLimit, len(m.pool.ranked))
		if next := m.pool.findHealthy(sub.volumeWitnesses); next != nil && !isConfirmed {
			m.releaseSession(sub)
			m.sendSubmission(now, sub, next.session)
			return
		}
		if isConfirmed || now.Sub(sub.openedAt) >= MaxRetryDelay {
			*v = volumeLimit{startedAt: now, endsAt: now.Add(volumeLimitTimeout), windowStart: now}
		}
	}
	sub.volumeWitnesses = nil
	if height > v.height && v.isActive(now) {
		v.height = height
		v.endsAt = now.Add(volumeLimitTimeout + m.latency.mean)
		v.cause = &VolumeError{cause}
		v.refusedAt = now
		v.measureRate(now, m.queue.sumAdmittedWeight(sub, v.startedAt)+max(sub.weight, minBatchBytes))
	}
	m.delayOverloaded(now, sub, cause)
}

// sumAdmittedWeight returns the weight of the batches that the validator of refused has admitted after since, and not
// answered. It admits in order, so those precede refused.
func (q *queue[Token]) sumAdmittedWeight(refused *submission[Token], since time.Time) (weight int) {
	outstanding := q.listOutstanding(refused.session)
	for _, earlier := range outstanding[:slices.Index(outstanding, refused)] {
		if earlier.sentAt.After(since) {
			weight += earlier.weight
		}
	}
	return weight
}

// recordResult takes the result of a batch with weight. Unless in an overload, the limit ends with the backlog, since
// the measured rate would then be only the offered one.
func (v *volumeLimit) recordResult(now, sentAt time.Time, weight int, hasBacklog bool) {
	if sentAt.After(v.startedAt) {
		v.paidWeight += float64(weight)
	}
	if !hasBacklog && !v.isOverloaded {
		v.endsAt = now
	}
}

// hasBacklog reports whether a submission is queued, or outstanding after a refusal.
func (q *queue[Token]) hasBacklog() bool {
	found := len(q.unsent) > 0
	for element := q.waiting.Front(); element != nil && !found; element = element.Next() {
		found = element.Value.(*submission[Token]).refusalCount > 0
	}
	return found
}

// selectClass lets the answers to holds pass the payments that wait for the volume, whose deadlines are later.
func (v *volumeLimit) selectClass(now time.Time, operation *chain.Operation) quotaClass {
	if operation.Kind.IsHoldAnswer() && v.isActive(now) {
		return classAnswers
	}
	return getQuotaClass(operation)
}

// computeLatestSendTime leaves time for the receipt before the caller's deadline, and before an expiry that had not
// passed when the call arrived. A hold leaves half of its lifetime to its answer.
func (m *Machine[Token]) computeLatestSendTime(call *Call[Token]) time.Time {
	operation := &call.Operation
	timeout := call.getDeadline(m.config.Timeout).Sub(call.ReceivedAt)
	margin := idleBlockInterval + m.latency.mean
	maxWait := max(timeout-margin, timeout/2)
	expiresAtMs := operation.ExpiresAtMs
	if operation.Kind.IsHoldAnswer() {
		expiresAtMs = operation.GetOriginal().ExpiresAtMs
	}
	if expiresAtMs != 0 {
		lifetime := time.UnixMilli(expiresAtMs).Sub(call.ReceivedAt.Add(m.environment.GetClockLag()))
		if lifetime > 0 && operation.Kind == chain.KindHold {
			maxWait = min(maxWait, max(lifetime/2-m.latency.mean, lifetime/4))
		} else if lifetime > 0 {
			maxWait = min(maxWait, max(lifetime-margin, lifetime/2))
		}
	}
	return call.ReceivedAt.Add(maxWait)
}

// checkVolume returns a *VolumeError if call, which repeats no other, would wait too long behind the pending ones.
func (m *Machine[Token]) checkVolume(now time.Time, call *Call[Token]) error {
	class := m.volume.selectClass(now, &call.Operation)
	if !m.volume.isActive(now) || !class.usesVolume() || m.retries.findOriginal(now, call) != nil {
		return nil
	}
	weight := m.queue.pendingWeights[classAnswers]
	if class == classPayments {
		weight += m.queue.pendingWeights[classPayments]
	}
	wait := m.volume.estimateWait(weight)
	if m.volume.isOverloaded {
		wait *= overloadWaitFactor
	}
	if wait > 0 && now.Add(wait).After(m.computeLatestSendTime(call)) {
		m.volume.isOverloaded = true
		return m.volume.cause
	}
	return nil
}

// dropLateCalls ends the queued calls that the volume cannot serve in time. Those that were late before the limit
// began, as after a stall, stay until Config.Timeout.
func (m *Machine[Token]) dropLateCalls(now time.Time) {
	v := &m.volume
	if !v.isActive(now) || len(m.queue.unsent) == 0 || !m.checkAlarm.checkDue(now, v.nextCheckAt) {
		return
	}
	v.nextCheckAt = now.Add(lateCallCheckInterval)
	m.checkAlarm.schedule(v.nextCheckAt)
	var weightAhead int
	for _, sub := range m.queue.unsent {
		if sub.element == nil || !sub.class.usesVolume() {
			continue
		}
		sendAt := now.Add(v.estimateWait(weightAhead))
		isLate := func(demand callDemand) bool {
			return demand.latestSendAt.Before(sendAt) && demand.latestSendAt.After(v.startedAt)
		}
		// A batch that the signer or a validator holds, or that a retry shares, must keep its operations.
		if sub.tokens != nil && sub != m.signer.current && len(sub.receivers) == 0 &&
			slices.ContainsFunc(sub.demands, isLate) && !sub.hasRetries() {
			m.dropCalls(now, sub, isLate)
			v.isOverloaded = true
		}
		weightAhead += sub.weight
	}
}

// dropCalls ends some calls of sub as pending, since a faulty validator can forward a batch that it has refused. The
// others need a new batch.
func (m *Machine[Token]) dropCalls(now time.Time, sub *submission[Token], isDropped func(callDemand) bool) {
	q := &m.queue
	dropped := Completion[Token]{Cause: m.volume.cause, IsPending: true}
	var kept submission[Token]
	keptIndexes := make([]int, len(sub.demands))
	for index, demand := range sub.demands {
		if isDropped(demand) {
			keptIndexes[index] = -1
			dropped.Tokens = append(dropped.Tokens, sub.tokens[index])
			dropped.Operations = append(dropped.Operations, sub.operations[index])
		} else {
			keptIndexes[index] = len(kept.tokens)
			kept.appendCall(&sub.operations[index], sub.tokens[index], demand)
		}
	}
	q.completions = append(q.completions, dropped)
	q.addPending(sub.class, -len(dropped.Tokens), kept.weight-sub.weight)
	sub.originals = slices.DeleteFunc(sub.originals, func(source *original[Token]) bool {
		if source.index = keptIndexes[source.index]; source.index < 0 {
			m.retries.removeOriginal(source)
		}
		return source.index < 0
	})
	q.forgetBatches(sub)
	sub.batches = nil
	sub.operations = kept.operations
	sub.tokens = kept.tokens
	sub.demands = kept.demands
	sub.weight = kept.weight
	sub.byteCount = kept.byteCount
	if sub.tokens == nil {
		m.finishPending(now, sub, nil)
	}
}
