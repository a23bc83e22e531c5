package blocklog

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// listUnreadableHeights reads the blocks from 1 to lastHeight, and requires that each readable one is right.
func listUnreadableHeights(t *testing.T, s *Store, lastHeight uint64) (heights []uint64) {
	t.Helper()
	for height := uint64(1); height <= lastHeight; height++ {
		block, err := s.ReadBlock(height)
		if err != nil {
			heights = append(heights, height)
			continue
		}
		require.Equal(t, codec.Encode(buildBlock(height).GetCommit()), codec.Encode(block.GetCommit()))
	}
	return heights
}

// A frame of commitBlocks holds one commit and one later block, and the first one holds three blocks.
func TestFlippedBitCostsOnlyTheBlocksOfItsFrame(t *testing.T) {
	const height = 19
	memory := disk.NewMemory()
	options := smallOptions
	options.SegmentBytes = 7000
	s := openStore(t, memory, options)
	commitBlocks(t, s, height)
	require.Greater(t, len(s.active.commits), 3)
	for _, segment := range s.segments {
		name := getSegmentPath(segment)
		for offset := range int64(len(readFile(t, memory, name)) - recordlog.FrameHeaderBytes) {
			isActive := segment == s.active.firstHeight
			if offset > 200 && offset%7 != 0 || isActive && offset >= s.active.log.GetSize() {
				continue
			}
			clone := memory.Clone()
			require.NoError(t, clone.FlipBit(name, 8*offset+offset%8))
			damaged := openStore(t, clone, options)
			require.Equal(t, isActive, damaged.WasDamaged(), "%s, byte %d", name, offset)
			require.Equal(t, isActive, damaged.DamagedFiles.Load() > 0)
			unreadable := listUnreadableHeights(t, damaged, height)
			require.LessOrEqual(t, len(unreadable), 2, "%s, byte %d", name, offset)
			_, storedHeight := damaged.GetRange()
			commitBlocks(t, damaged, height+3-int(storedHeight))
			clone.Crash(nil)
			damaged = openStore(t, clone, options)
			require.Equal(t, isActive, damaged.WasDamaged())
			require.NoError(t, damaged.ClearDamage())

			reopened := openStore(t, clone, options)
			require.False(t, reopened.WasDamaged(), "the same damage is reported once")
			require.Subset(t, unreadable, listUnreadableHeights(t, reopened, height+3), "%s, byte %d", name, offset)
		}
	}
}

func TestPowerLossAtEveryWriteOfASalvageKeepsItsBlocksAndItsReport(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, Options{})
	commitBlocks(t, s, 9)
	require.NoError(t, memory.FlipBit(getSegmentPath(1), 8*s.active.commits[3].offset))
	for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
		clone := memory.Clone()
		clone.FailAfter(writeCount)
		_, err := Open(clone, testChainID, Options{})
		isInterrupted = err != nil
		clone.Crash(nil)
		reopened := openStore(t, clone, Options{})
		require.True(t, reopened.WasDamaged())
		require.Equal(t, []uint64{4}, listUnreadableHeights(t, reopened, 9))
		require.Equal(t, []uint64{10, 11}, listUncommittedHeights(reopened))
	}
}

func TestDamagedIndexIsRebuiltFromItsSegment(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, smallOptions), 15)
	name := getIndexPath(1)
	index := readFile(t, memory, name)
	damages := []func(*disk.Memory) error{
		func(fs *disk.Memory) error { return fs.Remove(name) },
		func(fs *disk.Memory) error { return disk.ReplaceFile(fs, name, index[:1+locationBytes]) },
	}
	for offset := range int64(len(index)) {
		damages = append(damages, func(fs *disk.Memory) error { return fs.FlipBit(name, 8*offset+offset%8) })
	}
	for _, damage := range damages {
		clone := memory.Clone()
		require.NoError(t, damage(clone))
		requireHeight(t, openStore(t, clone, smallOptions), 15)
		require.Equal(t, index, readFile(t, clone, name))
	}
}

func TestMissingSegmentCostsNoLaterOne(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 15)
	require.NoError(t, memory.Remove(getSegmentPath(s.segments[1])))
	unreadable := listUnreadableHeights(t, openStore(t, memory, smallOptions), 15)
	require.Equal(t, s.segments[1], unreadable[0])
	require.Equal(t, s.segments[2]+1, slices.Max(unreadable), "the last two blocks were inherited")
}

func TestDamagedGapFileHidesNoBlock(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 6)
	require.NoError(t, s.SkipTo(Skip{Height: 9}))
	commitBlocks(t, s, 3)
	for bitIndex := range int64(64) {
		clone := memory.Clone()
		require.NoError(t, clone.FlipBit(getGapPath(10), bitIndex))
		require.Equal(t, []Gap{{7, 9}}, openStore(t, clone, smallOptions).ListGaps())
	}
}

