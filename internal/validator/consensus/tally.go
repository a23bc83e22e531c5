package consensus

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// tally counts the votes of one step of one round. It holds each validator's first vote.
type tally struct {
	votes        []*chain.Vote // By validator index.
	totalStake   uint64
	stakeByBlock map[chain.Hash]uint64
	blockHashes  []chain.Hash // The keys of stakeByBlock, in arrival order.
	// quorum holds more than two thirds of stake for one value, nil included.
	quorum *chain.Certificate
	// groups caches listGroups until the next vote.
	groups []*chain.Certificate
}

func (t *tally) getVote(validator int) *chain.Vote {
	if t.votes == nil {
		return nil
	}
	return t.votes[validator]
}

// addVote counts the first vote of its validator.
func (t *tally) addVote(vote *chain.Vote, epoch *chain.Epoch) {
	if t.votes == nil {
		t.votes, t.stakeByBlock = make([]*chain.Vote, len(epoch.Validators)), map[chain.Hash]uint64{}
	}
	if t.stakeByBlock[vote.BlockHash] == 0 {
		t.blockHashes = append(t.blockHashes, vote.BlockHash)
	}
	stake := epoch.Validators[vote.Validator].Stake
	t.votes[vote.Validator], t.groups = vote, nil
	t.totalStake += stake
	t.stakeByBlock[vote.BlockHash] += stake
	if t.quorum == nil && epoch.IsQuorum(t.stakeByBlock[vote.BlockHash]) {
		t.quorum = t.collectVotes(vote.BlockHash)
	}
}

func (t *tally) collectVotes(blockHash chain.Hash) *chain.Certificate {
	group := new(chain.Certificate)
	for validator, vote := range t.votes {
		if vote != nil && vote.BlockHash == blockHash {
			group.Ballot = vote.Ballot
			group.Signers.Set(validator)
			group.Signatures = append(group.Signatures, vote.Signature)
		}
	}
	return group
}

// listGroups returns the quorum if there is one, and otherwise all votes, grouped by value.
func (t *tally) listGroups() []*chain.Certificate {
	if t.quorum != nil {
		return []*chain.Certificate{t.quorum}
	}
	for _, blockHash := range t.blockHashes[len(t.groups):] {
		t.groups = append(t.groups, t.collectVotes(blockHash))
	}
	return slices.Clip(t.groups)
}

func (t *tally) getVoters() (voters chain.Bitmap) {
	for validator, vote := range t.votes {
		if vote != nil {
			voters.Set(validator)
		}
	}
	return voters
}

// sumOutstandingStake returns the stake of the validators that have not voted and are expected to.
func (t *tally) sumOutstandingStake(epoch *chain.Epoch, isExpected func(validator int) bool) (stake uint64) {
	for index, validator := range epoch.Validators {
		if t.getVote(index) == nil && isExpected(index) {
			stake += validator.Stake
		}
	}
	return stake
}

func (t *tally) hasNilQuorum() bool { return t.quorum != nil && t.quorum.BlockHash.IsZero() }

func (t *tally) hasAnyQuorum(epoch *chain.Epoch) bool {
	return t.quorum != nil || epoch.IsQuorum(t.totalStake)
}
