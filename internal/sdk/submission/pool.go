package submission

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// failureKind selects how long an endpoint stays down.
type failureKind uint8

const (
	// failureUnavailable is a lost connection or a validator that says that it is not ready. A ping detects its end.
	failureUnavailable failureKind = iota
	// failureLagging is a validator below the verified height. A ping shows its end, but each return may cost another.
	failureLagging
	// failureUnreliable is a failure that pings do not show in advance, so that each return may cost another.
	failureUnreliable
	// failureNoResult is failureUnreliable, and lasts until the validator has committed a further block.
	failureNoResult
	// failureSlow is an endpoint that works, and keeps its outstanding batches. An idle link would hide it from a ping.
	failureSlow
)

const (
	// unreliableBackoffSteps starts the backoff of an unreliable endpoint at 0.8 s.
	unreliableBackoffSteps = 4
	maxUnreliableDelay     = 30 * time.Second
	// abandonTimeout is the silence after which a session is closed.
	abandonTimeout = 5 * time.Second
	// distantLatencyRoundTrips is what a standby's link adds to a result, which takes several congestion windows.
	distantLatencyRoundTrips = 3
)

// pool holds the health of every endpoint, and chooses the one for new batches.
// It leaves a silent one only for another that has responded since,
// so a pause of the client or of its whole host moves nothing.
type pool struct {
	ranking
	environment Environment
	backoff     *Backoff
	alarm       *alarm

	// sessions holds the open sessions, oldest first.
	sessions      []*session
	lastSessionID SessionID
	// spare is a second connection to the first endpoint. It is not among ranked.
	spare *endpoint
	// current is nil while every endpoint is down.
	current *endpoint
	// failedSessions holds those whose batches the Machine has yet to take back.
	failedSessions []*session
	lastFailure    error
	standby        standbyState
	detour         detourState
}

func newPool(config Config, environment Environment, backoff *Backoff, alarm *alarm) *pool {
	ranking := newRanking(config.Endpoints, rand.New(rand.NewPCG(config.Seed, 1)))
	return &pool{
		ranking:     ranking,
		environment: environment,
		backoff:     backoff,
		alarm:       alarm,
		current:     ranking.ranked[0],
		spare:       newSpare(ranking.ranked[0]),
	}
}

func (p *pool) findSession(id SessionID) *session {
	if index := slices.IndexFunc(p.sessions, func(open *session) bool { return open.id == id }); index >= 0 {
		return p.sessions[index]
	}
	return nil
}

// getSession returns the session of e, and opens it with a ping if there is none.
func (p *pool) getSession(now time.Time, e *endpoint) *session {
	if e.session == nil {
		p.lastSessionID++
		e.session = &session{id: p.lastSessionID, endpoint: e}
		p.sessions = append(p.sessions, e.session)
		p.environment.OpenSession(e.session.id, e.address)
		p.sendPing(now, e.session)
	}
	return e.session
}

func (p *pool) closeSession(closed *session) {
	p.sessions = slices.DeleteFunc(p.sessions, func(open *session) bool { return open == closed })
	closed.endpoint.session = nil
	p.environment.CloseSession(closed.id)
}

// failEndpoint marks e down. A result that its session still delivers is accepted.
func (p *pool) failEndpoint(now time.Time, e *endpoint, kind failureKind, cause error) {
	e.failureCount++
	fallbackRetryAt := now.Add(p.backoff.ComputeDelay(e.failureCount, MaxRetryDelay))
	next := &failure{kind: kind, cause: cause, retryAt: fallbackRetryAt, fallbackRetryAt: fallbackRetryAt}
	switch {
	case kind == failureSlow:
		next.retryAt = now.Add(maxUnreliableDelay)
	case e == p.spare:
		next.retryAt = now.Add(p.backoff.ComputeDelay(e.failureCount, maxSpareDelay))
	case kind != failureUnavailable || e.rank >= preferredCount:
		next.retryAt = now.Add(p.backoff.ComputeDelay(e.failureCount+unreliableBackoffSteps, maxUnreliableDelay))
	}
	if e.failure != nil {
		next.retryAt, next.minHeight = getLater(next.retryAt, e.failure.retryAt), e.failure.minHeight
	}
	if kind == failureNoResult {
		next.minHeight = max(p.environment.GetVerifiedHeight(), e.session.height) + 1
		if first := p.ranked[0]; e != first && first.failure != nil {
			// A fallback does no better, so the network is slow or the fallback is faulty. The next may be faulty too.
			first.failureCount, first.failure.retryAt = 0, first.failure.fallbackRetryAt
		}
	}
	e.failure, e.wasSlow = next, kind == failureSlow
	if e.session != nil && e.session.outstandingBatches > 0 && kind != failureSlow {
		p.failedSessions = append(p.failedSessions, e.session)
	}
	if e == p.current {
		p.current, p.lastFailure = nil, cause
		p.reconfirmStandbys(now, e.session)
	}
}

