package forwarding

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// The messages of one frame fill a packet of packetBytes with payloadBytes. The rest is IP, TCP, TLS, the frame's
	// header, a wire.Timing and the header of a wire.Fragment.
	packetBytes, payloadBytes = 1500, 1380
	// A flow may be burstBytes, or at a high rate burstTime, ahead of its rate.
	burstBytes, burstTime = 3 * packetBytes, 10 * time.Millisecond
	// No flow starts within onsetPause of a throttle, while the queues are full. A lost first packet would stall its
	// connection for longer.
	onsetPause = time.Second
	// For onsetDrainTime a new flow's queue may hold earlier packets. So it has no burst, and its delays set no rate.
	onsetDrainTime = 2500 * time.Millisecond
	maxReadDelay   = 3 * time.Second
	// A flow's queue delay fades by the time without samples over queueDelayFadeDivisor.
	queueDelayFadeDivisor = 10
	// A flow without a frame for flowLifetime is forgotten, with its rate.
	flowLifetime = time.Minute
)

type queuedMessage struct {
	encoded  []byte
	queuedAt time.Duration
	// maxSendTime, if not 0, raises the rate so that the message leaves within that time of its first packet.
	maxSendTime time.Duration
	// isDeferrable lets later messages that are not deferrable leave first.
	isDeferrable bool
}

// flow is the state of both directions between this validator and one of another site.
type flow struct {
	peer              *peers.Peer
	site              string
	createdAt, usedAt time.Duration

	rate rateController
	// queue holds queuedBytes that have not left. sentBytes of its first message have.
	queue                  []queuedMessage
	queuedBytes, sentBytes int
	nextSendAt             time.Duration

	meter delayMeter
	// queueDelay is the moving average of the longer of the two directions, at measuredAt.
	queueDelay, measuredAt time.Duration
	// received holds the fragments of the peer's current message.
	received []byte
}

// getQueueDelay fades without samples, so that a route that is avoided gets tried again.
func (f *flow) getQueueDelay(now time.Duration) time.Duration {
	return max(f.queueDelay-(now-f.measuredAt)/queueDelayFadeDivisor, 0)
}

// Pacer sends the messages of forwarding over slow links, one packet at a time and at a measured rate. Such a link may
// give each machine an equal share and a queue of a few packets. TCP would overflow that with one commit, and repair
// the loss seconds later. See journal/decisions/consensus/paced-forwarding.md.
type Pacer struct {
	env   *component.Environment
	peers *peers.Table
	flows []*flow
	// throttledAt is when the current or last throttle began.
	throttledAt  time.Duration
	wasThrottled bool
}

// NewPacer returns a pacer without flows.
func NewPacer(env *component.Environment, table *peers.Table) *Pacer {
	return &Pacer{env: env, peers: table}
}

// isPaced reports whether the link to peer is slow.
func (p *Pacer) isPaced(view component.View, peer *peers.Peer) bool {
	mesh := p.peers.Mesh
	index, isMember := view.Epoch.FindValidator(peer.Name)
	return isMember && mesh.IsRemote(peer) && (p.peers.Throttle.IsIsolated() ||
		mesh.GetSiteState(view.Epoch.GetSiteIndex(index)) != peers.SiteNormal)
}

func (p *Pacer) getFlow(view component.View, peer *peers.Peer) *flow {
	if index := slices.IndexFunc(p.flows, func(f *flow) bool { return f.peer == peer }); index >= 0 {
		return p.flows[index]
	}
	machineCount := len(view.Epoch.GetSiteMembers(p.peers.Mesh.GetSite()))
	added := &flow{peer: peer, createdAt: view.Now, usedAt: view.Now}
	if index, isMember := view.Epoch.FindValidator(peer.Name); isMember {
		added.site = view.Epoch.Validators[index].Site
		machineCount = max(machineCount, len(view.Epoch.GetSiteMembers(view.Epoch.GetSiteIndex(index))))
	}
	added.nextSendAt = p.throttledAt + onsetPause
	added.rate.changedAt = view.Now + onsetDrainTime
	added.rate.bytesPerSecond = max(initialLinkBytesPerSecond/machineCount, minBytesPerSecond)
	added.rate.initialRate = added.rate.bytesPerSecond
	p.flows = append(p.flows, added)
	return added
}

