package consensus

// ReplaceProposal stores proposal in place of another signer's for the same round, and reports whether it did. The
// caller has checked that its signer has the higher rank. A prevote that was cast for the other stands.
func (m *Machine) ReplaceProposal(proposal Proposal) bool {
	if state := m.getRound(proposal.Round); state != nil {
		state.proposal = nil
	}
	return m.AddProposal(proposal)
}
