package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// The pruning height is above the repaired block and within its segment, so that segment stays.
func TestRepairedBlockStaysReadableUntilItsSegmentIsPruned(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	commitBlocks(t, s, 20)
	require.Greater(t, s.segments[1], uint64(2))
	commit, err := s.readCommitBody(1)
	require.NoError(t, err)
	require.NoError(t, fs.FlipBit(getSegmentPath(1), 8*commit.block.offset))
	require.NoError(t, restoreFrom(t, s, 1, 1))
	requireBase(t, s, 1)

	require.NoError(t, s.Prune(2))
	requireBase(t, s, 1)
	requireBase(t, openStore(t, fs, smallOptions), 1)

	require.NoError(t, s.Prune(20))
	require.Empty(t, s.extents)
	verifyContents(t, s)
}

func TestEveryBlockOfTheRangeStaysReadableAtEveryPruningHeight(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	commitBlocks(t, s, 8)
	require.NoError(t, s.SkipTo(Skip{Height: 9}))
	commitBlocks(t, s, 14)
	require.NoError(t, restoreFrom(t, s, 9, 9))
	for _, height := range []uint64{2, 5, 7, 13, 14} {
		commit, err := s.readCommitBody(height)
		require.NoError(t, err)
		require.NoError(t, fs.FlipBit(getSegmentPath(commit.block.segment), 8*commit.block.offset))
		require.NoError(t, restoreFrom(t, s, height, height))
	}
	for height := range uint64(23) {
		require.NoError(t, s.Prune(height))
		base, _ := verifyContents(t, s)
		require.LessOrEqual(t, base, max(height, 1))
	}
}

func TestOpenKeepsTheReadableBlocksOfADamagedExtent(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	require.NoError(t, s.SkipTo(Skip{Height: 4}))
	commitBlocks(t, s, 3)
	for _, e := range []extent{{4, 4}, {2, 3}, {1, 1}} {
		require.NoError(t, restoreFrom(t, s, e.first, e.last))
	}
	require.NoError(t, fs.FlipBit(extent{2, 3}.getPath(), 8*(1+2*locationBytes)))
	reopened := openStore(t, fs, smallOptions)
	require.Equal(t, []uint64{2}, listUnreadableHeights(t, reopened, 7))
	require.False(t, reopened.WasDamaged(), "the segments, which the signing log depends on, are intact")
	require.NoError(t, restoreFrom(t, reopened, 2, 2))
	requireBase(t, reopened, 1)
}

func TestPruningInAGapRemovesTheSegmentBeforeItAndTheExpiredExtents(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	commitBlocks(t, s, 4)
	require.NoError(t, s.SkipTo(Skip{Height: 40}))
	commitBlocks(t, s, 3)
	for _, e := range []extent{{31, 40}, {21, 30}} {
		require.NoError(t, restoreFrom(t, s, e.first, e.last))
	}
	require.Equal(t, []Gap{{5, 20}}, s.ListGaps())
	for _, heights := range [][2]uint64{{5, 21}, {35, 31}} {
		require.NoError(t, s.Prune(heights[0]))
		for _, opened := range []*Store{s, openStore(t, fs.Clone(), smallOptions)} {
			base, _ := opened.GetRange()
			require.Equal(t, heights[1], base)
			require.Empty(t, opened.ListGaps())
		}
	}
}
