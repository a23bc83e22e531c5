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

// IsPrevoteQuorumImpossible reports whether the prevotes of one of the first rounds are split so that no value can
// get a quorum from the validators that have yet to vote. The prevote timeout then waits for nothing.
func (m *Machine) IsPrevoteQuorumImpossible() bool {
	if m.round >= FilteredRoundCount || !m.IsSplit(m.round) {
		return false
	}
	counted := m.findTally(m.round, chain.StepPrevote)
	for _, group := range counted.listGroups() {
		stake, _ := m.epoch.SumStake(group.Signers)
		if m.epoch.IsQuorum(stake + m.epoch.GetTotalStake() - counted.totalStake) {
			return false
		}
	}
	return counted.quorum == nil
}

// CheckProposalConflict records evidence if the signer of the verified proposal vote has made another in that round.
func (m *Machine) CheckProposalConflict(vote chain.Vote) {
	if stored := m.GetProposal(vote.Round); stored != nil && stored.Validator == vote.Validator {
		m.checkConflict(stored.Vote, vote)
	}
}