// getBacklog returns the time until a further message could leave for peer.
func (p *Pacer) getBacklog(view component.View, peer *peers.Peer) time.Duration {
	if !p.isPaced(view, peer) {
		return 0
	}
	f := p.getFlow(view, peer)
	return max(f.nextSendAt-view.Now, 0) + f.rate.getDuration(f.queuedBytes)
}

// estimateTransferTime returns the time of byteCount bytes at the rate to peer. A neighbor's flows are taken to have
// the initial rate.
func (p *Pacer) estimateTransferTime(view component.View, peer *peers.Peer, byteCount int) time.Duration {
	if !p.peers.Throttle.IsIsolated() {
		return 0
	}
	return p.getFlow(view, peer).rate.getDuration(byteCount)
}

// sendMessage uses the bulk connection, since the other still holds what was pushed before the link was throttled. It
// drops a message that would arrive after its request's timeout.
func (p *Pacer) sendMessage(view component.View, peer *peers.Peer, message wire.Message) {
	encoded := wire.EncodeMessage(message)
	if !p.isPaced(view, peer) {
		p.env.Outbox.SendBulk(peer.Name, encoded)
	} else {
		p.queueMessage(view, peer, queuedMessage{encoded: encoded, queuedAt: view.Now})
	}
}

func (p *Pacer) queueMessage(view component.View, peer *peers.Peer, message queuedMessage) {
	if p.getBacklog(view, peer) < maxRequestTimeout {
		f := p.getFlow(view, peer)
		index := len(f.queue)
		for !message.isDeferrable && index > min(f.sentBytes, 1) && f.queue[index-1].isDeferrable {
			index--
		}
		f.queue = slices.Insert(f.queue, index, message)
		f.queuedBytes += len(message.encoded)
		p.sendDuePackets(view, f)
	}
}

// Advance sends the packets that are due.
func (p *Pacer) Advance(view component.View) {
	isThrottled := len(p.env.Outbox.ThrottledPeers) > 0
	if isThrottled && !p.wasThrottled {
		p.throttledAt = view.Now
	}
	p.wasThrottled = isThrottled
	p.flows = slices.DeleteFunc(p.flows, func(f *flow) bool {
		return p.peers.FindPeer(f.peer.Name) != f.peer || len(f.queue) == 0 && view.Now > f.usedAt+flowLifetime
	})
	for _, f := range p.flows {
		p.sendDuePackets(view, f)
	}
}

// getLead returns how long before nextSendAt the next packet of f may leave. The flows to one site share a queue.
func (p *Pacer) getLead(now time.Duration, f *flow) time.Duration {
	if now < f.createdAt+onsetDrainTime {
		return burstTime
	}
	freeBytes := burstBytes - packetBytes + max(payloadBytes-f.queuedBytes, 0)
	for _, other := range p.flows {
		if other != f && other.site == f.site && other.nextSendAt > now {
			freeBytes -= int((other.nextSendAt - now).Seconds() * float64(other.rate.bytesPerSecond))
		}
	}
	return max(f.rate.getDuration(freeBytes), burstTime)
}

// getSendTime returns when the next packet of f may leave. The answer to a read lets the other flows to its site go
// first, for up to maxReadDelay.
func (p *Pacer) getSendTime(now time.Duration, f *flow) time.Duration {
	sendAt := f.nextSendAt - p.getLead(now, f)
	if slices.ContainsFunc(f.queue, func(m queuedMessage) bool { return wire.Type(m.encoded[0]) != wire.TypeReadResponse }) {
		return sendAt
	}
	for _, other := range p.flows {
		if other != f && other.site == f.site {
			sendAt = max(sendAt, min(other.nextSendAt, f.queue[0].queuedAt+maxReadDelay))
		}
	}
	return sendAt
}

