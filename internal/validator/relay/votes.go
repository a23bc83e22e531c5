package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// voteBundleDelay is how long a relay waits for the rest of its site's votes.
	voteBundleDelay = 6 * time.Millisecond
	// lastVotesDelay is how long three quarters of a site's votes wait for the rest, which usually saves a bundle.
	lastVotesDelay = 2 * time.Millisecond
	// repeatedQuorumDelay is how long a quorum that another path has delivered waits for other frames to the members of
	// the site. They still get it, since that path's relay may have left some out.
	repeatedQuorumDelay = 20 * time.Millisecond
	// maxAggregations bounds the state that votes for arbitrary heights and rounds can create.
	maxAggregations = 128
	// aggregationHeightRange is how far above the last decided height a validator relays votes.
	aggregationHeightRange = 2 * chain.MaxPipelineDepth
)

// voteAggregation is this validator's work as its site's relay for one step of one round, on one path.
type voteAggregation struct {
	height uint64
	round  int32
	step   chain.Step
	path   uint8

	localVoters chain.Bitmap
	unsent      []chain.Vote
	deadline    time.Duration

	voters         chain.Bitmap // From all sites; not verified.
	deliveredCount int
	isDelivered    bool
	reportedCount  int // The voters at height that the local site has been told of.
}

// sendVote sends this validator's vote to its site's relays.
func (r *Router) sendVote(vote chain.Vote) {
	votes := wire.NewSingleVote(vote)
	for _, path := range r.paths {
		r.sendToLocalRelay(wire.HopCollect, path, votes)
	}
	r.sendDirectCopies(votes)
}

// repeatVote sends this validator's vote to the relays of every site, without a collector.
func (r *Router) repeatVote(vote chain.Vote) {
	for _, path := range r.paths {
		r.sendToRelays(wire.NewSingleVote(vote), path, false)
	}
}

func (r *Router) sendToRelays(votes *wire.Votes, path uint8, isFirstCopy bool) {
	r.sendOnPath(votes, path, isFirstCopy)
	r.sendToLocalRelay(wire.HopDistribute, path, votes)
}

func (r *Router) handleVotes(message *wire.Relayed, votes *wire.Votes) {
	if message.Hop == wire.HopCross {
		r.sendToLocalRelay(wire.HopDistribute, message.Path, votes)
		return
	}
	a := r.findAggregation(votes.Ballot, message.Path)
	if a == nil {
		return
	}
	for validator := range votes.Signers.IterateIndexes() {
		a.voters.Set(validator)
	}
	if message.Hop != wire.HopCollect || len(votes.Signatures) != 1 {
		return
	}
	vote := votes.ListVotes()[0]
	if a.localVoters.Has(vote.Validator) {
		return
	}
	if len(a.unsent) == 0 {
		a.deadline = r.env.Clock.GetMonotonic() + voteBundleDelay
	}
	a.localVoters.Set(vote.Validator)
	a.unsent = append(a.unsent, vote)
	members := r.epoch.GetSiteMembers(r.site)
	isAwaited := func(member int) bool { return !a.localVoters.Has(member) && r.mesh.IsPreferred(member) }
	// A quorum rarely needs all votes of the farthest site in it, so some leave early on the fastest path. Counts, unlike
	// a shorter delay, bound the packets on a loaded machine.
	switch voteCount := a.localVoters.CountIndexes(); {
	case !slices.ContainsFunc(members, isAwaited) || a.path == pathFastest && voteCount == (len(members)+5)/6:
		a.deadline = 0
	case a.path == pathFastest && voteCount == len(members)*3/4:
		a.deadline = min(a.deadline, r.env.Clock.GetMonotonic()+lastVotesDelay)
	}
}

// sendToLocalRelay gives votes to the local site's relay, which may be this validator. Other sites may disagree on who
// that is, and a quorum forms only if all votes of a path meet at one validator.
func (r *Router) sendToLocalRelay(hop wire.Hop, path uint8, votes *wire.Votes) {
	r.sendToRelay(recentSend{
		request: &wire.Relayed{Hop: hop, Path: path, Content: votes},
		choose:  func() int { return r.chooseRelay(r.site, votes.Height, path) },
	})
}

