// Package relay broadcasts batches, proposals and votes with few packets and few bytes on the links
// between sites. Content crosses into each site on two paths, and relays there pass it on.
//
// Relays are an optimization: any validator relays what it is asked to within a budget per peer, once its replica has
// verified it, and validators may disagree on who relays. The replica's retransmission covers their failures.
package relay

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// pathFastest follows the shortest routes. pathDirect avoids transit sites unless a link is slow,
	// so one failing site rarely delays both copies. pathStriped is the only copy of a large bundle.
	pathFastest, pathDirect, pathStriped = 0, 1, 2

	fastestTransitPenalty = 6 * time.Millisecond
	directTransitPenalty  = 150 * time.Millisecond

	noValidator = -1
)

var redundantPaths = []uint8{pathFastest, pathDirect}

// Clock is a validator's time.
type Clock interface {
	// GetMonotonic returns the time since an arbitrary origin. It is positive and never decreases.
	GetMonotonic() time.Duration
	// GetWallTime returns the time of day, which may be wrong and may jump.
	GetWallTime() time.Time
}

// Router is one validator's part in dissemination. It is not safe for concurrent use.
type Router struct {
	clock  Clock
	outbox *Outbox
	// Mesh is what the router knows of the validators and the links between them.
	Mesh     *Mesh
	requests requestFilter

	history sendHistory

	batches    batchState
	votes      voteState
	redundancy redundancy
	direct     directSending
	// CrossSiteBatchBytes counts the batch bytes sent to other sites.
	CrossSiteBatchBytes uint64
}

// NewRouter returns the router of the firm with name. Call SetView before any other method.
func NewRouter(name string, clock Clock, outbox *Outbox) *Router {
	mesh := &Mesh{outbox: outbox, name: name, connected: map[string]bool{}}
	return &Router{clock: clock, outbox: outbox, Mesh: mesh, requests: requestFilter{
		clock: clock, mesh: mesh, budgets: map[string]*peerBudgets{}, proposalRequests: map[proposalRequest]int{},
	}}
}

// SetView gives the last decided height, the epoch of the next, and the validators not to use as relays.
func (r *Router) SetView(height uint64, epoch *chain.Epoch, avoided chain.Bitmap) {
	hasChanged := !slices.Equal(r.Mesh.avoided, avoided)
	r.Mesh.height, r.Mesh.avoided = height, avoided
	r.reportLateVoters(height)
	r.votes.prune(height)
	r.requests.forgetProposals(height)
	if r.Mesh.epoch != epoch {
		r.Mesh.setEpoch(epoch)
		r.history, r.batches.urgent = sendHistory{}, nil // They hold indexes of the previous epoch.
	} else if hasChanged {
		r.resendToNewRelays()
	}
}

// SetConnected records a peer's state, and sends again what a lost peer may not have passed on.
func (r *Router) SetConnected(peer string, isConnected bool) {
	r.Mesh.connected[peer] = isConnected
	r.recordChange()
	if validator, isMember := r.Mesh.epoch.FindValidator(peer); isMember {
		r.Mesh.isConnected[validator] = isConnected
		r.resendToNewRelays()
	}
}

// SetSuspected names the validators that seem to have failed, and sends again what they may not have passed on.
func (r *Router) SetSuspected(suspected chain.Bitmap) {
	if !slices.Equal(r.Mesh.suspected, suspected) {
		r.Mesh.suspected = suspected
		r.recordChange()
		r.resendToNewRelays()
	}
}

// SetRoundTrip records the round trip that the site source measures to the site target. If that link has
// become late or slow, it sends again, by another route, what may be lost on it.
func (r *Router) SetRoundTrip(source, target int, roundTrip time.Duration) {
	wasLate := r.Mesh.Links.roundTrips[source][target] >= LateRoundTrip
	r.Mesh.Links.roundTrips[source][target] = roundTrip
	if wasLate {
		r.recordChange()
	} else if roundTrip >= LateRoundTrip {
		r.resendOnDetours()
	}
}

// Handle relays what message asks of this validator. The caller processes the content.
func (r *Router) Handle(peer string, message *wire.Relayed) {
	if r.requests.admitRequest(peer, message) {
		r.performRequest(message)
	}
}

func (r *Router) performRequest(message *wire.Relayed) {
	if message.Hop == wire.HopCross {
		r.forwardMessage(message)
	}
	switch content := message.Content.(type) {
	case *wire.Batches:
		r.handleBatches(message, content)
	case *wire.Votes:
		r.handleVotes(message, content)
	case *wire.Proposal:
		if r.requests.countProposalRequest(content, noValidator) == 1 {
			r.Mesh.SendToSite(content)
		}
	}
}

// SendProposal sends this validator's proposal to everyone, behind the batches that it holds back.
func (r *Router) SendProposal(proposal *wire.Proposal) {
	r.flushBatches()
	// The next block cannot be built before this one is executed, so its proposer gets a direct copy.
	r.Mesh.sendToEach(slices.DeleteFunc(slices.Clone(r.batches.urgent), func(validator int) bool {
		return r.Mesh.epoch.GetSiteIndex(validator) == r.Mesh.site
	}), wire.EncodeMessage(proposal))
	r.sendToOtherSites(wire.Relayed{Content: proposal}, r.listPaths()...)
	r.Mesh.SendToSite(proposal)
	r.sendDirectCopies(proposal, ClassConsensus, 0)
}

func (r *Router) sendToOtherSites(message wire.Relayed, paths ...uint8) {
	for _, path := range paths {
		routed := message
		routed.Hop, routed.Path, routed.OriginSite = wire.HopCross, path, uint8(r.Mesh.site)
		routed.Route = r.Mesh.buildRoute(&routed)
		r.forwardMessage(&routed)
		r.history.rememberRoute(r.clock.GetMonotonic(), routed)
	}
}

// forwardMessage sends message to the sites that follow the local one in its route.
func (r *Router) forwardMessage(message *wire.Relayed) {
	var encoded []byte
	for site, parent := range message.Route {
		if int(parent) != r.Mesh.site {
			continue
		}
		if encoded == nil {
			encoded = wire.EncodeMessage(message)
		}
		r.sendToRelay(message, encoded, func() int { return r.Mesh.chooseEntry(site, message) })
	}
}

// Flush queues the bundles that are due, and returns when the next one is.
func (r *Router) Flush() time.Duration {
	now := r.clock.GetMonotonic()
	r.history.forgetOldSends(now)
	next := r.flushVotes(now)
	if len(r.batches.collected) > 0 && r.batches.deadline > now {
		return min(next, r.batches.deadline)
	}
	r.flushBatches()
	return next
}