func TestUnreadableSectorIsDamage(t *testing.T) {
	const height, pageBytes = 60, 4096
	memory := disk.NewMemory()
	options := Options{SegmentBytes: 24_000, Salt: smallOptions.Salt}
	s := openStore(t, memory, options)
	commitBlocks(t, s, height)
	lastSegment := getSegmentPath(s.active.firstHeight)
	require.Greater(t, s.active.log.GetSize(), int64(3*pageBytes))
	for _, sector := range []struct {
		name   string
		offset int64
	}{{epochLogPaths[0], 0}, {getSegmentPath(1), 0}, {lastSegment, 0}, {lastSegment, pageBytes}} {
		clone := memory.Clone()
		require.NoError(t, clone.MarkUnreadable(sector.name, sector.offset))
		damaged := openStore(t, clone, options)
		require.Equal(t, sector.name == lastSegment, damaged.WasDamaged())
		unreadable := listUnreadableHeights(t, damaged, height)
		require.LessOrEqual(t, len(unreadable), 8, "%s, byte %d", sector.name, sector.offset)
		require.NotContains(t, unreadable, uint64(height))
		require.NoError(t, damaged.Prune(height))
	}
}

func TestCheckFramesReportsDamageThatNoReadShows(t *testing.T) {
	isCancelled := func() bool { return false }
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, smallOptions), 15)
	require.NoError(t, CheckFrames(openStore(t, memory, smallOptions), isCancelled))
	for _, offset := range []int64{10, recordlog.FirstFrameOffset + 12} {
		clone := memory.Clone()
		require.NoError(t, clone.FlipBit(getSegmentPath(1), 8*offset))
		damaged := openStore(t, clone, smallOptions)
		requireHeight(t, damaged, 15)
		require.ErrorContains(t, CheckFrames(damaged, isCancelled), getSegmentPath(1)+" is damaged")
	}
}

func TestTruncatedCopyOfTheEpochChangesIsReported(t *testing.T) {
	memory := disk.NewMemory()
	commitBlocks(t, openStore(t, memory, smallOptions), 11)
	data := readFile(t, memory, epochLogPaths[0])
	require.NoError(t, disk.ReplaceFile(memory, epochLogPaths[0], data[:len(data)-100]))
	var output strings.Builder
	requireHeight(t, openStore(t, memory, Options{Logger: slog.New(slog.NewTextHandler(&output, nil))}), 11)
	require.Contains(t, output.String(), "truncated")
}

// The first commits of a segment refer to blocks in earlier segments, and only its first frame lists them.
func TestDamagedFirstFrameOfAPrunedLogDoesNotLowerTheBase(t *testing.T) {
	for _, segmentBytes := range []int64{1, smallOptions.SegmentBytes} {
		for belowHeight := uint64(10); belowHeight <= 20; belowHeight++ {
			memory := disk.NewMemory()
			options := smallOptions
			options.SegmentBytes = segmentBytes
			s := openStore(t, memory, options)
			commitBlocks(t, s, 20)
			require.NoError(t, s.Prune(belowHeight))
			expectedBase, _ := s.GetRange()
			require.Greater(t, expectedBase, s.segments[0])
			for _, segment := range s.segments {
				require.NoError(t, memory.FlipBit(getSegmentPath(segment), 8*recordlog.FirstFrameOffset))
				base, height := verifyContents(t, openStore(t, memory.Clone(), options))
				require.Equal(t, expectedBase, base, "segments through %d are damaged", segment)
				require.EqualValues(t, 20, height)
			}
		}
	}
}

type openCountingFS struct {
	disk.FS
	openCount int
}

func (fs *openCountingFS) Open(name string) (disk.File, error) {
	fs.openCount++
	return fs.FS.Open(name)
}

func TestSearchForTheBaseOfADamagedLogIsBounded(t *testing.T) {
	countOpens := func(blockCount int) int {
		memory := disk.NewMemory()
		s := openStore(t, memory, Options{})
		commitBlocks(t, s, blockCount)
		require.NoError(t, s.Close())
		options := Options{SegmentBytes: 1}
		s = openStore(t, memory, options)
		commitBlocks(t, s, 2)
		require.Greater(t, len(s.segments), 1)
		require.NoError(t, memory.FlipBit(getSegmentPath(1), 8*recordlog.FirstFrameOffset))
		fs := &openCountingFS{FS: memory.Clone()}
		openStore(t, fs, options)
		return fs.openCount
	}
	require.Equal(t, countOpens(2048), countOpens(4096))
}
