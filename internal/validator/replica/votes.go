package replica

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// handleVotes verifies the votes of group that the height still needs, in one batch.
func (r *Replica) handleVotes(sender source, state *heightState, group *chain.Certificate) (err error) {
	defer func() {
		if err != nil {
			r.chargeFailedChecks(sender, len(group.Signatures))
		}
	}()
	if r.checkOwnSignature(state, group) {
		sender.chargeUselessChecks(r.now, len(r.config.Keys))
	}
	stake, inRange := state.epoch.SumStake(group.Signers)
	if !inRange {
		return fmt.Errorf("votes at height %d name a validator outside epoch %d", group.Height, state.epoch.Number)
	}
	defer r.router.DeliverQuorums(state.height, state.machine)
	if state.epoch.IsQuorum(stake) {
		if !state.machine.NeedsQuorum(group.Ballot) {
			return nil
		}
		if err := group.Verify(r.config.ChainID, state.epoch, r.env.Verifier); err != nil {
			return err
		}
		state.machine.AddQuorum(group)
		return nil
	}
	votes := slices.DeleteFunc(group.ListVotes(), func(vote chain.Vote) bool { return !state.machine.NeedsVote(vote.Ballot, vote.Validator) })
	if len(votes) == 0 {
		return nil
	}
	checks, message := make([]chain.SignatureCheck, len(votes)), group.BuildMessage(r.config.ChainID)
	for index, vote := range votes {
		checks[index] = chain.SignatureCheck{Key: state.epoch.Validators[vote.Validator].ConsensusKey, Message: message, Signature: vote.Signature}
	}
	for index, isValid := range r.env.Verifier.VerifyEach(checks) {
		if isValid {
			state.machine.AddVote(votes[index])
		} else {
			err = fmt.Errorf("%s of %s at height %d has an invalid signature", group.Step, state.epoch.Validators[votes[index].Validator].Name, group.Height)
		}
	}
	if group.Round > state.machine.GetRound()+1 {
		sender.chargeUselessChecks(r.now, len(votes)) // A faulty key can sign for ever higher rounds.
	}
	return err
}

func (r *Replica) handleProposal(sender source, state *heightState, message *wire.Proposal, arrivalMs int64) error {
	vote, header := message.Vote, message.Outline.Header
	if known := state.machine.GetProposal(vote.Round); known != nil && known.Ballot == vote.Ballot {
		return nil
	}
	if vote.Round > state.machine.GetRound()+1 && message.Quorum == nil {
		return nil // Retransmission repeats it if its round is reached.
	}
	if vote.Validator != state.schedule.GetProposer(vote.Round) {
		return fmt.Errorf("proposal at height %d, round %d is not from that round's proposer", vote.Height, vote.Round)
	}
	if header.Round > vote.Round {
		return fmt.Errorf("proposal at height %d, round %d holds a block of round %d", vote.Height, vote.Round, header.Round)
	}
	if !chain.VerifyAll(r.env.Verifier, vote.GetSignatureCheck(r.config.ChainID, state.epoch.Validators[vote.Validator].ConsensusKey)) {
		r.chargeFailedChecks(sender, 1)
		return fmt.Errorf("proposal at height %d, round %d has an invalid signature", vote.Height, vote.Round)
	}
	// Every validator needs the batches that the proposal names before it can prevote.
	r.outbox.ExpediteAll()
	checkCount := 1
	var quorum *chain.Certificate // A second proposal of a round serves only as evidence.
	if message.Quorum != nil && state.machine.GetProposal(vote.Round) == nil {
		checkCount += len(message.Quorum.Signatures)
		if err := message.Quorum.Verify(r.config.ChainID, state.epoch, r.env.Verifier); err != nil {
			r.chargeFailedChecks(sender, checkCount)
			return err
		}
		quorum = message.Quorum
	}
	if vote.Validator == state.self {
		r.rejoin.ownVotes = append(r.rejoin.ownVotes, vote)
	}
	if state.machine.AddProposal(consensus.Proposal{Vote: vote, Quorum: quorum, IsTimely: r.isTimely(header.TimeMs, arrivalMs, vote.Round)}) {
		r.setOutline(r.getCandidate(state, vote.BlockHash), message.Outline)
	} else {
		sender.chargeUselessChecks(r.now, checkCount)
	}
	return nil
}
