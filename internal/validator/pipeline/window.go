package pipeline

import (
	"math/rand/v2"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// heightState is one height in flight.
type heightState struct {
	height   uint64
	epoch    *chain.Epoch
	schedule consensus.Schedule
	self     int // component.NoValidator if the firm is not in epoch.
	machine  *consensus.Machine

	proposerRound int32
	proposer      int // Of proposerRound.
	// proposals holds the verified proposals of the recent rounds, in order of arrival.
	proposals []*wire.Proposal
	turn      turn
	// overdue holds the candidates that this validator has skipped as overdue in any round.
	overdue    chain.Bitmap
	candidates []*candidate
	// orphans holds the candidates whose parent has lost or is losing.
	orphans []chain.Hash
	// prevotedHashes holds the first maxPrevotedBlocks blocks that this validator has prevoted.
	prevotedHashes []chain.Hash
	isSigning      bool
	// lockHeader came with the signing log's lock, whose block this process may never have held. It may be nil.
	lockHeader *chain.Header
	draft      *draft
	// order is the block that the expected proposer has announced ahead of its proposal, or nil.
	order *candidate
	// unsentProposal is the block of this validator's latest proposal, until that has left.
	unsentProposal chain.Hash
	// sentVotes holds this validator's latest vote of each step that has left.
	sentVotes      [chain.StepPrecommit + 1]*chain.Vote
	sentAbstention *wire.Abstention
	timers         [chain.StepPrecommit + 1]stepTimer
	// dueAt is when a proposal for the active height became due.
	dueAt monotonic.Optional
	stall stallState
}

// newHeightState opens height. headers end at the tip.
func newHeightState(
	env *component.Environment, view component.View, height uint64, headers []*chain.Header,
) *heightState {
	epoch, depth := view.Epochs.GetAt(height), env.PipelineDepth
	var absenceHeaders []*chain.Header
	for _, header := range headers {
		if header.Height+depth <= height && header.Height+depth+consensus.AbsenceHeaderCount > height {
			absenceHeaders = append(absenceHeaders, header)
		}
	}
	earlierEpoch := view.Epochs.GetAt(height - min(height-1, consensus.CountNewcomerHeights(depth)))
	state := &heightState{
		height: height, epoch: epoch, self: component.FindIndex(epoch, env.Name), proposerRound: chain.NoRound,
		schedule: consensus.NewSchedule(height, epoch, absenceHeaders).ExcludeNewcomers(earlierEpoch),
	}
	state.machine = consensus.NewMachine(height, epoch, state.getEffectiveValidity)
	state.turn.round = chain.NoRound
	return state
}

func (s *heightState) isActive(view component.View) bool { return s.height == view.Height+1 }

func (s *heightState) getName(validator int) string { return s.epoch.Validators[validator].Name }

// drawPeerSeed returns a number for choosing a peer, which differs between validators, heights and values of draw.
func (s *heightState) drawPeerSeed(draw uint64) uint64 {
	return rand.NewPCG(s.height<<16|uint64(max(s.self, 0)), draw).Uint64() >> 1
}

// drawPeers returns askedPeerCount connected peers. Consecutive attempts name every peer in turn.
func (s *heightState) drawPeers(table *peers.Table, attempt int) (drawn []*peers.Peer) {
	for offset, connected := 0, table.ListPeers(); offset < askedPeerCount && len(connected) > 0; offset++ {
		seed := s.drawPeerSeed(0) + uint64(attempt+offset*len(connected)/askedPeerCount)
		drawn = append(drawn, connected[seed%uint64(len(connected))])
	}
	return drawn
}

// getProposer returns the signer of the current round's proposal, or the validator from which that is expected.
func (s *heightState) getProposer() int {
	if proposal := s.getProposal(); proposal != nil {
		return proposal.Validator
	}
	if s.turn.selection != nil && s.turn.round == s.machine.GetRound() {
		return s.turn.selection.GetExpected()
	}
	if round := s.machine.GetRound(); round != s.proposerRound {
		s.proposerRound, s.proposer = round, s.schedule.GetProposer(round)
	}
	return s.proposer
}

// getProposal returns the proposal of the current round, or nil.
func (s *heightState) getProposal() *consensus.Proposal {
	return s.machine.GetProposal(s.machine.GetRound())
}

// findProposal returns the verified proposal that vote signs, or nil.
func (s *heightState) findProposal(vote chain.Vote) *wire.Proposal {
	for _, proposal := range s.proposals {
		if proposal.Vote.Ballot == vote.Ballot && proposal.Vote.Validator == vote.Validator {
			return proposal
		}
	}
	return nil
}

// addProposal gives a verified proposal to the machine, and reports whether that has stored it. Of two signers in
// one round, the one with the higher rank prevails.
func (s *heightState) addProposal(message *wire.Proposal, proposal consensus.Proposal) (isStored bool) {
	switch known := s.machine.GetProposal(proposal.Round); {
	case known == nil || known.Validator == proposal.Validator:
		isStored = s.machine.AddProposal(proposal)
	case message.GetRank() > s.findProposal(known.Vote).GetRank():
		isStored = s.machine.ReplaceProposal(proposal)
	}
	if isStored {
		s.proposals = append(slices.DeleteFunc(s.proposals, func(old *wire.Proposal) bool {
			return s.machine.GetProposal(old.Vote.Round) == nil
		}), message)
	}
	return isStored
}

// isWaitingForBatches reports whether a batch may complete a block or an order, or make a block due.
func (s *heightState) isWaitingForBatches() bool {
	return s.turn.wasIdle && !s.turn.dueAt.IsSet() || s.order != nil && s.order.block == nil && s.getProposal() == nil ||
		slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.block == nil })
}

