package consensus

import "github.com/wickerline/wickerline/chain"

// A validator that has just started may have signed in the rounds below its round fence, so it abstains there.
// An abstention conflicts with no vote and joins no quorum. It counts toward timeouts and round changes like a
// precommit, which lets a height leave a round in which the fenced validators are needed.

// SetRoundFence makes the machine vote only from firstRound, and in no round below abstainedRounds, the number of
// rounds for which the signing log holds an abstention. A later call may lower firstRound.
func (m *Machine) SetRoundFence(firstRound, abstainedRounds int32) {
	m.firstRound = max(firstRound, abstainedRounds)
	if abstainedRounds-1 > m.round {
		m.startRound(abstainedRounds - 1)
	}
}

// CanAbstain reports whether the current round is below the round fence, and has no abstention yet.
func (m *Machine) CanAbstain() bool {
	return m.canPassRound() && m.isSigning && !m.isDecided && m.round < m.firstRound && !m.hasAbstained
}

// canPassRound reports whether the height is active, or in a round that an inactive height may leave.
func (m *Machine) canPassRound() bool { return m.isActive || m.round < m.getLastEarlyRound() }

// ClaimAbstention is called when CanAbstain is true. The caller makes the abstention of the current round
// durable, sends it, and passes it to AddAbstention like any other.
func (m *Machine) ClaimAbstention() { m.hasAbstained = true }

// AbandonIfBlocked raises the round fence above the current round if abstentions leave it without a quorum of
// validators that isAvailable selects, so that it ends without any timeout. Late rounds always run, so a wrong view
// of who is available costs a bounded number of rounds.
func (m *Machine) AbandonIfBlocked(isAvailable func(validator int) bool) {
	if m.abstainedRounds <= m.round || m.round >= FilteredRoundCount || !m.canPassRound() || !m.canVote() ||
		m.getRound(m.round).prevotes.quorum != nil {
		return
	}
	var stake uint64
	for index, validator := range m.epoch.Validators {
		if !m.HasAbstained(index, m.round) && isAvailable(index) {
			stake += validator.Stake
		}
	}
	if !m.epoch.IsQuorum(stake) {
		m.firstRound = m.round + 1
	}
}

// AddAbstention records that validator signs nothing more through round.
func (m *Machine) AddAbstention(validator int, round int32) {
	voter := &m.voters[validator]
	voter.abstainedRounds = max(voter.abstainedRounds, round+1)
	m.abstainedRounds = max(m.abstainedRounds, round+1)
	m.hasLaterVotes = m.hasLaterVotes || round > m.round
}

// HasAbstained reports whether validator signs nothing more in round.
func (m *Machine) HasAbstained(validator int, round int32) bool {
	return m.voters[validator].abstainedRounds > round
}

// HasLeftFirstRound reports whether validator has abstained, or has voted in a round above 0.
func (m *Machine) HasLeftFirstRound(validator int) bool {
	return m.voters[validator].abstainedRounds > 0 || m.voters[validator].highestRound > 0
}

// IsBlockedByAbstentions reports whether so much stake abstains in round that the others have no quorum.
func (k *voteKeeper) IsBlockedByAbstentions(round int32) bool {
	var stake uint64
	for index := range k.voters {
		if k.voters[index].abstainedRounds > round {
			stake += k.epoch.Validators[index].Stake
		}
	}
	return k.epoch.ExceedsOneThird(stake)
}

// isEndedByAbstentions reports whether abstentions and nil precommits form a quorum that ends the current round at
// once. A late round ends early only if more than one third of stake abstains. An honest validator is then among
// them, so faulty ones cannot cut short the timeout that lets the next proposer learn of a lock.
func (k *voteKeeper) isEndedByAbstentions(current *roundState) bool {
	if k.abstainedRounds <= k.round || k.round == chain.MaxRound {
		return false
	}
	var stake uint64
	for index := range k.voters {
		vote := current.precommits.getVote(index)
		if k.voters[index].abstainedRounds > k.round || vote != nil && vote.BlockHash.IsZero() {
			stake += k.epoch.Validators[index].Stake
		}
	}
	return k.epoch.IsQuorum(stake) && (k.round < FilteredRoundCount || k.IsBlockedByAbstentions(k.round))
}
