package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// startChainingScenario returns a network in which the precommits of height and above reach nobody.
func startChainingScenario(t *testing.T, config config) (s scenario, height uint64, undo func()) {
	s = startScenario(t, config)
	s.waitForBlocks(2*uint64(config.pipelineDepth), recoveryTimeout)
	height = s.history.getHeight() + uint64(config.pipelineDepth) + 1
	return s, height, s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPrecommit && vote.Height >= height
	})
}

func TestOnlyProtocol2PrecommitsAboveAnUndecidedHeightAndThoseBlocksSurviveAPowerLoss(t *testing.T) {
	t.Parallel()
	for version, expectedCount := range map[uint32]int{1: 1, 2: chain.DefaultPipelineDepth} {
		config := newConfig(1, 4, 2)
		config.parameters.ProtocolVersion, config.diskAuditRate = version, 1
		s, height, undo := startChainingScenario(t, config)
		votes := recordVotes(s.machines[0])
		s.runFor(10 * time.Second)
		precommits := slices.DeleteFunc(slices.Clone(*votes), func(vote chain.Ballot) bool {
			return vote.Step != chain.StepPrecommit || vote.Height < height
		})
		require.Len(t, precommits, expectedCount)
		require.Equal(t, height-1, s.history.getHeight())
		for _, m := range s.machines {
			m.cutPower()
		}
		undo()
		s.startAll()
		s.requireRecovery()
		for _, precommit := range precommits {
			require.Equal(t, precommit.BlockHash, s.history.hashes[precommit.Height-1])
		}
	}
}

// Only one validator sees the prevote quorums of round 0, so it alone locks on a block and on its child. Another
// block takes the parent's height, and the chain then needs that validator's prevote at the child's.
func TestChainedLockIsVoidOnceItsParentHasLostAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		s, height, undo := startChainingScenario(t, newConfig(2, 4, 1))
		undo()
		locked, votes := s.machines[0], recordVotes(s.machines[0])
		undo = s.dropVotes(func(to *machine, vote chain.Vote) bool {
			return vote.Height >= height && vote.Round == 0 && vote.Step == chain.StepPrevote && to != locked
		})
		var lock chain.Ballot
		s.waitUntil("it has locked on the child", recoveryTimeout, func() bool {
			index := slices.IndexFunc(
				*votes,
				func(vote chain.Ballot) bool { return vote.Step == chain.StepPrecommit && vote.Height == height+1 },
			)
			if index >= 0 {
				lock = (*votes)[index]
			}
			return index >= 0
		})
		require.False(t, lock.BlockHash.IsZero())
		parent := s.signing.getHeight(lock.Height).parents[lock.BlockHash]

		// The others forget those prevotes in a restart, and decide without hearing of the lock.
		reconnect := s.addLinkFault(
			linkFault{selects: func(from, to *machine) bool { return from == locked || to == locked }, isCut: true},
		)
		for _, m := range s.machines[1:] {
			m.kill()
			m.start()
		}
		stopAtChild := s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Height > height })
		s.waitUntil("another parent is decided", time.Minute, func() bool { return s.history.getHeight() == height })
		require.NotEqual(t, parent, s.history.hashes[height-1])
		s.machines[3].isKeptDown = true
		s.machines[3].kill()
		if isRestarted {
			locked.cutPower()
			locked.start()
		}
		reconnect()
		stopAtChild()
		undo()
		s.requireRecovery()
		require.Positive(t, s.coverage["prevotes after a chained lock lost its parent"])
	}
}

// A validator without connections releases the precommits of a block and its child, and only the child's ever leaves in
// a frame. The signing log has pruned the parent's height by then.
func TestOrderCheckAcceptsAPrunedParentPrecommitOnlyIfItWasReleased(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 1))
	p := s.machines[0].process
	pruned := chain.Ballot{Step: chain.StepPrecommit, Height: p.openSyncedSigningLog().GetFloor(), BlockHash: chain.Hash{1}}
	require.Positive(t, pruned.Height)
	require.False(t, p.hasSyncedVote(pruned))
	p.recordRelease(pruned)
	require.True(t, p.hasSyncedVote(pruned))
	unsigned := chain.Ballot{Step: chain.StepPrecommit, Height: pruned.Height + 1, BlockHash: chain.Hash{1}}
	p.recordRelease(unsigned)
	require.False(t, p.hasSyncedVote(unsigned), "above the floor only the synced log counts")
}
