package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startArchiveOnAnUnknownBranch returns an archive, the heights of its abandoned blocks, and their pruned ancestors from
// the fork's height. Its peers have pruned its tip, so no peer can compare any of its blocks.
func startArchiveOnAnUnknownBranch(t *testing.T) (scenario, *machine, store.Gap, []store.StoredBlock) {
	s, archive := buildFork(t, newPrunableConfig(), 10*time.Second, time.Minute)
	followers := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	resolution := s.resolveFork(archive, followers...)
	archive.start()
	var ancestors []store.StoredBlock
	for height := resolution.Height; height <= archive.getHeight(); height++ {
		block, err := archive.process.replica.GetStore().ReadStored(height)
		require.NoError(t, err)
		ancestors = append(ancestors, block)
	}
	s.pruneAboveFork(archive, resolution.Height)
	baseHeight, tipHeight := archive.process.replica.GetStore().GetRange()
	for _, m := range followers {
		s.pruneAboveFork(m, tipHeight+1)
	}
	s.killAll()
	archive.options.Archive = true
	s.startWithResolution(resolution, s.machines...)
	s.runDespiteViolations(30 * time.Second)
	require.Nil(t, archive.process.replica.GetStatus().Fork)
	return s, archive, store.Gap{First: baseHeight, Last: tipHeight}, ancestors[:baseHeight-resolution.Height]
}

func TestArchiveOnAnUnknownBranchRejoinsAndWithholdsItsUnlinkedBlocks(t *testing.T) {
	t.Parallel()
	s, archive, abandonedHeights, _ := startArchiveOnAnUnknownBranch(t)
	baseHeight, tipHeight := abandonedHeights.First, abandonedHeights.Last
	follower := s.machines[0]
	s.rewriteTo(follower, func(_ *machine, message wire.Message) wire.Message {
		if tip, isTip := message.(*wire.Tip); isTip {
			require.Greater(t, tip.Height, tipHeight, "a follower's tip would confirm an abandoned ledger")
		}
		return message
	})
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			archive.kill()
			archive.start()
		}
		s.requireKeptBranchCommits(nil)
		unlinked := archive.process.replica.GetStatus().UnlinkedRanges
		require.True(t, unlinked.ContainsHeight(baseHeight) && unlinked.ContainsHeight(tipHeight))
		require.False(t, unlinked.ContainsHeight(tipHeight+1))
		abandoned, err := archive.process.replica.GetStore().ReadCertificate(tipHeight)
		require.NoError(t, err)
		deliverMessages(follower, archive, &wire.Resolutions{}, &wire.Tip{Height: tipHeight, BlockHash: abandoned.BlockHash})
		s.runDespiteViolations(5 * time.Second)
	}
}

// Expected: the abandoned blocks stay unlinked. Any stored block at the fork's height counts as the kept block.
// The simulator runs no backfill, so the test stores the ancestors as package repair does.
func TestKnownIssueAbandonedBlocksAreServedAfterABackfillOfTheirAncestors(t *testing.T) {
	t.Parallel()
	s, archive, abandonedHeights, ancestors := startArchiveOnAnUnknownBranch(t)
	isServed := func() bool {
		status := archive.process.replica.GetStatus()
		return status.Ready && status.UnconfirmedHeight == 0 && !status.UnlinkedRanges.ContainsHeight(abandonedHeights.Last)
	}
	s.requireKeptBranchCommits(nil)
	require.False(t, isServed())
	forkHeight := abandonedHeights.First - uint64(len(ancestors))
	require.NoError(t, archive.process.replica.GetStore().RestoreBlocks(forkHeight, ancestors))
	s.runDespiteViolations(20 * time.Second)
	require.True(t, isServed(), "the bug is fixed; require false")

	archive.kill()
	archive.start()
	s.runDespiteViolations(20 * time.Second)
	require.True(t, isServed(), "a restart withholds the blocks; require false")
}

// startOnlyHolderAboveAGap returns a holder with the kept block, a gap and the kept state. All other machines are empty.
func startOnlyHolderAboveAGap(t *testing.T) (s scenario, holder *machine, resolution wire.Resolution) {
	s, _, resolution = buildLongerAbandonedBranch(t)
	source := s.machines[0]
	holder = s.machines[3]
	source.start()
	s.replaceDataBySnapshot(holder, resolution.Height)
	s.copyBlocks(source, holder, 1, resolution.Height)
	s.killAll()
	for _, m := range s.machines[:3] {
		m.wipeDisk()
	}
	s.startWithResolution(resolution, s.machines...)
	s.runDespiteViolations(time.Minute)
	return s, holder, resolution
}

// The emptied validators are expected to catch up. No stored data shows the branch of the holder's ledger.
func TestKnownIssueOnlyKeptStateAboveAGapNeedsASecondResolution(t *testing.T) {
	t.Parallel()
	s, _, _ := startOnlyHolderAboveAGap(t)
	require.Zero(t, s.machines[0].getHeight(), "the bug is fixed; require the holder's height")
}

func TestResolutionOfTheReportedTipRestoresTheOnlyKeptStateAboveAGap(t *testing.T) {
	t.Parallel()
	s, holder, resolution := startOnlyHolderAboveAGap(t)
	summary := holder.process.replica.GetStatus().Fork
	require.Equal(t, holder.getHeight(), summary.TipHeight)
	s.killAll()
	resolution.Height = summary.TipHeight
	resolution.BlockHash = summary.TipBlock
	s.startWithResolution(resolution, s.machines...)
	s.runDespiteViolations(time.Minute)
	for _, m := range s.machines {
		require.Nil(t, m.process.replica.GetStatus().Fork, m.name)
		require.GreaterOrEqual(t, m.getHeight(), summary.TipHeight, m.name)
	}
}
