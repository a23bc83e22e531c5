package forwarding

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Requests of requestBytes spread a validator's batches over all links. A link may give it only a twentieth of its rate.
	requestBytes = 4 << 10
	// connectionBytes fit one initial congestion window, and so take one trip on a connection that was idle.
	connectionBytes = 12 << 10
	// The window bounds the unanswered bytes on the links. It starts at a member's share of siteWindowBytes, and halves
	// after a timeout.
	// Answers within targetLatency widen a window that is in use, and later ones narrow it. A link with a deep queue
	// drops nothing, and a connection ends once its data has waited there for 13 s.
	minWindowBytes, maxWindowBytes = connectionBytes, creditBytes
	siteWindowBytes                = 768 << 10
	targetLatency                  = 4 * time.Second
	// A repeated request adds to the congestion that has usually delayed it. So on slow links a site repeats at most
	// siteRetryBytes plus half of the answered bytes before maxRequestTimeout.
	siteRetryBytes = 128 << 10
	// A request times out after one and a half times the mean latency within these bounds, plus its size at minBytesPerSecond.
	minRequestTimeout, maxRequestTimeout = 2500 * time.Millisecond, 10 * time.Second
	recoveredTimeout                     = time.Second
	initialLatency                       = 2 * time.Second
	minBytesPerSecond                    = 64 << 10
	// A batch that maxAttemptCount peers have not answered is probably refused, and goes back to its client.
	maxAttemptCount = 4
)

// request is a wire.Forward that has unanswered batches and has not timed out.
type request struct {
	peer             *peerRecord
	batches          []*pendingBatch
	sentAt, deadline time.Duration
	unansweredBytes  int
	// hasFailed means that the peer has disconnected or sent an invalid result.
	hasFailed bool
}

// peerRecord is the experience with one peer.
type peerRecord struct {
	unansweredBytes int
	isNeighbor      bool
	hasAnswered     bool
	failedUntil     time.Duration
}

// sender spreads the pending batches over all links, and over as few connections of each as their windows allow.
type sender struct {
	env   *component.Environment
	peers *peers.Table

	// queue holds the batches to send, each signer's oldest first. It may hold ended ones.
	queue    []*pendingBatch
	requests []*request
	records  map[string]*peerRecord

	unansweredBytes, windowBytes int
	// windowHalvedAt keeps the requests that were sent before it from halving the window again.
	windowHalvedAt time.Duration
	// retriedBytes are the repeated bytes that answers have not yet made up for.
	retriedBytes int
	meanLatency  time.Duration
	// rotation and commitRotation select the first site to consider.
	rotation, commitRotation int
}

func newSender(env *component.Environment, table *peers.Table, rotation int) sender {
	return sender{
		env: env, peers: table, records: map[string]*peerRecord{},
		meanLatency: initialLatency, rotation: rotation, commitRotation: rotation,
	}
}

func (s *sender) getRecord(name string) *peerRecord {
	if s.records[name] == nil {
		p := s.peers.FindPeer(name)
		s.records[name] = &peerRecord{isNeighbor: p != nil && !s.peers.Mesh.IsRemote(p)}
	}
	return s.records[name]
}

func (s *sender) canServe(p *peers.Peer) bool {
	return p != nil && p.Protocol >= wire.ForwardPeerProtocol && !p.IsStopping && s.peers.Mesh.IsRemote(p)
}

func (s *sender) queueBatch(batch *pendingBatch) { s.queue = append(s.queue, batch) }

// takeQueue empties the queue, and returns its batches that have not ended.
func (s *sender) takeQueue() []*pendingBatch {
	queue := slices.DeleteFunc(s.queue, func(batch *pendingBatch) bool { return batch.isEnded })
	s.queue = nil
	return queue
}

// releaseBatch takes batch from its request, if it has one.
func (s *sender) releaseBatch(batch *pendingBatch) {
	if r := batch.request; r != nil {
		batch.request = nil
		r.unansweredBytes -= len(batch.Encoded)
		r.peer.unansweredBytes -= len(batch.Encoded)
		if !r.peer.isNeighbor {
			s.unansweredBytes -= len(batch.Encoded)
		}
	}
}

// recordAnswer precedes releaseBatch. A late answer to an earlier request gives no sample of the latency.
func (s *sender) recordAnswer(now time.Duration, peer string, batch *pendingBatch) {
	record := s.getRecord(peer)
	record.hasAnswered = true
	s.retriedBytes = max(0, s.retriedBytes-len(batch.Encoded)/2)
	if r := batch.request; r != nil && r.peer == record && !record.isNeighbor {
		s.meanLatency += (now - r.sentAt - s.meanLatency) / 8
		if now-r.sentAt > targetLatency {
			s.windowBytes = max(s.windowBytes-len(batch.Encoded)/2, minWindowBytes)
		} else if s.unansweredBytes >= s.windowBytes/2 {
			s.windowBytes = min(s.windowBytes+len(batch.Encoded), maxWindowBytes)
		}
	}
}

// failPeer makes the requests to peer time out.
func (s *sender) failPeer(now time.Duration, peer string) {
	for _, r := range s.requests {
		if r.peer == s.records[peer] {
			r.deadline, r.hasFailed = now, true
		}
	}
}

