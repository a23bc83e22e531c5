// Package relay spreads batches, proposals and votes with few packets and few bytes on the links
// between sites. Content crosses into each site on two paths, and relays there pass it on.
//
// Relays are an optimization: any validator relays what it is asked to within a budget per peer, once its replica has
// verified it, and validators may disagree on who relays. The replica's retransmission covers their failures.
package relay

import (
	"maps"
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
	name   string

	epoch *chain.Epoch
	self  int // noValidator if the firm is not in epoch.
	site  int
	// Links holds the measured round trips between the sites of the current epoch.
	Links   *Links
	budgets map[string]*peerBudgets // They outlast connections.
	height  uint64

	connected map[string]bool
	// isConnected repeats connected by index in epoch.
	isConnected []bool
	// A suspected validator seems to have failed, and an avoided one is alive but a poor relay.
	suspected, avoided chain.Bitmap
	recentSends        []recentSend
	recentRoutes       []recentRoute

	batches          batchState
	votes            voteState
	redundancy       redundancy
	direct           directSending
	proposalRequests map[proposalRequest]int
	// CrossSiteBatchBytes counts the batch bytes sent to other sites.
	CrossSiteBatchBytes uint64
}

// NewRouter returns the router of the firm with name. Call SetView before any other method.
func NewRouter(name string, clock Clock, outbox *Outbox) *Router {
	return &Router{
		clock: clock, outbox: outbox, name: name, connected: map[string]bool{}, budgets: map[string]*peerBudgets{},
		proposalRequests: map[proposalRequest]int{},
	}
}

// SetView gives the last decided height, the epoch of the next, and the validators not to use as relays.
func (r *Router) SetView(height uint64, epoch *chain.Epoch, avoided chain.Bitmap) {
	hasChanged := !slices.Equal(r.avoided, avoided)
	r.height, r.avoided = height, avoided
	r.reportLateVoters(height)
	r.votes.prune(height)
	maps.DeleteFunc(r.proposalRequests, func(p proposalRequest, _ int) bool { return p.ballot.Height <= height })
	if r.epoch != epoch {
		r.setEpoch(epoch)
	} else if hasChanged {
		r.resendToNewRelays()
	}
}

func (r *Router) setEpoch(epoch *chain.Epoch) {
	previous := r.epoch
	r.epoch, r.self, r.site = epoch, noValidator, 0
	// These hold indexes of the previous epoch.
	r.recentSends, r.recentRoutes, r.batches.urgent, r.suspected = nil, nil, nil, nil
	if self, isMember := epoch.FindValidator(r.name); isMember {
		r.self, r.site = self, epoch.GetSiteIndex(self)
	}
	r.isConnected = make([]bool, len(epoch.Validators))
	for index, validator := range epoch.Validators {
		r.isConnected[index] = r.connected[validator.Name]
	}
	if previous == nil || !slices.Equal(previous.Sites, epoch.Sites) || r.Links.site != r.site {
		r.Links = newLinks(r.site, len(epoch.Sites))
	}
}

// SetConnected records a peer's state, and sends again what a lost peer may not have passed on.
func (r *Router) SetConnected(peer string, isConnected bool) {
	r.connected[peer] = isConnected
	r.recordChange()
	if validator, isMember := r.epoch.FindValidator(peer); isMember {
		r.isConnected[validator] = isConnected
		r.resendToNewRelays()
	}
}

// SetSuspected names the validators that seem to have failed, and sends again what they may not have passed on.
func (r *Router) SetSuspected(suspected chain.Bitmap) {
	if !slices.Equal(r.suspected, suspected) {
		r.suspected = suspected
		r.recordChange()
		r.resendToNewRelays()
	}
}

// SetRoundTrip records the round trip that the site source measures to the site target. If that link has
// become late or slow, it sends again, by another route, what may be lost on it.
func (r *Router) SetRoundTrip(source, target int, roundTrip time.Duration) {
	wasLate := r.Links.roundTrips[source][target] >= LateRoundTrip
	r.Links.roundTrips[source][target] = roundTrip
	if wasLate {
		r.recordChange()
	} else if roundTrip >= LateRoundTrip {
		r.resendOnDetours()
	}
}

