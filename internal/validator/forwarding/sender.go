package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// requestBytes fits one initial congestion window, so a request takes one trip on a connection that was idle.
	requestBytes = 12 << 10
	// A site's requests that are not full are spaced so that their commits take commitBytesPerSecond of all its links.
	commitBytesPerSecond = 125_000
	// The window bounds the unanswered bytes. It halves after a timeout, and grows by the answered bytes.
	minWindowBytes, maxWindowBytes = 4 * requestBytes, creditBytes
	// A request times out after one and a half times the mean latency within these bounds, plus its size at minBytesPerSecond.
	minRequestTimeout, maxRequestTimeout = 2500 * time.Millisecond, 10 * time.Second
	recoveredTimeout                     = time.Second
	initialLatency                       = 2 * time.Second
	minBytesPerSecond                    = 64 << 10
	// A batch that maxAttemptCount peers have not answered is probably refused, and goes back to its client.
	maxAttemptCount = 4
	// failurePenalty is how long a peer is chosen last after a timeout or an invalid result.
	failurePenalty = 30 * time.Second
	// A link whose probes have gone unanswered for cutRoundTrip is chosen last.
	cutRoundTrip = 4 * time.Second
)

// request is a wire.Forward that has unanswered batches and has not timed out.
type request struct {
	peer             *peerRecord
	batches          []*pendingBatch
	sentAt, deadline time.Duration
	unansweredCount  int
}

// peerRecord is the experience with one peer.
type peerRecord struct {
	unansweredBytes int
	hasAnswered     bool
	failedUntil     time.Duration
}

// sender spreads the pending batches over all links, and over as few connections of each as their windows allow.
type sender struct {
	env   *component.Environment
	peers *peers.Table

	// queue holds the batches to send, oldest first. It may hold ended ones.
	queue       []*pendingBatch
	queuedBytes int
	requests    []*request
	records     map[string]*peerRecord

	unansweredBytes, windowBytes int
	// windowHalvedAt keeps the requests that were sent before it from halving the window again.
	windowHalvedAt time.Duration
	meanLatency    time.Duration
	nextPartialAt  time.Duration
	rotation       int
}

func newSender(env *component.Environment, table *peers.Table, rotation int) sender {
	return sender{
		env: env, peers: table, records: map[string]*peerRecord{}, windowBytes: maxWindowBytes,
		meanLatency: initialLatency, rotation: rotation,
	}
}

func (s *sender) getRecord(name string) *peerRecord {
	if s.records[name] == nil {
		s.records[name] = new(peerRecord)
	}
	return s.records[name]
}

func (s *sender) canServe(p *peers.Peer) bool {
	return p != nil && p.Protocol >= wire.ForwardPeerProtocol && !p.IsStopping && s.peers.Mesh.IsRemote(p)
}

func (s *sender) queueBatch(batch *pendingBatch) {
	s.queue = append(s.queue, batch)
	s.queuedBytes += len(batch.Encoded)
}

// takeQueue empties the queue, and returns its batches that have not ended.
func (s *sender) takeQueue() []*pendingBatch {
	queue := slices.DeleteFunc(s.queue, func(batch *pendingBatch) bool { return batch.isEnded })
	s.queue, s.queuedBytes = nil, 0
	return queue
}

// releaseBatch takes batch from its request, if it has one.
func (s *sender) releaseBatch(batch *pendingBatch) {
	if r := batch.request; r != nil {
		batch.request = nil
		r.unansweredCount--
		r.peer.unansweredBytes -= len(batch.Encoded)
		s.unansweredBytes -= len(batch.Encoded)
	}
}

// recordAnswer precedes releaseBatch. A late answer to an earlier request gives no sample of the latency.
func (s *sender) recordAnswer(now time.Duration, peer string, batch *pendingBatch) {
	record := s.getRecord(peer)
	record.hasAnswered = true
	s.windowBytes = min(s.windowBytes+len(batch.Encoded), maxWindowBytes)
	if r := batch.request; r != nil && r.peer == record {
		s.meanLatency += (now - r.sentAt - s.meanLatency) / 8
	}
}

// failPeer makes the requests to peer time out.
func (s *sender) failPeer(now time.Duration, peer string) {
	for _, r := range s.requests {
		if r.peer == s.records[peer] {
			r.deadline = now
		}
	}
}

// resetTimeouts follows the recovery of the links. The requests may wait behind those links' backlogs.
func (s *sender) resetTimeouts(now time.Duration) {
	s.meanLatency, s.windowBytes = initialLatency, maxWindowBytes
	for _, r := range s.requests {
		r.deadline = min(r.deadline, now+recoveredTimeout)
	}
}

// expireRequests queues the batches of the overdue requests again, ahead of the others.
func (s *sender) expireRequests(now time.Duration) {
	var repeated []*pendingBatch
	s.requests = slices.DeleteFunc(s.requests, func(r *request) bool {
		if r.unansweredCount == 0 || !s.env.HasReached(now, r.deadline) {
			return r.unansweredCount == 0
		}
		s.env.Emit(event.ForwardTimedOut{})
		r.peer.failedUntil = now + failurePenalty
		if r.sentAt >= s.windowHalvedAt {
			s.windowBytes, s.windowHalvedAt = max(s.windowBytes/2, minWindowBytes), now
			s.meanLatency = min(s.meanLatency+s.meanLatency/4, maxRequestTimeout)
		}
		for _, batch := range r.batches {
			if batch.request == r {
				s.releaseBatch(batch)
				repeated = append(repeated, batch)
				s.queuedBytes += len(batch.Encoded)
			}
		}
		return true
	})
	if len(repeated) > 0 {
		s.queue = append(repeated, s.queue...)
		s.nextPartialAt = now
	}
}

