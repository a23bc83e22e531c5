package pipeline

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// updateOrphans finds the candidates whose parent has lost or, above the active height, is losing. The machine takes
// them as invalid, so the heights above a lost block fail round 0 together. A wrong prediction costs this validator's
// votes in that round.
func (w window) updateOrphans(state *heightState, tipHash chain.Hash) {
	state.orphans = nil
	for _, c := range state.candidates {
		// A proposal's header suffices. Its batches may be in the winning branch, and then never resolve.
		if header := state.findHeader(c.Hash); header != nil && w.isParentOrphaned(state, header.ParentHash, tipHash) {
			state.orphans = append(state.orphans, c.Hash)
		}
	}
	if state != w.getActive() && state.hasPrevotedOnOrphan() {
		state.machine.HandleTimeout(state.machine.GetRound(), chain.StepPrevote) // No quorum can change the precommit.
	}
}

func (w window) isParentOrphaned(state *heightState, parentHash, tipHash chain.Hash) bool {
	lower := w.findHeight(state.height - 1)
	if lower == nil {
		return parentHash != tipHash
	}
	if !state.epoch.Parameters.GetProtocol().HasEarlyRound {
		return false
	}
	leadingBlock := lower.findLeadingBlock()
	return lower.getEffectiveValidity(parentHash) == consensus.Invalid ||
		leadingBlock != nil && leadingBlock.Hash != parentHash
}

// findLeadingBlock returns the likely winner if it is valid and has a quorum, or is proposed in a round above 0.
// Before a quorum of round 0, most validators may have prevoted another proposal than the local one.
func (s *heightState) findLeadingBlock() *candidate {
	c := s.findLikelyWinner()
	isConfirmed := s.machine.GetRound() > 0 || s.machine.GetQuorum(0, chain.StepPrevote) != nil ||
		s.machine.GetCommitCertificate() != nil
	if c == nil || !isConfirmed || s.getEffectiveValidity(c.Hash) != consensus.Valid {
		return nil
	}
	return c
}

// hasPrevotedOnOrphan reports whether the current round's prevote is for an orphan, or nil for an orphan's proposal.
func (s *heightState) hasPrevotedOnOrphan() bool {
	prevote, proposal := s.sentVotes[chain.StepPrevote], s.getProposal()
	if prevote == nil || prevote.Round != s.machine.GetRound() {
		return false
	}
	if prevote.BlockHash.IsZero() && proposal != nil {
		return slices.Contains(s.orphans, proposal.BlockHash)
	}
	return slices.Contains(s.orphans, prevote.BlockHash)
}
