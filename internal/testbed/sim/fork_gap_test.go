package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// replaceDataBySnapshot restarts m with an empty disk and no block download, so that its first block is above height.
func (s scenario) replaceDataBySnapshot(m *machine, height uint64) {
	if m.process != nil {
		m.kill()
	}
	m.wipeDisk()
	allowBlocks := s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == m })
	m.start()
	s.runDespiteViolations(30 * time.Second)
	allowBlocks()
	require.Greater(s.t, getBaseHeight(m), height+1)
}

// copyBlocks stores the blocks of source from firstHeight through lastHeight at target, as backfill does.
func (s scenario) copyBlocks(source, target *machine, firstHeight, lastHeight uint64) {
	for height := firstHeight; height <= lastHeight; height++ {
		block, err := source.process.replica.GetStore().ReadStored(height)
		require.NoError(s.t, err)
		require.NoError(s.t, target.process.replica.GetStore().RestoreBlocks(height, []store.StoredBlock{block}))
	}
}

// buildLongerAbandonedBranch returns stopped machines, none of which knows of the fork. The resolution covers the whole
// branch of holder.
func buildLongerAbandonedBranch(t *testing.T) (s scenario, holder *machine, resolution wire.Resolution) {
	s, holder = buildFork(t, newConfig(1, 4, 2), time.Minute, 30*time.Second)
	holder.start()
	resolution = s.findFirstDifference(holder, s.machines[0])
	resolution.ThroughHeight = holder.getHeight() + 100
	require.Greater(t, holder.getHeight(), s.machines[0].getHeight())
	s.killAll()
	return s, holder, resolution
}

func (s scenario) startWithResolution(resolution wire.Resolution, machines ...*machine) {
	for _, m := range machines {
		require.NoError(s.t, fork.Resolve(m.disk, resolution))
		m.start()
	}
}

func TestKeptBlocksBelowAGapDoNotConfirmAnAbandonedLedger(t *testing.T) {
	t.Parallel()
	s, holder, resolution := buildLongerAbandonedBranch(t)
	follower, archive := s.machines[0], s.machines[3]
	holder.start()
	s.replaceDataBySnapshot(archive, resolution.Height)
	follower.start()
	s.copyBlocks(follower, archive, 1, follower.getHeight())
	s.runDespiteViolations(20 * time.Second)
	summary := archive.process.replica.GetStatus().Fork
	require.NotNil(t, summary)
	require.Contains(t, summary.String(), "its state may be of either branch")

	s.killAll()
	s.startWithResolution(resolution, follower, archive)
	s.runDespiteViolations(20 * time.Second)
	status := archive.process.replica.GetStatus()
	require.True(t, status.Fork != nil && status.Fork.IsBranchUnknown && !status.Ready)
}

func TestKeptLedgerAboveAGapIsConfirmedByAPeerOrByBackfill(t *testing.T) {
	t.Parallel()
	for name, isBackfilled := range map[string]bool{"peer": false, "backfill": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _, resolution := buildLongerAbandonedBranch(t)
			follower, archive := s.machines[0], s.machines[3]
			follower.start()
			s.replaceDataBySnapshot(archive, resolution.Height)
			s.copyBlocks(follower, archive, 1, resolution.Height)
			s.killAll()
			s.startWithResolution(resolution, follower, archive)
			require.NotNil(t, archive.process.replica.GetStatus().Fork)
			if isBackfilled {
				s.copyBlocks(follower, archive, resolution.Height+1, archive.getHeight())
				follower.kill()
			}
			s.runDespiteViolations(10 * time.Second)
			require.Nil(t, archive.process.replica.GetStatus().Fork)
		})
	}
}

// The holder announces the resolution, and serves its own branch while the kept one is stalled.
func TestSnapshotOfAFalseFollowerIsNotInstalled(t *testing.T) {
	t.Parallel()
	for name, isAboveThroughHeight := range map[string]bool{"within the resolved heights": false, "above them": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, holder, resolution := buildLongerAbandonedBranch(t)
			for _, messageType := range []wire.Type{wire.TypeResolutions, wire.TypeTip, wire.TypeConflictingCommit, wire.TypeFork} {
				s.dropMessages(messageType, func(_, to *machine) bool { return to == holder })
			}
			holder.start()
			if isAboveThroughHeight {
				resolution.ThroughHeight = holder.getHeight() / 2
				s.dropMessages(wire.TypeVotes, func(from, _ *machine) bool { return from == holder })
			}
			s.startWithResolution(resolution, s.machines[:2]...)
			offerCount := 0
			for _, m := range s.machines[:2] {
				s.rewriteTo(m, func(from *machine, message wire.Message) wire.Message {
					switch message := message.(type) {
					case *wire.SnapshotOffer:
						offerCount++
					case *wire.BlocksResponse:
						if from == holder && message.Height == m.getHeight()+1 { // That block would expose the holder.
							message.Blocks = nil
						} else if from == holder && m == s.machines[1] && len(message.Blocks) > 0 {
							message.Blocks[0].Block = []byte("no header")
						}
					}
					return message
				})
			}
			s.runDespiteViolations(time.Second)
			for _, m := range s.machines[:2] {
				deliverMessages(holder, m, &wire.Resolutions{List: []wire.Resolution{resolution}})
			}
			s.runDespiteViolations(time.Minute)
			require.NotZero(t, offerCount)
			for _, m := range s.machines[:2] {
				require.Zero(t, countSnapshots(m), m.name)
			}
			s.startWithResolution(resolution, s.machines[3])
			s.requireKeptBranchCommits(holder)
		})
	}
}

func TestSnapshotWithinResolvedHeightsIsInstalledWithEitherProof(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		machineIndex int
		isPruned     bool
	}{
		"hash chain of the only peer": {3, false}, "hash chain at an observer": {4, false},
		"confirmations of pruned peers": {3, true}, "confirmations at an observer": {4, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startPrunableScenarioWithObserver(t)
			s.runFor(10 * time.Second)
			origin, emptied := s.machines[0], s.machines[test.machineIndex]
			s.pruneAboveFork(origin, 1)
			kept, err := origin.process.replica.GetStore().ReadCertificate(origin.getHeight())
			require.NoError(t, err)
			resolution := wire.Resolution{Height: kept.Height, BlockHash: kept.BlockHash, ThroughHeight: 1e6}
			s.runDespiteViolations(15 * time.Second)
			require.Greater(t, origin.getHeight(), kept.Height+128, "the hash chain must need several requests")
			s.clients.stopLoad()
			s.killAll()
			s.startWithResolution(resolution, origin)
			if test.isPruned {
				s.startWithResolution(resolution, s.machines[1:test.machineIndex]...)
				for _, peer := range s.machines[:test.machineIndex] {
					s.pruneAboveFork(peer, resolution.Height)
				}
			}
			emptied.wipeDisk()
			s.startWithResolution(resolution, emptied)
			s.runDespiteViolations(30 * time.Second)
			require.NotZero(t, countSnapshots(emptied))
		})
	}
}
