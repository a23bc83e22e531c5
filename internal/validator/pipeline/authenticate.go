package pipeline

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/signaturecache"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// authenticator verifies proposals, and the votes that this validator is asked to relay. A relay passes on only what
// it has verified, so a forgery ends at the first honest validator, which has it from the forger.
type authenticator struct {
	env *component.Environment
	// votes verifies every prevote and precommit, so that each is checked once although it arrives singly, in a quorum
	// and in the decision.
	votes *signaturecache.Cache
	// relayedVotes holds the first valid vote of each signer and step, and futureProposals the first valid proposal of
	// each signer at the heights above those in flight. They bound what is relayed, and no tally depends on them.
	relayedVotes    map[signerSlot]chain.Vote
	futureProposals map[signerSlot]*wire.Proposal
}

// signerSlot includes the epoch, which is a guess above the heights in flight and gives validator its meaning.
type signerSlot struct {
	epochNumber uint64
	height      uint64
	round       int32
	step        chain.Step
	validator   int
}

func getSignerSlot(epoch *chain.Epoch, vote chain.Vote) signerSlot {
	return signerSlot{epoch.Number, vote.Height, vote.Round, vote.Step, vote.Validator}
}

func newAuthenticator(env *component.Environment) *authenticator {
	return &authenticator{
		env: env, votes: signaturecache.New(env.Verifier),
		relayedVotes: map[signerSlot]chain.Vote{}, futureProposals: map[signerSlot]*wire.Proposal{},
	}
}

// forgetHeights drops what no request to relay can name any more.
func (a *authenticator) forgetHeights(view component.View) {
	maps.DeleteFunc(a.relayedVotes, func(slot signerSlot, _ chain.Vote) bool { return slot.height < view.Height })
	maps.DeleteFunc(a.futureProposals, func(slot signerSlot, _ *wire.Proposal) bool {
		return slot.height <= view.Height+a.env.PipelineDepth
	})
}

// checkProposer checks the form of message and its signer's turn, but no signature.
func checkProposer(epoch *chain.Epoch, schedule consensus.Schedule, message *wire.Proposal) error {
	vote, header, rank := message.Vote, message.CompactBlock.Header, message.GetRank()
	isNewBlock := header.Round == vote.Round && epoch.Parameters.GetProtocol().AuthorizesProposals
	switch {
	case (message.Authorization != nil) != epoch.Parameters.GetProtocol().AuthorizesProposals:
		return fmt.Errorf("proposal at height %d is not of protocol %d", vote.Height, epoch.Parameters.ProtocolVersion)
	case rank > schedule.GetMaxRank(vote.Round) || vote.Validator != schedule.GetCandidate(vote.Round, rank):
		return fmt.Errorf("proposal at height %d, round %d is not from that round's proposer", vote.Height, vote.Round)
	case header.Round > vote.Round || isNewBlock && header.Proposer != vote.Validator ||
		header.Proposer >= len(epoch.Validators) && epoch.Parameters.GetProtocol().AuthorizesProposals:
		return fmt.Errorf("proposal at height %d, round %d holds a block of round %d by validator %d",
			vote.Height, vote.Round, header.Round, header.Proposer)
	}
	return nil
}

// verifyProposal checks every signature of message but those of Quorum, and charges sender for a failure. known is
// a skip certificate that needs no second check, or nil.
func (a *authenticator) verifyProposal(
	view component.View, sender peers.Source, epoch *chain.Epoch, message *wire.Proposal, known *wire.Skip,
) error {
	vote, authorization := message.Vote, message.Authorization
	key := epoch.Validators[vote.Validator].ConsensusKey
	checks := []chain.SignatureCheck{vote.GetSignatureCheck(a.env.GetIncarnation(), key)}
	if authorization != nil {
		signed := message.CompactBlock.BuildMessage()
		checks = append(checks, chain.SignatureCheck{Key: key, Message: signed, Signature: authorization.Signature})
		if original := authorization.Original; original != nil {
			originalKey := epoch.Validators[original.Validator].ConsensusKey
			checks = append(checks, original.GetSignatureCheck(a.env.GetIncarnation(), originalKey))
		}
	}
	if !chain.VerifyAll(a.env.Verifier, checks...) {
		sender.ChargeFailedChecks(view.Now, len(checks))
		return fmt.Errorf("proposal at height %d, round %d has an invalid signature", vote.Height, vote.Round)
	}
	if rank := message.GetRank(); rank > 0 && known != nil && known.Rank == rank {
		authorization.Skip = known
	} else if rank > 0 {
		if err := proposers.VerifyCertificate(a.env, epoch, authorization.Skip); err != nil {
			sender.ChargeFailedChecks(view.Now, len(authorization.Skip.Signatures))
			return err
		}
	}
	return nil
}

