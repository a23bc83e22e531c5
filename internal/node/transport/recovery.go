package transport

import (
	"errors"
	"maps"
	"net"
	"slices"
	"syscall"
	"time"
)

// After a link heals, TCP resumes only when its backed-off retransmission timer expires, and then sends
// the stale data first, with a window and a pacing rate that it learned from the fault. So the mesh
// watches for peers whose data is not acknowledged, or whose address does not answer, and probes each site
// that has one with a bare TCP handshake. When a probe returns promptly, a new connection is known to
// be faster than the old one: the stalled sessions of that site are reset, and its peers are dialed at once.
// Nothing is reset while the link is slow. See journal/decisions/consensus/silent-links.md.
const (
	linkCheckInterval = 250 * time.Millisecond
	// A link that is slow, and not cut, is probed every slowProbeInterval. It carries each probe, the repeated answers and
	// their resets, and those of two sites of 20 validators would take a fifth of 1 Mbit/s.
	slowProbeInterval = 1500 * time.Millisecond
	// A throttled link gets no probe, and so no reset, until it has carried no frame for throttledSilence. One that has
	// lost only bandwidth answers probes promptly, and the handshakes would fill it.
	throttledSilence = 3 * time.Second
	// A connection is stalled or lagging after minStallTime plus two round trips, which covers one retransmission.
	minStallTime = time.Second
	// impairedProbeCount consecutive failures mean that the link was down or slow, and not that one packet was lost.
	impairedProbeCount = 3
	// healPeriod is how long after an impaired link answers again a lagging session is still blamed on the fault.
	healPeriod = 3 * time.Second
	// minLaggingSessionAge keeps a link that is saturated and intermittently fast from being reset repeatedly.
	minLaggingSessionAge = 5 * time.Second
)

var errStalled = errors.New("its data was not acknowledged, while a new connection to its site was prompt")

// deliveryState is the kernel's view of what a connection has sent.
type deliveryState struct {
	writtenBytes, acknowledgedBytes uint64
	// isWaitingForLink means that data is outstanding, and not because the receiver has stopped reading.
	isWaitingForLink bool
	// isBackedOff means that a retransmission timer has expired since the last acknowledgement.
	isBackedOff                                  bool
	minRoundTrip, smoothedRoundTrip, receiveIdle time.Duration
}

// deliveryHealth is ordered from best to worst.
type deliveryHealth uint8

const (
	deliveryHealthy deliveryHealth = iota
	// deliveryLagging means that data is acknowledged, but long after it was written. The kernel then
	// has timers and a pacing rate that outlast the fault.
	deliveryLagging
	// deliveryStalled means that no data is acknowledged.
	deliveryStalled
)

// deliveryTracker derives a connection's health from successive states.
type deliveryTracker struct {
	acknowledgedBytes uint64
	acknowledgedAt    time.Time
	// markedBytes had been written at markedAt, and are not all acknowledged yet.
	markedBytes uint64
	markedAt    time.Time
}

func (t *deliveryTracker) updateHealth(state deliveryState, now time.Time) deliveryHealth {
	if !state.isWaitingForLink {
		*t = deliveryTracker{}
		return deliveryHealthy
	}
	if state.acknowledgedBytes != t.acknowledgedBytes || t.acknowledgedAt.IsZero() {
		t.acknowledgedBytes, t.acknowledgedAt = state.acknowledgedBytes, now
	}
	if state.acknowledgedBytes >= t.markedBytes {
		t.markedBytes, t.markedAt = state.writtenBytes, now
	}
	switch limit := minStallTime + 2*state.minRoundTrip; {
	case state.isBackedOff && now.Sub(t.acknowledgedAt) >= limit:
		return deliveryStalled
	case now.Sub(t.markedAt) >= limit || state.smoothedRoundTrip > congestedRoundTrip:
		return deliveryLagging
	}
	return deliveryHealthy
}

// checkDelivery returns the health of the session's worse lane, whether that lane still receives data, and whether
// either is backed off. Only monitorLinks calls it.
func (s *session) checkDelivery() (worst deliveryHealth, isReceiving, isBackedOff bool) {
	for _, c := range s.listConnections() {
		if c.remainingChecks.Load() <= 0 {
			continue
		}
		state := readDeliveryState(c.socket.TCPConn)
		if state.acknowledgedBytes >= state.writtenBytes {
			c.remainingChecks.Add(-1)
		}
		isBackedOff = isBackedOff || state.isBackedOff
		if health := c.delivery.updateHealth(state, time.Now()); health > worst {
			worst, isReceiving = health, state.receiveIdle < minStallTime
		}
	}
	return worst, isReceiving, isBackedOff
}

// suspect is a peer with an unhealthy session, or with none and an address that does not answer promptly.
type suspect struct {
	*peer
	session     *session
	health      deliveryHealth
	isReceiving bool
}

