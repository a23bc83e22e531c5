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
	isAggregate, isRemote := sender.IsFirstHand && len(message.Signatures) > 1, p.peers.Mesh.IsRemote(sender.Peer)
	if isAggregate && !isRemote {
		p.retransmitter.recordSiteDelivery(view.Now)
	}
	state := p.findOrQueue(sender, message, message.Height, message.Signers, arrivalMs)
	if state == nil {
		return nil
	}
	hadQuorum := state.machine.GetQuorum(message.Round, message.Step) != nil
	err := p.addVotes(view.Now, sender, state, message.Certificate)
	if err != nil {
		sender.ChargeFailedChecks(view.Now, len(message.Signatures))
	} else if isAggregate && isRemote && !hadQuorum && state.machine.GetQuorum(message.Round, message.Step) != nil {
		p.retransmitter.recordRemoteQuorum(view, p.heights, state)
		if state.stall.hasRequestedFar && sender.IsFirstHand {
			p.peers.Mesh.SendToSite(&wire.Votes{Certificate: state.machine.GetQuorum(message.Round, message.Step)})
		}
	}
	return err
}

// findOrQueue returns the state of a height in flight. For a height just above those, it keeps message.
func (p *Pipeline) findOrQueue(
	sender peers.Source, message wire.Message, height uint64, voters chain.Bitmap, arrivalMs int64,
) *heightState {
	if last := p.heights.getLast().height; height > last && height <= last+component.FutureHeightRange {
		p.future.addMessage(sender, message, height, voters, arrivalMs)
	}
	return p.heights.findHeight(height)
}

// addVotes verifies the needed votes of group in one batch.
func (p *Pipeline) addVotes(
	now time.Duration, sender peers.Source, state *heightState, group *chain.Certificate,
) (err error) {
	stake, isInRange := state.epoch.SumStake(group.Signers)
	if !isInRange {
		return fmt.Errorf("votes at height %d name a validator outside epoch %d", group.Height, state.epoch.Number)
	}
	if state.epoch.IsQuorum(stake) {
		if !state.machine.NeedsQuorum(group.Ballot) {
			return nil
		}
		if err := p.authenticator.verifyQuorum(state.epoch, group); err != nil {
			return err
		}
		state.machine.AddQuorum(group)
		p.needsTurn = true
		return nil
	}
	votes := slices.DeleteFunc(group.ListVotes(), func(vote chain.Vote) bool {
		return !state.machine.NeedsVote(vote.Ballot, vote.Validator)
	})
	if len(votes) == 0 {
		return nil
	}
	for index, isValid := range p.authenticator.verifyVotes(state.epoch, votes) {
		if isValid {
			state.machine.AddVote(votes[index])
		} else {
			err = fmt.Errorf("%s of %s at height %d has an invalid signature",
				group.Step, state.getName(votes[index].Validator), group.Height)
		}
	}
	p.needsTurn = p.needsTurn || !state.isGatheringVotes(group.Ballot)
	if group.Round > max(state.machine.GetRound()+1, consensus.FilteredRoundCount) {
		sender.ChargeUselessChecks(now, len(votes)) // A faulty key can sign for ever higher rounds.
	}
	return err
}

