package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// resolveFork stops all validators, and starts the three of the kept branch again. Only operated get the resolution.
func (s scenario) resolveFork(holder *machine, operated ...*machine) wire.Resolution {
	holder.start()
	s.runDespiteViolations(8 * time.Second)
	resolution := s.findFirstDifference(holder, s.machines[0])
	s.killAll()
	for _, m := range operated {
		require.NoError(s.t, fork.Resolve(m.disk, resolution))
	}
	for _, m := range s.machines {
		if m != holder {
			m.start()
		}
	}
	return resolution
}

func (s scenario) requireKeptBranchCommits(holder *machine) {
	height := s.machines[0].getHeight()
	s.runDespiteViolations(30 * time.Second)
	for _, m := range s.machines {
		if m != holder {
			require.NoError(s.t, m.exitError, m.name)
			status := m.process.replica.GetStatus()
			require.True(s.t, status.Ready && status.Signing, "%s: %s", m.name, status.SigningDetail)
			require.Greater(s.t, status.Height, height, m.name)
		}
	}
}

// One firm of the kept branch and the holder never run resolve-fork. If the abandoned branch is the longer one, it
// exceeds the resolution's ThroughHeight.
func TestResolutionReachesEveryValidatorAndStopsOnlyTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		holderDuration, majorityDuration time.Duration
		isHolderUninformed               bool
	}{
		"abandoned branch is shorter":    {5 * time.Second, 2 * time.Minute, false},
		"abandoned branch is longer":     {20 * time.Second, 10 * time.Second, false},
		"its holder gets no information": {20 * time.Second, 10 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, holder := buildFork(t, newConfig(1, 4, 2), test.holderDuration, test.majorityDuration)
			holder.takeBackup()
			s.resolveFork(holder, s.machines[:2]...)
			s.requireKeptBranchCommits(holder)
			if test.isHolderUninformed {
				isToHolder := func(_, to *machine) bool { return to == holder }
				s.dropMessages(wire.TypeResolutions, isToHolder)
				s.dropMessages(wire.TypeConflictingCommit, isToHolder)
				holder.restoreBackup()
			}
			holder.start()
			s.requireKeptBranchCommits(holder)
			status := holder.process.replica.GetStatus()
			require.False(t, status.Ready || status.Signing)
			if test.isHolderUninformed {
				return
			}
			require.True(t, status.Fork.IsAbandoned)
			holder.kill()
			holder.wipeDisk()
			holder.start()
			s.requireKeptBranchCommits(nil)
		})
	}
}

func newPrunableConfig() config {
	config := newConfig(1, 4, 2)
	config.options.Store.SegmentBytes = 4000
	config.options.Ledger.CheckpointBlocks = 4
	return config
}

// pruneAboveFork makes m, which runs, lose the blocks through height.
func (s scenario) pruneAboveFork(m *machine, height uint64) {
	blockLog := m.process.replica.GetStore()
	require.NoError(s.t, blockLog.Prune(m.process.replica.GetLedger().GetCheckpointHeight()))
	baseHeight, _ := blockLog.GetRange()
	require.Greater(s.t, baseHeight, height, m.name)
}

func TestValidatorThatHasPrunedTheForkRunsOnlyOnceAPeerConfirmsItsBranch(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newPrunableConfig(), 10*time.Second, time.Minute)
	resolution := s.resolveFork(holder)
	holder.start()
	for _, m := range s.machines[:3] {
		s.pruneAboveFork(m, resolution.Height)
	}
	s.killAll()
	for _, m := range s.machines {
		require.NoError(t, fork.Resolve(m.disk, resolution))
	}
	for _, m := range s.machines[:3] {
		m.start()
	}
	s.runDespiteViolations(10 * time.Second)
	for _, m := range s.machines[:3] {
		require.True(t, m.process.replica.GetStatus().Fork.IsBranchUnknown, m.name)
	}
	s.machines[3].start()
	s.requireKeptBranchCommits(holder)
	require.NotNil(t, holder.process.replica.GetStatus().Fork)

	s.pruneAboveFork(s.machines[3], resolution.Height)
	s.killAll()
	for _, m := range s.machines {
		m.start()
	}
	s.requireKeptBranchCommits(holder)
}

