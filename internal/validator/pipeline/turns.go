package pipeline

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
)

const (
	// A proposal is overdue overdueMargin after its expected arrival, plus the lateness.
	overdueMargin = 90 * time.Millisecond
	// maxOverdueSkips candidates of a round are skipped for being overdue. Then the propose timeout ends the round.
	maxOverdueSkips = 4
)

// turn is the wait for the proposal of a height's current round, under protocol 2.
type turn struct {
	round int32
	// selection is nil in a round without further candidates.
	selection *proposers.Round
	// dueAt is when this validator could have proposed a child of parentHash.
	dueAt      monotonic.Optional
	parentHash chain.Hash
	loadMargin time.Duration
	// wasIdle means that the block had to wait for work, which reaches each validator at another time.
	wasIdle bool
	// expected is the candidate that has been awaited since expectedAt.
	expected   int
	expectedAt monotonic.Optional
	// skipCount counts the candidates skipped as overdue, the last of them at skippedAt.
	skipCount int
	skippedAt time.Duration
	// requestedSkipCount was skipCount when the local site was last asked for the proposal.
	requestedSkipCount int
	isEnded            bool
	// deferredHash is an invalid block or a penalized proposer's, which gets no prevote while a substitute may propose.
	deferredHash chain.Hash
	// prevotedAt is when, during that wait, the prevotes of others first left no quorum for a new block.
	prevotedAt monotonic.Optional
	// isYielding means that a skipped candidate's block may be on its way, so this validator proposes no new one.
	isYielding bool
	// isExpectedYielding means that expected is a substitute that first waits for another, which proposed the parent.
	isExpectedYielding bool
}

// turnWatcher skips the proposers that are overdue, and reports how each has used its turn.
type turnWatcher struct {
	assembler
	peers      *peers.Table
	timekeeper *timekeeper
	selector   *proposers.Selector
}

// watchTurn precedes each turn of the height's machine.
func (w *turnWatcher) watchTurn(view component.View, heights window, state *heightState) {
	t := &state.turn
	if round := state.machine.GetRound(); t.round != round {
		*t = turn{round: round, selection: w.selector.FindRound(view, state.height, round)}
	}
	w.endUnconnectedTurn(state)
	if t.deferredHash = (chain.Hash{}); t.selection == nil || t.isEnded {
		return
	}
	if state.machine.GetStep() != chain.StepPropose || state.machine.GetQuorum(t.round, chain.StepPrevote) != nil ||
		state.machine.GetCommitCertificate() != nil {
		t.isEnded = true
		return
	}
	proposal := state.getProposal()
	if !state.machine.CanPropose() { // This validator is fenced, or has proposed.
		if proposal != nil && proposal.Validator != state.self && !state.unsentProposal.IsZero() {
			t.deferredHash = proposal.BlockHash // Its own proposal replaces that one as soon as it is synced.
		}
		return
	}
	var c *candidate
	if proposal != nil {
		c = state.findCandidate(proposal.BlockHash)
	} else if t.dueAt.IsSet() || t.round > 0 {
		w.selector.RequestSkips(view, t.selection)
	}
	if proposal == nil {
		w.skipAbstainers(view, state)
	}
	isDue := w.updateDueTime(view, heights, state)
	isOrphan := c != nil && slices.Contains(state.orphans, c.Hash)
	isInvalid := isOrphan || c != nil && c.validity == consensus.Invalid
	runProposer := findRunProposer(heights, state)
	isAtFault := isInvalid ||
		c != nil && proposal.Validator != runProposer && w.selector.IsPenalized(t.selection, proposal.Validator)
	t.isYielding = w.selector.IsAwaitingSuspected(view, t.selection) ||
		runProposer != component.NoValidator && runProposer != state.self &&
			!w.env.HasReached(view.Now, t.dueAt.GetOr(view.Now)+w.getSlack(state))
	t.isExpectedYielding = runProposer != component.NoValidator && runProposer != t.expected &&
		t.expected != t.selection.GetCandidate(0) && runProposer != t.selection.GetCandidate(0)
	switch {
	// A candidate that was skipped for its whole run may still have proposed a child of its own lost block.
	case isOrphan && proposal.Validator == t.selection.GetExpected() || isInvalid && t.skipCount == maxOverdueSkips:
		t.isEnded = true
		return
	case isInvalid && proposal.Validator == t.selection.GetExpected():
		w.skipExpected(view, state)
	case c != nil && c.validity == consensus.Valid && !isAtFault:
		if !c.LateAt.IsSet() && !state.stall.hasRequestedGap { // Faulty relays can delay every block.
			w.recordLateness(view, state)
		}
		t.isEnded = true
		return
	}
	if isInvalid || isAtFault && c.validity == consensus.Valid {
		t.isEnded = w.env.HasReached(view.Now, w.computeDeferralDeadline(view.Now, state, c))
		if !t.isEnded {
			t.deferredHash = proposal.BlockHash
		}
	} else if isDue && t.skipCount < maxOverdueSkips {
		switch deadline := w.computeDeadline(view, state, c); {
		case !w.env.HasReached(view.Now, deadline):
			postponeProposeTimeout(state, deadline+overdueMargin) // A skip is cheaper than a failed round.
		case t.skipCount > 0 && !state.canAwaitedBlockWin():
			state.machine.HandleTimeout(t.round, chain.StepPropose) // No substitute will propose.
		default:
			w.skipExpected(view, state)
		}
	}
}

