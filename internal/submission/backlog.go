package submission

import (
	"fmt"
	"slices"
	"time"
)

// maxProbeDelay is how long a ping may wait behind the batches of its session, beyond the round trip.
const maxProbeDelay = time.Second

// checkBacklog follows a result from sender. It fails the current endpoint if an operation has waited for three
// quarters of Config.Timeout and the link is the bottleneck. A probe, which is a ping behind the batches, shows that:
// a validator of a saturated chain answers it at once.
//
// The slow link may be the client's own, where a failover only adds uploads. So the threshold is late, and one backlog
// causes at most one failover.
func (m *Machine[Token]) checkBacklog(now time.Time, sender *session) {
	oldest := m.queue.getFirst(&m.queue.waiting)
	if oldest == nil || now.Sub(oldest.openedAt) < m.config.Timeout/8 {
		m.hasBacklogFailover = false
		return
	}
	e := sender.endpoint
	if m.hasBacklogFailover || e != m.selector.current || len(m.queue.unsent) == 0 ||
		now.Sub(oldest.openedAt) < m.config.Timeout/4*3 {
		return
	}
	switch delay := now.Sub(sender.pingedAt); {
	case !sender.isPingPending && delay >= pingInterval:
		m.selector.sendPing(now, sender)
		sender.isProbePending = true
		sender.pingHeight = 0 // The height of a busy session is judged with lagTimeout.
	case sender.isProbePending && delay > maxProbeDelay+e.getRoundTrip() && m.selector.hasFasterStandby(sender):
		m.hasBacklogFailover = true
		cause := fmt.Errorf("the link to %s has delayed a ping for %s", e.address, delay.Round(time.Millisecond))
		m.selector.failEndpoint(now, e, failureUnreliable, cause)
		e.failure.retryAt = now.Add(maxUnreliableDelay) // On the idle link, a ping would restore it at once.
	}
}

// hasFasterStandby reports whether a standby has answered a ping that was sent after the pending one of slow. Behind
// one shared queue, none has.
func (s *selector) hasFasterStandby(slow *session) bool {
	return slices.ContainsFunc(s.sessions, func(open *session) bool {
		return open.endpoint.isHealthy() && !open.isPingPending && open.pingedAt.After(slow.pingedAt)
	})
}
