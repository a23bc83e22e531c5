package fork

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// refusingPeer is a validator that this one has authenticated, and whose branch does not name this validator's key. Its
// resolutions and its evidence count as those of a connected peer.
type refusingPeer struct {
	sender *peers.Peer
	state  peerState
}

// AddRefusingPeer returns the sender of the frames that accompany the refusals of the validator with name.
func (r *Resolver) AddRefusingPeer(name string) *peers.Peer {
	if r.refusingPeers[name] == nil {
		r.refusingPeers[name] = &refusingPeer{sender: peers.NewDetachedPeer(r.env, name)}
	}
	return r.refusingPeers[name].sender
}

// findPeerState returns the state of a connected or refusing peer, or nil.
func (r *Resolver) findPeerState(name string) *peerState {
	if refusing := r.refusingPeers[name]; refusing != nil {
		return &refusing.state
	}
	return r.peers[name]
}

// HandleRefusalCommit takes a commit from a result of AddRefusingPeer, which has done the search itself.
func (d *Detector) HandleRefusalCommit(view component.View, sender *peers.Peer, other chain.Commit) {
	d.compareCommit(view, sender, other, false)
}
