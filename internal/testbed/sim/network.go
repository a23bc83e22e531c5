package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	keepaliveTimeout = 3 * time.Second
	maxRedialDelay   = 100 * time.Millisecond
)

// maxQueueDelays, by lane, is the age at which the transport drops a queued frame.
var maxQueueDelays = [2]time.Duration{3 * time.Second, 10 * time.Second}

// linkFault changes the directed links that it selects, while it is installed.
type linkFault struct {
	selects func(from, to *machine) bool
	// isCut closes the connection. Every other fault leaves it open.
	isCut                     bool
	lossRate, duplicationRate float64
	delay, reorderingDelay    time.Duration
	bytesPerSecond            int
	rewrite                   func(from, to *machine, message wire.Message) wire.Message
}

func selectAllLinks(_, _ *machine) bool { return true }

// transport connects the processes. That of cluster is for random runs, and tcpMesh for latency runs.
type transport interface {
	// updateConnections follows a start of m or a change of its peers.
	updateConnections(m *machine)
	closeConnections(p *process, detectionDelay time.Duration)
	transmitFrame(p *process, local *connection, lane int, frame []byte)
}

// network has the contract of package transport: one connection per pair of firms, with two lanes
// that each keep their order, and frames that may be lost.
type network struct {
	faults []*linkFault
	// twinSeed decides which copy of a twin each peer is connected to.
	twinSeed uint64
	// drainedAt is when every frame sent so far has arrived, unless it is being reordered.
	drainedAt time.Duration
}

// connection is one end of a connection.
type connection struct {
	remote  *process
	reverse *connection
	// The remaining fields are indexed by lane.
	busyUntil, lastArrival [2]time.Duration
	streams                [2]*tcpStream
}

// addLinkFault installs fault and returns the function that removes it.
func (c *cluster) addLinkFault(fault linkFault) (remove func()) {
	c.network.faults = append(c.network.faults, &fault)
	updateIfCut := func() {
		if fault.isCut {
			c.updateAllConnections()
		}
	}
	updateIfCut()
	return func() {
		c.network.faults = slices.DeleteFunc(c.network.faults, func(other *linkFault) bool { return other == &fault })
		updateIfCut()
	}
}

func (p *process) setPeerEpochs(epochs ...*chain.Epoch) {
	p.replicaEpochs = epochs
	p.peerEpochs = epochs
	if p.provenEpochs != nil {
		p.peerEpochs = slices.Concat(epochs, p.provenEpochs.ListPeerEpochs())
	}
	p.cluster.recordEpochs(epochs)
	p.cluster.transport.updateConnections(p.machine)
}

// isValidatorPeer is transport.Mesh.IsValidator for a connected peer.
func (c *cluster) isValidatorPeer(name string) bool {
	return !slices.ContainsFunc(c.machines, func(m *machine) bool { return m.name == name && m.isObserver() })
}

// getTwinMask returns the bit of network.twinSeed that connects m to the second copy of firm.
func getTwinMask(m *machine, firm int) uint64 { return 1 << ((m.index + 7*firm) % 64) }

// acceptsPeer reports whether the process accepts a connection from remote.
func (p *process) acceptsPeer(remote *machine) bool {
	switch {
	case !p.canReach(remote):
		return false
	case remote.isObserver():
		return p.acceptsObserver(remote)
	case p.isObserver() && remote.site != p.site:
		return false
	}
	return slices.ContainsFunc(p.peerEpochs, func(epoch *chain.Epoch) bool {
		_, isMember := epoch.FindValidator(remote.name)
		return isMember
	})
}

// canReach reports whether a handshake of the process with remote can complete.
func (p *process) canReach(remote *machine) bool {
	c := p.cluster
	isFirstCopy := c.network.twinSeed&getTwinMask(p.machine, remote.firm) == 0
	isReplaced := p.hasRemoteSigner() && p.signerHost.holder != p
	isCut := slices.ContainsFunc(c.network.faults, func(fault *linkFault) bool {
		return fault.isCut && fault.selects(p.machine, remote)
	})
	return !isCut && !isReplaced && (remote.twin == nil || isFirstCopy == (remote.index == remote.firm))
}

func (c *cluster) updateAllConnections() {
	for _, m := range c.machines {
		c.updateConnections(m)
	}
}

func (c *cluster) updateConnections(m *machine) {
	for _, other := range c.machines {
		if other.firm != m.firm {
			c.scheduleAfter(3*c.getDelay(m, other)+c.drawDuration(0, maxRedialDelay), func() {
				c.updateConnection(m.process, other.process)
			})
		}
	}
}

