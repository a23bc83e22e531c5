package pipeline

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// HandleVotes verifies the votes of message that their height still needs.
func (p *Pipeline) HandleVotes(view component.View, sender peers.Source, message *wire.Votes, arrivalMs int64) error {
	p.peers.Participation.RecordVoters(view, message.Height, message.Signers)
	state := p.findOrQueue(sender, message, message.Height, message.Signers, arrivalMs)
	if state == nil {
		return nil
	}
	err := addVotes(p.env, view.Now, sender, state, message.Certificate)
	if err != nil {
		sender.ChargeFailedChecks(view.Now, len(message.Signatures))
	}
	return err
}

// findOrQueue returns the state of a height in flight. For a height just above those, it keeps message.
func (p *Pipeline) findOrQueue(sender peers.Source, message wire.Message, height uint64, voters chain.Bitmap, arrivalMs int64) *heightState {
	if last := p.heights.getLast().height; height > last && height <= last+component.FutureHeightRange {
		p.future.addMessage(sender, message, height, voters, arrivalMs)
	}
	return p.heights.findHeight(height)
}

// addVotes verifies the needed votes of group in one batch.
func addVotes(env *component.Environment, now time.Duration, sender peers.Source, state *heightState, group *chain.Certificate) (err error) {
	stake, isInRange := state.epoch.SumStake(group.Signers)
	if !isInRange {
		return fmt.Errorf("votes at height %d name a validator outside epoch %d", group.Height, state.epoch.Number)
	}
	defer env.Router.DeliverQuorums(state.height, state.machine)
	if state.epoch.IsQuorum(stake) {
		if !state.machine.NeedsQuorum(group.Ballot) {
			return nil
		}
		if err := group.Verify(env.ChainID, state.epoch, env.Verifier); err != nil {
			return err
		}
		state.machine.AddQuorum(group)
		return nil
	}
	votes := slices.DeleteFunc(group.ListVotes(), func(vote chain.Vote) bool {
		return !state.machine.NeedsVote(vote.Ballot, vote.Validator)
	})
	if len(votes) == 0 {
		return nil
	}
	checks, signed := make([]chain.SignatureCheck, len(votes)), group.BuildMessage(env.ChainID)
	for index, vote := range votes {
		key := state.epoch.Validators[vote.Validator].ConsensusKey
		checks[index] = chain.SignatureCheck{Key: key, Message: signed, Signature: vote.Signature}
	}
	for index, isValid := range env.Verifier.VerifyEach(checks) {
		if isValid {
			state.machine.AddVote(votes[index])
		} else {
			err = fmt.Errorf("%s of %s at height %d has an invalid signature",
				group.Step, state.getName(votes[index].Validator), group.Height)
		}
	}
	if group.Round > state.machine.GetRound()+1 {
		sender.ChargeUselessChecks(now, len(votes)) // A faulty key can sign for ever higher rounds.
	}
	return err
}

// HandleProposal verifies a proposal and starts to assemble its block.
func (p *Pipeline) HandleProposal(view component.View, sender peers.Source, message *wire.Proposal, arrivalMs int64) error {
	vote, header := message.Vote, message.CompactBlock.Header
	state := p.findOrQueue(sender, message, vote.Height, nil, arrivalMs)
	if state == nil {
		return nil
	}
	known := state.machine.GetProposal(vote.Round)
	switch {
	case known != nil && known.Ballot == vote.Ballot:
		return nil
	case vote.Round > state.machine.GetRound()+1 && message.Quorum == nil:
		return nil // Retransmission repeats it if its round is reached.
	case vote.Validator != state.schedule.GetProposer(vote.Round):
		return fmt.Errorf("proposal at height %d, round %d is not from that round's proposer", vote.Height, vote.Round)
	case header.Round > vote.Round:
		return fmt.Errorf("proposal at height %d, round %d holds a block of round %d", vote.Height, vote.Round, header.Round)
	case !chain.VerifyAll(p.env.Verifier, vote.GetSignatureCheck(p.env.ChainID, state.epoch.Validators[vote.Validator].ConsensusKey)):
		sender.ChargeFailedChecks(view.Now, 1)
		return fmt.Errorf("proposal at height %d, round %d has an invalid signature", vote.Height, vote.Round)
	}
	// Every validator needs the batches that the proposal names before it can prevote.
	p.env.Outbox.ExpediteAll()
	checkCount, forcedTimeMs := 1, view.TimeMs+int64(p.env.PipelineDepth)
	proposal := consensus.Proposal{Vote: vote, IsTimely: isTimely(header.TimeMs, arrivalMs, forcedTimeMs, vote.Round)}
	if message.Quorum != nil && known == nil { // A second proposal of a round serves only as evidence.
		checkCount += len(message.Quorum.Signatures)
		if err := message.Quorum.Verify(p.env.ChainID, state.epoch, p.env.Verifier); err != nil {
			sender.ChargeFailedChecks(view.Now, checkCount)
			return err
		}
		proposal.Quorum = message.Quorum
	}
	if vote.Validator == state.self {
		p.ownVotes = append(p.ownVotes, vote)
	}
	if !state.machine.AddProposal(proposal) {
		sender.ChargeUselessChecks(view.Now, checkCount)
	} else if c := p.assembler.getCandidate(view.Now, state, vote.BlockHash); c.SetCompactBlock(message.CompactBlock) {
		p.assembler.recordArrival(view.Now, c, header)
	}
	return nil
}

