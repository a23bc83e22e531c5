// Package relay broadcasts batches, proposals and votes with few frames, and few bytes on the links between sites.
// Content crosses into each site on a fixed number of paths, and relays there pass it on.
//
// Relays are an optimization. A validator passes on only what it has verified, and validators may disagree on who
// relays. Fetches, pulls and retransmission cover a relay that fails or drops what it is given.
package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The paths. Their numbers are part of the peer protocol.
const (
	// pathFastest follows the shortest routes.
	pathFastest = iota
	// pathDirect avoids transit sites unless a link is slow, so one failing site rarely delays both copies.
	pathDirect
	// pathStriped and pathBackup replace those two for a large batch or bundle.
	pathStriped
	// pathQuarter and pathThreeQuarters are the further paths of votes and proposals. Their relays are that far around
	// the site from pathFastest's.
	pathQuarter
	pathBackup
	pathThreeQuarters
)

var stripedPaths = [...]uint8{pathFastest: pathStriped, pathDirect: pathBackup}

// isSecondPath reports whether batches on path go to backups.
func isSecondPath(path uint8) bool { return path == pathDirect || path == pathBackup }

var consensusPaths = [...]uint8{pathFastest, pathDirect, pathQuarter, pathThreeQuarters}

// defaultPathCount is the number of paths of votes and proposals. See journal/decisions/consensus/data-path.md.
const defaultPathCount = 3

// Options trade CPU and traffic against latency. Zero selects the default.
type Options struct {
	// VotePathCount is the number of paths of this validator's votes and proposals.
	VotePathCount int
	// BatchPathCount is that of its batches. With one, backups get no copy, and pulls and fetches repair every loss.
	BatchPathCount int
	// BundleInterval is one collector's turn. It then sends the site's batches to the other sites.
	BundleInterval time.Duration
}

// Router is one validator's part in dissemination. The driver passes it what the other components return for everyone.
type Router struct {
	topology
	env *component.Environment
	// paths are those of this validator's votes and proposals.
	paths          []uint8
	batchPathCount int
	bundleInterval time.Duration

	// revision is that of mesh at the last Advance.
	revision uint64
	// upcomingProposers get batches without delay.
	upcomingProposers []int

	requests  requestFilter
	collector collectorState
	carrier   carrierState
	backup    backupState
	direct    directExchange
	// aggregations is this validator's work as a relay of votes.
	aggregations []*voteAggregation
	// evictedDeliveries holds the evicted aggregations that had delivered a quorum, so that none delivers it again.
	evictedDeliveries []*voteAggregation
	// recentSends holds the requests of the last resendWindow, oldest first.
	recentSends  []recentSend
	resendBudget component.Budget
	encoder      requestEncoder
}

// NewRouter returns a router. Call SetTip before any other method.
func NewRouter(env *component.Environment, mesh *peers.Mesh, options Options) *Router {
	r := &Router{
		topology: topology{mesh: mesh}, env: env,
		paths:          consensusPaths[:cmp.Or(options.VotePathCount, defaultPathCount)],
		batchPathCount: cmp.Or(options.BatchPathCount, len(stripedPaths)),
		bundleInterval: cmp.Or(options.BundleInterval, defaultBundleInterval),
		carrier:        carrierState{signerBudgets: map[string]component.Budget{}},
		direct:         directExchange{endTimes: map[string]time.Duration{}},
	}
	r.requests = requestFilter{&r.topology, env.Clock, map[string]*peerBudgets{}, map[proposalRequest]int{}}
	return r
}

// SetTip follows each peers.Table.UpdateRelays.
func (r *Router) SetTip(view component.View) {
	if r.epoch != view.Epoch {
		r.epoch = view.Epoch
		r.self = view.Self
		r.site = r.mesh.GetSite()
		// These hold indexes of the previous epoch.
		r.recentSends = nil
		r.backup.requests = nil
		r.backup.isFirstChecked = false
		r.upcomingProposers = nil
	}
	r.height = view.Height
	r.reportLateVoters()
	r.aggregations = slices.DeleteFunc(r.aggregations, func(a *voteAggregation) bool {
		return a.height < r.height && len(a.unsent) == 0
	})
	r.evictedDeliveries = slices.DeleteFunc(r.evictedDeliveries, func(a *voteAggregation) bool {
		return a.height < r.height
	})
	maps.DeleteFunc(r.requests.proposalCounts, func(p proposalRequest, _ int) bool { return p.ballot.Height <= r.height })
	maps.DeleteFunc(r.direct.endTimes, func(_ string, endTime time.Duration) bool { return endTime <= view.Now })
}

