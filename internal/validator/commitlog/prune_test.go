package commitlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/ageclock"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestRetentionEndsAtTheLocalClockIfTheBlockTimeIsAhead(t *testing.T) {
	f := newFixture(t)
	const retention, yearMs = 90 * 24 * time.Hour, 365 * 24 * 3600 * 1000
	nowMs := f.Env.GetWallMs()
	require.LessOrEqual(t, ComputeOldestTimeMs(f.log.Ledger, nowMs+yearMs, nowMs, retention),
		nowMs-retention.Milliseconds())
}

// commitBlocks appends the heights from first to last, each with the time startMs + height * intervalMs.
func commitBlocks(t *testing.T, blockLog *blocklog.Store, first, last uint64, startMs, intervalMs int64) {
	t.Helper()
	for height := first; height <= last; height++ {
		header := &chain.Header{Height: height, TimeMs: startMs + int64(height)*intervalMs}
		blockLog.AppendCommit(&chain.CommittedBlock{
			Block: &chain.Block{Manifest: &chain.Manifest{Header: header}}, Certificate: new(chain.Certificate),
		}, nil)
	}
	_, err := blockLog.Sync()
	require.NoError(t, err)
}

func TestOnlyPausesWithinTheRetentionExtendIt(t *testing.T) {
	const minuteMs, retentionMs, pauseMs = 60_000, 100 * 60_000, 365 * 24 * 3600 * 1000
	blockLog, err := blocklog.Open(disk.NewMemory(), chain.Hash{1}, blocklog.Options{})
	require.NoError(t, err)
	requireFirstRetained := func(expectedHeight uint64, nowMs int64) {
		t.Helper()
		require.Equal(t, expectedHeight,
			findFirstBlockSince(blockLog, excludePauses(blockLog, nowMs-retentionMs, nowMs), 1000))
	}
	commitBlocks(t, blockLog, 1, 200, 0, minuteMs)
	requireFirstRetained(100, 200*minuteMs)
	commitBlocks(t, blockLog, 201, 220, pauseMs, minuteMs)
	requireFirstRetained(119, pauseMs+220*minuteMs)
	requireFirstRetained(100, pauseMs/2) // The local clock has made a smaller step.

	require.NoError(t, blockLog.SkipTo(blocklog.Skip{Height: 229}))
	requireFirstRetained(1, 2*pauseMs+229*minuteMs)
	commitBlocks(t, blockLog, 230, 240, 2*pauseMs, minuteMs)
	requireFirstRetained(129, 2*pauseMs+240*minuteMs)

	require.NoError(t, blockLog.SkipTo(blocklog.Skip{Height: 299}))
	commitBlocks(t, blockLog, 300, 335, 2*pauseMs, minuteMs)
	requireFirstRetained(235, 2*pauseMs+335*minuteMs)
}

// findFirstRetainedAfterSteps returns the pruning height of a log with one block per minute, in which block 1000 is
// exactly as old as retention. All clocks have made steps, one before each of the last blocks.
func findFirstRetainedAfterSteps(
	t *testing.T, hooks PruneHooks, retention time.Duration, steps ...time.Duration,
) uint64 {
	const minuteMs = 60_000
	blockLog, err := blocklog.Open(disk.NewMemory(), chain.Hash{1}, blocklog.Options{})
	require.NoError(t, err)
	height := 1000 + uint64(retention/time.Minute) - uint64(len(steps))
	commitBlocks(t, blockLog, 1, height, 0, minuteMs)
	var offsetMs int64
	for _, step := range steps {
		height++
		offsetMs += step.Milliseconds()
		commitBlocks(t, blockLog, height, height, offsetMs, minuteMs)
	}
	nowMs := offsetMs + int64(height)*minuteMs
	startMs := hooks.findRetentionStart(retention)
	return findPruningHeight(blockLog, nowMs-retention.Milliseconds(), startMs, nowMs, height)
}

