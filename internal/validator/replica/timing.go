package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

const (
	// The three timeouts of a round are capped so that recovery after any outage fits in 30 s.
	maxProposeTimeout = 6 * time.Second
	maxVoteTimeout    = 2 * time.Second
	// processingAllowance covers execution and syncs on a loaded machine.
	processingAllowance = 200 * time.Millisecond
	// fetchExtension is added once to the propose timeout while a proposal's data is on its way.
	fetchExtension  = time.Second
	maxProposeSlack = 2 * time.Second

	// clockTolerance bounds the difference between a new block's time and the local clock in round 0.
	// It doubles with each round, up to maxToleranceDoublings times.
	clockTolerance        = 2 * time.Second
	maxToleranceDoublings = 5

	pacePercent       = 108
	queueDrainDivisor = 3
	// minPace and pacePerValidator bound the CPU that consensus takes where delays are short.
	minPace          = 10 * time.Millisecond
	pacePerValidator = 400 * time.Microsecond
)

type timing struct {
	// Moving averages of the time from a precommit to the decision, and of the time for which a prevote
	// quorum waits for the previous height.
	precommitCycle, queueDelay time.Duration
	// networkRoundTrip is the longest round trip between any two sites that are not slow.
	networkRoundTrip time.Duration
	// proposeSlack grows while proposals arrive after their timeout, and decays otherwise.
	proposeSlack time.Duration
}

type stepTimer struct {
	isSet      bool
	isExtended bool
	round      int32
	deadline   time.Duration // 0 until the timer starts.
}

func (r *Replica) expireTimers(state *heightState) {
	machine := state.machine
	if state == r.getActive() && state.dueAt == 0 {
		hasWork := func() bool {
			batchCount, _ := r.mempool.GetSize()
			return batchCount > 0 || len(state.candidates) > 0
		}
		if r.isBlockDue(state, &r.tip, hasWork) {
			state.dueAt = r.now
		}
	}
	if machine.GetStep() == chain.StepPropose && r.isProposerDown(state) {
		machine.HandleTimeout(machine.GetRound(), chain.StepPropose)
	}
	for step := chain.StepPropose; step <= chain.StepPrecommit; step++ {
		timer := &state.timers[step]
		if !timer.isSet || timer.round != machine.GetRound() || step == chain.StepPropose && state.dueAt == 0 {
			continue
		}
		if timer.deadline == 0 {
			timer.deadline = r.now + r.getTimeout(state, step)
		}
		if step == chain.StepPropose && r.now >= timer.deadline && !timer.isExtended && r.options.ProposeTimeout == 0 && machine.GetProposal(timer.round) != nil {
			timer.deadline, timer.isExtended = r.now+fetchExtension, true
		}
		if r.hasReached(timer.deadline) {
			timer.isSet = false
			machine.HandleTimeout(timer.round, step)
		}
	}
}

// isProposerDown reports whether waiting for the current round's proposal is pointless. Later rounds
// always wait, so a wrong view of who is down costs a bounded number of rounds.
func (r *Replica) isProposerDown(state *heightState) bool {
	round, proposer := state.machine.GetRound(), state.getProposer()
	if round >= consensus.FilteredRoundCount || proposer == state.self || state.machine.GetProposal(round) != nil {
		return false
	}
	p := r.peers.byName[state.epoch.Validators[proposer].Name]
	if p == nil {
		return true
	}
	// A validator that has just passed its fence has had no height at which to be seen voting.
	hasJustRejoined := p.fenceHeight < state.height && state.height-p.fenceHeight <= absentAfterHeights
	isOverdue := state == r.getActive() && state.dueAt != 0
	isCutOff := state.epoch == r.getActive().epoch && r.router.Links.GetRoundTrip(state.epoch.GetSiteIndex(proposer)) >= relay.SlowRoundTrip
	return (isOverdue || isCutOff) && r.isAbsent(proposer) && !hasJustRejoined
}