// Advance sends the bundles that are due, and again what a failed relay may not have passed on.
func (r *Router) Advance(now time.Duration) {
	for len(r.recentSends) > 0 && r.recentSends[0].sentAt+resendWindow < now {
		r.recentSends[0] = recentSend{}
		r.recentSends = r.recentSends[1:]
	}
	if r.revision != r.mesh.GetRevision() {
		r.revision = r.mesh.GetRevision()
		r.resendToNewRelays()
	}
	r.flushVotes(now)
	r.carryOverdueBatches(now)
	r.flushBundles(now)
}

// HandleTurn acts on the pipeline's results.
func (r *Router) HandleTurn(turn component.Turn) {
	for _, vote := range turn.RepeatedVotes {
		r.repeatVote(vote)
	}
	if turn.AreVotesLost {
		r.startDirectExchange()
	}
	if turn.UpcomingProposers != nil {
		r.upcomingProposers = turn.UpcomingProposers
	}
	for _, validator := range turn.UpcomingProposers {
		r.env.Outbox.Expedite(r.getName(validator))
	}
}

// HandleRequest relays the verified votes or proposal of request, as peer asks.
func (r *Router) HandleRequest(peer string, request *wire.Relayed) {
	if r.requests.admitRequest(peer, request) {
		r.performRequest(request)
	}
}

func (r *Router) performRequest(request *wire.Relayed) {
	if request.Hop == wire.HopCross {
		r.forwardRequest(request)
	}
	switch content := request.Content.(type) {
	case *wire.Votes:
		r.handleVotes(request, content)
	case *wire.Proposal:
		if r.requests.countProposalRequest(content, component.NoValidator) == 1 {
			r.mesh.SendToSite(content)
		}
	}
}

// SendOwnMessage sends this validator's vote or proposal to everyone.
func (r *Router) SendOwnMessage(message component.OwnMessage) {
	if message.Proposal != nil {
		r.sendProposal(message.Proposal)
	} else if !message.IsAbstention {
		r.sendVote(message.Vote)
	}
}

// sendProposal sends proposal behind the batches that this validator holds back.
func (r *Router) sendProposal(proposal *wire.Proposal) {
	r.flushBundles(component.Never)
	r.env.Outbox.ExpediteAll()
	// The next block cannot be built before this one is executed, so its proposer gets a direct copy.
	r.mesh.SendToMatching(proposal, func(index, _ int) bool {
		site := r.epoch.GetSiteIndex(index)
		return site == r.site || slices.Contains(r.upcomingProposers, index) && !r.mesh.IsLinkNeeded(site)
	})
	for _, path := range r.paths {
		r.sendOnPath(proposal, path, true)
	}
	r.sendDirectCopies(proposal)
}

// sendOnPath sends votes or a proposal to the other sites. With isFirstCopy, two of the paths cross needed links: a
// lost packet there would hold up all heights for seconds.
func (r *Router) sendOnPath(content wire.Message, path uint8, isFirstCopy bool) {
	route := r.adaptRoute(
		r.mesh.Links.BuildRoute(path == pathFastest, path == pathFastest), isFirstCopy && path <= pathDirect)
	if _, isProposal := content.(*wire.Proposal); isProposal && path == pathDirect {
		r.divertNeededLinks(route)
	}
	r.forwardRequest(&wire.Relayed{
		Hop: wire.HopCross, Path: path, OriginSite: uint8(r.site), Content: content,
		Route: route,
	})
}

// forwardRequest sends request to the sites that follow the local one in its route.
func (r *Router) forwardRequest(request *wire.Relayed) {
	for site, parent := range request.Route {
		if int(parent) == r.site {
			r.sendToRelay(recentSend{request: request, choose: func() int { return r.chooseEntry(site, request) }})
		}
	}
}
