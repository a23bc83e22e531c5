package consensus

import (
	"cmp"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// retainedPastRounds bounds the state of a height that fails many rounds. Votes of an older round
	// are still accepted as a whole quorum.
	retainedPastRounds = 2
	// maxBlockQuorums bounds the prevote quorums kept as candidates for the valid value.
	maxBlockQuorums = 8
)

// Proposal is a verified proposal by the scheduled proposer of its round.
type Proposal struct {
	chain.Vote
	// Quorum holds the prevotes for the block in ValidRound; it is nil for a new block.
	Quorum *chain.Certificate
	// IsTimely reports whether the block time was close to the local clock on arrival.
	IsTimely bool
}

type roundState struct {
	proposal             *Proposal
	prevotes, precommits tally
}

func (r *roundState) getTally(step chain.Step) *tally {
	if step == chain.StepPrevote {
		return &r.prevotes
	}
	return &r.precommits
}

// voterState is the O(1) state kept for a validator that is ahead of the local round.
type voterState struct {
	highestRound int32
	// futureVotes holds the prevote and precommit of highestRound while that round has no roundState.
	futureVotes   [2]*chain.Vote
	isEquivocator bool
	// abstainedRounds is the round after the validator's latest abstention; 0 without one.
	abstainedRounds int32
}

// getReachedRound returns the highest round in which the validator has voted or abstained.
func (v *voterState) getReachedRound() int32 { return max(v.highestRound, v.abstainedRounds-1) }

// voteKeeper stores the messages of one height in bounded space.
type voteKeeper struct {
	epoch  *chain.Epoch
	round  int32
	rounds map[int32]*roundState // From round - retainedPastRounds to round + 1.
	voters []voterState
	// hasLaterVotes is set when a vote above round arrives, and cleared by findSkipRound.
	hasLaterVotes bool
	// abstainedRounds is the highest value among the voters.
	abstainedRounds int32
	// blockQuorums holds the highest prevote quorum of each block, by decreasing round.
	blockQuorums      []*chain.Certificate
	commitCertificate *chain.Certificate
	// actions is the result of the next Advance.
	actions []Action
}

// getRound returns nil for a round outside the retained range.
func (k *voteKeeper) getRound(round int32) *roundState {
	if round < k.round-retainedPastRounds || round > k.round+1 {
		return nil
	}
	if k.rounds[round] == nil {
		k.rounds[round] = new(roundState)
	}
	return k.rounds[round]
}

func (k *voteKeeper) setRound(round int32) {
	k.round = round
	for retained := range k.rounds {
		if retained < round-retainedPastRounds {
			delete(k.rounds, retained)
		}
	}
	for index := range k.voters {
		if voter := &k.voters[index]; voter.highestRound <= round+1 {
			votes := voter.futureVotes
			voter.futureVotes = [2]*chain.Vote{}
			for _, vote := range votes {
				if vote != nil {
					k.addVote(vote)
				}
			}
		}
	}
}

// findVote returns the stored vote in the slot of ballot and validator. isStorable is false if a
// vote in that slot would be discarded.
func (k *voteKeeper) findVote(ballot chain.Ballot, validator int) (stored *chain.Vote, isStorable bool) {
	if state := k.getRound(ballot.Round); state != nil {
		return state.getTally(ballot.Step).getVote(validator), true
	}
	voter := &k.voters[validator]
	if ballot.Round == voter.highestRound {
		stored = voter.futureVotes[ballot.Step-chain.StepPrevote]
	}
	return stored, ballot.Round > k.round && ballot.Round >= voter.highestRound
}