// HandleProposal verifies a proposal and starts to assemble its block. ownVotes is as in Step.
func (p *Pipeline) HandleProposal(
	view component.View, sender peers.Source, message *wire.Proposal, arrivalMs int64,
) (ownVotes []chain.Vote, err error) {
	vote, header := message.Vote, message.CompactBlock.Header
	state := p.findOrQueue(sender, message, vote.Height, nil, arrivalMs)
	if state == nil {
		return nil, nil
	}
	known := state.machine.GetProposal(vote.Round)
	switch {
	case state.findProposal(vote) != nil:
		return nil, nil
	case vote.Round > state.machine.GetRound()+1 && message.Quorum == nil:
		return nil, nil // Retransmission repeats it if its round is reached.
	case known != nil && known.Validator != vote.Validator &&
		message.GetRank() < state.findProposal(known.Vote).GetRank():
		return nil, nil // Its signer has been skipped.
	}
	if err := p.verifyProposer(view, sender, state, message); err != nil {
		return nil, err
	}
	// Every validator needs the batches that the proposal names before it can prevote.
	p.env.Outbox.ExpediteAll()
	p.needsTurn = true
	checkCount := 1
	proposal := consensus.Proposal{Vote: vote, IsTimely: p.isTimely(view, state, message, arrivalMs)}
	// A signer's second proposal of a round serves only as evidence.
	if message.Quorum != nil && (known == nil || known.Validator != vote.Validator) {
		checkCount += len(message.Quorum.Signatures)
		if err := p.authenticator.verifyQuorum(state.epoch, message.Quorum); err != nil {
			sender.ChargeFailedChecks(view.Now, checkCount)
			return nil, err
		}
		proposal.Quorum = message.Quorum
	}
	if vote.Validator == state.self {
		ownVotes = []chain.Vote{vote}
	}
	if message.Authorization != nil && message.Authorization.Original != nil {
		state.machine.CheckProposalConflict(*message.Authorization.Original)
	}
	if !state.addProposal(message, proposal) {
		sender.ChargeUselessChecks(view.Now, checkCount)
		return ownVotes, nil
	}
	if (state.stall.hasRequestedGap || state.stall.hasRequestedFar) && p.peers.Mesh.IsRemote(sender.Peer) {
		p.peers.Mesh.SendToSite(message) // Only the site's relays see the prevotes that reveal a missing proposal.
	}
	c := p.assembler.getCandidate(view.Now, state, vote.BlockHash)
	if canFitBlock(len(message.CompactBlock.ShortIDs), state.epoch) && c.SetCompactBlock(message.CompactBlock) {
		if header.Round < vote.Round {
			// The block's own proposer has not signed this list. A false one would displace the true one for five fetches.
			c.ResolveCompactBlock(true)
		}
		p.assembler.recordArrival(view.Now, c, header)
	}
	return ownVotes, nil
}

// canFitBlock reports whether a valid block of epoch can hold batchCount batches.
func canFitBlock(batchCount int, epoch *chain.Epoch) bool {
	return batchCount*chain.MinBatchBytes <= epoch.Parameters.MaxBlockBytes
}

// verifyProposer checks that the signer of message has the right to propose, and has signed it.
func (p *Pipeline) verifyProposer(
	view component.View, sender peers.Source, state *heightState, message *wire.Proposal,
) error {
	if err := checkProposer(state.epoch, state.schedule, message); err != nil {
		return err
	}
	if message.GetRank() == 0 {
		return p.authenticator.verifyProposal(view, sender, state.epoch, message, nil)
	}
	selection := p.selector.FindRound(view, state.height, message.Vote.Round)
	err := p.authenticator.verifyProposal(view, sender, state.epoch, message, selection.GetCertificate())
	if err == nil {
		p.selector.AddCertificate(selection, message.Authorization.Skip)
	}
	return err
}

// isTimely reports whether the time of a new block is close enough to the local clock.
func (p *Pipeline) isTimely(view component.View, state *heightState, message *wire.Proposal, arrivalMs int64) bool {
	vote, header := message.Vote, message.CompactBlock.Header
	// After a block whose time is ahead, its successors' times are too. They may not gain on the clock.
	elapsed := view.Now - p.assembler.log.GetTip().ProposedAt + peers.MaxRoundTrip
	intervalsMs := int64(state.height-view.Height) * state.epoch.Parameters.MinBlockIntervalMs
	forcedStepMs := min(intervalsMs, elapsed.Milliseconds())
	if header.TimeMs < arrivalMs { // The proposal has waited for its proposer's disk, or for a needed link.
		delay := p.env.GetSyncDelay(view.Now, vote.Round)
		if proposer := p.peers.FindPeer(state.getName(vote.Validator)); p.peers.Mesh.IsAcrossNeededLink(proposer) {
			delay += maxLinkWait // The validators on the proposer's side of the link apply the usual tolerance.
		}
		arrivalMs = max(arrivalMs-delay.Milliseconds(), header.TimeMs)
	}
	return isTimely(header.TimeMs, arrivalMs, view.TimeMs+int64(p.env.PipelineDepth)+forcedStepMs, vote.Round)
}