// Handle performs the duty that message asks of this validator. The caller processes the content.
func (r *Router) Handle(peer string, message *wire.Relayed) {
	sender, isMember := r.epoch.FindValidator(peer)
	if isMember && r.self != noValidator && r.isRequestValid(sender, message) && !r.isReplay(sender, message) &&
		r.takeBudget(peer, message.Content) {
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
		if r.countProposalRequest(content, noValidator) == 1 {
			r.SendToSite(content)
		}
	}
}

// SendProposal sends this validator's proposal to everyone, behind the batches that it holds back.
func (r *Router) SendProposal(proposal *wire.Proposal) {
	r.flushBatches()
	// The next block cannot be built before this one is executed, so its proposer gets a direct copy.
	r.sendToEach(slices.DeleteFunc(slices.Clone(r.batches.urgent), func(validator int) bool {
		return r.epoch.GetSiteIndex(validator) == r.site
	}), wire.EncodeMessage(proposal))
	r.sendToOtherSites(wire.Relayed{Content: proposal}, r.listPaths()...)
	r.SendToSite(proposal)
	if r.IsSendingDirectly() {
		r.sendDirectly(proposal, ClassConsensus, 0)
	}
}

func (r *Router) sendToOtherSites(message wire.Relayed, paths ...uint8) {
	for _, path := range paths {
		routed := message
		routed.Hop, routed.Path, routed.OriginSite = wire.HopCross, path, uint8(r.site)
		routed.Route = r.buildRoute(&routed)
		r.forwardMessage(&routed)
		r.rememberRoute(routed)
	}
}

func (r *Router) buildRoute(message *wire.Relayed) []byte {
	// If the adopting site finds all its links slow too, the machines are overloaded or there is no better way.
	isLastResort := message.IsAdopted && r.Links.findAdoptingSite() >= 0
	if message.Path != pathFastest {
		return r.Links.buildRoute(directTransitPenalty, isLastResort && message.Path == pathStriped)
	}
	_, isData := message.Content.(*wire.Batches)
	return r.Links.buildRoute(fastestTransitPenalty, !isData || isLastResort)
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
		if message.Path > pathStriped {
			return r.chooseFurtherRelay(site, r.getDistributorSeed(site, int(message.OriginSite)), message.Path, noValidator)
		}
		if message.Path != pathFastest {
			return r.chooseMember(site, uint64(message.Sequence), noValidator)
		}
	}
	// The distributor holds the origin site's latest batches, which then share the proposal's packet.
	return r.chooseDistributor(site, int(message.OriginSite))
}

// chooseMember returns the first connected member of site from the offset seed, other than skipped. It
// takes an avoided validator only if there is no better one, and a suspected one only if there is no other.
func (r *Router) chooseMember(site int, seed uint64, skipped int) int {
	return r.chooseMemberAvoiding(site, seed, skipped, r.avoided)
}

func (r *Router) chooseMemberAvoiding(site int, seed uint64, skipped int, avoided chain.Bitmap) int {
	members, fallback := r.epoch.GetSiteMembers(site), noValidator
	for offset := range members {
		validator := members[(seed+uint64(offset))%uint64(len(members))]
		switch {
		case validator == skipped || validator != r.self && !r.isConnected[validator]:
		case !r.suspected.Has(validator) && !avoided.Has(validator):
			return validator
		case fallback == noValidator || r.suspected.Has(fallback) && !r.suspected.Has(validator):
			fallback = validator
		}
	}
	return fallback
}

func (r *Router) isPreferred(validator int) bool {
	return (validator == r.self || r.isConnected[validator]) && !r.suspected.Has(validator) && !r.avoided.Has(validator)
}

// IsRemote reports whether peer is a validator of another site.
func (r *Router) IsRemote(peer string) bool {
	validator, isMember := r.epoch.FindValidator(peer)
	return isMember && r.epoch.GetSiteIndex(validator) != r.site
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
		if r.isConnected[validator] {
			r.outbox.Enqueue(r.epoch.Validators[validator].Name, ClassConsensus, encoded, 0)
		}
	}
}

// Flush queues the bundles that are due, and returns when the next one is.
func (r *Router) Flush() time.Duration {
	now := r.clock.GetMonotonic()
	r.forgetOldSends(now)
	next := r.flushVotes(now)
	if len(r.batches.collected) > 0 && r.batches.deadline > now {
		return min(next, r.batches.deadline)
	}
	r.flushBatches()
	return next
}