func TestStepOfAllClocksOfAnySizePrunesNoRetainedBlock(t *testing.T) {
	for _, retention := range []time.Duration{100 * time.Minute, 7 * 24 * time.Hour} {
		for _, stepMinutes := range []int{0, 5, 9, 10, 38, 39, 40, 60, 600, 100_000} {
			height := findFirstRetainedAfterSteps(t, PruneHooks{}, retention, time.Duration(stepMinutes)*time.Minute)
			require.LessOrEqual(t, height, uint64(1000), "retention %s, step of %d minutes", retention, stepMinutes)
			require.GreaterOrEqual(t, height, uint64(960), "retention %s, step of %d minutes", retention, stepMinutes)
		}
	}
}

func TestClocksThatRunFastTogetherPruneNoRetainedBlock(t *testing.T) {
	steps := slices.Repeat([]time.Duration{time.Minute}, 100)
	clock, err := ageclock.Open(disk.NewMemory(), 0, 0)
	require.NoError(t, err)
	hooks := PruneHooks{FindRetentionStart: func(retention time.Duration) int64 {
		elapsed := retention + 1000*time.Minute
		startMs, err := clock.FindRetentionStart((elapsed + 100*time.Minute).Milliseconds(), elapsed, retention)
		require.NoError(t, err)
		return startMs
	}}
	require.EqualValues(t, 1000, findFirstRetainedAfterSteps(t, hooks, 7*24*time.Hour, steps...))
}

func TestPruningHeightPassesAGapThatIsLongerThanTheStoredBlocks(t *testing.T) {
	blockLog, err := blocklog.Open(disk.NewMemory(), chain.Hash{1}, blocklog.Options{})
	require.NoError(t, err)
	commitBlocks(t, blockLog, 1, 10, 0, 1)
	require.NoError(t, blockLog.SkipTo(blocklog.Skip{Height: 1000}))
	commitBlocks(t, blockLog, 1001, 1020, 0, 1)
	for timeMs, expectedHeight := range map[int64]uint64{5: 5, 500: 11, 1001: 11, 1010: 1010} {
		require.Equal(t, expectedHeight, findFirstBlockSince(blockLog, timeMs, 1020))
	}
}

func TestBlockIsPrunedOnlyIfItHasExpiredAtTwoChecks(t *testing.T) {
	var p pruner
	for _, times := range [][2]int64{{5000, 0}, {100, 100}, {9000, 100}, {200, 200}, {300, 200}} {
		require.Equal(t, times[1], p.confirmOldestTime(times[0]))
	}
}

// readCountingFS counts the reads of its files.
type readCountingFS struct {
	disk.FS
	readCount *int
}

type readCountingFile struct {
	disk.File
	readCount *int
}

func (fs readCountingFS) Create(path string) (disk.File, error) {
	file, err := fs.FS.Create(path)
	return readCountingFile{file, fs.readCount}, err
}

func (fs readCountingFS) Open(path string) (disk.File, error) {
	file, err := fs.FS.Open(path)
	return readCountingFile{file, fs.readCount}, err
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.readCount++
	return f.File.ReadAt(buffer, offset)
}

func TestSearchForPausesReadsFewBlocksBelowALongGap(t *testing.T) {
	const intervalMs = 2000
	for _, pauseMs := range []int64{0, 24 * 3600 * 1000} {
		var readCount int
		blockLog, err := blocklog.Open(readCountingFS{disk.NewMemory(), &readCount}, chain.Hash{1}, blocklog.Options{})
		require.NoError(t, err)
		commitBlocks(t, blockLog, 1, 1500, 0, intervalMs)
		commitBlocks(t, blockLog, 1501, 2000, pauseMs, intervalMs)
		require.NoError(t, blockLog.SkipTo(blocklog.Skip{Height: 6000}))
		commitBlocks(t, blockLog, 6001, 6010, pauseMs, intervalMs)

		readCount = 0
		oldestTimeMs := pauseMs + 100*intervalMs
		require.InDelta(t, 100*intervalMs, excludePauses(blockLog, oldestTimeMs, pauseMs+6010*intervalMs), intervalMs)
		require.Positive(t, readCount)
		require.Less(t, readCount, 100)
	}
}
