package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// lostParentScenario is a network in which the block of round 0 at height has lost, and orphanCount heights extend it.
// The precommits of round 1 reach nobody until deliverPrecommits, so height is undecided.
type lostParentScenario struct {
	scenario
	height            uint64
	deliverPrecommits func()
	// prevotedHashes holds one validator's prevote of round 1 at each height from height.
	prevotedHashes []chain.Hash
}

const orphanCount = 2*consensus.RunLength - 1

// startLostParentScenario returns once the heights above the lost block have prevoted blocks in round 1.
func startLostParentScenario(t *testing.T) lostParentScenario {
	config := newConfig(1, 4, 2)
	config.diskAuditRate = 1
	s := lostParentScenario{scenario: startScenario(t, config)}
	depth := uint64(config.pipelineDepth)
	s.waitForBlocks(2*depth, recoveryTimeout)
	s.height = consensus.GetRunEnd(s.history.getHeight()+2*depth) + 1
	receivers := []int{getProposer(t, config, s.height, 0), getProposer(t, config, s.height+orphanCount, 0)}
	s.dropVotes(func(to *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose && vote.Height == s.height && vote.Round == 0 &&
			!slices.Contains(receivers, to.firm)
	})
	s.deliverPrecommits = s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPrecommit && vote.Height == s.height && vote.Round == 1
	})
	// The block must not lose before its last orphan exists.
	hasLastOrphan := false
	s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		hasLastOrphan = hasLastOrphan || vote.Step == chain.StepPropose && vote.Height == s.height+orphanCount
		return !hasLastOrphan && vote.Step == chain.StepPrevote && vote.Height == s.height
	})
	votes := recordVotes(s.machines[0])
	for height := s.height; height <= s.height+orphanCount; height++ {
		isPrevote := func(vote chain.Ballot) bool {
			return vote.Step == chain.StepPrevote && vote.Height == height && vote.Round == 1
		}
		s.waitUntil("each height prevotes in round 1", recoveryTimeout, func() bool {
			return slices.ContainsFunc(*votes, isPrevote)
		})
		s.prevotedHashes = append(s.prevotedHashes, (*votes)[slices.IndexFunc(*votes, isPrevote)].BlockHash)
	}
	require.Equal(t, s.height-1, s.history.getHeight())
	return s
}

func TestHeightsAboveALostParentFailTheirRoundBeforeItsHeightIsDecided(t *testing.T) {
	t.Parallel()
	s := startLostParentScenario(t)
	s.deliverPrecommits()
	s.waitForBlocks(orphanCount+1, recoveryTimeout)
	for offset, hash := range s.prevotedHashes {
		block := s.history.blocks[s.height-1+uint64(offset)]
		require.Equal(t, hash, block.Certificate.BlockHash)
		require.EqualValues(t, 1, block.Certificate.Round, "failed rounds at height %d", block.Header.Height)
	}
	s.requireRecovery()
}

func TestEarlyRoundsSurviveAPowerLossOfAllValidators(t *testing.T) {
	t.Parallel()
	s := startLostParentScenario(t)
	for _, m := range s.machines {
		m.cutPower()
	}
	s.deliverPrecommits()
	s.startAll()
	s.requireRecovery()
}