func (k *voteKeeper) addVote(vote *chain.Vote) {
	stored, isStorable := k.findVote(vote.Ballot, vote.Validator)
	if stored != nil {
		k.checkConflict(*stored, *vote)
	}
	if stored != nil || !isStorable {
		return
	}
	voter := &k.voters[vote.Validator]
	if vote.Round > voter.highestRound {
		voter.highestRound, voter.futureVotes = vote.Round, [2]*chain.Vote{}
	}
	k.hasLaterVotes = k.hasLaterVotes || vote.Round > k.round
	state := k.getRound(vote.Round)
	if state == nil {
		voter.futureVotes[vote.Step-chain.StepPrevote] = vote
		return
	}
	counted := state.getTally(vote.Step)
	hadQuorum := counted.quorum != nil
	counted.addVote(vote, k.epoch)
	if !hadQuorum && counted.quorum != nil {
		k.recordQuorum(counted.quorum)
	}
}

// addQuorum accepts a whole quorum, even if it includes an equivocator's other vote.
func (k *voteKeeper) addQuorum(quorum *chain.Certificate) {
	if state := k.getRound(quorum.Round); state != nil && state.getTally(quorum.Step).quorum == nil {
		state.getTally(quorum.Step).quorum = quorum
	}
	k.recordQuorum(quorum)
	votes := quorum.ListVotes()
	for index := range votes {
		k.addVote(&votes[index])
	}
}

func (k *voteKeeper) recordQuorum(quorum *chain.Certificate) {
	switch {
	case quorum.BlockHash.IsZero():
	case quorum.Step == chain.StepPrecommit:
		k.commitCertificate = cmp.Or(k.commitCertificate, quorum)
	default:
		index := slices.IndexFunc(
			k.blockQuorums,
			func(known *chain.Certificate) bool { return known.BlockHash == quorum.BlockHash },
		)
		if index < 0 {
			k.blockQuorums = append(k.blockQuorums, quorum)
		} else if k.blockQuorums[index].Round < quorum.Round {
			k.blockQuorums[index] = quorum
		}
		slices.SortStableFunc(
			k.blockQuorums,
			func(a, b *chain.Certificate) int { return cmp.Compare(b.Round, a.Round) },
		)
		k.blockQuorums = k.blockQuorums[:min(len(k.blockQuorums), maxBlockQuorums)]
	}
}

func (k *voteKeeper) checkConflict(first, second chain.Vote) {
	if voter := &k.voters[first.Validator]; first.ConflictsWith(second.Ballot) && !voter.isEquivocator {
		voter.isEquivocator = true
		key := k.epoch.Validators[first.Validator].ConsensusKey
		k.actions = append(k.actions, ReportEvidence{chain.Evidence{Key: key, First: first, Second: second}})
	}
}

// findSkipRound returns the highest round that more than one third of stake has reached. At least
// one honest validator is then in that round or a later one.
func (k *voteKeeper) findSkipRound() int32 {
	if !k.hasLaterVotes {
		return k.round
	}
	k.hasLaterVotes = false
	var ahead []int
	for index := range k.voters {
		if k.voters[index].getReachedRound() > k.round {
			ahead = append(ahead, index)
		}
	}
	slices.SortFunc(ahead, func(a, b int) int {
		return cmp.Compare(k.voters[b].getReachedRound(), k.voters[a].getReachedRound())
	})
	var stake uint64
	for _, index := range ahead {
		if stake += k.epoch.Validators[index].Stake; k.epoch.ExceedsOneThird(stake) {
			return k.voters[index].getReachedRound()
		}
	}
	return k.round
}

// hasPassed reports whether more than two thirds of stake has voted in counted, abstains or is in a later round.
// A validator that skipped this round never votes in it, and after a restart it cannot show why it did.
func (k *voteKeeper) hasPassed(counted *tally) bool {
	stake := counted.totalStake
	for index := range k.voters {
		if voter := &k.voters[index]; max(voter.highestRound, voter.abstainedRounds) > k.round &&
			counted.getVote(index) == nil {
			stake += k.epoch.Validators[index].Stake
		}
	}
	return counted.quorum != nil || k.epoch.IsQuorum(stake)
}
