package pipeline

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// applyChainingRules tells the machine of state what the previous height means for its precommit and its lock.
func (w window) applyChainingRules(state *heightState, tipHash chain.Hash) {
	if lock := state.machine.GetLock(); lock != nil && state == w.getActive() {
		if header := state.findHeader(lock.BlockHash); header != nil && header.ParentHash != tipHash {
			state.machine.ReleaseLock()
		}
	}
	lower, quorum := w.findHeight(state.height-1), state.machine.GetQuorum(0, chain.StepPrevote)
	if lower == nil || quorum == nil || state.getValidity(quorum.BlockHash) != consensus.Valid {
		return
	}
	// Quorums of two epochs need not intersect.
	if !state.epoch.Parameters.GetProtocol().ChainsPrecommits || lower.epoch != state.epoch {
		return
	}
	// A precommit that has left is durable with its lock and block, and by induction so are those below it. One
	// that is only queued may never be signed.
	precommit := lower.sentVotes[chain.StepPrecommit]
	parentHash := state.findCandidate(quorum.BlockHash).Manifest.Header.ParentHash
	if precommit != nil && precommit.Round == 0 && precommit.BlockHash == parentHash {
		state.machine.PermitChainedPrecommit(quorum.BlockHash)
	}
}

// findHeader returns the header of the block with hash, or nil.
func (s *heightState) findHeader(hash chain.Hash) *chain.Header {
	if c := s.findCandidate(hash); c != nil && c.Manifest != nil {
		return c.Manifest.Header
	}
	for _, proposal := range s.proposals {
		if proposal.Vote.BlockHash == hash {
			return proposal.CompactBlock.Header
		}
	}
	if s.lockHeader != nil && s.lockHeader.ComputeHash() == hash {
		return s.lockHeader
	}
	return nil
}

// LacksLockedBlock reports whether the validator is locked at the active height on a block that it does not have.
func (p *Pipeline) LacksLockedBlock() bool {
	state := p.heights.getActive()
	lock := state.machine.GetLock()
	if lock == nil {
		return false
	}
	c := state.findCandidate(lock.BlockHash)
	return c == nil || c.block == nil
}
