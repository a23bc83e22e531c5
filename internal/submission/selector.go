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

// selector chooses the endpoint for new batches. It leaves a silent one only for another that has responded since,
// so a pause of the client or of its whole host moves nothing.
type selector struct {
	ranking
	environment Environment
	backoff     *Backoff
	alarm       *alarm

	// sessions holds the open sessions, oldest first.
	sessions      []*session
	lastSessionID SessionID
	// current is nil while every endpoint is down.
	current *endpoint
	// failedSessions holds those whose batches the Machine has yet to take back.
	failedSessions []*session
	lastFailure    error
	standby        standbyState
}

func newSelector(config Config, environment Environment, backoff *Backoff, alarm *alarm) *selector {
	ranking := newRanking(config.Endpoints, rand.New(rand.NewPCG(config.Seed, 1)))
	return &selector{
		ranking:     ranking,
		environment: environment,
		backoff:     backoff,
		alarm:       alarm,
		current:     ranking.ranked[0],
	}
}

func (s *selector) findSession(id SessionID) *session {
	if index := slices.IndexFunc(s.sessions, func(open *session) bool { return open.id == id }); index >= 0 {
		return s.sessions[index]
	}
	return nil
}

// getSession returns the session of e, and opens it with a ping if there is none.
func (s *selector) getSession(now time.Time, e *endpoint) *session {
	if e.session == nil {
		s.lastSessionID++
		e.session = &session{id: s.lastSessionID, endpoint: e}
		s.sessions = append(s.sessions, e.session)
		s.environment.OpenSession(e.session.id, e.address)
		s.sendPing(now, e.session)
	}
	return e.session
}

func (s *selector) closeSession(closed *session) {
	s.sessions = slices.DeleteFunc(s.sessions, func(open *session) bool { return open == closed })
	closed.endpoint.session = nil
	s.environment.CloseSession(closed.id)
}

// failEndpoint marks e down. A result that its session still delivers is accepted.
func (s *selector) failEndpoint(now time.Time, e *endpoint, kind failureKind, cause error) {
	e.failureCount++
	lastResortAt := now.Add(s.backoff.ComputeDelay(e.failureCount, MaxRetryDelay))
	next := &failure{kind: kind, cause: cause, retryAt: lastResortAt, lastResortAt: lastResortAt}
	if kind != failureUnavailable || e.rank >= preferredCount {
		next.retryAt = now.Add(s.backoff.ComputeDelay(e.failureCount+unreliableBackoffSteps, maxUnreliableDelay))
	}
	if e.failure != nil {
		next.retryAt, next.minHeight = getLater(next.retryAt, e.failure.retryAt), e.failure.minHeight
	}
	if kind == failureNoResult {
		next.minHeight = max(s.environment.GetVerifiedHeight(), e.session.height) + 1
		if first := s.ranked[0]; e != first && first.failure != nil {
			// A fallback does no better, so the network is slow or the fallback is faulty. The next may be faulty too.
			first.failureCount, first.failure.retryAt = 0, first.failure.lastResortAt
		}
	}
	e.failure = next
	if e.session != nil && e.session.outstandingBatches > 0 {
		s.failedSessions = append(s.failedSessions, e.session)
	}
	if e == s.current {
		s.current, s.lastFailure = nil, cause
		s.reconfirmStandbys(now, e.session)
	}
}

// endSession closes a session that has failed.
func (s *selector) endSession(now time.Time, ended *session, cause error) {
	s.failEndpoint(now, ended.endpoint, failureUnavailable, cause)
	s.closeSession(ended)
}

// reconfirmStandbys pings every usable session but except, since what has hit that one may have hit them too.
func (s *selector) reconfirmStandbys(now time.Time, except *session) {
	for _, other := range s.sessions {
		if other != except && other.endpoint.failure == nil {
			other.isConfirmed = false
			s.sendPing(now, other)
		}
	}
}

