package fork

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// refusalLifetime exceeds the time between two handshakes with a running peer. A refusing peer has no connection whose
// end would show that it has stopped, for example to correct its resolution.
const refusalLifetime = 30 * time.Second

// refusingPeer is a validator that this one has authenticated, and whose branch does not name this validator's key. Its
// resolutions and its evidence count as those of a connected peer.
type refusingPeer struct {
	sender    *peers.Peer
	state     peerState
	refusedAt time.Duration
}

// AddRefusingPeer returns the sender of the frames that accompany the refusals of the validator with name.
func (r *Resolver) AddRefusingPeer(now time.Duration, name string) *peers.Peer {
	if r.refusingPeers[name] == nil {
		r.refusingPeers[name] = &refusingPeer{sender: peers.NewDetachedPeer(r.env, name)}
	}
	r.refusingPeers[name].refusedAt = now
	return r.refusingPeers[name].sender
}

// expireRefusals forgets the resolutions of the peers that have not repeated them within refusalLifetime.
func (r *Resolver) expireRefusals(now time.Duration) {
	for _, refusing := range r.refusingPeers {
		if now >= refusing.refusedAt+refusalLifetime {
			refusing.state.resolutions = nil
		}
	}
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