// findSuspects returns the suspects by the gate of their site.
func (m *Mesh) findSuspects(now time.Time) map[*dialGate][]suspect {
	suspects := map[*dialGate][]suspect{}
	for _, p := range *m.peers.Load() {
		candidate := suspect{peer: p, session: p.session.Load()}
		var isBackedOff bool
		if candidate.session != nil {
			candidate.health, candidate.isReceiving, isBackedOff = candidate.session.checkDelivery()
		} else if since := p.unansweredSince.Load(); since != nil && now.Sub(*since) > congestedRoundTrip {
			candidate.health = deliveryStalled
		}
		if candidate.health == deliveryHealthy && !isBackedOff {
			continue
		}
		gate := p.getRecord().gate
		if gate != nil && candidate.session != nil {
			gate.recordDelay(now)
		}
		if gate != nil && candidate.health != deliveryHealthy {
			suspects[gate] = append(suspects[gate], candidate)
		}
	}
	return suspects
}

// chooseProbeTarget prefers a suspect that is known to be alive, and then takes them in turn.
func chooseProbeTarget(suspects []suspect) *peer {
	best := suspects[0]
	for _, s := range suspects[1:] {
		if s.isReceiving && !best.isReceiving || s.isReceiving == best.isReceiving && s.probedAt.Before(best.probedAt) {
			best = s
		}
	}
	return best.peer
}

// probeAddress reports whether the host at address accepts or refuses a connection within congestedRoundTrip.
func (m *Mesh) probeAddress(address string) (isPrompt bool) {
	dialer := net.Dialer{Timeout: congestedRoundTrip, KeepAlive: -1}
	connection, err := m.dialAddress(m.ctx, &dialer, address)
	if err == nil {
		_ = connection.Close()
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

type probeResult struct {
	gate     *dialGate
	isPrompt bool
}

// probeSchedule is what the probes of one site have found since the last prompt one.
type probeSchedule struct {
	failedCount int
	// isSlow means that the link has carried data while the probes failed.
	isSlow   bool
	probedAt time.Time
}

// tryProbe reports whether a probe of the site of suspects is due, and records it.
func (p *probeSchedule) tryProbe(suspects []suspect, now time.Time) bool {
	p.isSlow = p.isSlow || p.failedCount >= impairedProbeCount && slices.ContainsFunc(suspects, func(s suspect) bool {
		return s.isReceiving || s.health == deliveryLagging
	})
	if p.isSlow && now.Sub(p.probedAt) < slowProbeInterval {
		return false
	}
	p.probedAt = now
	return true
}

// monitorLinks runs until the mesh closes.
func (m *Mesh) monitorLinks() {
	ticks, results := time.Tick(linkCheckInterval), make(chan probeResult)
	schedules, healedAt := map[*dialGate]probeSchedule{}, map[*dialGate]time.Time{}
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticks:
			now := time.Now()
			maps.DeleteFunc(schedules, func(_ *dialGate, s probeSchedule) bool { return now.Sub(s.probedAt) > recentDelayPeriod })
			for gate, suspects := range m.findSuspects(now) {
				schedule := schedules[gate]
				if suspects[0].isThrottled() && gate.hasRecentFrame(now) && now.Sub(healedAt[gate]) >= healPeriod {
					schedule = probeSchedule{failedCount: impairedProbeCount, probedAt: now}
					gate.setCongested(true)
				} else if schedule.tryProbe(suspects, now) {
					m.startProbe(gate, chooseProbeTarget(suspects), now, results)
				}
				schedules[gate] = schedule
			}
		case result := <-results:
			schedule := schedules[result.gate]
			if !result.isPrompt {
				schedule.failedCount++
				if schedules[result.gate] = schedule; schedule.isSlow {
					result.gate.setCongested(true)
				}
				continue
			}
			if schedule.failedCount >= impairedProbeCount {
				healedAt[result.gate] = time.Now()
			}
			delete(schedules, result.gate)
			m.recoverSite(result.gate, time.Since(healedAt[result.gate]) < healPeriod)
		}
	}
}

func (m *Mesh) startProbe(gate *dialGate, target *peer, now time.Time, results chan<- probeResult) {
	addresses := target.getRecord().addresses
	if len(addresses) == 0 {
		return // The peer was just removed.
	}
	address := addresses[target.probeCount%len(addresses)]
	target.probedAt, target.probeCount = now, target.probeCount+1
	m.goroutines.Go(func() {
		select {
		case results <- probeResult{gate, m.probeAddress(address)}:
		case <-m.ctx.Done():
		}
	})
}

// recoverSite acts on a prompt probe. A lagging session may only lack bandwidth, which a new one would lack
// too, so it is reset only if the link wasImpaired just before.
func (m *Mesh) recoverSite(gate *dialGate, wasImpaired bool) {
	gate.setCongested(false)
	now := time.Now()
	for _, s := range m.findSuspects(now)[gate] {
		if s.session != nil {
			if s.health == deliveryLagging && (!wasImpaired || now.Sub(s.session.openedAt) < minLaggingSessionAge) {
				continue
			}
			m.counters.sessionsReset.Add(1)
			s.session.reset(errStalled)
			s.detachSession(s.session)
		}
		s.restartDial()
	}
}