// sendRequests sends the queue as far as the window allows. It passes the batches without a further attempt to onExpired.
func (s *sender) sendRequests(view component.View, onExpired func(*pendingBatch)) {
	for len(s.queue) > 0 && s.unansweredBytes < s.windowBytes &&
		(s.queuedBytes >= requestBytes || len(s.queue) >= wire.MaxForwardedBatches ||
			s.env.HasReached(view.Now, s.nextPartialAt)) {
		receiver := s.choosePeer(view)
		if receiver == nil {
			return
		}
		if batches := s.takeBatches(onExpired); len(batches) > 0 {
			s.sendRequest(view.Now, receiver.Name, batches)
			s.nextPartialAt = view.Now + s.computeRequestInterval(view.Epoch)
		}
	}
}

// computeRequestInterval returns the time between one validator's requests that are not full.
func (s *sender) computeRequestInterval(epoch *chain.Epoch) time.Duration {
	if !s.peers.Throttle.IsIsolated() {
		return 0
	}
	site := s.peers.Mesh.GetSite()
	commitBytes := len(epoch.Validators) * 2 / 3 * len(chain.Signature{})
	return time.Duration(len(epoch.GetSiteMembers(site))*commitBytes) * time.Second / commitBytesPerSecond
}

// takeBatches removes the batches of one request from the queue.
func (s *sender) takeBatches(onExpired func(*pendingBatch)) (batches []*pendingBatch) {
	for byteCount := 0; len(s.queue) > 0 && len(batches) < wire.MaxForwardedBatches; s.queue = s.queue[1:] {
		switch batch := s.queue[0]; {
		case batch.isEnded:
		case len(batch.receivers) >= maxAttemptCount:
			onExpired(batch)
		case len(batches) > 0 && byteCount+len(batch.Encoded) > requestBytes:
			return batches
		default:
			batches = append(batches, batch)
			byteCount += len(batch.Encoded)
		}
		s.queuedBytes -= len(s.queue[0].Encoded)
		s.queue[0] = nil
	}
	return batches
}

// sendRequest uses the bulk connection, since the other still holds what was pushed before the link was throttled.
func (s *sender) sendRequest(now time.Duration, peer string, batches []*pendingBatch) {
	r := &request{peer: s.getRecord(peer), batches: batches, sentAt: now, unansweredCount: len(batches)}
	message := new(wire.Forward)
	for _, batch := range batches {
		batch.request = r
		batch.receivers = append(batch.receivers, peer)
		message.Encoded = append(message.Encoded, batch.Encoded)
	}
	byteCount := message.CountBytes()
	r.peer.unansweredBytes += byteCount
	s.unansweredBytes += byteCount
	r.deadline = now + min(max(s.meanLatency*3/2, minRequestTimeout), maxRequestTimeout) +
		time.Duration(byteCount)*time.Second/minBytesPerSecond
	s.requests = append(s.requests, r)
	s.env.WakeAt(r.deadline)
	s.env.Outbox.SendBulk(peer, wire.EncodeMessage(message))
}

// candidate is a peer that can get a request. Each field is a cost, in the order of comparison.
type candidate struct {
	peer *peers.Peer
	// isPoor is 1 for a peer that has failed, or whose link is cut.
	isPoor    int
	linkBytes int
	// excessBytes are unanswered beyond what an idle connection sends at once.
	excessBytes int
	// isUntried is 1 for a peer that has never answered, and so may be faulty.
	isUntried int
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(a.isPoor-b.isPoor, a.linkBytes-b.linkBytes, a.excessBytes-b.excessBytes, a.isUntried-b.isUntried)
}

// choosePeer returns the receiver of the next request, or nil.
func (s *sender) choosePeer(view component.View) *peers.Peer {
	var candidates []candidate
	mesh := s.peers.Mesh
	s.rotation++
	for offset := range view.Epoch.Sites {
		site := (s.rotation + offset) % len(view.Epoch.Sites)
		members, first, linkBytes := view.Epoch.GetSiteMembers(site), len(candidates), 0
		for memberOffset := range members {
			p := mesh.FindMember(members[(view.Self+memberOffset)%len(members)])
			if !s.canServe(p) {
				continue
			}
			record := s.getRecord(p.Name)
			c := candidate{peer: p, excessBytes: max(0, record.unansweredBytes-requestBytes)}
			if view.Now < record.failedUntil || mesh.Links.GetRoundTrip(site) >= cutRoundTrip {
				c.isPoor = 1
			}
			if !record.hasAnswered {
				c.isUntried = 1
			}
			candidates = append(candidates, c)
			linkBytes += record.unansweredBytes
		}
		for index := first; index < len(candidates); index++ {
			candidates[index].linkBytes = linkBytes
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, compareCandidates).peer
}
