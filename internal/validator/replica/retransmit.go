package replica

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// retransmitInterval separates the retransmissions of a height that stays undecided.
const retransmitInterval = 700 * time.Millisecond

// stalledAnswerCostBytes is what an answer to wire.Stalled counts in a peer's budget.
const stalledAnswerCostBytes = 256 << 10

type stallState struct {
	nextAt time.Duration
	count  int
}

// retransmitIfStalled supplies the reliable gossip that the paper assumes. While the active height is
// overdue, the validator asks a few peers for what it lacks, and repeats its own latest votes: first
// through the relays, then directly to everyone.
func (r *Replica) retransmitIfStalled(state *heightState) {
	if state.dueAt == 0 {
		return
	}
	if state.stall.nextAt == 0 {
		state.stall.nextAt = state.dueAt + processingAllowance + 2*r.getLongestRoundTrip()
	}
	if !r.hasReached(state.stall.nextAt) {
		return
	}
	state.stall.nextAt = r.now + retransmitInterval*time.Duration(min(1+state.stall.count/2, 3))
	state.stall.count++
	r.wakeAt(state.stall.nextAt)
	if r.peers.networkHeight >= state.height || len(r.peers.sorted) == 0 {
		return // The height is decided; catch-up fetches its certificate.
	}
	r.counters.Retransmissions++
	for _, vote := range state.sentVotes[chain.StepPrevote:] {
		switch {
		case vote == nil:
		case state.stall.count == 1:
			r.router.SendVote(*vote)
		default:
			r.router.SendToAll(wire.NewSingleVote(*vote))
		}
	}
	round := state.machine.GetRound()
	if lock := state.machine.GetLock(); lock != nil && state.isSigning {
		for _, proposer := range []int{state.getProposer(), state.schedule.GetProposer(round + 1)} {
			if name := state.epoch.Validators[proposer].Name; r.peers.byName[name] != nil {
				r.outbox.Send(name, relay.ClassConsensus, &wire.Votes{Certificate: lock})
			}
		}
	}
	request := &wire.Stalled{Height: state.height, Round: round, HasProposal: state.machine.GetProposal(round) != nil}
	rotation := int(state.height%1024) + max(state.self, 0) + state.stall.count
	targets := []string{r.peers.sorted[rotation%len(r.peers.sorted)].name, r.router.GetLocalRelay(state.height + uint64(state.stall.count))}
	if !request.HasProposal {
		targets = append(targets, state.epoch.Validators[state.getProposer()].Name)
	}
	for _, name := range targets {
		if r.peers.byName[name] != nil {
			r.sendControl(name, request)
		}
	}
}

func (r *Replica) answerStalled(sender *peer, request *wire.Stalled) {
	state := r.findHeight(request.Height)
	if state == nil {
		r.router.SendProbe(sender.name, r.buildProbe()) // The frame's height starts the peer's catch-up.
		return
	}
	if !r.chargeBudget(sender, stalledAnswerCostBytes) {
		return
	}
	for _, group := range state.machine.ListRetransmission(request.Round) {
		r.outbox.Send(sender.name, relay.ClassConsensus, &wire.Votes{Certificate: group})
	}
	round := state.machine.GetRound()
	if proposal := state.machine.GetProposal(round); proposal != nil && (request.Round < round || request.Round == round && !request.HasProposal) {
		if c := state.findCandidate(proposal.BlockHash); c != nil && c.manifest != nil {
			r.outbox.Send(sender.name, relay.ClassConsensus, &wire.Proposal{Vote: proposal.Vote, Outline: wire.NewOutline(c.manifest), Quorum: proposal.Quorum})
		}
	}
}
