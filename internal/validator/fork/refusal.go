package fork

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// refusingPeer is a validator that this one has authenticated, and whose branch does not name this validator's key. Its
// evidence counts as that of a connected peer.
type refusingPeer struct {
	sender *peers.Peer
	state  peerState
}

// AddRefusingPeer returns the sender of the frames that accompany the refusals of the validator with name.
func (d *Detector) AddRefusingPeer(name string) *peers.Peer {
	if d.refusingPeers[name] == nil {
		d.refusingPeers[name] = &refusingPeer{sender: peers.NewDetachedPeer(d.env, name)}
	}
	return d.refusingPeers[name].sender
}

// HandleRefusalCommit takes a commit from a result of AddRefusingPeer, which has done the search itself.
func (d *Detector) HandleRefusalCommit(view component.View, sender *peers.Peer, other chain.Commit) {
	d.compareCommit(view, sender, other, false)
}