// skipAbstainers skips the candidates that sign nothing in the current round. The selector knows those of round 0 that
// are fenced.
func (w *turnWatcher) skipAbstainers(view component.View, state *heightState) {
	t := &state.turn
	for previous := component.NoValidator; t.selection.GetExpected() != previous; {
		previous = t.selection.GetExpected()
		if state.machine.HasAbstained(previous, t.round) || t.round > 0 && state.isFenced(w.peers, previous) {
			w.selector.SkipAbstainer(view, t.selection, previous)
		}
	}
}

// From maxShortenedRound on, every absent proposer costs its timeout. A height in which all prevote nil would otherwise
// pass rounds at the speed of the network, and each of them adds to the signing log.
const maxShortenedRound = 256

// endUnconnectedTurn ends the wait for a late round's proposer to which there is no connection. Those rounds have no
// substitutes, and timeouts of seconds. With normal delays such a proposer is faulty, and could end the wait itself.
func (w *turnWatcher) endUnconnectedTurn(state *heightState) {
	round := state.machine.GetRound()
	if round < consensus.FilteredRoundCount || round >= maxShortenedRound || state.getProposal() != nil {
		return
	}
	if proposer := state.getProposer(); proposer != state.self && w.peers.FindPeer(state.getName(proposer)) == nil {
		state.machine.HandleTimeout(round, chain.StepPropose)
	}
}

// canAwaitedBlockWin reports whether a substitute's new block or the proposed one can get a prevote quorum.
func (s *heightState) canAwaitedBlockWin() bool {
	if proposal := s.getProposal(); proposal != nil {
		return s.machine.CanBlockWin(proposal.BlockHash)
	}
	return s.machine.CanNewBlockWin()
}

// findRunProposer returns the proposer of the due block's undecided parent if both are of round 0 of one run, or
// component.NoValidator. Even if that validator has been skipped, the others prevote its next block as it arrives.
func findRunProposer(heights window, state *heightState) int {
	lower := heights.findHeight(state.height - 1)
	if lower == nil || lower.epoch != state.epoch || consensus.GetRunEnd(lower.height) < state.height ||
		state.turn.round > 0 || !state.turn.dueAt.IsSet() {
		return component.NoValidator
	}
	if parent := lower.findHeader(state.turn.parentHash); parent != nil && parent.Round == 0 {
		return parent.Proposer
	}
	return component.NoValidator
}

// computeDeferralDeadline returns when the block c gets its prevote although a substitute may still propose.
func (w *turnWatcher) computeDeferralDeadline(now time.Duration, state *heightState, c *candidate) time.Duration {
	// The substitute needs one way to collect the requests, and its proposal one way back.
	t, roundTrip := &state.turn, w.peers.GetNetworkRoundTrip()
	since := max(t.skippedAt, c.arrivedAt.GetOr(now)-roundTrip)
	deadline := max(since, t.dueAt.GetOr(since)) + roundTrip + w.getSlack(state)
	if !state.machine.CanNewBlockWin() {
		// If those prevotes are for a substitute's block, they have overtaken it by no more than routes differ.
		deadline = min(deadline, t.prevotedAt.SetIfAbsent(now)+w.peers.GetMargin())
	}
	return deadline
}

