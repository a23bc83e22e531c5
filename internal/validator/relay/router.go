// Package relay spreads batches, proposals and votes with few packets and few bytes on the links
// between sites. Content crosses into each site on two paths, and relays there pass it on.
//
// Relays are an optimization: they forward without verifying, any validator relays what it is asked
// to within a budget per peer, and validators may disagree on who relays. The replica's retransmission covers their failures.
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

	// resendWindow covers the time between a relay's failure and its detection in the farthest site.
	resendWindow = 400 * time.Millisecond
	// maxRecentSends bounds the messages kept for resendWindow.
	maxRecentSends = 4096
	noValidator    = -1
)

var redundantPaths = []uint8{pathFastest, pathDirect}

// Clock is a validator's time.
type Clock interface {
	// GetMonotonic returns the time since an arbitrary origin. It is positive and never decreases.
	GetMonotonic() time.Duration
	// GetWallTime returns the time of day, which may be wrong and may jump.
	GetWallTime() time.Time
}

type recentSend struct {
	sentAt    time.Duration
	validator int
	resend    func()
}

// Router is one validator's part in dissemination. It is not safe for concurrent use.
type Router struct {
	clock  Clock
	outbox *Outbox
	name   string

	epoch *chain.Epoch
	self  int // noValidator if the firm is not in epoch.
	site  int
	// Links holds the measured round trips between the sites of the current epoch.
	Links       *Links
	connected   map[string]bool
	budgets     map[string]*peerBudgets // They outlast connections.
	height      uint64
	avoided     chain.Bitmap
	recentSends []recentSend
	probeCount  uint64

	batches batchState
	votes   voteState
	// CrossSiteBatchBytes counts the batch bytes sent to other sites.
	CrossSiteBatchBytes uint64
}

// NewRouter returns the router of the firm with name. Call SetView before any other method.
func NewRouter(name string, clock Clock, outbox *Outbox) *Router {
	return &Router{clock: clock, outbox: outbox, name: name, connected: map[string]bool{}, budgets: map[string]*peerBudgets{}}
}

// SetView gives the last decided height, the epoch of the next, and the validators not to use as relays.
func (r *Router) SetView(height uint64, epoch *chain.Epoch, avoided chain.Bitmap) {
	r.height, r.avoided = height, avoided
	r.reportLateVoters(height)
	r.votes.prune(height)
	if r.epoch == epoch {
		return
	}
	previous := r.epoch
	r.epoch, r.self, r.site = epoch, noValidator, 0
	// These hold validator indexes of the previous epoch.
	r.recentSends, r.batches.urgent = nil, nil
	if self, isMember := epoch.FindValidator(r.name); isMember {
		r.self, r.site = self, epoch.GetSiteIndex(self)
	}
	if previous == nil || !slices.Equal(previous.Sites, epoch.Sites) || r.Links.site != r.site {
		r.Links = newLinks(r.site, len(epoch.Sites))
	}
}

// SetConnected records a peer's state, and sends again what a lost peer may not have passed on.
func (r *Router) SetConnected(peer string, isConnected bool) {
	if isConnected {
		r.connected[peer] = true
		return
	}
	delete(r.connected, peer)
	if validator, isMember := r.epoch.FindValidator(peer); isMember {
		for _, sent := range slices.Clone(r.recentSends) {
			if sent.validator == validator {
				sent.resend()
			}
		}
	}
}

// Handle performs the duty that message asks of this validator. The caller processes the content.
func (r *Router) Handle(peer string, message *wire.Relayed) {
	sender, isMember := r.epoch.FindValidator(peer)
	if isMember && r.self != noValidator && r.isRequestValid(sender, message) && r.takeBudget(peer, message.Content) {
		r.performDuty(message)
	}
}

func (r *Router) isRouteValid(message *wire.Relayed, senderSite int) bool {
	route := message.Route
	if len(route) != len(r.epoch.Sites) || int(route[r.site]) != senderSite {
		return false
	}
	site := r.site
	for range route {
		if site = int(route[site]); site >= len(route) {
			return false
		}
		if route[site] == wire.NoSite {
			return site == int(message.OriginSite)
		}
	}
	return false
}

func (r *Router) performDuty(message *wire.Relayed) {
	if message.Hop == wire.HopCross {
		r.forwardMessage(message)
	}
	switch content := message.Content.(type) {
	case *wire.Batches:
		r.handleBatches(message, content)
	case *wire.Votes:
		r.handleVotes(message, content)
	case *wire.Proposal:
		r.SendToSite(content)
	}
}

// SendProposal sends this validator's proposal to everyone, behind the batches that it holds back.
func (r *Router) SendProposal(proposal *wire.Proposal) {
	r.flushBatches()
	// The next block cannot be built before this one is executed, so its proposer gets a direct copy.
	r.sendToEach(slices.DeleteFunc(slices.Clone(r.batches.urgent), func(validator int) bool {
		return r.epoch.GetSiteIndex(validator) == r.site
	}), wire.EncodeMessage(proposal))
	r.sendToOtherSites(wire.Relayed{Content: proposal}, redundantPaths...)
	r.SendToSite(proposal)
}

