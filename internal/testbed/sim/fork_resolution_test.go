package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/replica"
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

// The others hold the kept block, but have no resolution that names it, as after the command of an earlier release.
func TestValidatorCatchesUpFromPeersThatHaveNotRecordedItsResolution(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.clients.stopLoad()
	first, err := s.machines[0].process.replica.GetStore().ReadCertificate(1)
	require.NoError(t, err)
	emptied := s.machines[3]
	emptied.kill()
	emptied.wipeDisk()
	resolution := wire.Resolution{Height: 1, BlockHash: first.BlockHash, ThroughHeight: 1e6}
	require.NoError(t, fork.Resolve(emptied.disk, resolution))
	emptied.start()
	s.requireKeptBranchCommits(nil)
}

func TestStopReservationIsRepeatedOnANewConnection(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	reserving, peer := s.machines[0].process, s.machines[1]
	reserving.deliverInput(func() { reserving.replica.ReserveStop(true) })
	for _, isExpected := range []bool{true, false} {
		peer.kill()
		peer.start()
		s.runFor(5 * time.Second)
		require.Equal(t, isExpected, peer.process.replica.GetStatus().Peers[0].HasReservedStop)
		s.runFor(30 * time.Second)
	}
}

// The founder is expected to wait for the other firms. No local state outlasts a rollback of the whole machine.
func TestKnownIssueFounderWithAQuorumForksAfterARollbackOfItsMachine(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.stakes = []uint64{7, 1, 1, 1}
	s := startScenario(t, config)
	s.clients.stopLoad()
	founder, witness := s.machines[0], s.machines[1]
	founder.kill()
	founder.takeBackup()
	founder.start()
	s.runFor(20 * time.Second)
	height := witness.getHeight()
	committed, err := witness.process.replica.GetStore().ReadCertificate(height)
	require.NoError(t, err)
	s.killAll()
	founder.restoreBackup()
	founder.start()
	s.runDespiteViolations(time.Minute)
	replaced, err := founder.process.replica.GetStore().ReadCertificate(height)
	require.NoError(t, err, "the bug is fixed; require the founder to wait")
	require.NotEqual(t, committed.BlockHash, replaced.BlockHash)
}

func TestReplayedVotesOfTheAbandonedBranchDoNotStopAValidatorFromSigning(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), time.Minute, 10*time.Second)
	resolution := s.resolveFork(holder)
	holder.start()
	resolution.ThroughHeight = holder.getHeight() // The runbook asks for the highest height of any validator.
	abandoned := map[uint64]*chain.Certificate{}
	for height := resolution.Height; height <= resolution.ThroughHeight; height++ {
		certificate, err := holder.process.replica.GetStore().ReadCertificate(height)
		require.NoError(t, err)
		abandoned[height] = certificate
	}
	s.killAll()
	kept := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	for _, m := range kept {
		require.NoError(t, fork.Resolve(m.disk, resolution))
		m.start()
	}
	s.requireKeptBranchCommits(holder)
	for range 3 {
		replayedHeight := kept[0].getHeight() + 2
		require.Contains(t, abandoned, replayedHeight)
		for index, m := range kept {
			deliverMessages(kept[(index+1)%len(kept)], m, &wire.Votes{Certificate: abandoned[replayedHeight]})
		}
		s.requireKeptBranchCommits(holder)
		require.Greater(t, kept[0].getHeight(), replayedHeight)
	}
}