func postponeProposeTimeout(state *heightState, deadline time.Duration) {
	timer := &state.timers[chain.StepPropose]
	if previous, isRunning := timer.deadline.Get(); isRunning && timer.round == state.turn.round {
		timer.deadline.Set(max(previous, deadline))
	}
}

// updateDueTime reports whether a proposal is due.
func (w *turnWatcher) updateDueTime(view component.View, heights window, state *heightState) bool {
	t := &state.turn
	parent, ancestors, isComplete := heights.findParent(state.height, w.log.GetTip())
	if !isComplete || w.timekeeper.policy.options.ProposeTimeout != 0 {
		t.dueAt.Clear()
		return false
	}
	hasWork := func() bool {
		isWaiting := len(state.candidates) > 0 ||
			w.hasWork(parent, view.TimeMs, buildEligibility(view.TimeMs, ancestors))
		t.wasIdle = t.wasIdle || !isWaiting
		return isWaiting
	}
	if !t.dueAt.IsSet() || t.parentHash != parent.Hash {
		t.dueAt.Clear()
		if !w.timekeeper.isBlockDue(view.Now, state, parent, hasWork) {
			return false
		}
		t.dueAt.Set(view.Now)
		t.parentHash = parent.Hash
		t.loadMargin = max(computeLoadMargin(state.epoch.Parameters, parent, ancestors), w.estimateExecution(state))
		t.expected = t.selection.GetExpected()
		t.expectedAt.Clear()
		w.selector.RepeatEarlyRequests(view, t.selection)
		w.selector.RequestSkips(view, t.selection)
	}
	if expected := t.selection.GetExpected(); expected != t.expected {
		t.expected = expected
		t.expectedAt.Set(view.Now)
	}
	return true
}

// computeLoadMargin returns the additional time for a child of parent, in proportion to the largest block in flight.
// The lateness is a low quantile of the past, so it covers neither a slow machine nor the first large blocks.
func computeLoadMargin(
	parameters chain.Parameters, parent commitlog.BlockReference, ancestors []*candidate,
) time.Duration {
	if parent.IsFull {
		return processingMargin
	}
	var byteCount int
	for _, c := range ancestors {
		byteCount = max(byteCount, c.CountBytes())
	}
	return processingMargin * time.Duration(byteCount) / time.Duration(parameters.MaxBlockBytes)
}

// estimateExecution returns the time that this validator would take to execute a block of the pending batches. Where
// that exceeds the other margins, every candidate would be skipped while it builds its block.
func (w *turnWatcher) estimateExecution(state *heightState) time.Duration {
	_, pendingBytes := w.pool.GetSize()
	return w.log.ExecutionTimes.EstimateDuration(min(pendingBytes, state.epoch.Parameters.MaxBlockBytes))
}

// computeExpectedArrival returns when the awaited proposal should arrive.
func (w *turnWatcher) computeExpectedArrival(view component.View, state *heightState) time.Duration {
	t, roundTrip := &state.turn, w.peers.GetNetworkRoundTrip()
	startAt := t.dueAt.GetOr(view.Now)
	if t.expectedAt.IsSet() || t.round > 0 {
		// A substitute needs the requests of the farthest validators. Those that are later skip it later too.
		startAt = max(startAt, t.expectedAt.GetOr(startAt)) + roundTrip/2
	}
	if t.wasIdle {
		startAt += roundTrip
	}
	return startAt + w.getRoundTripToExpected(view, state)/2
}

func (w *turnWatcher) getRoundTripToExpected(view component.View, state *heightState) time.Duration {
	roundTrip := w.peers.GetNetworkRoundTrip()
	if peer := w.peers.FindPeer(state.getName(state.turn.expected)); peer != nil {
		return min(w.peers.GetRoundTrip(view, peer), roundTrip)
	}
	return roundTrip
}

