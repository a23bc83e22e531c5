package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestIncompleteBlockGetsANilPrevoteAfterOneSkipOnlyIfItCannotGetAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		otherBlockVoters, sameBlockVoters []int
		expectsNilPrevote                 bool
	}{
		"two of four prevote another block": {otherBlockVoters: []int{1, 2}, expectsNilPrevote: true},
		"one of four prevotes another":      {otherBlockVoters: []int{1}, sameBlockVoters: []int{2}},
		"two of four prevote the block":     {sameBlockVoters: []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			f, block := newOrderFixture(t)
			height := block.Header.Height
			block.BatchIDs = []chain.Hash{f.SignBatch(1, "transfer").ID}
			block.Header.Proposer = f.getProposer(block)
			f.receiveProposal(block.Manifest)
			receivePrevotes := func(hash chain.Hash, voters []int) {
				for _, voter := range voters {
					vote := f.SignVote(voter, chain.Ballot{Step: chain.StepPrevote, Height: height, BlockHash: hash})
					require.NoError(t, f.pipeline.HandleVotes(f.View, f.getSource(), wire.NewSingleVote(vote), 0))
				}
			}
			receivePrevotes(chain.Hash{1}, test.otherBlockVoters)
			receivePrevotes(block.Header.ComputeHash(), test.sameBlockVoters)

			f.ownBallots = nil
			turn := &f.pipeline.heights.findHeight(height).turn
			for len(f.ownBallots) == 0 && turn.skipCount < 2 {
				require.Less(t, f.View.Now, time.Minute, "no prevote and no second skip")
				f.View.Now += 10 * time.Millisecond
				f.advanceHeight(height)
			}
			nilPrevote := chain.Ballot{Step: chain.StepPrevote, Height: height}
			require.Equal(t, test.expectsNilPrevote, slices.Contains(f.ownBallots, nilPrevote))
			require.Positive(t, turn.skipCount)
		})
	}
}

func TestLateRoundWaitsOnlyForAConnectedProposer(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		f := newFixture(t)
		height := f.View.Height + 1
		state := f.pipeline.heights.findHeight(height)
		round := int32(0)
		for ; round < consensus.FilteredRoundCount || state.getProposer() == state.self; round++ {
			state.machine.HandleTimeout(round, chain.StepPrecommit)
		}
		if !isConnected {
			f.table.RemovePeer(f.table.FindPeer(state.getName(state.getProposer())))
		}
		f.advanceHeight(height)
		nilPrevote := chain.Ballot{Step: chain.StepPrevote, Height: height, Round: round}
		require.Equal(t, !isConnected, slices.Contains(f.ownBallots, nilPrevote), "connected: %t", isConnected)
	}
}

// enterRound moves the active height to the first round from minRound that another validator proposes.
func (f *fixture) enterRound(minRound int32) (*heightState, int32) {
	state := f.pipeline.heights.getActive()
	for state.machine.GetRound() < minRound || state.getProposer() == state.self {
		state.machine.HandleTimeout(state.machine.GetRound(), chain.StepPrecommit)
	}
	return state, state.machine.GetRound()
}

func TestSplitPrevotesEndOnlyAShortcutRoundWithoutItsTimeout(t *testing.T) {
	for _, minRound := range []int32{consensus.FilteredRoundCount, consensus.ShortcutRoundCount} {
		f := newFixture(t)
		state, round := f.enterRound(minRound)
		state.machine.HandleTimeout(round, chain.StepPropose)
		for voter := 1; voter <= 2; voter++ {
			prevote := chain.Ballot{Step: chain.StepPrevote, Height: 1, Round: round, BlockHash: chain.Hash{byte(voter)}}
			require.NoError(t, f.pipeline.HandleVotes(f.View, f.getSource(), wire.NewSingleVote(f.SignVote(voter, prevote)), 0))
		}
		f.advanceHeight(1)
		nilPrecommit := chain.Ballot{Step: chain.StepPrecommit, Height: 1, Round: round}
		require.Equal(t, round < consensus.ShortcutRoundCount, slices.Contains(f.ownBallots, nilPrecommit), "round %d", round)
	}
}

func TestPrevotesThatOnlyNilCanWinEndTheStepWithoutItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.pipeline.heights.getActive().machine.HandleTimeout(0, chain.StepPropose)
	f.receiveVotes(1, f.SignCertificate(chain.Ballot{Step: chain.StepPrevote, Height: 1}, 1))
	f.receiveVotes(2, f.SignCertificate(chain.Ballot{Step: chain.StepPrevote, Height: 1, BlockHash: chain.Hash{1}}, 2))
	f.advanceHeight(1)
	require.Contains(t, f.ownBallots, chain.Ballot{Step: chain.StepPrecommit, Height: 1})
}

func TestEvidenceFromAPeerSkipsTheEquivocatorInAdvance(t *testing.T) {
	f, block := newOrderFixture(t)
	height, proposer := block.Header.Height, f.getProposer(block)
	signProposal := func(hash chain.Hash) chain.Vote {
		return f.SignVote(proposer, chain.Ballot{Step: chain.StepPropose, Height: 1, BlockHash: hash, ValidRound: chain.NoRound})
	}
	_, err := f.pipeline.HandleEvidence(f.View, f.getSource(), chain.Evidence{
		Key:   f.View.Epoch.Validators[proposer].ConsensusKey,
		First: signProposal(chain.Hash{1}), Second: signProposal(chain.Hash{2}),
	})
	require.NoError(t, err)
	f.pipeline.FinishTurn(f.View)
	require.NotEqual(t, proposer, f.pipeline.selector.FindRound(f.View, height, 0).GetExpected())
}

func TestProposerOfAFullBlocksChildIsSkippedLater(t *testing.T) {
	measureWait := func(isParentFull bool) time.Duration {
		f, block := newOrderFixture(t)
		height := block.Header.Height
		f.pipeline.heights.findHeight(height - 1).findLikelyWinner().IsFull = isParentFull
		turn := &f.pipeline.heights.findHeight(height).turn
		for turn.skipCount == 0 {
			require.Less(t, f.View.Now, time.Minute, "no skip")
			f.View.Now += 10 * time.Millisecond
			f.advanceHeight(height)
		}
		return turn.skippedAt - turn.dueAt.GetOr(0)
	}
	require.Equal(t, measureWait(false)+processingMargin, measureWait(true))
}
