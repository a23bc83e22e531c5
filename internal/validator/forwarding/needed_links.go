package forwarding

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A consensus message of up to maxUnpacedBytes fits into the queue of a slow link. A larger one holds a certificate,
	// and leaves within consensusSendTime.
	maxUnpacedBytes   = 3000
	consensusSendTime = 300 * time.Millisecond
	// Batches leave at the flow's rate, and within batchSendTime.
	batchSendTime = 4 * time.Second
)

// TakeMessage reports whether it has queued an encoded message that would be a burst on a slow link that the quorum
// needs: a site's own batches on their way out, or a certificate. A firm with a backlog has large batches, and those
// leave last.
func (p *Pacer) TakeMessage(view component.View, name string, class component.Class, encoded []byte) bool {
	sendTime := consensusSendTime
	switch {
	case class == component.ClassData && wire.Type(encoded[0]) == wire.TypeRelayed:
		sendTime = batchSendTime
	case class != component.ClassConsensus || len(encoded) <= maxUnpacedBytes:
		return false
	}
	peer := p.peers.FindPeer(name)
	if !p.peers.Mesh.IsAcrossNeededLink(peer) {
		return false
	}
	p.queueMessage(view, peer, queuedMessage{
		encoded: encoded, queuedAt: view.Now, maxSendTime: sendTime,
		isDeferrable: class == component.ClassData && len(encoded) > component.StripedBytes/2,
	})
	return true
}
