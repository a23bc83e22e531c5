package consensus

import "github.com/wickerline/wickerline/chain"

// ReplaceProposal stores proposal in place of another signer's for the same round, and reports whether it did. The
// caller has checked that its signer has the higher rank. A prevote that was cast for the other stands.
func (m *Machine) ReplaceProposal(proposal Proposal) bool {
	if state := m.getRound(proposal.Round); state != nil {
		state.proposal = nil
	}
	return m.AddProposal(proposal)
}

// IsQuorumImpossible reports whether the votes of step, in one of the first rounds, are split so that no block can get
// a quorum from the validators that have yet to vote and are expected to. The step's timeout then waits for nothing: a
// quorum for nil would have the same effect.
func (m *Machine) IsQuorumImpossible(step chain.Step, isExpected func(validator int) bool) bool {
	counted := m.findTally(m.round, step)
	if m.round >= ShortcutRoundCount || len(counted.blockHashes) < 2 || counted.quorum != nil {
		return false
	}
	outstandingStake := counted.sumOutstandingStake(m.epoch, isExpected)
	for _, blockHash := range counted.blockHashes {
		if !blockHash.IsZero() && m.epoch.IsQuorum(counted.stakeByBlock[blockHash]+outstandingStake) {
			return false
		}
	}
	return true
}

// CanNewBlockWin reports whether the validators that have yet to prevote in the current round form a quorum.
func (m *Machine) CanNewBlockWin() bool {
	counted := m.findTally(m.round, chain.StepPrevote)
	return m.epoch.IsQuorum(counted.sumOutstandingStake(m.epoch, func(int) bool { return true }))
}

// CanBlockWin reports whether the prevotes for blockHash in the current round form a quorum with the validators that
// have yet to prevote.
func (m *Machine) CanBlockWin(blockHash chain.Hash) bool {
	counted := m.findTally(m.round, chain.StepPrevote)
	outstandingStake := counted.sumOutstandingStake(m.epoch, func(int) bool { return true })
	return m.epoch.IsQuorum(counted.stakeByBlock[blockHash] + outstandingStake)
}

// CheckProposalConflict records evidence if the signer of the verified proposal vote has made another in that round.
func (m *Machine) CheckProposalConflict(vote chain.Vote) {
	if stored := m.GetProposal(vote.Round); stored != nil && stored.Validator == vote.Validator {
		m.checkConflict(stored.Vote, vote)
	}
}
