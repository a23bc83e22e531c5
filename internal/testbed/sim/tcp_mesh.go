package sim

import "time"

// The dialing of package transport. Both ends dial there, so a pair's retries come at about half its backoff.
const (
	handshakeBytes, handshakeRoundTrips = 1400, 3
	minRedialInterval                   = 500 * time.Millisecond
	maxRedialInterval                   = 2500 * time.Millisecond
	// Above congestedRoundTrip, a process makes one handshake with a site at a time.
	congestedRoundTrip = 600 * time.Millisecond
	// Every linkCheckInterval, a connection that has waited for minStallTime and two round trips is reset if a
	// new one to its site would be prompt.
	linkCheckInterval, minStallTime = 250 * time.Millisecond, time.Second
)

// tcpMesh is the transport of a latency run. Only the end of a process closes its connections at once; a pause,
// a cut and a slow link are silent until a timeout.
type tcpMesh struct {
	*wideArea
	cluster *cluster
	// countBytes returns the size that a frame has at the full rate of transfers.
	countBytes func(frame []byte) int
	// observeFrame is nil, or gets the frames between sites.
	observeFrame func(fromSite, toSite int, frame []byte)
	isDialing    map[[2]*process]bool
	// dialingUntil is the end of the last handshake of a process with a congested site.
	dialingUntil map[dialGateKey]time.Duration
}

type dialGateKey struct {
	process *process
	site    int
}

// peerSession is one end of a connection between two validators.
type peerSession struct {
	mesh    *tcpMesh
	process *process
	*connection
}

func (s peerSession) isOpen() bool {
	return s.process.isAlive() && s.process.connections[s.remote.firm] == s.connection
}

func (s peerSession) isReceiverPaused() bool { return s.remote.isPaused && s.remote.isAlive() }

func (s peerSession) handleTimeout() {
	if s.closeLocalEnd() {
		s.mesh.resetRemoteEnd(s.process, s.connection)
	}
}

func (s peerSession) closeLocalEnd() (wasOpen bool) {
	if !s.isOpen() {
		return false
	}
	s.process.setConnection(s.remote.firm, nil)
	s.mesh.startDialing(s.process, s.remote, minRedialInterval/5)
	return true
}

func (t *tcpMesh) resetRemoteEnd(p *process, local *connection) {
	t.sendReset(&p.host, &local.remote.host, func() { peerSession{t, local.remote, local.reverse}.closeLocalEnd() })
}

func (t *tcpMesh) closeConnections(p *process, _ time.Duration) {
	for _, local := range p.connections {
		if local != nil {
			t.resetRemoteEnd(p, local)
		}
	}
}

// checkLinks closes the connections that keepalive probes or the link monitor would, and repeats.
func (t *tcpMesh) checkLinks() {
	t.scheduleAfter(linkCheckInterval, t.checkLinks)
	for _, m := range t.cluster.machines {
		if m.process == nil || !t.hasChanged {
			continue
		}
		for _, local := range m.process.connections {
			switch session := (peerSession{t, m.process, local}); {
			case local == nil:
			case t.hasKeepaliveFailed(&m.host, &local.remote.host):
				session.closeLocalEnd()
			case !m.process.isPaused && t.shouldReset(m, local):
				session.handleTimeout()
			}
		}
	}
}

func (t *tcpMesh) shouldReset(m *machine, local *connection) bool {
	for _, stream := range local.streams {
		lag, isStalled := stream.getLag()
		if lag < minStallTime {
			continue
		}
		link, roundTrip := &t.links[m.site][local.remote.site], t.getRoundTrip(&m.host, &local.remote.host)
		if lag >= minStallTime+2*roundTrip && roundTrip < congestedRoundTrip && !t.drawChance(link.LossProbability) &&
			(isStalled || t.now-link.changedAt < 2*minStallTime) {
			return true
		}
	}
	return false
}

func (t *tcpMesh) updateConnections(m *machine) {
	for _, other := range t.cluster.machines {
		if m.process != nil && other.process != nil && other != m {
			t.startDialing(m.process, other.process, 0)
		}
	}
}

func (t *tcpMesh) startDialing(a, b *process, delay time.Duration) {
	if a.firm > b.firm {
		a, b = b, a
	}
	if pair := [2]*process{a, b}; !t.isDialing[pair] {
		t.isDialing[pair] = true
		t.scheduleAfter(delay+t.drawDuration(0, maxRedialDelay), func() { t.dialPeer(a, b) })
	}
}

// dialPeer repeats until the two processes have made a handshake, or one has ended.
func (t *tcpMesh) dialPeer(a, b *process) {
	if !a.isAlive() || !b.isAlive() {
		delete(t.isDialing, [2]*process{a, b})
		return
	}
	duration, gate := handshakeRoundTrips*t.getRoundTrip(&a.host, &b.host), dialGateKey{a, b.site}
	isCongested := duration > handshakeRoundTrips*congestedRoundTrip
	if a.isPaused || b.isPaused || isCongested && t.now < t.dialingUntil[gate] || !t.exchangeHandshake(a, b) {
		delay := t.drawDuration(minRedialInterval, maxRedialInterval)
		if t.links[a.site][b.site].cutSince != 0 || isCongested && t.now < t.dialingUntil[gate] {
			delay = t.drawDuration(linkCheckInterval, 2*linkCheckInterval) // A prompt probe restarts the dials.
		}
		t.scheduleAfter(delay, func() { t.dialPeer(a, b) })
		return
	}
	t.dialingUntil[gate] = t.now + duration
	t.scheduleAfter(duration, func() {
		if delete(t.isDialing, [2]*process{a, b}); a.isAlive() && b.isAlive() {
			t.cluster.updateConnection(a, b)
		}
	})
}

func (t *tcpMesh) exchangeHandshake(a, b *process) bool {
	requestBytes, _ := t.transmitBurst(&a.host, &b.host, handshakeBytes)
	if requestBytes == 0 {
		return false
	}
	replyBytes, _ := t.transmitBurst(&b.host, &a.host, handshakeBytes)
	return replyBytes > 0
}

func (t *tcpMesh) transmitFrame(p *process, local *connection, lane int, frame []byte) {
	receiver, byteCount := local.remote, t.countBytes(frame)
	if local.streams[lane] == nil {
		local.streams[lane] = t.newStream(&p.host, &receiver.host, &peerLaneLimits[lane], peerSession{t, p, local})
	}
	p.chargeTime(frameSendCost + time.Duration(byteCount)*byteCost)
	t.cluster.frameCount++
	if t.observeFrame != nil && p.site != receiver.site {
		t.observeFrame(p.site, receiver.site, frame)
	}
	local.streams[lane].sendFrame(byteCount, p.processor.busyUntil, func() {
		if receiver.connections[p.firm] == local.reverse {
			receiver.deliverInput(func() {
				receiver.chargeTime(frameReceiveCost + time.Duration(byteCount)*byteCost)
				receiver.receiveFrame(p.machine, frame)
			})
		}
	})
}
