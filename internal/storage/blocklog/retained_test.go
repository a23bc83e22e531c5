package blocklog

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const retainedTestHeight = 60

var retainedTestOptions = Options{SegmentBytes: 24_000, Salt: smallOptions.Salt}

// markUnreadableFrom makes every sector of the file at name from firstOffset unreadable.
func markUnreadableFrom(t *testing.T, memory *disk.Memory, name string, firstOffset int64) {
	t.Helper()
	for offset := firstOffset; offset < readFileSize(memory, name); offset += 512 {
		require.NoError(t, memory.MarkUnreadable(name, offset))
	}
}

func countRetainedFiles(t *testing.T, fs disk.FS) (count int) {
	t.Helper()
	names, err := fs.ListDirectory(Directory)
	require.NoError(t, err)
	for _, name := range names {
		if suffix := path.Ext(name); suffix == retainedSuffix || suffix == partialSuffix {
			count++
		}
	}
	return count
}

func TestTemporaryReadErrorCostsNoBlockOfTheLastSegment(t *testing.T) {
	for name, continueLog := range map[string]func(*Store){
		"no change": func(*Store) {},
		"commits":   func(s *Store) { commitBlocks(t, s, 2) },
		"skip":      func(s *Store) { require.NoError(t, s.SkipTo(Skip{Height: retainedTestHeight - 3})) },
	} {
		for _, options := range []Options{retainedTestOptions, {}} {
			for _, firstOffset := range []int64{0, 512, 4096} {
				memory := disk.NewMemory()
				s := openStore(t, memory, options)
				commitBlocks(t, s, retainedTestHeight)
				markUnreadableFrom(t, memory, getSegmentPath(s.active.firstHeight), firstOffset)
				require.True(t, openStore(t, disk.NewOverlay(memory), options).WasDamaged())
				require.True(t, openStore(t, memory, options).WasDamaged())
				continueLog(openStore(t, memory, options))
				memory.ClearReadErrors()
				for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
					clone := memory.Clone()
					clone.FailAfter(writeCount)
					_, err := Open(clone, testChainID, options)
					isInterrupted = err != nil
					clone.Crash(nil)
					reopened := openStore(t, clone, options)
					require.Empty(t, listUnreadableHeights(t, reopened, retainedTestHeight), "%s, byte %d", name, firstOffset)
					require.Zero(t, countRetainedFiles(t, clone))
					requireHeight(t, reopened, retainedTestHeight)
				}
			}
		}
	}
}

func TestRetainedSegmentOfAnotherBranchIsNotAppended(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, Options{}), 5)
	markUnreadableFrom(t, memory, getSegmentPath(1), 0)
	s := openStore(t, memory, Options{})
	s.AppendCommit(buildBlockWithBatches(1, 1, nil), nil)
	require.NoError(t, s.Close())
	memory.ClearReadErrors()
	_, height := openStore(t, memory, Options{}).GetRange()
	require.EqualValues(t, 1, height)
	require.Equal(t, 1, countRetainedFiles(t, memory))
}

func TestLostFirstSectorAndEndMarkerCostOnlyTheFirstBlock(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, Options{})
	commitBlocks(t, s, 19)
	data := readFile(t, memory, getSegmentPath(1))[:s.active.log.GetSize()]
	clear(data[:512])
	require.NoError(t, disk.ReplaceFile(memory, getSegmentPath(1), data))
	require.Equal(t, []uint64{1}, listUnreadableHeights(t, openStore(t, memory, Options{}), 19))
}

func TestImitatedFrameWithAnotherSaltIsNotSalvaged(t *testing.T) {
	memory, imitation := disk.NewMemory(), disk.NewMemory()
	s := openStore(t, memory, Options{Salt: 1})
	commitBlocks(t, s, 19)
	imitated := openStore(t, imitation, Options{Salt: 2})
	commitBlocks(t, imitated, 3)
	data := readFile(t, memory, getSegmentPath(1))[:s.active.log.GetSize()]
	copy(data, readFile(t, imitation, getSegmentPath(1))[:imitated.active.log.GetSize()])
	clear(data[:recordlog.FirstFrameOffset+recordlog.FrameHeaderBytes])
	require.NoError(t, disk.ReplaceFile(memory, getSegmentPath(1), data))
	_, height := openStore(t, memory, Options{}).GetRange()
	require.Zero(t, height)
	require.Equal(t, data, readFile(t, memory, Directory+"/00000000000000000001.0"+retainedSuffix))
}