// resetWindow follows the failure of the links.
func (s *sender) resetWindow(epoch *chain.Epoch) {
	s.windowBytes = max(siteWindowBytes/len(epoch.GetSiteMembers(s.peers.Mesh.GetSite())), minWindowBytes)
}

// resetTimeouts follows the recovery of the links. The requests may wait behind those links' backlogs.
func (s *sender) resetTimeouts(now time.Duration) {
	s.meanLatency, s.windowBytes, s.retriedBytes = initialLatency, maxWindowBytes, 0
	for _, r := range s.requests {
		r.deadline = min(r.deadline, now+recoveredTimeout)
	}
}

// isRetryDue reports whether r is overdue, and the site's slow links can afford to repeat it.
func (s *sender) isRetryDue(view component.View, r *request) bool {
	if !s.env.HasReached(view.Now, r.deadline) {
		return false
	}
	return r.hasFailed || !s.peers.Throttle.IsIsolated() || view.Now >= r.sentAt+maxRequestTimeout ||
		s.retriedBytes*len(view.Epoch.GetSiteMembers(s.peers.Mesh.GetSite())) < siteRetryBytes
}

// expireRequests queues the batches of the overdue requests again, ahead of the others.
func (s *sender) expireRequests(view component.View) {
	now := view.Now
	var repeated []*pendingBatch
	s.requests = slices.DeleteFunc(s.requests, func(r *request) bool {
		if r.unansweredBytes == 0 || !s.isRetryDue(view, r) {
			return r.unansweredBytes == 0
		}
		s.retriedBytes = min(s.retriedBytes+r.unansweredBytes, siteRetryBytes)
		s.env.Emit(event.ForwardTimedOut{})
		r.peer.failedUntil = now + failurePeriod
		if r.sentAt >= s.windowHalvedAt && !r.peer.isNeighbor {
			s.windowBytes, s.windowHalvedAt = max(s.windowBytes/2, minWindowBytes), now
			s.meanLatency = min(s.meanLatency+s.meanLatency/4, maxRequestTimeout)
		}
		for _, batch := range r.batches {
			if batch.request == r {
				s.releaseBatch(batch)
				repeated = append(repeated, batch)
			}
		}
		return true
	})
	if len(repeated) > 0 {
		s.queue = append(repeated, s.queue...)
	}
}

// sendRequests sends the queue as far as the window allows. It passes the batches without a further attempt to onExpired.
// The signers with the fewest signerBytes go first, so that one beyond the links' capacity delays only itself.
func (s *sender) sendRequests(view component.View, signerBytes map[string]int, onExpired func(*pendingBatch)) {
	if len(s.queue) == 0 {
		return
	}
	slices.SortStableFunc(s.queue, func(a, b *pendingBatch) int { return signerBytes[a.Signer] - signerBytes[b.Signer] })
	for len(s.queue) > 0 {
		receiver := s.chooseReceiver(view, !s.queue[0].isDelegated)
		if receiver == nil {
			return
		}
		if batches := s.takeBatches(onExpired); len(batches) > 0 {
			s.sendRequest(view.Now, receiver, batches)
		}
	}
}

// takeBatches removes the batches of one request from the queue.
func (s *sender) takeBatches(onExpired func(*pendingBatch)) (batches []*pendingBatch) {
	isDelegated := s.queue[0].isDelegated
	for byteCount := 0; len(s.queue) > 0 && len(batches) < wire.MaxForwardedBatches; s.queue = s.queue[1:] {
		switch batch := s.queue[0]; {
		case batch.isEnded:
		case batch.attemptCount >= maxAttemptCount || batch.DeadlineMs < s.env.GetWallMs():
			onExpired(batch)
		case len(batches) > 0 && byteCount+len(batch.Encoded) > requestBytes, batch.isDelegated != isDelegated:
			return batches
		default:
			batches = append(batches, batch)
			byteCount += len(batch.Encoded)
		}
		s.queue[0] = nil
	}
	return batches
}

// sendRequest uses the bulk connection, since the other still holds what was pushed before the link was throttled.
func (s *sender) sendRequest(now time.Duration, receiver *peers.Peer, batches []*pendingBatch) {
	peer := receiver.Name
	r := &request{peer: s.getRecord(peer), batches: batches, sentAt: now}
	message := new(wire.Forward)
	for _, batch := range batches {
		batch.request = r
		batch.attemptCount++
		batch.receivers = append(batch.receivers, peer)
		message.Encoded = append(message.Encoded, batch.Encoded)
	}
	byteCount := message.CountBytes()
	r.unansweredBytes = byteCount
	r.peer.unansweredBytes += byteCount
	timeout := max(s.meanLatency*3/2, minRequestTimeout)
	if r.peer.isNeighbor {
		timeout *= 2 // It repeats the request itself.
	} else {
		s.unansweredBytes += byteCount
	}
	r.deadline = now + min(timeout, maxRequestTimeout) + time.Duration(byteCount)*time.Second/minBytesPerSecond
	s.requests = append(s.requests, r)
	s.env.WakeAt(r.deadline)
	s.env.Outbox.SendBulk(peer, wire.EncodeMessage(message))
}