// FindRelayableProposal follows HandleProposal. It returns the verified copy of message to pass on, or nil.
func (p *Pipeline) FindRelayableProposal(
	view component.View, sender peers.Source, message *wire.Proposal,
) *wire.Proposal {
	vote, lastHeight := message.Vote, p.heights.getLast().height
	if state := p.heights.findHeight(vote.Height); state != nil {
		return state.findProposal(vote)
	}
	if vote.Height <= lastHeight || vote.Height > lastHeight+component.FutureHeightRange || vote.Round != 0 {
		return nil
	}
	a, epoch := p.authenticator, view.Epochs.GetAt(vote.Height)
	if known := a.futureProposals[getSignerSlot(epoch, vote)]; known != nil {
		return known
	}
	// Protocol 1 knows no schedule above the heights in flight.
	schedule := consensus.NewSchedule(vote.Height, epoch, nil)
	if epoch.Parameters.GetProtocol().HasRankedProposers && checkProposer(epoch, schedule, message) != nil ||
		vote.Validator >= len(epoch.Validators) || a.verifyProposal(view, sender, epoch, message, nil) != nil {
		return nil
	}
	a.futureProposals[getSignerSlot(epoch, vote)] = message
	return message
}

// SelectRelayableVotes precedes HandleVotes. It returns the votes of group that are valid and their signers' first
// for the step, or nil. The epoch may be a guess, so an invalid signature here proves nothing against sender.
func (p *Pipeline) SelectRelayableVotes(
	view component.View, sender peers.Source, group *chain.Certificate,
) *wire.Votes {
	// The votes of later rounds also go directly to everyone.
	maxRound := int32(consensus.FilteredRoundCount)
	if state := p.heights.findHeight(group.Height); state != nil {
		maxRound = max(maxRound, state.machine.GetRound()+1)
	}
	if group.Height < view.Height || group.Height > p.heights.getLast().height+component.FutureHeightRange ||
		group.Round > maxRound {
		return nil
	}
	a, epoch := p.authenticator, view.Epochs.GetAt(group.Height)
	if _, isInRange := epoch.SumStake(group.Signers); !isInRange {
		return nil
	}
	votes := slices.DeleteFunc(group.ListVotes(), func(vote chain.Vote) bool {
		first, isKnown := a.relayedVotes[getSignerSlot(epoch, vote)]
		return isKnown && first != vote
	})
	verified := &chain.Certificate{Ballot: group.Ballot}
	for index, isValid := range a.verifyVotes(epoch, votes) {
		if vote := votes[index]; isValid {
			a.relayedVotes[getSignerSlot(epoch, vote)] = vote
			verified.Signers.Set(vote.Validator)
			verified.Signatures = append(verified.Signatures, vote.Signature)
		}
	}
	if len(verified.Signatures) < len(votes) {
		sender.ChargeUselessChecks(view.Now, 2*len(votes))
	}
	if len(verified.Signatures) == 0 {
		return nil
	}
	return &wire.Votes{Certificate: verified}
}

// verifyVotes returns the validity of each of votes, which are on one ballot and by validators of epoch.
func (a *authenticator) verifyVotes(epoch *chain.Epoch, votes []chain.Vote) []bool {
	if len(votes) == 0 {
		return nil
	}
	signed := votes[0].BuildMessage(a.env.GetIncarnation())
	checks := make([]chain.SignatureCheck, len(votes))
	for index, vote := range votes {
		key := epoch.Validators[vote.Validator].ConsensusKey
		checks[index] = chain.SignatureCheck{Key: key, Message: signed, Signature: vote.Signature}
	}
	return a.votes.VerifyEach(checks)
}

// verifyQuorum checks that validators with more than two thirds of epoch's stake signed quorum.
func (a *authenticator) verifyQuorum(epoch *chain.Epoch, quorum *chain.Certificate) error {
	return quorum.Verify(a.env.GetIncarnation(), epoch, a.votes)
}