func (p *Pacer) sendDuePackets(view component.View, f *flow) {
	for len(f.queue) > 0 {
		if !p.isPaced(view, f.peer) {
			f.nextSendAt = view.Now
		} else if !p.env.HasReached(view.Now, p.getSendTime(view.Now, f)) {
			return
		}
		f.rate.isLimited = f.rate.isLimited || view.Now >= f.queue[0].queuedAt+minLimitedDelay
		first := f.queue[0]
		messages, byteCount := f.takePacket()
		duration := f.rate.getDuration(byteCount + packetBytes - payloadBytes)
		if first.maxSendTime > 0 {
			duration = min(duration, first.maxSendTime*time.Duration(byteCount)/time.Duration(len(first.encoded)))
		}
		if f.peer.Protocol >= wire.PacingPeerProtocol {
			messages = append(messages, wire.EncodeMessage(f.meter.takeTiming(view.Now)))
		}
		p.env.Outbox.SendBulkFrame(f.peer.Name, messages...)
		f.nextSendAt = max(f.nextSendAt, view.Now) + duration
		f.usedAt = view.Now
	}
}

// takePacket removes the messages of one frame from the queue. A peer that knows no fragments gets a large one whole.
func (f *flow) takePacket() (messages [][]byte, byteCount int) {
	for len(f.queue) > 0 {
		encoded := f.queue[0].encoded
		isFragmented := len(encoded) > payloadBytes && len(encoded) <= wire.MaxFragmentedBytes &&
			f.peer.Protocol >= wire.PacingPeerProtocol
		data := encoded[f.sentBytes:]
		if byteCount > 0 && byteCount+len(data) > payloadBytes {
			break
		}
		if isFragmented {
			data = data[:min(len(data), payloadBytes)]
			messages = append(messages, wire.EncodeMessage(&wire.Fragment{
				Offset: uint32(f.sentBytes), TotalBytes: uint32(len(encoded)), Data: data,
			}))
		} else {
			messages = append(messages, encoded)
		}
		byteCount += len(data)
		if f.sentBytes += len(data); f.sentBytes == len(encoded) {
			f.queue[0] = queuedMessage{}
			f.queue = f.queue[1:]
			f.sentBytes = 0
		}
	}
	f.queuedBytes -= byteCount
	return messages, byteCount
}

// HandleTiming measures the delay of a frame from sender, and adapts the rate to it.
func (p *Pacer) HandleTiming(view component.View, sender *peers.Peer, timing *wire.Timing) {
	if p.peers.Mesh.IsRemote(sender) {
		f := p.getFlow(view, sender)
		f.usedAt = view.Now
		f.meter.recordFrame(view.Now, timing.SentMs)
		f.rate.handleReport(view.Now, timing)
		sample := time.Duration(max(timing.QueueDelayMs, f.meter.report.QueueDelayMs)) * time.Millisecond
		f.queueDelay = (3*f.getQueueDelay(view.Now) + sample) / 4
		f.measuredAt = view.Now
	}
}

// HandleFragment returns the message that fragment completes, or nil. The transport may drop a frame, and with it a
// message.
func (p *Pacer) HandleFragment(view component.View, sender *peers.Peer, fragment *wire.Fragment) (wire.Message, error) {
	if !p.peers.Mesh.IsRemote(sender) {
		return nil, nil
	}
	f := p.getFlow(view, sender)
	if int(fragment.Offset) != len(f.received) {
		if f.received = nil; fragment.Offset > 0 {
			return nil, nil
		}
	}
	if f.received = append(f.received, fragment.Data...); len(f.received) < int(fragment.TotalBytes) {
		return nil, nil
	}
	joined := f.received
	f.received = nil
	return wire.DecodeFragmented(joined)
}