func TestTemporaryReadErrorCostsNoEpochChangeAndNoIndex(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, smallOptions), 11)
	for _, name := range []string{epochLogPaths[0], epochLogPaths[1]} {
		markUnreadableFrom(t, memory, name, 0)
	}
	_, err := Open(memory, testChainID, smallOptions)
	require.ErrorContains(t, err, "no copy of the epoch changes is readable")
	memory.ClearReadErrors()
	s := openStore(t, memory, smallOptions)

	markUnreadableFrom(t, memory, getSegmentPath(1), 0)
	markUnreadableFrom(t, memory, getIndexPath(1), 0)
	_, err = s.ReadStored(1)
	require.ErrorIs(t, err, ErrDamaged)
	memory.ClearReadErrors()
	requireHeight(t, s, 11)
}

func TestTemporaryReadErrorCostsNoTentativeBlockAndHidesNoDamage(t *testing.T) {
	for _, firstOffset := range []int64{0, 4096} {
		memory := disk.NewMemory()
		s := openStore(t, memory, Options{})
		commitBlocks(t, s, retainedTestHeight)
		markUnreadableFrom(t, memory, getSegmentPath(1), firstOffset)
		unreadable := openStore(t, memory, Options{})
		require.True(t, unreadable.Retained.ExplainsLoss)
		require.NoError(t, unreadable.ClearDamage())
		memory.ClearReadErrors()

		damagedDisk := memory.Clone()
		require.NoError(t, damagedDisk.FlipBit(unreadable.Retained.UnreadablePaths[0], 8*s.active.tentative[1].location.offset))
		damaged := openStore(t, damagedDisk, Options{})
		require.True(t, damaged.WasDamaged())
		require.False(t, damaged.Retained.ExplainsLoss)

		for range 2 {
			recovered := openStore(t, memory, Options{})
			require.Zero(t, recovered.Retained)
			require.False(t, recovered.WasDamaged())
			require.Equal(t, []uint64{retainedTestHeight + 1, retainedTestHeight + 2}, listUncommittedHeights(recovered))
		}
	}
}

// openWithUnreadableTentativeBlock returns a log with a read error in each tentative block that the last segment has
// inherited, so that the scan of that segment succeeds.
func openWithUnreadableTentativeBlock(t *testing.T, memory *disk.Memory) *Store {
	t.Helper()
	s := openStore(t, memory, Options{})
	commitBlocks(t, s, retainedTestHeight)
	require.NoError(t, s.sealSegment(retainedTestHeight+1))
	for _, tentative := range s.active.tentative {
		require.NoError(t, memory.MarkUnreadable(getSegmentPath(1), tentative.location.offset))
	}
	return openStore(t, memory, Options{})
}

func TestReadErrorOfATentativeBlockAfterTheScanIsNotFinal(t *testing.T) {
	for name, continueLog := range map[string]func(*Store){
		"crash":        func(*Store) {},
		"damage reset": func(s *Store) { require.NoError(t, s.ClearDamage()) },
		"next segment": func(s *Store) { require.NoError(t, s.SkipTo(Skip{Height: retainedTestHeight + 1})) },
	} {
		memory := disk.NewMemory()
		s := openWithUnreadableTentativeBlock(t, memory)
		require.True(t, s.WasDamaged(), name)
		require.True(t, s.Retained.ExplainsLoss, name)
		require.Contains(t, s.Retained.UnreadablePaths, getSegmentPath(1), name)
		require.Empty(t, s.ListUncommitted(), name)
		continueLog(s)

		memory.ClearReadErrors()
		recovered := openStore(t, memory, Options{})
		require.False(t, recovered.WasDamaged(), name)
		require.Zero(t, recovered.Retained, name)
		require.Contains(t, listUncommittedHeights(recovered), uint64(retainedTestHeight+2), name)
	}
}

func TestCommitOfAnUnreadableTentativeBlockStoresItAgain(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openWithUnreadableTentativeBlock(t, memory), 1)
	reopened := openStore(t, memory, Options{})
	require.Zero(t, reopened.Retained)
	_, err := reopened.ReadBlock(retainedTestHeight + 1)
	require.NoError(t, err)
}
