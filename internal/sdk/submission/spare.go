package submission

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

// SpareSuffix follows the first configured address in Environment.OpenSession, for a session that needs a new
// connection of its own. Behind a TCP load balancer, that may reach another validator.
const SpareSuffix = "#spare"

// maxSpareDelay limits the backoff between the spare's connections, each of which costs a handshake.
const maxSpareDelay = 4 * time.Second

func newSpare(primary *endpoint) *endpoint {
	return &endpoint{address: primary.address + SpareSuffix, primary: primary, rank: math.MaxInt}
}

// needsSpare reports whether the first endpoint has a fault that another validator at its address would not have, and
// no other endpoint has responded that could replace it.
func (p *pool) needsSpare() bool {
	first := p.spare.primary
	isOverdue := first.session != nil && (first.session.isSuspected || first.session.isResultOverdue)
	hasFailed := first.failure != nil && first.failure.kind != failureUnreliable && first.failure.kind != failureSlow
	if !isOverdue && !hasFailed {
		return false
	}
	return !slices.ContainsFunc(p.sessions, func(open *session) bool {
		return open.endpoint.getPrimary() != first && open.endpoint.failure == nil && open.hasResponded && !open.isSuspected
	})
}

// maintainSpare replaces the spare's connection until one reaches a working validator, and closes it once it is unused.
func (p *pool) maintainSpare(now time.Time, isIdle bool) {
	e := p.spare
	isNeeded := e == p.current || !isIdle && p.needsSpare()
	if open := e.session; open != nil && !isNeeded && open.outstandingBatches == 0 {
		p.closeSession(open)
	} else if open != nil && p.checkSpareFailure(now, open) {
		p.closeSession(open)
	}
	if !isNeeded || isIdle || e.session == nil && e.failure != nil && !p.alarm.checkDue(now, e.failure.retryAt) {
		return
	}
	if e.session == nil {
		e.estimatedRoundTrip = e.primary.getRoundTrip()
		p.standby.takeToken(now) // It waits for none, since unreachable published addresses may have taken all.
	}
	if open := p.getSession(now, e); !open.isPingPending && p.alarm.checkDue(now, p.computePingTime(open)) {
		p.sendPing(now, open)
	}
}

// checkSpareFailure reports whether the validator behind open has failed. The time allowed for silence doubles with
// each failure, since the link may be slow.
func (p *pool) checkSpareFailure(now time.Time, open *session) bool {
	e := open.endpoint
	if first := e.primary; !open.isSuspected && e != p.current && e.isHealthy() && first.failure == nil &&
		first.session != nil && first.session.isResultOverdue &&
		minSpeedup*open.window.ExpectedLatency > first.session.window.ExpectedLatency {
		// A validator that is cut off states an ever longer latency, and the spare may have reached the same one.
		p.failEndpoint(now, e, failureUnavailable, fmt.Errorf("%s expects no lower latency", e.address))
	}
	if !open.isSuspected {
		return e.failure != nil && open.hasResponded
	}
	timeout := backoff.ComputeDelay(2*open.computeResponseTimeout(), abandonTimeout, e.failureCount-1)
	if !p.alarm.checkDue(now, open.silentSince.Add(timeout)) {
		return false
	}
	p.failEndpoint(now, e, failureUnavailable, newSilenceError(now, open))
	return true
}
