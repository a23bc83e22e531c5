package replica

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// signingQueues holds the two queues through which a vote passes. They give the durability order:
//
//  1. unsigned: a precommit for a block waits until the block's data is synced. A lock in the signing
//     log therefore never names a block that a power loss has erased.
//  2. unsent: a signed message waits until the signing log has synced it, and the block log has synced
//     the commit that it depends on.
type signingQueues struct {
	unsigned []ownMessage
	unsent   []ownMessage
}

type ownMessage struct {
	state    *heightState
	vote     chain.Vote
	lock     *chain.Certificate // For a precommit for a block.
	proposal *wire.Proposal     // For StepPropose.

	dataPosition    store.Position
	signingPosition signer.Position
}

func (r *Replica) queueVote(state *heightState, action consensus.Sign) {
	message := ownMessage{state: state, vote: chain.Vote{Ballot: action.Ballot}, lock: action.Quorum}
	if action.Quorum != nil {
		c := state.findCandidate(action.Ballot.BlockHash)
		message.dataPosition, c.precommittedAt = r.saveBlock(c), r.now
	}
	r.signing.unsigned = append(r.signing.unsigned, message)
}

func (r *Replica) queueProposal(state *heightState, proposal *wire.Proposal) {
	r.signing.unsigned = append(r.signing.unsigned, ownMessage{state: state, vote: proposal.Vote, proposal: proposal})
}

// signQueuedVotes signs in order what no longer waits for block data, and sends what is durable.
func (r *Replica) signQueuedVotes() {
	for len(r.signing.unsigned) > 0 && r.signing.unsigned[0].dataPosition <= r.blockLog.synced && r.failure == nil {
		message := r.signing.unsigned[0]
		r.signing.unsigned = r.signing.unsigned[1:]
		if message.state.isSigning && message.state.height > r.tip.height {
			r.signMessage(message)
		}
	}
	r.sendDurableVotes()
}

func (r *Replica) signMessage(message ownMessage) {
	state, ballot := message.state, message.vote.Ballot
	if message.lock != nil {
		r.signer.RecordLock(message.lock)
	}
	var err error
	if message.vote, message.signingPosition, err = r.signer.Sign(state.key, state.self, ballot); err != nil {
		r.log.Error("signer refused", "height", ballot.Height, "round", ballot.Round, "step", ballot.Step.String(), "error", err)
		return
	}
	r.counters.VotesSigned++
	if ballot.Step == chain.StepPrevote && ballot.BlockHash.IsZero() {
		r.counters.NilPrevotes++
	}
	r.signing.unsent = append(r.signing.unsent, message)
	r.requestSigningSync(message.signingPosition)
}

func (r *Replica) sendDurableVotes() {
	r.signing.unsent = slices.DeleteFunc(r.signing.unsent, func(message ownMessage) bool {
		state, vote := message.state, message.vote
		if !state.isSigning || r.failure != nil {
			return true
		}
		isEarlyStep := vote.Round == 0 && vote.Step != chain.StepPrecommit
		if message.signingPosition > r.signingLog.synced || state.openPosition > r.blockLog.synced ||
			!isEarlyStep && (state.height > r.tip.height+1 || state.activePosition > r.blockLog.synced) {
			return false
		}
		r.sendOwnMessage(message)
		return true
	})
}

func (r *Replica) sendOwnMessage(message ownMessage) {
	state, vote := message.state, message.vote
	if r.options.LogVotes {
		r.log.Info("vote sent", "height", vote.Height, "round", vote.Round, "step", vote.Step.String(), "block", vote.BlockHash)
	}
	state.sentVotes[vote.Step] = &vote
	r.wakeAt(r.now)
	// Later rounds must succeed even if the relays are faulty, and retransmission is slower than their timeouts.
	isLateRound := vote.Round >= consensus.FilteredRoundCount
	if message.proposal != nil {
		message.proposal.Vote = vote
		r.router.SendProposal(message.proposal)
		if isLateRound {
			r.router.SendToAll(message.proposal)
		}
		r.outbox.ExpediteAll()
		if state.height <= r.tip.height {
			return
		}
		if state.unsentProposal == vote.BlockHash {
			state.unsentProposal = chain.Hash{}
		}
		// Saving the block any earlier would have slowed the sync that the proposal waited for.
		if c := state.findCandidate(vote.BlockHash); c != nil && c.block != nil {
			r.saveEarly(c)
		}
		state.machine.AddProposal(consensus.Proposal{Vote: vote, Quorum: message.proposal.Quorum, IsTimely: true})
		return
	}
	if isLateRound {
		r.router.SendToAll(wire.NewSingleVote(vote))
	}
	r.router.SendVote(vote)
	if message.lock != nil && isLateRound {
		// The next proposer must learn of this lock within the round.
		r.router.SendToAll(&wire.Votes{Certificate: message.lock})
	}
	if state.height > r.tip.height {
		state.machine.AddVote(vote)
		r.router.DeliverQuorums(state.height, state.machine)
	}
}

// updateSigningHeights starts or stops signing at each height in flight, as the rejoin state allows.
func (r *Replica) updateSigningHeights() {
	for _, state := range r.heights {
		isAllowed := state.key != nil && state.height > r.getFence()
		if isAllowed == state.isSigning {
			continue
		}
		if state.isSigning = isAllowed; !isAllowed {
			state.machine.DisableSigning()
			state.sentVotes = [len(state.sentVotes)]*chain.Vote{}
			continue
		}
		logged := r.signer.ListVotes(state.height)
		state.machine.EnableSigning(logged, r.signer.GetLock(state.height))
		// The process may have ended before these left. A proposal is not repeated without its manifest.
		for _, vote := range logged {
			if vote.Step != chain.StepPropose && vote.Round >= state.machine.GetRound()-1 {
				r.signing.unsent = append(r.signing.unsent, ownMessage{state: state, vote: vote, signingPosition: r.signingLog.requested})
			}
		}
	}
}
