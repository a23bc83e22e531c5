package consensus

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// GetRound returns the current round.
func (m *Machine) GetRound() int32 { return m.round }

// GetStep returns the current step.
func (m *Machine) GetStep() chain.Step { return m.step }

// GetProposal returns the stored proposal of round, or nil.
func (m *Machine) GetProposal(round int32) *Proposal {
	if state := m.rounds[round]; state != nil {
		return state.proposal
	}
	return nil
}

// GetCommitCertificate returns the precommit quorum for a block, or nil.
func (m *Machine) GetCommitCertificate() *chain.Certificate { return m.commitCertificate }

// HasBlockQuorum reports whether the block with blockHash has a prevote quorum in some round.
func (m *Machine) HasBlockQuorum(blockHash chain.Hash) bool {
	return slices.ContainsFunc(m.blockQuorums, func(quorum *chain.Certificate) bool { return quorum.BlockHash == blockHash })
}

// GetQuorum returns the quorum for one value at round and step, or nil.
func (k *voteKeeper) GetQuorum(round int32, step chain.Step) *chain.Certificate {
	return k.findTally(round, step).quorum
}

// HasAnyQuorum reports whether more than two thirds of stake has voted at round and step.
func (k *voteKeeper) HasAnyQuorum(round int32, step chain.Step) bool {
	return k.findTally(round, step).hasAnyQuorum(k.epoch)
}

// GetVoters returns the validators that have voted at round and step.
func (k *voteKeeper) GetVoters(round int32, step chain.Step) chain.Bitmap {
	return k.findTally(round, step).getVoters()
}

// ListGroups returns the quorum at round and step, or else all of its votes, grouped by value.
func (k *voteKeeper) ListGroups(round int32, step chain.Step) []*chain.Certificate {
	return k.findTally(round, step).listGroups()
}

// IsSplit reports whether more than one value has prevotes in round.
func (k *voteKeeper) IsSplit(round int32) bool {
	return len(k.findTally(round, chain.StepPrevote).blockHashes) > 1
}

func (k *voteKeeper) findTally(round int32, step chain.Step) *tally {
	if state := k.rounds[round]; state != nil {
		return state.getTally(step)
	}
	return new(tally)
}

// NeedsQuorum reports whether a quorum on ballot would add anything, and so is worth verifying.
func (m *Machine) NeedsQuorum(ballot chain.Ballot) bool {
	switch {
	case m.commitCertificate != nil || m.GetQuorum(ballot.Round, ballot.Step) != nil:
		return false
	case ballot.Round >= m.round-retainedPastRounds:
		return true
	}
	return !ballot.BlockHash.IsZero() && !slices.ContainsFunc(m.blockQuorums, func(known *chain.Certificate) bool {
		return ballot.Step == chain.StepPrevote && known.BlockHash == ballot.BlockHash && known.Round >= ballot.Round
	})
}

// NeedsVote reports whether a validator's vote would add anything, and so is worth verifying.
func (m *Machine) NeedsVote(ballot chain.Ballot, validator int) bool {
	stored, isStorable := m.findVote(ballot, validator)
	if stored != nil {
		return stored.Ballot != ballot && !m.voters[validator].isEquivocator
	}
	quorum := m.GetQuorum(ballot.Round, ballot.Step)
	return isStorable && (quorum == nil || quorum.Ballot != ballot)
}

// AppendBlockHashes appends the blocks that the machine may still prevote, propose or decide, most
// urgent first. The caller fetches these and may discard all others.
func (m *Machine) AppendBlockHashes(hashes []chain.Hash) []chain.Hash {
	if m.commitCertificate != nil {
		return append(hashes, m.commitCertificate.BlockHash)
	}
	for round := m.round + 1; round >= max(m.round-retainedPastRounds, 0); round-- {
		if proposal := m.GetProposal(round); proposal != nil {
			hashes = append(hashes, proposal.BlockHash)
		}
	}
	for _, quorum := range m.blockQuorums {
		hashes = append(hashes, quorum.BlockHash)
	}
	if m.lock != nil {
		hashes = append(hashes, m.lock.BlockHash)
	}
	return hashes
}

// ListRetransmission returns what a peer in peerRound needs to reach this machine's state: the
// commit certificate, or else the prevote quorums and the votes of the rounds from the previous one.
func (m *Machine) ListRetransmission(peerRound int32) []*chain.Certificate {
	if m.commitCertificate != nil {
		return []*chain.Certificate{m.commitCertificate}
	}
	groups := slices.Clone(m.blockQuorums)
	for round := max(peerRound, m.round-1); round <= m.round+1; round++ {
		groups = slices.Concat(groups, m.ListGroups(round, chain.StepPrevote), m.ListGroups(round, chain.StepPrecommit))
	}
	return groups
}

// ListVotesOf returns every stored vote and proposal of a validator.
func (m *Machine) ListVotesOf(validator int) (votes []chain.Vote) {
	stored := slices.Clone(m.voters[validator].futureVotes[:])
	for round := m.round - retainedPastRounds; round <= m.round+1; round++ {
		if state := m.rounds[round]; state != nil {
			stored = append(stored, state.prevotes.getVote(validator), state.precommits.getVote(validator))
			if state.proposal != nil && state.proposal.Validator == validator {
				stored = append(stored, &state.proposal.Vote)
			}
		}
	}
	for _, vote := range stored {
		if vote != nil {
			votes = append(votes, *vote)
		}
	}
	return votes
}

// GetLock returns the prevote quorum behind the last precommit for a block, or nil.
func (m *Machine) GetLock() *chain.Certificate { return m.lock }
