package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startArchiveOnAnUnknownBranch returns an archive that lacks the fork's height, and the heights of its abandoned blocks.
// Its peers have pruned its tip, so no peer can compare any of its blocks.
func startArchiveOnAnUnknownBranch(t *testing.T) (scenario, *machine, store.Gap) {
	s, archive := buildFork(t, newPrunableConfig(), 10*time.Second, time.Minute)
	followers := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	resolution := s.resolveFork(archive, followers...)
	archive.start()
	s.pruneAboveFork(archive, resolution.Height)
	baseHeight, tipHeight := archive.process.replica.GetStore().GetRange()
	for _, m := range followers {
		s.pruneAboveFork(m, tipHeight+1)
	}
	s.killAll()
	archive.options.Archive = true
	s.startWithResolution(resolution, s.machines...)
	s.runDespiteViolations(30 * time.Second)
	return s, archive, store.Gap{First: baseHeight, Last: tipHeight}
}

// Expected: the archive takes a snapshot and signs. It stays stopped on either branch, since it cannot distinguish them.
func TestKnownIssueArchiveOnAnUnknownBranchDoesNotRejoin(t *testing.T) {
	t.Parallel()
	_, archive, _ := startArchiveOnAnUnknownBranch(t)
	require.False(t, archive.process.replica.GetStatus().Signing, "the bug is fixed; require true")
}

func TestArchiveWithAbandonedBlocksReportsTheForkAndStopsAlone(t *testing.T) {
	t.Parallel()
	s, archive, abandonedHeights := startArchiveOnAnUnknownBranch(t)
	s.requireKeptBranchCommits(archive)
	summary := archive.process.replica.GetStatus().Fork
	require.NotNil(t, summary)
	require.True(t, summary.IsBranchUnknown)
	require.Equal(t, abandonedHeights, store.Gap{First: getBaseHeight(archive), Last: summary.TipHeight})
}

// startArchiveWithUnlinkedBlocks builds the result of an import on an unknown branch: the abandoned blocks, a gap, and a
// ledger of the kept branch that a peer has to confirm.
func startArchiveWithUnlinkedBlocks(t *testing.T) (scenario, *machine, store.Gap) {
	s, archive, abandonedHeights := startArchiveOnAnUnknownBranch(t)
	forkHeight := archive.process.replica.GetStatus().Fork.Height
	var abandoned []store.StoredBlock
	for height := abandonedHeights.First; height <= abandonedHeights.Last; height++ {
		block, err := archive.process.replica.GetStore().ReadStored(height)
		require.NoError(t, err)
		abandoned = append(abandoned, block)
	}
	archive.kill()
	archive.wipeDisk()
	archive.start()
	s.requireKeptBranchCommits(nil)
	require.NoError(t, archive.process.replica.GetStore().RestoreBlocks(abandonedHeights.First, abandoned))
	archive.kill()
	require.NoError(t, archive.disk.Remove(fmt.Sprintf("%s/%020d.checked", fork.Directory, forkHeight)))
	archive.start()
	s.runDespiteViolations(30 * time.Second)
	require.Nil(t, archive.process.replica.GetStatus().Fork)
	return s, archive, abandonedHeights
}

func TestArchiveWithholdsItsUnlinkedBlocks(t *testing.T) {
	t.Parallel()
	s, archive, abandonedHeights := startArchiveWithUnlinkedBlocks(t)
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

// Expected: no peer gets an unlinked block, which above the resolution's ThroughHeight proves a new fork.
func TestKnownIssueArchiveSendsAnUnlinkedBlockAsAConflictingCommit(t *testing.T) {
	t.Parallel()
	s, archive, abandonedHeights := startArchiveWithUnlinkedBlocks(t)
	isSent := false
	s.rewriteTo(s.machines[0], func(_ *machine, message wire.Message) wire.Message {
		if conflict, isConflict := message.(*wire.ConflictingCommit); isConflict {
			isSent = isSent || abandonedHeights.Contains(conflict.Header.Height)
		}
		return message
	})
	deliverMessages(s.machines[0], archive, &wire.Tip{Height: abandonedHeights.Last})
	s.runDespiteViolations(5 * time.Second)
	require.True(t, isSent, "the bug is fixed; require false")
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