// endSession closes a session that has failed.
func (p *pool) endSession(now time.Time, ended *session, cause error) {
	p.failEndpoint(now, ended.endpoint, failureUnavailable, cause)
	p.closeSession(ended)
}

// reconfirmStandbys pings every usable session but except, since what has hit that one may have hit them too.
func (p *pool) reconfirmStandbys(now time.Time, except *session) {
	for _, other := range p.sessions {
		if other != except && other.endpoint.failure == nil {
			other.isConfirmed = false
			p.sendPing(now, other)
		}
	}
}

// handleResponse updates the health of the sender. It reports whether that has committed a block after
// a result timeout.
func (p *pool) handleResponse(now time.Time, sender *session, response *Response) (hasResumed bool) {
	e, verifiedHeight := sender.endpoint, p.environment.GetVerifiedHeight()
	distance := getDistance(e)
	sender.recordArrival(now)
	sender.isVerifying = false
	isPingReply := response.IsPingReply && sender.recordPingReply(now)
	isFirstResponse := !sender.hasResponded
	sender.hasResponded, sender.isConfirmed, sender.isNotReady = true, true, response.IsNotReady
	sender.isSlow = response.IsSlow
	if getDistance(e) != distance {
		p.sortEndpoints()
	}
	isLagging := sender.recordHeight(now, response.Height, verifiedHeight)
	isBehindPing := isPingReply && response.Height+maxLagHeights < sender.pingHeight
	switch failed := e.failure; {
	case failed != nil:
		if response.IsNotReady { // The present cause decides whether a spare can help.
			failed.kind = failureUnavailable
		} else if isBehindPing {
			failed.kind = failureLagging
		}
		hasRecovered := !response.IsNotReady && !isBehindPing && response.Height >= failed.minHeight
		if isPingReply && hasRecovered && !now.Before(p.getRetryTime(e)) {
			e.failure, sender.lagHeight = nil, 0
			return failed.minHeight != 0
		} else if e == p.spare && isFirstResponse {
			p.failEndpoint(now, e, failureUnavailable, failed.cause)
		}
	case response.IsNotReady:
		p.failEndpoint(now, e, failureUnavailable, fmt.Errorf("%s is not ready", e.address))
	case isLagging || isBehindPing:
		cause := fmt.Errorf(
			"%s is at height %d, below the verified height %d",
			e.address,
			response.Height,
			verifiedHeight,
		)
		p.failEndpoint(now, e, failureLagging, cause)
	}
	return false
}

// getRetryTime shortens the backoff of a preferred endpoint if none is usable, or only a more distant one.
func (p *pool) getRetryTime(e *endpoint) time.Time {
	if e.rank < preferredCount &&
		(p.current == nil || e.failure.kind <= failureLagging && getDistance(e) < getDistance(p.current)) {
		return e.failure.fallbackRetryAt
	}
	return e.failure.retryAt
}

// advance applies the response timeouts, chooses the current endpoint, and maintains the standby sessions.
func (p *pool) advance(now time.Time) {
	for index := len(p.sessions) - 1; index >= 0; index-- {
		p.checkResponseTimeout(now, p.sessions[index])
	}
	if best := p.findHealthy(nil); best != nil {
		p.moveToHealthy(now, p.avoidSlowValidator(now, best))
	}
	isIdle := now.Sub(p.standby.activeAt) > idleTimeout
	p.maintainSpare(now, isIdle)
	p.maintainStandbys(now, isIdle)
}