func (r *Router) findAggregation(ballot chain.Ballot, path uint8) *voteAggregation {
	isMatch := func(a *voteAggregation) bool {
		return a.height == ballot.Height && a.round == ballot.Round && a.step == ballot.Step && a.path == path
	}
	if index := slices.IndexFunc(r.aggregations, isMatch); index >= 0 {
		return r.aggregations[index]
	}
	if ballot.Height < r.height || ballot.Height > r.height+aggregationHeightRange {
		return nil
	}
	a := &voteAggregation{height: ballot.Height, round: ballot.Round, step: ballot.Step, path: path}
	if index := slices.IndexFunc(r.evictedDeliveries, isMatch); index >= 0 {
		a = r.evictedDeliveries[index]
		r.evictedDeliveries = slices.Delete(r.evictedDeliveries, index, index+1)
	}
	r.aggregations = append(r.aggregations, a)
	if len(r.aggregations) > maxAggregations {
		// Drop the aggregation with the fewest voters from this site: a faulty validator's has at most its own.
		evicted := slices.MinFunc(r.aggregations[:maxAggregations], func(a, b *voteAggregation) int {
			return cmp.Or(a.localVoters.CountIndexes()-b.localVoters.CountIndexes(), int(b.round-a.round))
		})
		r.aggregations = slices.DeleteFunc(r.aggregations, func(other *voteAggregation) bool { return other == evicted })
		if evicted.deliveredCount > 0 {
			r.evictedDeliveries = append(r.evictedDeliveries, evicted)
		}
	}
	return a
}

func (r *Router) flushVotes(now time.Duration) {
	for _, a := range r.aggregations {
		if len(a.unsent) == 0 || !r.env.HasReached(now, a.deadline) {
			continue
		}
		for _, group := range groupVotes(a.unsent) {
			r.sendToRelays(&wire.Votes{Certificate: group}, a.path, true)
		}
		a.unsent = nil
	}
}

func groupVotes(votes []chain.Vote) (groups []*chain.Certificate) {
	slices.SortFunc(votes, func(a, b chain.Vote) int { return a.Validator - b.Validator })
	for _, vote := range votes {
		index := slices.IndexFunc(groups, func(group *chain.Certificate) bool { return group.Ballot == vote.Ballot })
		if index < 0 {
			index = len(groups)
			groups = append(groups, &chain.Certificate{Ballot: vote.Ballot})
		}
		groups[index].Signers.Set(vote.Validator)
		groups[index].Signatures = append(groups[index].Signatures, vote.Signature)
	}
	return groups
}

// DeliverQuorums sends the local site each quorum for which this validator is a relay. If the votes are split, it sends
// all of them, and again as more arrive. findTally returns nil for a height that is not in flight.
func (r *Router) DeliverQuorums(findTally func(height uint64) *consensus.Machine) {
	for _, a := range r.aggregations {
		if a.isDelivered {
			continue
		}
		tally := findTally(a.height)
		if tally == nil || !tally.HasAnyQuorum(a.round, a.step) {
			continue
		}
		a.isDelivered = tally.GetQuorum(a.round, a.step) != nil
		groups, voteCount := tally.ListGroups(a.round, a.step), 0
		for _, group := range groups {
			voteCount += len(group.Signatures)
		}
		if !a.isDelivered && voteCount == a.deliveredCount {
			continue
		}
		a.deliveredCount = voteCount
		var deadline time.Duration
		if stake, _ := r.epoch.SumStake(a.voters); a.isDelivered && !r.epoch.IsQuorum(stake) {
			deadline = r.env.Clock.GetMonotonic() + repeatedQuorumDelay
		}
		for _, group := range groups {
			r.mesh.SendToSiteBy(&wire.Votes{Certificate: group}, deadline)
		}
		r.reportVoters(a)
	}
}

func (r *Router) reportVoters(a *voteAggregation) {
	if voters := r.ListVoters(a.height); voters.CountIndexes() > a.reportedCount {
		a.reportedCount = voters.CountIndexes()
		deadline := r.env.Clock.GetMonotonic() + repeatedQuorumDelay
		r.mesh.SendToSiteBy(&wire.Voters{Height: a.height, Validators: voters}, deadline)
	}
}

// reportLateVoters tells the local site of the votes that arrived after their height was decided. A far
// site that no quorum needs would otherwise count as absent.
func (r *Router) reportLateVoters() {
	for _, a := range r.aggregations {
		if a.height < r.height && a.isDelivered && a.step == chain.StepPrecommit && a.path == pathFastest {
			r.reportVoters(a)
		}
	}
}

// ListVoters returns the validators whose votes at height this validator has seen as a relay.
func (r *Router) ListVoters(height uint64) (voters chain.Bitmap) {
	for _, a := range r.aggregations {
		if a.height == height {
			for validator := range a.voters.IterateIndexes() {
				voters.Set(validator)
			}
		}
	}
	return voters
}