// handleResponse updates the health of the sender. It reports whether that has committed a block after
// a result timeout.
func (s *selector) handleResponse(now time.Time, sender *session, response *Response) (hasResumed bool) {
	e, verifiedHeight := sender.endpoint, s.environment.GetVerifiedHeight()
	distance := getDistance(e)
	sender.recordArrival(now)
	sender.isVerifying = false
	isPingReply := response.IsPingReply && sender.recordPingReply(now)
	sender.hasResponded, sender.isConfirmed = true, true
	if getDistance(e) != distance {
		s.sortEndpoints()
	}
	isLagging := sender.recordHeight(now, response.Height, verifiedHeight)
	isBehindPing := isPingReply && response.Height+maxLagHeights < sender.pingHeight
	switch failed := e.failure; {
	case failed != nil:
		hasRecovered := !response.IsNotReady && !isBehindPing && response.Height >= failed.minHeight
		if isPingReply && hasRecovered && !now.Before(s.getRetryTime(e)) {
			e.failure, sender.lagHeight = nil, 0
			return failed.minHeight != 0
		}
	case response.IsNotReady:
		s.failEndpoint(now, e, failureUnavailable, fmt.Errorf("%s is not ready", e.address))
	case isLagging || isBehindPing:
		cause := fmt.Errorf(
			"%s is at height %d, below the verified height %d",
			e.address,
			response.Height,
			verifiedHeight,
		)
		s.failEndpoint(now, e, failureLagging, cause)
	}
	return false
}

// getRetryTime shortens the backoff of a preferred endpoint if none is usable, or only a more distant one.
func (s *selector) getRetryTime(e *endpoint) time.Time {
	if e.rank < preferredCount &&
		(s.current == nil || e.failure.kind <= failureLagging && getDistance(e) < getDistance(s.current)) {
		return e.failure.lastResortAt
	}
	return e.failure.retryAt
}

// advance applies the response timeouts, chooses the current endpoint, and maintains the standby sessions.
func (s *selector) advance(now time.Time) {
	for index := len(s.sessions) - 1; index >= 0; index-- {
		s.checkResponseTimeout(now, s.sessions[index])
	}
	if index := slices.IndexFunc(s.ranked, (*endpoint).isHealthy); index >= 0 {
		s.moveToHealthy(now, s.ranked[index])
	}
	s.maintainStandbys(now)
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

func (s *selector) checkResponseTimeout(now time.Time, open *session) {
	if !open.isAwaitingMessage() {
		return
	}
	if !open.isSuspected && s.alarm.checkDue(now, open.silentSince.Add(open.computeResponseTimeout())) {
		if open.isSuspected = true; open.endpoint == s.current || open.outstandingBatches > 0 {
			s.lastFailure = cmp.Or(s.lastFailure, newSilenceError(now, open))
			s.reconfirmStandbys(now, open)
		}
	}
	if open.isSuspected && open.outstandingBatches == 0 && s.alarm.checkDue(now, open.silentSince.Add(abandonTimeout)) {
		s.endSession(now, open, newSilenceError(now, open))
	}
}

// moveToHealthy takes the batches from the suspected endpoints, now that best can replace them.
func (s *selector) moveToHealthy(now time.Time, best *endpoint) {
	previous := s.current
	if previous == nil || best.rank < previous.rank || previous.session != nil && previous.session.isSuspected {
		s.current = best
	}
	// A faulty fallback may have dropped the batches that it holds, so the first endpoint gets them when it returns.
	hasReturned := s.current != previous && s.current.rank == 0
	for _, open := range s.sessions {
		switch {
		case open.outstandingBatches == 0 || open.endpoint.failure != nil:
		case open.isSuspected:
			s.lastFailure = newSilenceError(now, open)
			s.failEndpoint(now, open.endpoint, failureUnreliable, s.lastFailure)
		case hasReturned && open.endpoint != s.current:
			s.failedSessions = append(s.failedSessions, open)
		}
	}
}

// getExpectedLatency returns the latency that the validator of open states, or the lower one that a healthy standby
// offers. A slow network so causes no failover, and a false statement delays none.
func (s *selector) getExpectedLatency(open *session) time.Duration {
	latency := min(open.credit.ExpectedLatency, maxResultTimeout)
	for _, other := range s.sessions {
		if other != open && other.endpoint.isHealthy() {
			latency = min(latency, other.credit.ExpectedLatency+distantLatencyRoundTrips*other.pingDelay)
		}
	}
	return latency
}

// listAddresses returns every endpoint in order of preference, those that are down or suspected last.
func (s *selector) listAddresses() []string {
	var usable, unusable []string
	for _, e := range s.ranked {
		if e.failure == nil && (e.session == nil || !e.session.isSuspected) {
			usable = append(usable, e.address)
		} else {
			unusable = append(unusable, e.address)
		}
	}
	return append(usable, unusable...)
}