func (c *cluster) updateConnection(a, b *process) {
	if a == nil || b == nil {
		return
	}
	proveEpochs(a, b)
	proveEpochs(b, a)
	isOpen := a.isConnectedTo(b) && b.isConnectedTo(a)
	switch isAllowed := a.acceptsPeer(b.machine) && b.acceptsPeer(a.machine); {
	case isAllowed && !isOpen:
		forward, backward := &connection{remote: b}, &connection{remote: a}
		forward.reverse, backward.reverse = backward, forward
		a.setConnection(b.firm, forward)
		b.setConnection(a.firm, backward)
	case !isAllowed && isOpen:
		a.setConnection(b.firm, nil)
		b.setConnection(a.firm, nil)
	}
}

func (p *process) isConnectedTo(other *process) bool {
	return p.connections[other.firm] != nil && p.connections[other.firm].remote == other
}

func (p *process) setConnection(firm int, next *connection) {
	name := p.cluster.machines[firm].name
	if p.connections[firm] != nil {
		p.deliverInput(func() { p.replica.HandlePeerDown(name) })
	}
	if p.connections[firm] = next; next != nil {
		p.deliverInput(func() { p.replica.HandlePeerUp(name) })
		if p.behavior&usesEndedEpochs != 0 { // A snapshot may follow within milliseconds.
			p.cluster.scheduleAfter(0, func() { p.execute(p.attacker.attackWithEndedEpochs) })
		}
	}
}

// closeConnections tells the peers of a process that has ended. Its frames arrive until then.
func (c *cluster) closeConnections(p *process, detectionDelay time.Duration) {
	for _, local := range p.connections {
		if local != nil {
			c.scheduleAfter(detectionDelay+c.getDelay(p.machine, local.remote.machine), func() {
				if local.remote.connections[p.firm] == local.reverse {
					local.remote.setConnection(p.firm, nil)
				}
			})
		}
	}
}

func (c *cluster) getDelay(from, to *machine) time.Duration {
	return c.config.oneWayDelays[from.site][to.site]
}

// Send implements component.Network.
func (p *process) Send(peer string, isBulk bool, frame []byte) {
	firm, isFirm := p.cluster.firmsByName[peer]
	if !p.isAlive() || !isFirm || p.connections[firm] == nil {
		return
	}
	p.checkOutgoingFrame(frame)
	if to := p.connections[firm].remote.machine; p.behavior == followsStrategy {
		frame = p.cluster.coalition.changeOutgoing(p, to, frame)
	} else if !p.isHonest() {
		frame = frameCorrupter{p, to}.corruptFrame(frame)
	}
	p.transmit(firm, isBulk, frame)
}

func (p *process) transmit(firm int, isBulk bool, frame []byte) {
	local, lane := p.connections[firm], 0
	if isBulk {
		lane = 1
	}
	if local != nil && frame != nil {
		p.cluster.transport.transmitFrame(p, local, lane, frame)
	}
}

// transmitFrame applies the link's faults and schedules the frame's arrival.
func (c *cluster) transmitFrame(p *process, local *connection, lane int, frame []byte) {
	from, to := p.machine, local.remote.machine
	delay, copyCount := c.getDelay(from, to), 1
	var reorderingDelay time.Duration
	for _, fault := range c.network.faults {
		if !fault.selects(from, to) {
			continue
		}
		if fault.rewrite != nil {
			frame = rewriteFrame(frame, func(message wire.Message) wire.Message {
				return fault.rewrite(from, to, message)
			})
		}
		if fault.isCut || c.drawChance(fault.lossRate) {
			return
		}
		if c.drawChance(fault.duplicationRate) {
			copyCount++
		}
		if fault.bytesPerSecond > 0 {
			queueDelay := max(local.busyUntil[lane]-c.now, 0) +
				time.Duration(len(frame))*time.Second/time.Duration(fault.bytesPerSecond)
			if queueDelay > maxQueueDelays[lane] {
				return
			}
			local.busyUntil[lane], delay = c.now+queueDelay, delay+queueDelay
		}
		delay, reorderingDelay = delay+fault.delay, reorderingDelay+fault.reorderingDelay
	}
	c.addToDigest(frame)
	local.lastArrival[lane] = max(local.lastArrival[lane], c.now+delay+c.drawDuration(0, c.getDelay(from, to)/16))
	c.network.drainedAt = max(c.network.drainedAt, local.lastArrival[lane])
	for range copyCount {
		c.scheduleAfter(local.lastArrival[lane]-c.now+c.drawSkewedDuration(reorderingDelay), func() {
			if receiver := local.remote; receiver.connections[from.firm] == local.reverse {
				receiver.deliverInput(func() { receiver.receiveFrame(from, frame) })
			}
		})
	}
}

func (p *process) receiveFrame(from *machine, frame []byte) {
	if p.behavior == followsStrategy {
		frame = p.cluster.coalition.changeIncoming(p, from, frame)
	} else if !p.isHonest() {
		frame = p.attacker.inspectFrame(frame)
	}
	p.cluster.traceFrame(from, p.machine, frame)
	p.replica.HandleFrame(from.name, frame)
}
