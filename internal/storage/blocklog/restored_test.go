package blocklog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// restoreFrom copies the blocks from first to last of a complete log into s.
func restoreFrom(t *testing.T, s *Store, first, last uint64) error {
	source := openStore(t, disk.NewMemory(), smallOptions)
	commitBlocks(t, source, int(last))
	var blocks []StoredBlock
	for height := first; height <= last; height++ {
		block, err := source.ReadStored(height)
		require.NoError(t, err)
		blocks = append(blocks, block)
	}
	return s.RestoreBlocks(first, blocks)
}

func requireBase(t *testing.T, s *Store, expected uint64) {
	t.Helper()
	base, _ := verifyContents(t, s)
	require.Equal(t, expected, base)
}

func TestRestoredBlocksReplaceALostSegmentAndADamagedCopyOfThemselves(t *testing.T) {
	fs, options := disk.NewMemory(), smallOptions
	var reportedHeights []uint64
	options.OnReadError = func(height uint64, _ error) { reportedHeights = append(reportedHeights, height) }
	s := openStore(t, fs, options)
	commitBlocks(t, s, 20)
	require.NoError(t, fs.Remove(getSegmentPath(1)))
	_, err := s.ReadBlock(1)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []uint64{1}, reportedHeights)

	require.NoError(t, restoreFrom(t, s, 1, 10))
	requireBase(t, s, 1)
	require.NoError(t, fs.FlipBit(extent{1, 10}.getPath(), 8*(1+10*locationBytes+50)))
	_, err = s.ReadBlock(1)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, restoreFrom(t, s, 1, 1))
	fs.Crash(rand.New(rand.NewPCG(1, 1)))
	requireBase(t, openStore(t, fs, smallOptions), 1)
}

func TestRestoredBlocksLowerTheBaseAndArePruned(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	commitBlocks(t, s, 30)
	require.NoError(t, s.Prune(25))
	base, _ := s.GetRange()
	require.NoError(t, restoreFrom(t, s, 3, 9))
	require.Equal(t, []Gap{{First: 10, Last: base - 1}}, s.ListGaps())
	var skippedHeights []uint64
	for height := uint64(10); height < base; height++ {
		_, err := s.ReadStored(height)
		require.ErrorIs(t, err, ErrSkipped)
		skippedHeights = append(skippedHeights, height)
	}
	loweredBase, _ := verifyContents(t, s, skippedHeights...)
	require.EqualValues(t, 3, loweredBase)
	require.NoError(t, restoreFrom(t, s, 10, base-1))
	requireBase(t, s, 3)
	require.NoError(t, s.Close())

	s = openStore(t, fs, smallOptions)
	requireBase(t, s, 3)
	require.NoError(t, s.Prune(12))
	requireBase(t, s, 10)
	require.NoError(t, s.Prune(25))
	requireBase(t, s, base)
	names, err := fs.ListDirectory(restoredDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestPowerLossDuringARestoreKeepsAllOrNoneOfItsBlocks(t *testing.T) {
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		fs := disk.NewMemory()
		s := openStore(t, fs, smallOptions)
		commitBlocks(t, s, 15)
		require.NoError(t, s.Prune(12))
		prunedBase, _ := s.GetRange()
		fs.FailAfter(operationCount)
		isComplete = restoreFrom(t, s, 1, prunedBase-1) == nil
		fs.Crash(rand.New(rand.NewPCG(uint64(operationCount), 1)))
		base, _ := verifyContents(t, openStore(t, fs, smallOptions))
		require.True(t, base == 1 || base == prunedBase && !isComplete, "base %d", base)
	}
}

func TestReadOfABlockInAMissingSegmentNamesThatSegment(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, smallOptions)
	commitBlocks(t, s, 30)
	missing := s.segments[1]
	require.NoError(t, s.Close())
	require.NoError(t, fs.Remove(getSegmentPath(missing)))
	_, err := openStore(t, fs, Options{}).ReadBlock(missing)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, getSegmentPath(missing)+" is damaged")
}

func TestGrowthOfTheSizeIsThatOfTheFilesAfterASnapshotAndBackfill(t *testing.T) {
	fs := disk.NewMemory()
	s := openStore(t, fs, Options{})
	require.NoError(t, s.SkipTo(Skip{Height: 100}))
	require.NoError(t, restoreFrom(t, s, 1, 100))
	s = openStore(t, fs, Options{})
	size, usedBytes := s.GetSize(), fs.GetUsedBytes()
	s.AppendCommit(buildBlock(101), nil)
	require.NoError(t, s.SkipTo(Skip{Height: 200}))
	require.InDelta(t, fs.GetUsedBytes()-usedBytes, s.GetSize()-size, 100)
}

// openStoreWithExtent returns a log whose blocks 1 to 10 are in one extent, and whose blocks 11 to 13 are in segments.
func openStoreWithExtent(t *testing.T, fs disk.FS) *Store {
	t.Helper()
	s := openStore(t, fs, smallOptions)
	require.NoError(t, s.SkipTo(Skip{Height: 10}))
	commitBlocks(t, s, 3)
	require.NoError(t, restoreFrom(t, s, 1, 10))
	return s
}

func TestDamagedVersionOfAnExtentCostsNoBlock(t *testing.T) {
	fs := disk.NewMemory()
	s := openStoreWithExtent(t, fs)
	require.NoError(t, fs.FlipBit(extent{1, 10}.getPath(), 0))
	require.Empty(t, listUnreadableHeights(t, s, 13))
}

// The checksum of an empty body is zero, so such an entry passes its checksum.
func TestExtentEntryWithZeroLengthAndChecksumIsDamage(t *testing.T) {
	fs := disk.NewMemory()
	s := openStoreWithExtent(t, fs)
	name := extent{1, 10}.getPath()
	data := readFile(t, fs, name)
	clear(data[1+locationBytes-8 : 1+locationBytes])
	require.NoError(t, disk.ReplaceFile(fs, name, data))
	_, err := s.ReadStored(1)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestPruningKeepsTheRepairedBlocksOfARetainedExtent(t *testing.T) {
	fs := disk.NewMemory()
	s := openStoreWithExtent(t, fs)
	for index := range uint64(2) {
		require.NoError(t, fs.FlipBit(extent{1, 10}.getPath(), int64(8*(1+index*locationBytes))))
		require.NoError(t, restoreFrom(t, s, index+1, index+1))
	}
	require.NoError(t, s.Prune(5))
	require.Empty(t, listUnreadableHeights(t, s, 13))
	require.NoError(t, s.Prune(11))
	names, err := fs.ListDirectory(restoredDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}
