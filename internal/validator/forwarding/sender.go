package forwarding

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Requests of requestBytes spread a validator's batches over all links and machines.
	requestBytes = payloadBytes - 64
	// A repeated request adds to the congestion that has usually delayed it. So on slow links a site repeats at most
	// siteRetryBytes plus half of the answered bytes before maxRequestTimeout.
	siteRetryBytes = 128 << 10
	// A request times out after one and a half times the mean latency within these bounds, plus the time to send it.
	minRequestTimeout, maxRequestTimeout = 2500 * time.Millisecond, 10 * time.Second
	recoveredTimeout                     = time.Second
	initialLatency                       = 3 * time.Second
	// A neighbor gets neighborDelay more, so that it usually repeats a request before its origin does.
	neighborDelay = time.Second
	// A peer that fails is avoided for firstFailurePeriod, and four times as long after each further failure.
	firstFailurePeriod, maxFailurePeriod = 15 * time.Second, 4 * time.Minute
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
	// unacknowledged is the request that may still wait in a neighbor's queue. It gets no further one meanwhile.
	unacknowledged *request
	refusedUntil   time.Duration
	// answeredAt and timedOutAt are the times of its last verified result and its last timeout.
	answeredAt, timedOutAt time.Duration
	failure                backoff.Period
}

func (r *peerRecord) hasFailed(now time.Duration) bool { return now < r.failure.Until }

// isAwaitingTrial reports whether the peer has a request, and has answered none since it failed.
func (r *peerRecord) isAwaitingTrial() bool {
	return r.unansweredBytes > 0 && r.failure.Until > 0 && r.answeredAt < r.timedOutAt
}

// recordTimeout takes a request of sentAt. It tolerates one timeout of a peer that answers, since a lost packet causes
// that too.
func (r *peerRecord) recordTimeout(now, sentAt time.Duration) {
	if r.answeredAt < sentAt || r.timedOutAt > 0 && sentAt > r.timedOutAt && now < r.timedOutAt+firstFailurePeriod {
		r.recordFailure(now)
	}
	r.timedOutAt = now
}

func (r *peerRecord) recordFailure(now time.Duration) {
	if !r.hasFailed(now) {
		r.failure.Start(now, firstFailurePeriod, maxFailurePeriod, maxFailurePeriod)
	}
	r.timedOutAt = now
}

// sender spreads the pending batches over all links, and over the site's machines.
type sender struct {
	env   *component.Environment
	peers *peers.Table
	pacer *Pacer

	// queue holds the batches to send, each signer's oldest first. It may hold ended ones.
	queue    []*pendingBatch
	requests []*request
	records  map[string]*peerRecord

	// timedOutAt keeps the requests that were sent before it from raising meanLatency again.
	timedOutAt time.Duration
	// retriedBytes are the repeated bytes that answers have not yet made up for.
	retriedBytes int
	meanLatency  time.Duration
	// rotation and commitRotation select the first route to consider.
	rotation, commitRotation int
}

func newSender(pacer *Pacer, rotation int) *sender {
	return &sender{
		env: pacer.env, peers: pacer.peers, pacer: pacer, records: map[string]*peerRecord{},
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
	}
}

// releaseRequest takes the unanswered batches from r, and returns them.
func (s *sender) releaseRequest(r *request) (released []*pendingBatch) {
	for _, batch := range r.batches {
		if batch.request == r {
			s.releaseBatch(batch)
			released = append(released, batch)
		}
	}
	return released
}

// recordAnswer precedes releaseBatch. A late answer to an earlier request gives no sample of the latency.
func (s *sender) recordAnswer(now time.Duration, peer string, batch *pendingBatch) {
	record := s.getRecord(peer)
	record.answeredAt = now
	s.retriedBytes = max(0, s.retriedBytes-len(batch.Encoded)/2)
	if r := batch.request; r != nil && r.peer == record {
		s.meanLatency += (now - r.sentAt - s.meanLatency) / 8
	}
}

