package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// retransmitInterval separates the retransmissions of a height that stays undecided.
	retransmitInterval = 700 * time.Millisecond
	// askedPeerCount peers are asked for what is missing, since a faulty one leaves a request unanswered.
	askedPeerCount = 3
)

type stallState struct {
	nextAt time.Duration
	count  int
	// repeatCount counts the retransmissions in repeatRound. A new round shows that votes have arrived.
	repeatCount int
	repeatRound int32
	// votedAt is when this validator's last vote at the height first left.
	votedAt time.Duration
	// overtakenAt is when the height was first known to have a certificate that the relays have not delivered.
	overtakenAt             monotonic.Optional
	hasRequestedCertificate bool
	// gapAt is when another validator was first known to hold the missing proposal.
	gapAt           monotonic.Optional
	hasRequestedGap bool
	// hasRequestedFar means that this validator has asked across a needed link, for its whole site.
	hasRequestedFar bool
}

// retransmitter supplies the reliable gossip that the paper assumes.
type retransmitter struct {
	env      *component.Environment
	peers    *peers.Table
	selector *proposers.Selector
	// certificates holds those of the last decidedCandidateCount heights.
	certificates []*chain.Certificate
	// siteDeliveredAt is when a validator of the local site last delivered aggregated votes.
	siteDeliveredAt time.Duration
	// isSiteSilent lasts from recordRemoteQuorum until the next such delivery, and so does the direct exchange.
	isSiteSilent bool
	// neededSince is set while a link is needed. onsetRepairCount of onsetRepairDelays have passed since.
	neededSince      monotonic.Optional
	onsetRepairCount int
}

func (r *retransmitter) recordSiteDelivery(now time.Duration) {
	r.siteDeliveredAt = now
	r.isSiteSilent = false
}

// recordRemoteQuorum follows a new quorum of state that another site has sent on request. If the local relays have
// delivered nothing during the stall, they drop what this validator needs, and every further height would stall too.
func (r *retransmitter) recordRemoteQuorum(view component.View, heights window, state *heightState) {
	hasRequested := state.stall.count > 0 || state.stall.hasRequestedCertificate
	hasNeighbors := len(view.Epoch.GetSiteMembers(r.peers.Mesh.GetSite())) > 1
	if r.isSiteSilent || r.peers.Mesh.GetNeededRoundTrip() > 0 || !hasRequested || !hasNeighbors ||
		r.siteDeliveredAt >= state.dueAt.GetOr(0) {
		return
	}
	r.isSiteSilent = true
	for _, other := range heights {
		r.requestMessages(other)
	}
}

// sendCertificates lets a peer that is stalled at height decide it and the next ones without a download.
func (r *retransmitter) sendCertificates(now time.Duration, peer *peers.Peer, height uint64) {
	index := slices.IndexFunc(r.certificates, func(kept *chain.Certificate) bool { return kept.Height == height })
	if index < 0 || !peer.TryServe(now, peers.RequestCostBytes) {
		return
	}
	count := int(r.env.PipelineDepth)
	if r.peers.Mesh.IsAcrossNeededLink(peer) {
		count = 1 // Its site asks for each height.
	}
	for _, certificate := range r.certificates[index:min(index+count, len(r.certificates))] {
		r.env.Outbox.Send(peer.Name, component.ClassConsensus, &wire.Votes{Certificate: certificate})
	}
}

