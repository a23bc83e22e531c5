package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// buildUnknownBranch returns a stopped validator that has pruned the height of a resolution, and whose tip at height all
// peers have pruned.
func buildUnknownBranch(t *testing.T, blockRetention time.Duration) (s scenario, lagging *machine, height uint64) {
	config := newPrunableConfig()
	config.parameters.IDRetentionMs = 30_000
	s = startScenario(t, config)
	s.clients.stopLoad()
	lagging = s.machines[3]
	first, err := lagging.process.replica.GetStore().ReadCertificate(1)
	require.NoError(t, err)
	resolution := wire.Resolution{Height: 1, BlockHash: first.BlockHash, ThroughHeight: 9}
	waitForPruning := func(m *machine, height uint64) {
		s.waitUntil("the height is pruned", 10*time.Minute, func() bool { return getBaseHeight(m) > height })
	}
	for _, m := range s.machines[:3] {
		m.kill()
		require.NoError(t, fork.Resolve(m.disk, resolution))
		m.start()
	}
	waitForPruning(lagging, 1)
	height = lagging.getHeight()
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
	return s, lagging, height
}

func TestCrashDuringASnapshotWaitLeavesNoBlockOfTheUnknownBranch(t *testing.T) {
	t.Parallel()
	for name, isInstalled := range map[string]bool{"before the installation": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			s, lagging, height := buildUnknownBranch(t, 0)
			lagging.start()
			hasReachedCrashPoint := func() bool {
				_, storedHeight := lagging.process.replica.GetStore().GetRange()
				return storedHeight > height || !isInstalled && s.countEvents(event.SnapshotInstalling{}) > 0
			}
			// The interval of waitUntil is longer than an installation.
			for deadline := s.now + time.Minute; !hasReachedCrashPoint(); s.runFor(10 * time.Microsecond) {
				require.Less(t, s.now, deadline)
			}
			require.Zero(t, countSnapshots(lagging))
			lagging.kill()
			lagging.start()
			_, err := lagging.process.replica.GetStore().ReadBlock(height)
			if isInstalled {
				require.ErrorIs(t, err, store.ErrPruned)
			} else {
				require.NoError(t, err)
			}
			s.waitUntil("the validator is ready", time.Minute, lagging.isReady)
			_, err = lagging.process.replica.GetStore().ReadBlock(height)
			require.ErrorIs(t, err, store.ErrPruned)
			s.requireKeptBranchCommits(nil)
		})
	}
}