func (r *Router) sendToOtherSites(message wire.Relayed, paths ...uint8) {
	_, isData := message.Content.(*wire.Batches)
	for _, path := range paths {
		penalty := directTransitPenalty
		if path == pathFastest {
			penalty = fastestTransitPenalty
		}
		routed := message
		routed.Hop, routed.Path, routed.OriginSite = wire.HopCross, path, uint8(r.site)
		routed.Route = r.Links.buildRoute(penalty, !isData && path == pathFastest)
		r.forwardMessage(&routed)
	}
}

// forwardMessage sends message to the sites that follow the local one in its route.
func (r *Router) forwardMessage(message *wire.Relayed) {
	var encoded []byte
	for site, parent := range message.Route {
		if int(parent) != r.site {
			continue
		}
		if encoded == nil {
			encoded = wire.EncodeMessage(message)
		}
		r.sendToRelay(message, encoded, func() int { return r.chooseEntry(site, message) })
	}
}

func (r *Router) chooseEntry(site int, message *wire.Relayed) int {
	switch content := message.Content.(type) {
	case *wire.Votes:
		return r.chooseVoteRelay(site, content.Height, message.Path)
	case *wire.Proposal:
		if message.Path != pathFastest {
			// The two copies enter at different validators, or one silent relay would lose both.
			relay := r.chooseVoteRelay(site, content.Vote.Height, message.Path)
			if relay == r.chooseDistributor(site, int(message.OriginSite)) {
				return r.chooseVoteRelay(site, content.Vote.Height, pathFastest)
			}
			return relay
		}
	default:
		if message.Path != pathFastest {
			return r.chooseMember(site, uint64(message.Sequence), noValidator)
		}
	}
	// The distributor holds the origin site's latest batches, which then share the proposal's packet.
	return r.chooseDistributor(site, int(message.OriginSite))
}

// sendToRelay sends message to the validator that choose returns, and again if that one disconnects soon.
func (r *Router) sendToRelay(message *wire.Relayed, encoded []byte, choose func() int) {
	validator := choose()
	if validator == noValidator {
		return
	}
	if validator == r.self {
		r.performDuty(message)
		return
	}
	class := ClassConsensus
	if batches, isData := message.Content.(*wire.Batches); isData {
		class = ClassData
		if r.epoch.GetSiteIndex(validator) != r.site {
			r.CrossSiteBatchBytes += uint64(batches.CountBytes())
		}
	}
	r.outbox.Enqueue(r.epoch.Validators[validator].Name, class, encoded, 0)
	if len(r.recentSends) < maxRecentSends {
		r.recentSends = append(r.recentSends, recentSend{r.clock.GetMonotonic(), validator, func() { r.sendToRelay(message, encoded, choose) }})
	}
}

// chooseMember returns the first reachable member of site from position seed, other than skipped. It
// takes an avoided validator only if there is no other.
func (r *Router) chooseMember(site int, seed uint64, skipped int) int {
	members, fallback := r.epoch.GetSiteMembers(site), noValidator
	for offset := range members {
		validator := members[(seed+uint64(offset))%uint64(len(members))]
		switch {
		case validator == skipped || validator != r.self && !r.connected[r.epoch.Validators[validator].Name]:
		case !r.avoided.Has(validator):
			return validator
		case fallback == noValidator:
			fallback = validator
		}
	}
	return fallback
}

// SendToSite sends a consensus message to the other validators of the local site.
func (r *Router) SendToSite(message wire.Message) {
	r.sendToEach(r.epoch.GetSiteMembers(r.site), wire.EncodeMessage(message))
}

// SendToAll sends a consensus message directly to every validator.
func (r *Router) SendToAll(message wire.Message) {
	encoded := wire.EncodeMessage(message)
	for site := range r.epoch.Sites {
		r.sendToEach(r.epoch.GetSiteMembers(site), encoded)
	}
}

func (r *Router) sendToEach(validators []int, encoded []byte) {
	for _, validator := range validators {
		if name := r.epoch.Validators[validator].Name; r.connected[name] {
			r.outbox.Enqueue(name, ClassConsensus, encoded, 0)
		}
	}
}

// Flush queues the bundles that are due, and returns when the next one is.
func (r *Router) Flush() time.Duration {
	now := r.clock.GetMonotonic()
	expired := 0
	for expired < len(r.recentSends) && r.recentSends[expired].sentAt+resendWindow < now {
		expired++
	}
	r.recentSends = slices.Delete(r.recentSends, 0, expired)
	next := r.flushVotes(now)
	if len(r.batches.collected) > 0 && r.batches.deadline > now {
		return min(next, r.batches.deadline)
	}
	r.flushBatches()
	return next
}