// computeDeadline returns when the expected proposer is overdue. c is the block of the round's proposal, or nil.
func (w *turnWatcher) computeDeadline(view component.View, state *heightState, c *candidate) time.Duration {
	deadline := w.computeExpectedArrival(view, state) + w.getSlack(state) + state.turn.loadMargin
	if t := &state.turn; t.isExpectedYielding { // Its wait uses up the slack, so it needs a margin even without load.
		arrival := t.dueAt.GetOr(view.Now) + w.getSlack(state) + w.getRoundTripToExpected(view, state)/2
		deadline = max(deadline, arrival+overdueMargin)
	}
	if c == nil {
		return deadline
	}
	deadline = max(deadline, w.timekeeper.getFetchDeadline(view.Now, state))
	dueAt := state.turn.dueAt.GetOr(view.Now)
	arrivedAt, roundTrip := max(dueAt, c.arrivedAt.GetOr(dueAt)), w.getRoundTripToExpected(view, state)
	if state.getProposal().Validator == state.turn.expected {
		// Its batches may need one fetch from its site, which began soon after it arrived.
		return max(deadline, min(deadline, arrivedAt+firstFetchDelay)+roundTrip+2*w.env.GetLateness()+state.turn.loadMargin)
	}
	// A substitute has no certificate until the farthest validators have tried that fetch and sent their requests.
	return max(deadline, arrivedAt+3*w.peers.GetNetworkRoundTrip()/2+roundTrip/2+w.getSlack(state))
}

func (w *turnWatcher) skipExpected(view component.View, state *heightState) {
	t := &state.turn
	state.overdue.Set(t.selection.GetExpected())
	t.skipCount++
	t.skippedAt = view.Now
	w.selector.SkipOverdue(view, t.selection)
	w.env.WakeAt(view.Now)
	postponeProposeTimeout(state, view.Now+w.peers.GetNetworkRoundTrip()+2*w.getSlack(state))
}

// recordLateness adapts the estimate, so that a slow machine or large blocks make no proposer overdue.
func (w *turnWatcher) recordLateness(view component.View, state *heightState) {
	if w.peers.Mesh.GetNeededRoundTrip() > 0 {
		return
	}
	var lateness time.Duration
	if t := &state.turn; t.dueAt.IsSet() {
		lateness = max(0, view.Now-w.computeExpectedArrival(view, state))
	}
	w.env.RecordProposalLateness(lateness)
}

func (w *turnWatcher) getSlack(state *heightState) time.Duration {
	return overdueMargin + w.env.GetLateness() + w.env.GetSyncDelay(w.env.Clock.GetMonotonic(), state.turn.round) +
		w.timekeeper.getLinkDelay()
}

// recordOutcomes reports the turns of a height that has decided the block c in decidedRound.
func (w *turnWatcher) recordOutcomes(view component.View, state *heightState, c *candidate, decidedRound int32) {
	if view.Fence >= state.height {
		return // After a start of all validators, the first rounds fail whoever proposes.
	}
	outcomes, winner := map[int]proposers.Outcome{}, c.Manifest.Header.Proposer
	for validator := range state.overdue.IterateIndexes() {
		outcomes[validator] = proposers.OutcomeMissed
	}
	if outcomes[winner] = proposers.OutcomeTimely; state.overdue.Has(winner) {
		outcomes[winner] = proposers.OutcomeLate
	}
	for _, proposal := range state.proposals {
		vote, proposed := proposal.Vote, state.findCandidate(proposal.Vote.BlockHash)
		switch {
		case proposed == nil || slices.Contains(state.orphans, vote.BlockHash):
			delete(outcomes, vote.Validator)
		case proposed.Err != nil:
			outcomes[vote.Validator] = proposers.OutcomeFaulty
		case vote.Round < decidedRound && !state.machine.IsBlockedByAbstentions(vote.Round),
			proposed.block == nil && state.overdue.Has(vote.Validator):
			outcomes[vote.Validator] = proposers.OutcomeFailed
		}
	}
	for validator := range state.epoch.Validators {
		if outcome, hasOutcome := outcomes[validator]; hasOutcome {
			w.selector.Penalties.RecordOutcome(view, state.getName(validator), outcome)
		}
	}
}
