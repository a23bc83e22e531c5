package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A needed link cannot carry a repeat from each validator to each other. In a stall, one member of each site asks
// across it for a height, and the others ask that member. The first attempt is by the height's vote relay, which holds
// the site's votes and delivers the quorum. Further attempts rotate over the members at both ends.

// When a link becomes needed, each end discards its backlog, and with it the votes and proposals in flight. The far end
// may do so later, so all heights are requested twice.
var onsetRepairDelays = [...]time.Duration{500 * time.Millisecond, 2500 * time.Millisecond}

// repairOnset asks for the heights in flight that may have lost messages at the onset.
func (r *retransmitter) repairOnset(view component.View, heights window) {
	if !r.peers.Mesh.HasNeededLinks() {
		r.neededSince.Clear()
		r.onsetRepairCount = 0
		return
	}
	since, attempt := r.neededSince.SetIfAbsent(view.Now), r.onsetRepairCount
	if attempt == len(onsetRepairDelays) || !r.env.HasReached(view.Now, since+onsetRepairDelays[attempt]) {
		return
	}
	r.onsetRepairCount++
	for _, state := range heights {
		hasVoted := state.sentVotes[chain.StepPrevote] != nil
		// The slow site may lack the others' prevotes for a block that it is still fetching.
		isAffected := r.peers.Mesh.IsOwnSiteNeeded() || hasVoted && state.stall.votedAt <= since+onsetRepairDelays[0]
		if isAffected && state.machine.GetCommitCertificate() == nil && r.isRequester(view, state, 0) {
			r.sendFarRequest(state, state.buildStalledRequest(), attempt)
		}
	}
}

// getRequesterSeed returns the seed of the member that asks for state in attempt, which counts from 0.
func getRequesterSeed(state *heightState, attempt int) uint64 {
	if attempt%2 == 1 {
		return state.height + uint64(attempt+1)/2
	}
	return state.height
}

func (r *retransmitter) isRequester(view component.View, state *heightState, attempt int) bool {
	return r.peers.Mesh.ChoosePreferred(r.peers.Mesh.GetSite(), getRequesterSeed(state, attempt)) == view.Self
}

// requestAcrossNeededLinks asks for each height in flight whose votes are overdue, if it is this validator's turn.
func (r *retransmitter) requestAcrossNeededLinks(view component.View, heights window) {
	roundTrip, attempt := min(r.peers.Mesh.GetNeededRoundTrip(), 2*retransmitInterval), heights.getActive().stall.count-1
	if roundTrip == 0 {
		return
	}
	for _, state := range heights {
		// Votes follow within one round trip of this validator's own. From outside the site, its fetch takes another.
		dueAt := state.stall.votedAt + roundTrip
		if !r.peers.Mesh.IsOwnSiteNeeded() {
			dueAt += 2 * roundTrip
		}
		hasVoted := state.sentVotes[chain.StepPrevote] != nil
		lacksProposal := state.getProposal() == nil && (state.isActive(view) || hasProposedChild(heights, state))
		isOverdue := hasVoted && view.Now >= dueAt || lacksProposal || attempt > 1 && state.isActive(view)
		if isOverdue && state.machine.GetCommitCertificate() == nil && r.isRequester(view, state, attempt) {
			r.sendFarRequest(state, state.buildStalledRequest(), attempt)
		}
	}
}

func hasProposedChild(heights window, state *heightState) bool {
	child := heights.findHeight(state.height + 1)
	return child != nil && child.getProposal() != nil
}

// sendFarRequest sends request to one validator across a needed link, if there is such a link.
func (r *retransmitter) sendFarRequest(state *heightState, request *wire.Stalled, attempt int) {
	mesh := r.peers.Mesh
	sites := mesh.ListNeededLinks()
	if len(sites) == 0 {
		return
	}
	site := sites[(state.height+uint64(attempt))%uint64(len(sites))]
	isConnected := func(int) bool { return true }
	receiver := mesh.ChooseMember(site, state.height+uint64(attempt/2), component.NoValidator, isConnected)
	state.stall.hasRequestedFar = true
	if p := mesh.FindMember(receiver); p != nil {
		r.env.Outbox.SendBulk(p.Name, wire.EncodeMessage(request)) // The other connection may be the one that has stalled.
	}
}

// sendNearRequest sends request to those of receivers that are not across a needed link.
func (r *retransmitter) sendNearRequest(request *wire.Stalled, receivers []*peers.Peer) {
	sendRequest(r.env, request, slices.DeleteFunc(receivers, r.peers.Mesh.IsAcrossNeededLink))
}