// HandleEvidence keeps a valid equivocation for this validator's next proposal.
func (p *Pipeline) HandleEvidence(view component.View, sender peers.Source, evidence chain.Evidence) error {
	isNew, err := p.evidence.handleEvidence(view.Now, view.Epoch, sender, evidence)
	if isNew {
		p.ownVotes = append(p.ownVotes, evidence.First, evidence.Second)
	}
	return err
}

// HandleManifest takes the answer to a fetch.
func (p *Pipeline) HandleManifest(now time.Duration, manifest *chain.Manifest) {
	if state := p.heights.findHeight(manifest.Header.Height); state != nil {
		if c := state.findCandidate(manifest.Header.ComputeHash()); c != nil && c.SetManifest(manifest) {
			p.assembler.recordArrival(now, c, manifest.Header)
		}
	}
}

// AnswerFetch sends sender the manifest or the batches that it asks for, now or when they arrive.
func (p *Pipeline) AnswerFetch(now time.Duration, sender *peers.Peer, request *wire.Fetch) {
	p.fetcher.answerFetch(now, p.heights, sender, request)
}

// AnswerStalled sends sender the votes and the proposal that it lacks.
func (p *Pipeline) AnswerStalled(view component.View, sender *peers.Peer, request *wire.Stalled) {
	p.retransmitter.answerStalled(view, p.heights, sender, request)
}

// SendOwnMessage sends a message that the voter has released, and counts it.
func (p *Pipeline) SendOwnMessage(now time.Duration, message component.OwnMessage) {
	router, vote := p.env.Router, message.Vote
	p.env.WakeAt(now)
	if message.IsAbstention {
		p.sendAbstention(vote.Ballot)
		return
	}
	// Later rounds must succeed even if the relays are faulty, and retransmission is slower than their timeouts.
	isLateRound := vote.Round >= consensus.FilteredRoundCount
	if message.Proposal != nil {
		message.Proposal.Vote = vote
		router.SendProposal(message.Proposal)
		if isLateRound {
			router.SendToAll(message.Proposal)
		}
		p.env.Outbox.ExpediteAll()
	} else {
		if isLateRound {
			router.SendToAll(wire.NewSingleVote(vote))
		}
		router.SendVote(vote)
		if message.Lock != nil && isLateRound {
			// The next proposer must learn of this lock within the round.
			router.SendToAll(&wire.Votes{Certificate: message.Lock})
		}
	}
	if state := p.heights.findHeight(vote.Height); state != nil {
		p.countOwnMessage(state, message)
	}
}

func (p *Pipeline) countOwnMessage(state *heightState, message component.OwnMessage) {
	vote := message.Vote
	state.sentVotes[vote.Step] = &vote
	if message.Proposal == nil {
		state.machine.AddVote(vote)
		p.env.Router.DeliverQuorums(state.height, state.machine)
		return
	}
	if state.unsentProposal == vote.BlockHash {
		state.unsentProposal = chain.Hash{}
	}
	// Saving the block any earlier would have slowed the sync that the proposal waited for.
	if c := state.findCandidate(vote.BlockHash); c != nil && c.block != nil {
		p.assembler.saveEarly(c)
	}
	state.machine.AddProposal(consensus.Proposal{Vote: vote, Quorum: message.Proposal.Quorum, IsTimely: true})
}
