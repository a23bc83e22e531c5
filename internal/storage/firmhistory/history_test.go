package firmhistory

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const testFirm = "firm-000"

// openBlockLog returns a log of 100 empty blocks, one per hour.
func openBlockLog(t testing.TB) *blocklog.Store { return openForkedBlockLog(t, math.MaxUint64) }

// openForkedBlockLog is openBlockLog with other blocks from forkHeight on.
func openForkedBlockLog(t testing.TB, forkHeight uint64) *blocklog.Store {
	blockLog, err := blocklog.Open(disk.NewMemory(), chain.Hash{1}, blocklog.Options{SegmentBytes: 1})
	require.NoError(t, err)
	for height := uint64(1); height <= 100; height++ {
		header := &chain.Header{Height: height, TimeMs: int64(height) * time.Hour.Milliseconds()}
		header.DataHash = chain.ComputeDataHash(nil, nil)
		if height >= forkHeight {
			header.Round = 1
		}
		certificate := new(chain.Certificate)
		certificate.Step, certificate.Height, certificate.BlockHash = chain.StepPrecommit, height, header.ComputeHash()
		blockLog.AppendCommit(&chain.CommittedBlock{
			Block:       &chain.Block{Manifest: &chain.Manifest{Header: header}},
			Certificate: certificate,
		}, nil)
		_, err = blockLog.Sync()
		require.NoError(t, err)
	}
	return blockLog
}

func openHistory(fs disk.FS, options Options) *History {
	options.Firm = testFirm
	return Open(fs, options)
}

func checkFiles(t *testing.T, history *History, blockLog *blocklog.Store) error {
	return history.CheckFiles(t.Context(), blockLog, func(int64, int64) {})
}

func requireStoredBelow(t *testing.T, history *History, belowHeight uint64) {
	t.Helper()
	for height := uint64(1); height < belowHeight; height++ {
		segment, err := history.ReadSegment(testFirm, height)
		require.NoError(t, err)
		require.True(t, segment.FirstHeight <= height && height <= segment.GetLastHeight())
	}
}

func TestPowerLossKeepsEveryHeightThatMayBePruned(t *testing.T) {
	blockLog := openBlockLog(t)
	for operationCount, prunableBelow := 0, uint64(0); prunableBelow < 80; operationCount++ {
		fs := disk.NewMemory()
		history := openHistory(fs, Options{})
		fs.FailAfter(operationCount)
		prunableBelow = history.SaveBlocks(t.Context(), blockLog, 80)
		fs.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))
		history = openHistory(fs, Options{})
		require.NoError(t, checkFiles(t, history, blockLog))
		requireStoredBelow(t, history, prunableBelow)
		require.EqualValues(t, 90, history.SaveBlocks(t.Context(), blockLog, 90))
		requireStoredBelow(t, history, 90)
		require.Empty(t, history.GetStatus(blockLog).Gaps)
	}
}

func TestExhaustedBudgetLeavesAGapAndDoesNotDelayPruning(t *testing.T) {
	blockLog, fs := openBlockLog(t), disk.NewMemory()
	history := openHistory(fs, Options{})
	history.SaveBlocks(t.Context(), blockLog, 11)
	history = openHistory(fs, Options{BudgetBytes: history.GetStatus(blockLog).Bytes})
	require.NoError(t, blockLog.Prune(history.SaveBlocks(t.Context(), blockLog, 21)))
	expectedGaps := []blocklog.Gap{{First: 11, Last: 20}}
	require.Equal(t, expectedGaps, history.GetStatus(blockLog).Gaps)
	require.Contains(t, history.GetStatus(blockLog).Failure, "storage.history_bytes")

	history = openHistory(fs, Options{})
	history.SaveBlocks(t.Context(), blockLog, 31)
	require.Equal(t, expectedGaps, history.GetStatus(blockLog).Gaps)
	_, err := history.ReadSegment(testFirm, 20)
	require.ErrorIs(t, err, ErrNotStored)
}

func TestUnusableBlockDelaysPruningForABoundedTime(t *testing.T) {
	blockLog := openBlockLog(t)
	history := openHistory(disk.NewMemory(), Options{IsUnconfirmed: func(height uint64) bool { return height == 5 }})
	for range maxDelayCount {
		require.EqualValues(t, 5, history.SaveBlocks(t.Context(), blockLog, 20))
	}
	require.Contains(t, history.GetStatus(blockLog).Failure, "read block 5")
	require.EqualValues(t, 20, history.SaveBlocks(t.Context(), blockLog, 20))
	require.NoError(t, blockLog.Prune(20))
	require.Equal(t, []blocklog.Gap{{First: 5, Last: 5}}, history.GetStatus(blockLog).Gaps)
}

func TestShutdownPrunesNoUnsavedBlock(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.EqualValues(t, 1, openHistory(disk.NewMemory(), Options{}).SaveBlocks(ctx, openBlockLog(t), 20))
}

func TestDamagedSegmentIsReportedAndNotServed(t *testing.T) {
	for _, isFoundByRead := range []bool{false, true} {
		blockLog, fs := openBlockLog(t), disk.NewMemory()
		history := openHistory(fs, Options{})
		require.NoError(t, blockLog.Prune(history.SaveBlocks(t.Context(), blockLog, 20)))
		require.NoError(t, checkFiles(t, history, blockLog))
		name := fmt.Sprintf("history/1970-01-01/"+fileNameFormat, 1, 19, history.GetStatus(blockLog).Bytes)
		require.NoError(t, fs.FlipBit(name, 800))
		if isFoundByRead {
			_, err := history.ReadSegment(testFirm, 3)
			require.ErrorIs(t, err, blocklog.ErrDamaged)
		} else {
			require.ErrorIs(t, checkFiles(t, history, blockLog), blocklog.ErrDamaged)
		}
		_, err := history.ReadSegment(testFirm, 3)
		require.ErrorIs(t, err, ErrNotStored)
		status := history.GetStatus(blockLog)
		require.Equal(t, []blocklog.Gap{{First: 1, Last: 19}}, status.Gaps)
		require.Equal(t, 1, status.DamagedSegments)
	}
}

func FuzzReadSegment(f *testing.F) {
	history := openHistory(disk.NewMemory(), Options{})
	history.SaveBlocks(f.Context(), openBlockLog(f), 4)
	_, frame, err := history.getMember(testFirm).listFiles()[0].readSegment(history.fs, testFirm)
	require.NoError(f, err)
	f.Add(frame[recordlog.FrameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		segment, err := codec.Decode(data, proof.ReadSegment)
		if err != nil {
			return
		}
		for _, excerpt := range segment.Excerpts {
			segment.HasParent(excerpt.Commit.Header.Height, chain.Hash{})
			require.LessOrEqual(t, len(excerpt.BuildReceipts()), excerpt.Commit.Header.OperationCount)
		}
	})
}
