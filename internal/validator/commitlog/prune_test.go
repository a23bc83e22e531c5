package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
)

func TestRetentionEndsAtTheLocalClockIfTheBlockTimeIsAhead(t *testing.T) {
	f := newFixture(t)
	const retention, yearMs = 90 * 24 * time.Hour, 365 * 24 * 3600 * 1000
	nowMs := f.Env.GetWallMs()
	require.LessOrEqual(t, ComputeOldestTimeMs(f.log.Ledger, nowMs+yearMs, nowMs, retention),
		nowMs-retention.Milliseconds())
}

func TestPruningHeightPassesAGapThatIsLongerThanTheStoredBlocks(t *testing.T) {
	blockLog, err := store.Open(disk.NewMemory(), chain.Hash{1}, store.Options{})
	require.NoError(t, err)
	commitBlocks := func(first, last uint64) {
		for height := first; height <= last; height++ {
			header := &chain.Header{Height: height, TimeMs: int64(height)}
			blockLog.AppendCommit(&chain.CommittedBlock{
				Block: &chain.Block{Manifest: &chain.Manifest{Header: header}}, Certificate: new(chain.Certificate),
			}, nil)
		}
		_, err := blockLog.Sync()
		require.NoError(t, err)
	}
	commitBlocks(1, 10)
	require.NoError(t, blockLog.SkipTo(store.Skip{Height: 1000}))
	commitBlocks(1001, 1020)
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