// HandleManifest takes the answer to a fetch.
func (p *Pipeline) HandleManifest(now time.Duration, manifest *chain.Manifest) {
	if state := p.heights.findHeight(manifest.Header.Height); state != nil {
		if c := state.findCandidate(manifest.Header.ComputeHash()); c != nil && c.SetManifest(manifest) {
			p.assembler.recordArrival(now, c, manifest.Header)
			if !canFitBlock(len(manifest.BatchIDs), state.epoch) {
				c.Err = fmt.Errorf("manifest names %d batches, more than a block of %d bytes holds",
					len(manifest.BatchIDs), state.epoch.Parameters.MaxBlockBytes)
			}
		}
	}
}

// AnswerFetch sends sender the manifest or the batches that it asks for, now or when they arrive.
func (p *Pipeline) AnswerFetch(now time.Duration, sender *peers.Peer, request *wire.Fetch) {
	state := p.heights.findHeight(request.Height)
	if state != nil && p.assembler.log.FindStoredBlock(request.Height, request.BlockHash) != nil {
		p.assembler.getCandidate(now, state, request.BlockHash) // Nothing may have named it since the start.
	}
	p.fetcher.answerFetch(now, p.heights, sender, request)
}

// AnswerStripeRequest sends sender the part of a block that it asks for, if this validator holds that block.
func (p *Pipeline) AnswerStripeRequest(now time.Duration, sender *peers.Peer, request *wire.StripeRequest) {
	p.fetcher.answerStripeRequest(now, p.heights, sender, request)
}

// HandleStripe returns the unverified batches that stripe completes, or nil. They are the work of many peers.
func (p *Pipeline) HandleStripe(now time.Duration, sender *peers.Peer, stripe *wire.Stripe) *wire.Batches {
	return p.siteFetcher.handleStripe(now, sender, stripe)
}

// AnswerStalled sends sender the votes and the proposal that it lacks.
func (p *Pipeline) AnswerStalled(view component.View, sender *peers.Peer, request *wire.Stalled) {
	p.retransmitter.answerStalled(view, p.heights, sender, request)
}

// SendOwnMessage completes and counts a message that the voter has released, and sends the copies that need no relay.
// The caller then passes it to the relays.
func (p *Pipeline) SendOwnMessage(now time.Duration, message component.OwnMessage) {
	vote := message.Vote
	p.env.WakeAt(now)
	if message.IsAbstention {
		p.sendAbstention(vote.Ballot)
		return
	}
	// Later rounds must succeed even if the relays are faulty, and retransmission is slower than their timeouts. A
	// validator that has the certificate enters them only while it fetches the block.
	state := p.heights.findHeight(vote.Height)
	isLateRound := vote.Round >= consensus.FilteredRoundCount &&
		state != nil && state.machine.GetCommitCertificate() == nil
	if message.Proposal != nil {
		message.Proposal.Vote = vote
		if isLateRound {
			p.peers.Mesh.SendToAll(message.Proposal)
		}
	} else if isLateRound {
		p.peers.Mesh.SendToAll(wire.NewSingleVote(vote))
		if message.Lock != nil {
			// The next proposer must learn of this lock within the round.
			p.peers.Mesh.SendToNear(&wire.Votes{Certificate: message.Lock})
			if p.peers.Mesh.GetNeededRoundTrip() > 0 {
				p.retransmitter.sendLock(state)
			}
		}
	}
	if state != nil {
		state.stall.votedAt = now
		p.countOwnMessage(state, message)
	}
}

func (p *Pipeline) countOwnMessage(state *heightState, message component.OwnMessage) {
	vote := message.Vote
	state.sentVotes[vote.Step] = &vote
	if message.Proposal == nil {
		state.machine.AddVote(vote)
		return
	}
	if state.unsentProposal == vote.BlockHash {
		state.unsentProposal = chain.Hash{}
	}
	// Saving the block any earlier would have slowed the sync that the proposal waited for.
	if c := state.findCandidate(vote.BlockHash); c != nil && c.block != nil {
		p.assembler.saveEarly(c)
	}
	state.addProposal(message.Proposal, consensus.Proposal{Vote: vote, Quorum: message.Proposal.Quorum, IsTimely: true})
}
