package pipeline

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// maxClockCorrection for each honest block exceeds what a faulty proposer can add to the lead of the block time.
const maxClockCorrection = 500 * time.Millisecond

type stepTimer struct {
	isSet    bool
	round    int32
	deadline monotonic.Optional // Set once the timer starts.
	// proposal is the last one for which deadline allows a fetch. Only a higher rank replaces it.
	proposal *consensus.Proposal
}

// timekeeper applies the timing policy to the heights in flight.
type timekeeper struct {
	env     *component.Environment
	peers   *peers.Table
	policy  timingPolicy
	limiter blockLimiter
}

// getBlockLimit returns the zero value unless the quorum needs a slow link.
func (t *timekeeper) getBlockLimit() batches.BlockLimit {
	maxBytes := t.limiter.getMaxBytes()
	if maxBytes == 0 {
		return batches.BlockLimit{}
	}
	return batches.BlockLimit{
		MaxBytes: maxBytes, WindowBytes: maxBytes * int(t.env.PipelineDepth), Delay: t.limiter.getTargetDelay(),
	}
}

// getBlockInterval returns the least interval between a proposal and its parent's.
func (t *timekeeper) getBlockInterval(epoch *chain.Epoch, isParentFull bool) time.Duration {
	depth := t.env.PipelineDepth
	return max(t.policy.getBlockInterval(epoch, depth, isParentFull), t.limiter.getInterval(depth))
}

// getLinkDelay returns what a needed link adds to each timeout. A timeout that is running gets it too.
func (t *timekeeper) getLinkDelay() time.Duration { return 2 * t.peers.Mesh.GetAwaitedRoundTrip() }

// getFetchDeadline returns until when a needed site waits for the batches of the current proposal of state, or 0. One
// vote for nil can fail the round, and the next block would have to cross the same links.
func (t *timekeeper) getFetchDeadline(now time.Duration, state *heightState) time.Duration {
	proposal := state.getProposal()
	if proposal == nil || !t.peers.Mesh.IsOwnSiteNeeded() {
		return 0
	}
	c := state.findCandidate(proposal.BlockHash)
	if c == nil || !c.isIncomplete {
		return 0
	}
	dueAt := max(state.turn.dueAt.GetOr(state.dueAt.GetOr(now)), c.arrivedAt.GetOr(0))
	// Each limit leaves time for one takeover.
	roundTrip := t.peers.Mesh.GetNeededRoundTrip()
	return min(max(dueAt, c.fetch.progressAt)+(silentRoundTrips+3)*roundTrip, dueAt+2*lateRoundTrips*roundTrip)
}

// isBlockDue reports whether a child of parent is due: after the block interval if there is work, and
// after the idle interval otherwise.
func (t *timekeeper) isBlockDue(
	now time.Duration, state *heightState, parent commitlog.BlockReference, hasWork func() bool,
) bool {
	// With a minimum interval, a block time that is ahead stays ahead unless the next blocks wait longer.
	if interval := getMinBlockInterval(state.epoch.Parameters); interval > 0 {
		lead := time.Duration(parent.TimeMs-t.env.GetWallMs())*time.Millisecond + now - parent.ProposedAt
		parent.ProposedAt += min(max(lead-clockTolerance/2, 0), interval, maxClockCorrection)
	}
	if state.machine.GetRound() > 0 {
		return t.env.HasReached(now, parent.ProposedAt+getMinBlockInterval(state.epoch.Parameters))
	}
	interval := t.getBlockInterval(state.epoch, parent.IsFull)
	return t.env.HasReached(now, parent.ProposedAt+interval) &&
		(hasWork() || t.env.HasReached(now, parent.ProposedAt+chain.IdleBlockIntervalMs*time.Millisecond))
}

