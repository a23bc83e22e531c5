package forwarding

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A neighbor that has refused a request gets none for refusalPeriod. It has usually not yet begun to forward.
const refusalPeriod = 500 * time.Millisecond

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

// SubmitDelegated queues or refuses the batch of a neighbor. That sends it elsewhere if it gets no result.
func (f *Forwarder) SubmitDelegated(view component.View, batch DelegatedBatch) {
	origin := f.peers.FindPeer(batch.origin)
	switch known := f.pending[batch.ID]; {
	case !f.IsActive() || f.addBatch(view, batch.Batch, batch.origin) != nil:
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
		batch.attemptCount-- // The neighbor stays among its receivers, and so does not get it again.
	}
	f.sender.queue = append(refused, f.sender.queue...)
}