func (r *Replica) getTimeout(state *heightState, step chain.Step) time.Duration {
	base, limit := processingAllowance/2+r.getLongestRoundTrip()/2, maxVoteTimeout
	if step == chain.StepPropose {
		// The proposer may start its round one way later, and its proposal takes one way to arrive.
		// All sites use the same round trip, so that they time out together and the round does not split.
		interval := time.Duration(state.epoch.Parameters.MinBlockIntervalMs) * time.Millisecond
		base, limit = cmp.Or(r.options.ProposeTimeout, processingAllowance+r.timing.networkRoundTrip+interval/2+r.timing.proposeSlack), max(maxProposeTimeout, r.options.ProposeTimeout)
	}
	for round := int32(0); round < state.machine.GetRound() && base < limit; round++ {
		base += base / 2
	}
	if step == chain.StepPrecommit && state.machine.GetRound() >= consensus.FilteredRoundCount {
		return 2 * min(base, limit) // A peer may lock until its prevote timeout, and must then be heard.
	}
	return min(base, limit)
}

func (r *Replica) adaptProposeTimeout(state *heightState, decidedRound int32) {
	if proposal := state.machine.GetProposal(0); decidedRound > 0 && proposal != nil && state.getValidity(proposal.BlockHash) != consensus.Invalid {
		r.timing.proposeSlack = min(2*r.timing.proposeSlack+processingAllowance/2, maxProposeSlack)
	} else {
		r.timing.proposeSlack -= r.timing.proposeSlack / 32
	}
}

// isTimely compares a new block's time with the local clock at its arrival. A time that only follows
// the tip's is accepted even if it is ahead, since the proposer has no earlier choice.
func (r *Replica) isTimely(blockTimeMs, arrivalMs int64, round int32) bool {
	toleranceMs := (clockTolerance << min(round, maxToleranceDoublings)).Milliseconds()
	return blockTimeMs >= arrivalMs-toleranceMs && blockTimeMs <= max(arrivalMs+toleranceMs, r.tip.timeMs+int64(r.depth))
}

// estimateProposalTime converts the time of a block that has just arrived to the monotonic clock. The
// bounds limit the effect of a wrong clock on either side.
func (r *Replica) estimateProposalTime(blockTimeMs int64) time.Duration {
	return r.now - min(max(r.env.Clock.GetWallTime().Sub(time.UnixMilli(blockTimeMs)), 0), maxRoundTrip)
}

// observePrecommitCycle takes the time from this validator's precommit to the decision. Precommits
// follow height order, so that time is the shortest sustainable interval between blocks.
func (r *Replica) observePrecommitCycle(sample, queueDelay time.Duration) {
	const gainDivisor, minStep = 8, 10 * time.Millisecond
	if r.timing.precommitCycle == 0 {
		r.timing.precommitCycle = min(sample, r.timing.networkRoundTrip/2)
	}
	r.timing.precommitCycle += (min(sample, r.timing.precommitCycle*3/2+minStep, maxRoundTrip) - r.timing.precommitCycle) / gainDivisor
	r.timing.queueDelay += (min(queueDelay, r.timing.precommitCycle) - r.timing.queueDelay) / gainDivisor
}

// getPace returns the least interval between proposals: just above the precommit cycle, since faster
// proposals would only queue, and longer while there is a queue to drain.
// After a full block the queue is in the mempool anyway, and only the pipeline depth limits proposals.
func (r *Replica) getPace(epoch *chain.Epoch, isParentFull bool) time.Duration {
	pace := r.timing.precommitCycle*pacePercent/100 + r.timing.queueDelay/queueDrainDivisor
	if isParentFull {
		pace = 0
	}
	return cmp.Or(r.options.BlockPace, max(pace, minPace, time.Duration(len(epoch.Validators))*pacePerValidator))
}

func (r *Replica) updateNetworkRoundTrip() {
	r.timing.networkRoundTrip = 0
	for _, roundTrip := range slices.Concat(r.router.Links.ComputeShortestRoundTrips()...) {
		if roundTrip < relay.SlowRoundTrip {
			r.timing.networkRoundTrip = max(r.timing.networkRoundTrip, min(roundTrip, maxRoundTrip))
		}
	}
}