// retransmitIfStalled acts while the active height is overdue. The validator asks a few peers for what it
// lacks, and repeats its own latest votes: first straight to every site's relays, which spares the collectors
// and transit validators that may have lost them, and then directly to everyone.
func (r *retransmitter) retransmitIfStalled(view component.View, heights window) (turn component.Turn) {
	r.requestSkippedProposals(view, heights)
	r.repairOnset(view, heights)
	turn.AreVotesLost = r.isSiteSilent
	state := heights.getActive()
	if !state.dueAt.IsSet() {
		return turn
	}
	// The signers of a higher height's certificate have precommitted this one.
	hasCertificate := func(other *heightState) bool { return other.machine.GetCommitCertificate() != nil }
	isDecided := r.peers.GetNetworkHeight() >= state.height || slices.ContainsFunc(heights[1:], hasCertificate)
	isRepairable := !r.peers.IsFarBehind(view) && len(r.peers.ListPeers()) > 0
	if isDecided && isRepairable && !hasCertificate(state) && !state.stall.hasRequestedCertificate &&
		r.env.HasReached(view.Now, state.stall.overtakenAt.SetIfAbsent(view.Now)+r.peers.GetMargin()) {
		state.stall.hasRequestedCertificate = true
		r.requestMessages(state)
	}
	if state.stall.count == 0 {
		state.stall.nextAt = r.computeFirstDeadline(view, state)
	}
	if !r.env.HasReached(view.Now, state.stall.nextAt) {
		return turn
	}
	// Copies for everyone are costly, and gain nothing while the answers to a vote are on their way over slow links.
	slowRoundTrip := max(r.peers.Mesh.GetQuorumRoundTrip(), r.peers.Mesh.GetNeededRoundTrip())
	roundTrip := min(max(r.peers.GetNetworkRoundTrip(), 3*slowRoundTrip/2), 3*retransmitInterval)
	if state.stall.count > 0 && !r.env.HasReached(view.Now, state.stall.votedAt+roundTrip+r.getMargin()) {
		return turn
	}
	state.stall.count++
	if round := state.machine.GetRound(); round != state.stall.repeatRound {
		state.stall.repeatRound = round
		state.stall.repeatCount = 0
	}
	state.stall.repeatCount++
	interval := retransmitInterval * time.Duration(min(state.stall.repeatCount/2, 3))
	state.stall.nextAt = view.Now + max(roundTrip+r.getMargin(), interval)
	r.env.WakeAt(state.stall.nextAt)
	if !isRepairable {
		return turn
	}
	r.env.Emit(event.Retransmitted{Height: state.height})
	r.requestMessages(state)
	r.requestAcrossNeededLinks(view, heights)
	switch {
	case isDecided && (hasCertificate(state) || state.stall.count == 1):
		return turn // The others need no vote, unless nearly all who claim that are faulty.
	case state.stall.repeatCount == 1:
		repeatVotes(heights, func(vote chain.Vote) { turn.RepeatedVotes = append(turn.RepeatedVotes, vote) })
	case state.stall.repeatCount == 2:
		turn.AreVotesLost = turn.AreVotesLost || r.areVotesLost(view, state)
		repeatVotes(heights, r.sendToAll)
	default:
		repeatVotes(heights[:1], r.sendToAll) // In a long stall the higher heights would only fill slow links.
	}
	if state.sentAbstention != nil {
		r.peers.Mesh.SendToAll(state.sentAbstention)
	}
	if selection := state.turn.selection; selection != nil && state.getProposal() == nil {
		r.selector.RepeatRequests(view, selection)
	}
	r.sendLock(state)
	return turn
}

// getMargin returns how much longer than its propagation a step may take before that is a stall.
func (r *retransmitter) getMargin() time.Duration {
	return 2*r.peers.GetMargin() + r.env.GetLateness()
}

// areVotesLost tells a stall that relays have caused from one that a faulty proposer, a partition or a backlog has.
func (r *retransmitter) areVotesLost(view component.View, state *heightState) bool {
	c, step := state.findLikelyWinner(), state.machine.GetStep()
	return state.machine.GetRound() == 0 && step != chain.StepPropose && !state.machine.HasAnyQuorum(0, step) &&
		c != nil && view.Now > c.executedAt.GetOr(view.Now)+2*r.peers.GetNetworkRoundTrip() && !view.IsFull &&
		r.peers.HasResponsiveQuorum(view) && r.peers.Mesh.GetNeededRoundTrip() == 0
}

// requestSkippedProposals asks, once, for a proposal that its child or its prevotes have overtaken by more than routes
// differ. Their signers have it.
func (r *retransmitter) requestSkippedProposals(view component.View, heights window) {
	for _, state := range heights {
		r.requestOverdueProposal(state)
		if state.stall.hasRequestedGap || state.getProposal() != nil {
			continue
		}
		holders := r.listProposalHolders(heights, state)
		if len(holders) == 0 {
			continue
		}
		gapAt := state.stall.gapAt.SetIfAbsent(view.Now)
		margin := r.peers.GetMargin() + r.peers.Mesh.GetNeededRoundTrip()/2
		state.stall.hasRequestedGap = r.env.HasReached(view.Now, gapAt+margin)
		if state.stall.hasRequestedGap {
			request := &wire.Stalled{Height: state.height, Round: state.machine.GetRound()}
			holders = append(holders, state.drawPeers(r.peers, 0)...)
			holders = append(holders, r.chooseNeighbor(state.height))
			r.sendNearRequest(request, holders)
			if r.isRequester(view, state, 0) {
				r.sendFarRequest(state, request, 0)
			}
		}
	}
}

// requestOverdueProposal asks a few validators of the local site for a proposal that this one has stopped waiting for.
// If part of the network has it, neither the block nor a skip gets a quorum.
func (r *retransmitter) requestOverdueProposal(state *heightState) {
	if t := &state.turn; t.skipCount > t.requestedSkipCount && state.getProposal() == nil {
		t.requestedSkipCount = t.skipCount
		var holders []*peers.Peer
		for offset := range uint64(askedPeerCount) {
			holders = append(holders, r.chooseNeighbor(state.drawPeerSeed(offset)))
		}
		if t.skipCount > 1 { // No substitute has proposed either, so perhaps only this site lacks the proposal.
			holders = append(holders, state.drawPeers(r.peers, t.skipCount)...)
		}
		r.sendNearRequest(&wire.Stalled{Height: state.height, Round: t.round}, holders)
	}
}