// The holder is expected to report the fork, but nothing that outlasts pruning commits to the hashes of earlier blocks.
func TestKnownIssueForkBelowEveryPeersFirstBlockIsNotReported(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newPrunableConfig(), 5*time.Second, 3*time.Minute)
	holder.start()
	holderHeight := holder.getHeight()
	holder.kill()
	for _, m := range s.machines {
		if m != holder {
			s.pruneAboveFork(m, holderHeight+1)
		}
	}
	holder.start()
	s.runDespiteViolations(time.Minute)
	require.Nil(t, holder.process.replica.GetStatus().Fork, "the bug is fixed; require the fork to be reported")
}

// The holder claims to follow the resolution, and sends evidence and blocks of the abandoned branch.
func TestFalseFollowerCannotStopTheKeptBranch(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 20*time.Second, 10*time.Second)
	holder.takeBackup()
	holder.start()
	throughHeight := holder.getHeight()
	holder.kill()
	resolution := s.resolveFork(holder)
	resolution.ThroughHeight = throughHeight
	s.killAll()
	holder.restoreBackup()
	for _, messageType := range []wire.Type{wire.TypeResolutions, wire.TypeTip, wire.TypeConflictingCommit} {
		s.dropMessages(messageType, func(_, to *machine) bool { return to == holder })
	}
	for _, m := range s.machines {
		if m != holder {
			require.NoError(t, fork.Resolve(m.disk, resolution))
		}
		m.start()
	}
	s.runDespiteViolations(time.Second)
	for _, m := range []*machine{s.machines[0], s.machines[1], s.machines[3]} {
		kept, err := m.process.replica.GetStore().ReadBlock(resolution.Height + 1)
		require.NoError(t, err)
		abandoned, err := holder.process.replica.GetStore().ReadBlock(resolution.Height + 1)
		require.NoError(t, err)
		deliverMessages(holder, m, &wire.Resolutions{List: []wire.Resolution{resolution}},
			&wire.Fork{First: kept.GetCommit(), Second: abandoned.GetCommit()})
	}
	s.requireKeptBranchCommits(holder)
	require.NotZero(t, s.countEvents(event.DownloadRejected{}))
}

func TestNewForkWithinTheHeightsOfAResolvedOneIsFound(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 20*time.Second)
	first, err := s.machines[0].process.replica.GetStore().ReadCertificate(1)
	require.NoError(t, err)
	s.killAll()
	for _, m := range s.machines {
		require.NoError(t, fork.Resolve(m.disk, wire.Resolution{Height: 1, BlockHash: first.BlockHash, ThroughHeight: 1e6}))
		m.start()
	}
	s.runDespiteViolations(10 * time.Second)
	for _, m := range s.machines {
		s.requireFirstDifference(m, holder, s.machines[0])
	}
}

// After the branches part, each changes another firm's key. Neither can verify the other's tip, and the signers of the
// first differing blocks are no quorum of current keys.
func TestForkIsFoundAfterBothBranchesHaveChangedKeys(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.stakes = []uint64{3, 3, 2, 2}
	s := startScenario(t, config)
	s.clients.stopLoad()
	s.killAll()
	for _, m := range s.machines[:2] {
		m.takeBackup()
	}
	for index, witness := range s.machines[2:] {
		for _, m := range []*machine{s.machines[0], s.machines[1], witness} {
			m.start()
		}
		s.runDespiteViolations(10 * time.Second)
		rotated := s.machines[index]
		s.clients.submitUntilFinal(0, s.clients.buildChange(governance.Action{
			Kind: governance.SetConsensusKey, Name: rotated.name,
			ConsensusKey: listConsensusKeys(rotated.name)[1].GetPublicKey(),
		}), nil)
		s.runDespiteViolations(time.Minute)
		require.EqualValues(t, 1, witness.process.replica.GetStatus().Epoch.Number)
		s.killAll()
		if index == 0 {
			s.machines[0].restoreBackup()
			s.machines[1].restoreBackup()
		}
	}
	for _, m := range s.machines {
		m.start()
	}
	s.runDespiteViolations(20 * time.Second)
	s.requireFirstDifference(s.machines[2], s.machines[2], s.machines[3])
	s.requireStoppedByFork(s.machines[2])
}
