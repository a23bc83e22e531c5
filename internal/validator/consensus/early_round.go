package consensus

// When a block loses, round 0 fails at every height that extends it. If each of those heights waited for its parent's
// decision, they would fail in series, at four message delays each. So an inactive height may precommit nil or abstain
// in round 0, and propose and prevote in round 1. Only its precommit of round 1 waits for the parent's decision. The
// locking rule applies as in any round, and a lock stays until ReleaseLock. spec/chained.pml checks this.

// earlyRound is the highest round that an inactive height enters. Round 2 is the last in which a proposer can be
// skipped, and is kept for a parent that is decided.
const earlyRound = 1

// getLastEarlyRound returns the highest round in which the height acts while it is inactive.
func (m *Machine) getLastEarlyRound() int32 {
	if m.epoch.Parameters.GetProtocol().HasEarlyRound {
		return earlyRound
	}
	return 0
}

func (m *Machine) applyEarlyRoundChange(current *roundState) bool {
	if m.round >= m.getLastEarlyRound() ||
		!current.precommits.hasNilQuorum() && !m.isEndedByAbstentions(current) && m.findSkipRound() == m.round {
		return false
	}
	m.startRound(m.round + 1)
	return true
}

// canPrecommitNilEarly is false while a block that may be valid has the prevote quorum, and waits for its parent.
func (m *Machine) canPrecommitNilEarly() bool {
	quorum := m.getRound(m.round).prevotes.quorum
	return m.round < m.getLastEarlyRound() &&
		(quorum == nil || quorum.BlockHash.IsZero() || m.getValidity(quorum.BlockHash) == Invalid)
}