// findHealthy returns the best healthy endpoint whose address is not that of one of excluded, or nil.
func (p *pool) findHealthy(excluded []*endpoint) (best *endpoint) {
	for _, open := range p.sessions {
		e := open.endpoint
		if e.isHealthy() && (best == nil || e.rank < best.rank) && !slices.Contains(excluded, e.getPrimary()) {
			best = e
		}
	}
	return best
}

func newSilenceError(now time.Time, silent *session) error {
	duration := now.Sub(silent.silentSince).Round(time.Millisecond)
	if !silent.hasResponded {
		return fmt.Errorf(
			"%s has sent nothing on a new stream for %s; it is unreachable, or behind a proxy that buffers streams",
			silent.endpoint.address,
			duration,
		)
	}
	return fmt.Errorf("%s has not responded for %s", silent.endpoint.address, duration)
}

// computeCongestionMargin returns the further silence that is allowed while every validator expects seconds of latency.
// Their processors may be saturated, and a failover then costs more than it can gain.
func (p *pool) computeCongestionMargin() time.Duration { return p.getCongestedLatency() / 4 }

// getCongestedLatency returns the lowest latency that the working sessions expect, or 0 below congestedLatency.
func (p *pool) getCongestedLatency() time.Duration {
	latency, hasStatement := maxResultTimeout, false
	for _, open := range p.sessions {
		if open.hasResponded && open.endpoint.failure == nil {
			latency, hasStatement = min(latency, open.window.ExpectedLatency), true
		}
	}
	if !hasStatement || latency < congestedLatency {
		return 0
	}
	return latency
}

func (p *pool) checkResponseTimeout(now time.Time, open *session) {
	if !open.isAwaitingMessage() {
		return
	}
	timeout := open.computeResponseTimeout() + p.computeCongestionMargin()
	if !open.isSuspected && p.alarm.checkDue(now, open.silentSince.Add(timeout)) {
		if open.isSuspected = true; open.endpoint == p.current || open.outstandingBatches > 0 {
			p.lastFailure = cmp.Or(p.lastFailure, newSilenceError(now, open))
			p.reconfirmStandbys(now, open)
		}
	}
	if open.isSuspected && open.outstandingBatches == 0 && p.alarm.checkDue(now, open.silentSince.Add(abandonTimeout)) {
		p.endSession(now, open, newSilenceError(now, open))
	}
}

// moveToHealthy takes the batches from the suspected endpoints, now that best can replace them.
func (p *pool) moveToHealthy(now time.Time, best *endpoint) {
	previous := p.current
	if previous == nil || best.rank < previous.rank || previous.isHealthy() ||
		previous.session != nil && previous.session.isSuspected {
		p.current = best
	}
	// A faulty fallback may have dropped the batches that it holds, so the first endpoint gets them when it returns.
	hasReturned := p.current != previous && p.current.rank == 0 && !p.current.wasSlow
	for _, open := range p.sessions {
		switch {
		case open.outstandingBatches == 0 || open.endpoint.failure != nil:
		case open.isSuspected:
			p.lastFailure = newSilenceError(now, open)
			p.failEndpoint(now, open.endpoint, failureUnreliable, p.lastFailure)
		case hasReturned && open.endpoint != p.current:
			p.failedSessions = append(p.failedSessions, open)
		}
	}
}

// checkExpectedLatency returns the latency that the validator of open states, or the lower one that a healthy standby
// has offered since overdueAt. A slow network so causes no failover, and a false statement delays one by a round trip.
func (p *pool) checkExpectedLatency(now time.Time, open *session, overdueAt time.Time) time.Duration {
	if open.endpoint == p.spare && !open.heightAt.After(open.resultAt) {
		return 0 // It may have reached the validator that is cut off, and no further spare can contradict it.
	}
	latency := min(open.window.ExpectedLatency, maxResultTimeout)
	for _, other := range p.sessions {
		switch {
		case other == open || !other.endpoint.isHealthy() || other.isPingPending:
		case other.pingedAt.Before(overdueAt):
			p.sendPing(now, other)
		default:
			latency = min(latency, other.window.ExpectedLatency+distantLatencyRoundTrips*other.pingDelay)
		}
	}
	return latency
}