// rejectAnswer charges peer for an invalid result or commit, and avoids it.
func (s *sender) rejectAnswer(view component.View, peer *peers.Peer, err error) {
	peer.BatchChecks.ChargeChecks(view.Now, 2*len(view.Epoch.Validators))
	peer.RejectMessage(view.Now, err)
	s.getRecord(peer.Name).recordFailure(view.Now)
	s.failPeer(view.Now, peer.Name)
}

func (s *sender) getTimeout() time.Duration {
	return min(max(s.meanLatency*3/2, minRequestTimeout), maxRequestTimeout)
}

// failPeer makes the requests to peer time out.
func (s *sender) failPeer(now time.Duration, peer string) {
	for _, r := range s.requests {
		if r.peer == s.records[peer] {
			r.deadline, r.hasFailed = now, true
		}
	}
}

// resetTimeouts follows the recovery of the links. The requests may wait behind those links' backlogs.
func (s *sender) resetTimeouts(now time.Duration) {
	s.meanLatency = initialLatency
	s.retriedBytes = 0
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
		r.peer.recordTimeout(now, r.sentAt)
		if r.sentAt >= s.timedOutAt && !r.peer.isNeighbor {
			s.timedOutAt = now
			s.meanLatency = min(s.meanLatency+s.meanLatency/4, maxRequestTimeout)
		}
		repeated = append(repeated, s.releaseRequest(r)...)
		return true
	})
	if len(repeated) > 0 {
		s.queue = append(repeated, s.queue...)
	}
}

// sendRequests sends the queue as far as the routes allow. It passes the batches without a further attempt to onExpired.
// The signers with the fewest signerBytes go first, so that one beyond the links' capacity delays only itself.
func (s *sender) sendRequests(view component.View, signerBytes map[string]int, onExpired func(*pendingBatch)) {
	if len(s.queue) == 0 {
		return
	}
	slices.SortStableFunc(s.queue, func(a, b *pendingBatch) int { return signerBytes[a.Signer] - signerBytes[b.Signer] })
	for len(s.queue) > 0 {
		receiver := s.chooseReceiver(view, s.queue[0])
		if receiver == nil {
			return
		}
		if batches := s.takeBatches(onExpired); len(batches) > 0 {
			s.sendRequest(view, receiver, batches)
		}
	}
}

// takeBatches removes the batches of one request from the queue.
func (s *sender) takeBatches(onExpired func(*pendingBatch)) (batches []*pendingBatch) {
	origin := s.queue[0].origin
	for byteCount := 0; len(s.queue) > 0 && len(batches) < wire.MaxForwardedBatches; s.queue = s.queue[1:] {
		switch batch := s.queue[0]; {
		case batch.isEnded:
		case batch.attemptCount >= maxAttemptCount || batch.DeadlineMs < s.env.GetWallMs():
			onExpired(batch)
		case len(batches) > 0 && byteCount+len(batch.Encoded) > requestBytes, batch.origin != origin:
			return batches
		default:
			batches = append(batches, batch)
			byteCount += len(batch.Encoded)
		}
		s.queue[0] = nil
	}
	return batches
}

func (s *sender) sendRequest(view component.View, receiver *peers.Peer, batches []*pendingBatch) {
	r := &request{peer: s.getRecord(receiver.Name), batches: batches, sentAt: view.Now}
	s.pacer.acknowledgeRequest(s.peers.FindPeer(batches[0].origin), false)
	message := new(wire.Forward)
	for _, batch := range batches {
		batch.request = r
		batch.attemptCount++
		batch.receivers = append(batch.receivers, receiver.Name)
		message.Encoded = append(message.Encoded, batch.Encoded)
	}
	r.unansweredBytes = message.CountBytes()
	r.peer.unansweredBytes += r.unansweredBytes
	r.deadline = view.Now + s.getTimeout() + s.pacer.estimateTransferTime(view, receiver, r.unansweredBytes)
	if r.peer.isNeighbor {
		r.deadline += neighborDelay
		r.peer.unacknowledged = r
	}
	s.requests = append(s.requests, r)
	s.env.WakeAt(r.deadline)
	s.pacer.sendMessage(view, receiver, message)
}