// isAbandoned reports whether c is an orphan, or the block of an earlier round that no quorum has voted for.
func (s *heightState) isAbandoned(c *candidate) bool {
	if s.machine.GetCommitCertificate() != nil {
		return false
	}
	isCurrent := func(proposal *wire.Proposal) bool {
		return proposal.Vote.BlockHash == c.Hash && proposal.Vote.Round >= s.machine.GetRound()
	}
	return slices.Contains(s.orphans, c.Hash) ||
		!slices.ContainsFunc(s.proposals, isCurrent) && !s.machine.HasBlockQuorum(c.Hash)
}

// isGatheringVotes reports whether the votes on ballot are for the current proposal, unopposed and still too few.
func (s *heightState) isGatheringVotes(ballot chain.Ballot) bool {
	proposal := s.getProposal()
	return proposal != nil && proposal.Round == ballot.Round && proposal.BlockHash == ballot.BlockHash &&
		!s.machine.IsSplit(ballot.Round) && !s.machine.HasAnyQuorum(ballot.Round, ballot.Step)
}

// getEffectiveValidity is getValidity as the machine sees it.
func (s *heightState) getEffectiveValidity(hash chain.Hash) consensus.Validity {
	if hash == s.turn.deferredHash {
		return consensus.Unknown
	}
	if slices.Contains(s.orphans, hash) {
		return consensus.Invalid
	}
	return s.getValidity(hash)
}

func (s *heightState) findCandidate(hash chain.Hash) *candidate {
	for _, c := range s.candidates {
		if c.Hash == hash {
			return c
		}
	}
	return nil
}

func (s *heightState) getValidity(hash chain.Hash) consensus.Validity {
	if c := s.findCandidate(hash); c != nil {
		return c.validity
	}
	return consensus.Unknown
}

func (s *heightState) findLikelyWinner() *candidate {
	round := s.machine.GetRound()
	if certificate := s.machine.GetCommitCertificate(); certificate != nil {
		return s.findCandidate(certificate.BlockHash)
	}
	if quorum := s.machine.GetQuorum(round, chain.StepPrevote); quorum != nil {
		return s.findCandidate(quorum.BlockHash)
	}
	proposal, prevote := s.getProposal(), s.sentVotes[chain.StepPrevote]
	if proposal == nil || proposal.BlockHash == s.turn.deferredHash ||
		prevote != nil && prevote.Round == round && prevote.BlockHash != proposal.BlockHash {
		return nil // After a prevote for another rank's block, only a quorum shows which of the two wins.
	}
	return s.findCandidate(proposal.BlockHash)
}

// window is the heights in flight, lowest first. The lowest is active.
type window []*heightState

func (w window) getActive() *heightState { return w[0] }

func (w window) getLast() *heightState { return w[len(w)-1] }

func (w window) findHeight(height uint64) *heightState {
	if height < w.getActive().height || height > w.getLast().height {
		return nil
	}
	return w[height-w.getActive().height]
}

// findParent returns the block that a new one at height extends, and its undecided ancestors, lowest first.
// isComplete is false if a lower height has no block that is likely to win.
func (w window) findParent(
	height uint64, tip commitlog.BlockReference,
) (parent commitlog.BlockReference, ancestors []*candidate, isComplete bool) {
	parent = tip
	for _, lower := range w[:height-w.getActive().height] {
		c := lower.findLikelyWinner()
		if c == nil || c.validity != consensus.Valid || c.Manifest.Header.ParentHash != parent.Hash {
			return parent, nil, false
		}
		ancestors, parent = append(ancestors, c), c.BlockReference
	}
	return parent, ancestors, true
}

// findExtendedBlockV1 returns, in round 1 under protocol 1, the block of round 0 if the next height's proposal extends
// it. That protocol has no early round, so after a new block the heights in flight would fail in series.
func (w window) findExtendedBlockV1(state *heightState) *candidate {
	child := w.findHeight(state.height + 1)
	if child == nil || state.machine.GetRound() != 1 || state.epoch.Parameters.GetProtocol().HasEarlyRound {
		return nil
	}
	if extension := child.findLikelyWinner(); extension != nil && extension.validity == consensus.Valid {
		return state.findCandidate(extension.Manifest.Header.ParentHash)
	}
	return nil
}

// predictProposer returns the proposer of height, if that height is in the active epoch. Beyond the
// heights in flight it predicts from the latest schedule.
func (w window) predictProposer(height uint64) (proposer int, found bool) {
	epoch, last := w.getActive().epoch, w.getLast()
	if state := w.findHeight(height); state != nil && state.epoch == epoch {
		return state.getProposer(), true
	}
	if last.epoch != epoch {
		return component.NoValidator, false
	}
	return last.schedule.MoveTo(height).GetProposer(0), true
}