func (t *timekeeper) expireTimers(view component.View, state *heightState) {
	machine := state.machine
	if machine.GetStep() == chain.StepPropose && t.isProposerDown(view, state) {
		machine.HandleTimeout(machine.GetRound(), chain.StepPropose)
	}
	if step := machine.GetStep(); step != chain.StepPropose {
		// Until more than two thirds of stake has voted, and so has started the timer, the failed ones may be needed.
		timer := state.timers[step]
		hasQuorum := timer.isSet && timer.round == machine.GetRound()
		isExpected := func(validator int) bool {
			return !hasQuorum || state.epoch != view.Epoch ||
				t.peers.GetVerdict(view, validator) == peers.VerdictHealthy ||
				t.peers.Mesh.IsAcrossNeededLink(t.peers.Mesh.FindMember(validator))
		}
		if (hasQuorum || step == chain.StepPrevote) && machine.IsQuorumImpossible(step, isExpected) {
			machine.HandleTimeout(machine.GetRound(), step)
		}
	}
	for step := chain.StepPropose; step <= chain.StepPrecommit; step++ {
		timer := &state.timers[step]
		if !timer.isSet || timer.round != machine.GetRound() || step == chain.StepPropose && !state.dueAt.IsSet() {
			continue
		}
		deadline, isRunning := timer.deadline.Get()
		if !isRunning {
			trips := roundTrips{local: t.peers.GetLongestRoundTrip(), network: t.peers.GetNetworkRoundTrip()}
			deadline = view.Now + t.policy.getTimeout(step, timer.round, state.epoch.Parameters, trips, t.env.GetLateness())
		}
		if proposal := state.getProposal(); proposal != nil && proposal != timer.proposal &&
			step == chain.StepPropose && (t.policy.options.ProposeTimeout == 0 || timer.round > 0) {
			deadline = max(deadline, view.Now+getFetchTimeout(timer.round)+t.env.GetLateness())
			timer.proposal = proposal
		}
		timer.deadline.Set(deadline)
		deadline += t.env.GetSyncDelay(view.Now, timer.round) + t.getLinkDelay()
		if step == chain.StepPropose {
			deadline = max(deadline, t.getFetchDeadline(view.Now, state))
		}
		if t.env.HasReached(view.Now, deadline) {
			timer.isSet = false
			machine.HandleTimeout(timer.round, step)
		}
	}
}

// isProposerDown reports whether waiting for the current round's proposal is pointless: its proposer has abstained or,
// in the first rounds of protocol 1, seems down. A wrong view of who is down so costs a bounded number of rounds.
func (t *timekeeper) isProposerDown(view component.View, state *heightState) bool {
	round, proposer := state.machine.GetRound(), state.getProposer()
	switch {
	case state.getProposal() != nil:
		return false
	case state.machine.HasAbstained(proposer, round):
		// In the first rounds a substitute proposes, or a faulty validator could end each of its rounds unpenalized.
		return round >= consensus.FilteredRoundCount || state.machine.IsBlockedByAbstentions(round)
	case round >= consensus.FilteredRoundCount || proposer == state.self:
		return false
	}
	return !state.epoch.Parameters.GetProtocol().HasRankedProposers &&
		t.peers.Participation.IsProposerDown(view, state.height, state.epoch, proposer, state.dueAt.IsSet())
}

// observeDecision adapts the policy to a height that decided c in round.
func (t *timekeeper) observeDecision(now time.Duration, state *heightState, c *candidate, round int32) {
	if roundTrip := t.peers.Mesh.GetAwaitedRoundTrip(); roundTrip > 0 {
		if round == 0 { // The site may have fetched the batches for an earlier round.
			t.limiter.recordDecision(now, c.arrivedAt.GetOr(now), roundTrip, c.CountBytes())
		}
		return // The other estimates are for the time after the link has recovered.
	}
	if round == 0 && c.precommittedAt.IsSet() {
		t.policy.observeDecisionTime(now - c.ProposedAt)
	}
	first := state.machine.GetProposal(0)
	hasLostRound := round > 0 && first != nil && state.getValidity(first.BlockHash) != consensus.Invalid &&
		!state.machine.IsBlockedByAbstentions(0)
	switch {
	case hasLostRound || state.overdue.CountIndexes() > 0:
		// If that happens at most heights, the estimate is too low.
		t.env.RecordProposalLateness(overdueMargin + t.env.GetLateness())
	case state.turn.selection == nil: // Protocol 1 has no expected arrival.
		t.env.RecordProposalLateness(0)
	}
}
