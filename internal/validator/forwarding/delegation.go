package forwarding

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A neighbor that has refused a request gets none for refusalPeriod. It is saturated, or does not yet forward.
	refusalPeriod = 500 * time.Millisecond
	// A validator takes a neighbor's batch of up to maxDelegatedBytes, which exceeds an SDK's under Credits. It refuses
	// while over maxQueuedBytes wait for a route, so its own clients keep their share of the links.
	maxDelegatedBytes, maxQueuedBytes = 24 << 10, 2 * requestBytes
)

// DelegatedBatch is a verified batch that the neighbor origin has asked this validator to forward.
type DelegatedBatch struct {
	*chain.Batch
	origin string
}

// acknowledgeRequest answers the latest request of origin, which may be nil, if that is a neighbor.
func (p *Pacer) acknowledgeRequest(origin *peers.Peer, isRefused bool) {
	if origin != nil && origin.Protocol >= wire.PacingPeerProtocol && !p.peers.Mesh.IsRemote(origin) {
		p.env.SendControl(origin.Name, &wire.ForwardAcknowledgement{IsRefused: isRefused})
	}
}

func (s *sender) isSaturated() bool {
	var byteCount int
	for _, batch := range s.queue {
		if byteCount += len(batch.Encoded); byteCount > maxQueuedBytes {
			return true
		}
	}
	return false
}

// SubmitDelegated queues or refuses the batch of a neighbor. That sends it elsewhere if it gets no result.
func (f *Forwarder) SubmitDelegated(view component.View, batch DelegatedBatch) {
	origin := f.peers.FindPeer(batch.origin)
	switch known := f.pending[batch.ID]; {
	case !f.IsActive() || f.sender.isSaturated() || len(batch.Encoded) > maxDelegatedBytes,
		f.addBatch(view, batch.Batch, batch.origin) != nil:
		f.sender.pacer.acknowledgeRequest(origin, true)
	case known == nil:
	case known.request == nil:
		known.origin = batch.origin
	case known.request.peer.isNeighbor:
		// A client has sent it to both validators, which would otherwise wait for each other.
		known.origin = batch.origin
		f.sender.releaseBatch(known)
		f.sender.queueBatch(known)
	default:
		f.sender.pacer.acknowledgeRequest(origin, false)
	}
}

// HandleAcknowledgement lets a neighbor take a further request, or queues the batches of the one that it has refused.
func (f *Forwarder) HandleAcknowledgement(now time.Duration, sender *peers.Peer, message *wire.ForwardAcknowledgement) {
	record := f.sender.getRecord(sender.Name)
	answered := record.unacknowledged
	record.unacknowledged = nil
	if answered == nil || !message.IsRefused {
		return
	}
	record.refusedUntil = now + refusalPeriod
	refused := f.sender.releaseRequest(answered)
	for _, batch := range refused {
		batch.attemptCount--
		batch.admitAnswer(sender.Name)
	}
	f.sender.queue = append(refused, f.sender.queue...)
}