// The validator shares no block with a peer, so none can confirm its branch.
func TestValidatorWithoutTheForkHeightTakesASnapshotIfItsPeersHavePrunedItsTip(t *testing.T) {
	t.Parallel()
	for name, blockRetention := range map[string]time.Duration{
		"its blocks have expired": 0, "it must still keep its blocks": 24 * time.Hour,
	} {
		t.Run(name, func(t *testing.T) {
			config := newPrunableConfig()
			config.parameters.IDRetentionMs = 30_000
			s := startScenario(t, config)
			s.clients.stopLoad()
			lagging := s.machines[3]
			first, err := lagging.process.replica.GetStore().ReadCertificate(1)
			require.NoError(t, err)
			resolution := wire.Resolution{Height: 1, BlockHash: first.BlockHash, ThroughHeight: 9}
			waitForPruning := func(m *machine, height uint64) {
				s.waitUntil("the height is pruned", 10*time.Minute, func() bool {
					baseHeight, _ := m.process.replica.GetStore().GetRange()
					return baseHeight > height
				})
			}
			for _, m := range s.machines[:3] {
				m.kill()
				require.NoError(t, fork.Resolve(m.disk, resolution))
				m.start()
			}
			waitForPruning(lagging, 1)
			height := lagging.getHeight()
			lagging.kill()
			lagging.options.BlockRetention = blockRetention
			// As after an import into an empty directory, no file says that the branch has been checked.
			for _, name := range listFiles(lagging.disk, fork.Directory) {
				require.NoError(t, lagging.disk.Remove(name))
			}
			require.NoError(t, fork.Resolve(lagging.disk, resolution))
			for _, m := range s.machines[:3] {
				waitForPruning(m, height+1)
			}
			lagging.start()
			if blockRetention > 0 {
				s.runDespiteViolations(30 * time.Second)
				require.True(t, lagging.process.replica.GetStatus().Fork.IsBranchUnknown)
				lagging.kill()
				lagging.wipeDisk() // The step that diagnose names.
				lagging.start()
			}
			s.waitUntil("the validator is ready", time.Minute, lagging.isReady)
			_, err = lagging.process.replica.GetStore().ReadBlock(height)
			require.ErrorIs(t, err, store.ErrPruned)
			s.requireKeptBranchCommits(nil)
			lagging.kill()
			lagging.start()
			require.Nil(t, lagging.process.replica.GetStatus().Fork)
		})
	}
}

// The validator is expected to keep signing. The resolution's ThroughHeight is below the replayed height, so nothing
// tells the vote from one of a second instance.
func TestKnownIssueReplayedVotesAboveTheThroughHeightStopAValidatorFromSigning(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), time.Minute, 10*time.Second)
	s.resolveFork(holder, s.machines[0], s.machines[1], s.machines[3])
	s.requireKeptBranchCommits(holder)
	holder.start()
	victim := s.machines[0]
	abandoned, err := holder.process.replica.GetStore().ReadCertificate(victim.getHeight() + 2)
	require.NoError(t, err)
	holder.kill()
	deliverMessages(s.machines[3], victim, &wire.Votes{Certificate: abandoned})
	s.runDespiteViolations(30 * time.Second)
	require.False(t, victim.process.replica.GetStatus().Signing, "the bug is fixed; require the validator to sign")
}

// refuseSession passes holder what sender adds to the refusal of a session.
func refuseSession(sender, holder *machine, message wire.Message) {
	p, frame := holder.process, wire.EncodeFrame(0, message)
	p.deliverInput(func() { replica.NewRefusalHandler(p.replica).HandleFrame(sender.name, frame) })
}

func TestValidatorWithoutSessionsAdoptsTheResolutionOfMoreThanAThirdOfStake(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 20*time.Second)
	holder.takeBackup()
	resolution := s.resolveFork(holder)
	s.killAll()
	holder.restoreBackup()
	holder.start()
	announcement := &wire.Resolutions{List: []wire.Resolution{resolution}}
	for range 2 {
		refuseSession(s.machines[0], holder, announcement)
	}
	s.runDespiteViolations(time.Second)
	require.Nil(t, holder.process.replica.GetStatus().Fork)
	refuseSession(s.machines[1], holder, announcement)
	s.runDespiteViolations(time.Second)
	require.True(t, holder.process.replica.GetStatus().Fork.IsAbandoned)
}

// The first firm may have stopped to correct its resolution.
func TestResolutionOfARefusingPeerThatHasStoppedDoesNotCount(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 20*time.Second)
	holder.takeBackup()
	announcement := &wire.Resolutions{List: []wire.Resolution{s.resolveFork(holder)}}
	s.killAll()
	holder.restoreBackup()
	holder.start()
	for _, sender := range s.machines[:2] {
		refuseSession(sender, holder, announcement)
		s.runDespiteViolations(time.Minute)
	}
	require.Nil(t, holder.process.replica.GetStatus().Fork)
}
