package submission

import (
	"slices"
	"time"
)

const (
	// preferredCount is the number of working sessions to keep. The endpoints of the first ranks are also
	// retried soonest.
	preferredCount = 3
	pingInterval   = time.Second
	// recoveryPingInterval applies while every endpoint is down.
	recoveryPingInterval = 250 * time.Millisecond
	// noProgressTimeout is the time without a new height, on an endpoint that owes results, after which the standbys
	// are asked whether the chain has moved on.
	noProgressTimeout = 200 * time.Millisecond
	// refusalDrainDuration keeps a session open for further refusals, without which their batches would stay pending.
	refusalDrainDuration = time.Second
	// idleTimeout is the time without a submission after which the client stops its pings.
	idleTimeout = 30 * time.Second
	// Sessions beyond the preferred ranks open at openInterval, after a burst. In a partition no validator is ready,
	// and each client would otherwise keep connecting to all of them.
	openInterval   = 500 * time.Millisecond
	openBurstCount = 32
	// While the current endpoint expects more than congestedLatency, no session to a more distant one opens. The links
	// between the sites may be the cause, and handshakes would fill them.
	congestedLatency = 2 * time.Second
)

type standbyState struct {
	// activeAt is the last time at which the client had work.
	activeAt time.Time
	// bucketFullAt is when the token bucket of session openings is full again.
	bucketFullAt time.Time
}

func (s *standbyState) takeToken(now time.Time) {
	s.bucketFullAt = getLater(s.bucketFullAt, now).Add(openInterval)
}

// maintainStandbys keeps sessions to the first preferredCount endpoints that work, pings those that are down and
// rank before them, and closes the rest.
func (p *pool) maintainStandbys(now time.Time, isIdle bool) {
	workingCount, lastRank := 0, -1
	for _, e := range p.ranked {
		if isIdle || workingCount == preferredCount {
			break
		}
		lastRank = e.rank
		if e.failure != nil && !p.alarm.checkDue(now, p.getRetryTime(e)) ||
			e.session == nil && !p.admitOpening(now, e) {
			continue
		}
		open := p.getSession(now, e)
		if e.failure == nil && !open.isSuspected {
			workingCount++
			if p.current == nil {
				p.current = e // It has not confirmed yet, but a round trip is saved if it does.
			}
		}
		if !open.isPingPending && p.alarm.checkDue(now, p.computePingTime(open)) {
			p.sendPing(now, open)
		}
	}
	for _, open := range slices.Clone(p.sessions) {
		e := open.endpoint
		isNeeded := e.rank <= lastRank && (e.failure == nil || open.isPingPending && !open.hasResponded) ||
			now.Sub(open.refusedAt) < refusalDrainDuration
		if !isNeeded && e.rank >= preferredCount && e != p.current && e != p.spare && open.outstandingBatches == 0 {
			if e.failure != nil && !now.Before(e.failure.retryAt) {
				p.failEndpoint(now, e, failureUnavailable, e.failure.cause) // Its ping did not restore it.
			}
			p.closeSession(open)
		}
	}
}

// admitOpening takes a token for a session to e. Half of the bucket is reserved for endpoints that have not failed.
func (p *pool) admitOpening(now time.Time, e *endpoint) bool {
	if current := p.current; current != nil && current.isHealthy() && getDistance(e) > getDistance(current) &&
		current.session.window.ExpectedLatency > congestedLatency {
		return false
	}
	if e.rank < preferredCount {
		return true
	}
	burst := openBurstCount * openInterval
	if e.failure != nil {
		burst /= 2
	}
	if !p.alarm.checkDue(now, p.standby.bucketFullAt.Add(openInterval-burst)) {
		return false
	}
	p.standby.takeToken(now)
	return true
}

func (p *pool) computePingTime(open *session) time.Time {
	if p.current == nil {
		return open.pingedAt.Add(recoveryPingInterval)
	}
	active := p.current.session
	if open == active {
		return getLater(open.pingedAt, open.silentSince).Add(pingInterval)
	}
	regularAt := open.pingedAt.Add(pingInterval)
	if open.endpoint.failure != nil || active == nil || active.outstandingBatches == 0 {
		return regularAt
	}
	// The pings come at growing intervals, since a stalled chain looks the same as a cut-off validator.
	progressAt := getLater(active.heightAt, active.resultAt).Add(p.environment.GetMinBlockInterval())
	dueAt := getLater(progressAt.Add(noProgressTimeout), open.pingedAt.Add(open.pingedAt.Sub(progressAt)/2))
	if dueAt.Before(regularAt) {
		return dueAt
	}
	return regularAt
}

// sendPing asks a standby to prove its height if that would show that the current endpoint lags.
func (p *pool) sendPing(now time.Time, open *session) {
	if open.isPingPending {
		return
	}
	request := Request{MinHeight: p.environment.GetVerifiedHeight()}
	if e := p.current; e != nil && e.session != nil && e.session != open && e.session.outstandingBatches > 0 {
		request.CommitFromHeight = max(e.session.height+maxLagHeights, request.MinHeight) + 1
	}
	if open.needsCommit {
		request.CommitFromHeight = request.MinHeight + 1
		open.needsCommit = false
	}
	open.recordRequest(now)
	open.isPingPending, open.pingedAt, open.pingHeight = true, now, request.MinHeight
	p.alarm.schedule(open.silentSince.Add(open.computeResponseTimeout()))
	p.environment.Send(open.id, request)
}