// listProposalHolders returns the proposer of the next height, and a few of the validators that have prevoted a block.
func (r *retransmitter) listProposalHolders(heights window, state *heightState) (holders []*peers.Peer) {
	if child := heights.findHeight(state.height + 1); child != nil && child.getProposal() != nil {
		holders = append(holders, r.peers.FindPeer(child.getName(child.getProposal().Validator)))
	}
	round := state.machine.GetRound()
	if state.machine.GetVoters(round, chain.StepPrevote).CountIndexes() == 0 {
		return holders
	}
	for _, group := range state.machine.ListGroups(round, chain.StepPrevote) {
		stride, index := 1+len(group.Signatures)/(2*askedPeerCount), 0
		for validator := range group.Signers.IterateIndexes() {
			if index++; !group.BlockHash.IsZero() && index%stride == 0 {
				holders = append(holders, r.peers.FindPeer(state.getName(validator)))
			}
		}
	}
	return holders
}

// chooseNeighbor returns a peer of the local site, or nil. With a height as seed it is that height's first vote relay.
func (r *retransmitter) chooseNeighbor(seed uint64) *peers.Peer {
	return r.peers.Mesh.FindMember(r.peers.Mesh.ChoosePreferred(r.peers.Mesh.GetSite(), seed))
}

// computeFirstDeadline returns when state should have been decided. That takes three message delays from the
// proposal, and one from the parent's decision.
func (r *retransmitter) computeFirstDeadline(view component.View, state *heightState) time.Duration {
	roundTrip, startAt := r.peers.GetNetworkRoundTrip(), state.dueAt.GetOr(view.Now)
	if c := state.findLikelyWinner(); c != nil {
		startAt = c.executedAt.GetOr(startAt)
	}
	progressDelay := max(roundTrip/2, min(r.peers.Mesh.GetNeededRoundTrip(), retransmitInterval*3/2))
	return max(startAt+3*roundTrip/2, view.ProgressAt+progressDelay) + r.getMargin()
}

func repeatVotes(heights window, send func(chain.Vote)) {
	for _, state := range heights {
		for _, vote := range state.sentVotes[chain.StepPrevote:] {
			if vote != nil {
				send(*vote)
			}
		}
	}
}

func (r *retransmitter) sendToAll(vote chain.Vote) {
	r.peers.Mesh.SendToNear(wire.NewSingleVote(vote))
}

// sendLock sends the lock to the proposers of the current and the next round.
func (r *retransmitter) sendLock(state *heightState) {
	if lock := state.machine.GetLock(); lock != nil && state.isSigning {
		for _, proposer := range []int{state.getProposer(), state.schedule.GetProposer(state.machine.GetRound() + 1)} {
			p := r.peers.FindPeer(state.getName(proposer))
			if p != nil && (state.machine.GetRound() >= consensus.FilteredRoundCount || !r.peers.Mesh.IsAcrossNeededLink(p)) {
				r.env.Outbox.Send(p.Name, component.ClassConsensus, &wire.Votes{Certificate: lock})
			}
		}
	}
}

func (r *retransmitter) requestMessages(state *heightState) {
	request := state.buildStalledRequest()
	neighbor := r.chooseNeighbor(state.drawPeerSeed(uint64(state.stall.count)))
	targets := append(state.drawPeers(r.peers, state.stall.count), neighbor)
	if !request.HasProposal {
		targets = append(targets, r.peers.FindPeer(state.getName(state.getProposer())))
	}
	if r.peers.Mesh.GetNeededRoundTrip() > 0 { // That member has asked across the link.
		targets = append(targets, r.chooseNeighbor(getRequesterSeed(state, state.stall.count-2)))
	}
	r.sendNearRequest(request, targets)
}

func (s *heightState) buildStalledRequest() *wire.Stalled {
	return &wire.Stalled{Height: s.height, Round: s.machine.GetRound(), HasProposal: s.getProposal() != nil}
}

func (r *retransmitter) answerStalled(view component.View, heights window, sender *peers.Peer, request *wire.Stalled) {
	state := heights.findHeight(request.Height)
	if state == nil {
		r.peers.SendProbe(view, sender.Name) // The frame's height starts the peer's catch-up.
		r.sendCertificates(view.Now, sender, request.Height)
		return
	}
	if !sender.TryServe(view.Now, peers.RequestCostBytes) {
		return
	}
	for _, group := range state.machine.ListRetransmission(request.Round) {
		r.env.Outbox.Send(sender.Name, component.ClassConsensus, &wire.Votes{Certificate: group})
	}
	proposal := state.getProposal()
	if proposal == nil || request.Round > proposal.Round || request.Round == proposal.Round && request.HasProposal {
		return
	}
	r.env.Outbox.Send(sender.Name, component.ClassConsensus, state.findProposal(proposal.Vote))
}
