package firmhistory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const testFirm = "firm-000"

// openBlockLog returns a log of 100 empty blocks, one per hour.
func openBlockLog(t testing.TB) *blocklog.Store {
	blockLog, err := blocklog.Open(disk.NewMemory(), chain.Hash{1}, blocklog.Options{SegmentBytes: 1})
	require.NoError(t, err)
	for height := uint64(1); height <= 100; height++ {
		header := &chain.Header{Height: height, TimeMs: int64(height) * time.Hour.Milliseconds()}
		header.DataHash = chain.ComputeDataHash(nil, nil)
		certificate := new(chain.Certificate)
		certificate.Step, certificate.Height = chain.StepPrecommit, height
		blockLog.AppendCommit(&chain.CommittedBlock{
			Block:       &chain.Block{Manifest: &chain.Manifest{Header: header}},
			Certificate: certificate,
		}, nil)
		_, err = blockLog.Sync()
		require.NoError(t, err)
	}
	return blockLog
}

func openHistory(t testing.TB, fs disk.FS, options Options) *History {
	options.Firm = testFirm
	history, err := Open(fs, options)
	require.NoError(t, err)
	return history
}

func requireStoredBelow(t *testing.T, history *History, belowHeight uint64) {
	t.Helper()
	for height := uint64(1); height < belowHeight; height++ {
		encoded, err := history.ReadSegment(testFirm, height)
		require.NoError(t, err)
		segment, err := codec.Decode(encoded, proof.ReadSegment)
		require.NoError(t, err)
		require.True(t, segment.FirstHeight <= height && height <= segment.GetLastHeight())
	}
}

func TestPowerLossKeepsEveryHeightThatMayBePruned(t *testing.T) {
	blockLog := openBlockLog(t)
	for operationCount, prunableBelow := 0, uint64(0); prunableBelow < 80; operationCount++ {
		fs := disk.NewMemory()
		history := openHistory(t, fs, Options{})
		fs.FailAfter(operationCount)
		prunableBelow = history.SaveBlocks(t.Context(), blockLog, 80)
		fs.Crash(rand.New(rand.NewPCG(uint64(operationCount), 0)))
		history = openHistory(t, fs, Options{})
		require.NoError(t, history.CheckFiles(func() bool { return false }))
		requireStoredBelow(t, history, prunableBelow)
		require.EqualValues(t, 90, history.SaveBlocks(t.Context(), blockLog, 90))
		requireStoredBelow(t, history, 90)
		require.Empty(t, history.GetStatus(blockLog).Gaps)
	}
}

func TestExhaustedBudgetLeavesAGapAndDoesNotDelayPruning(t *testing.T) {
	blockLog, fs := openBlockLog(t), disk.NewMemory()
	history := openHistory(t, fs, Options{})
	history.SaveBlocks(t.Context(), blockLog, 11)
	history = openHistory(t, fs, Options{BudgetBytes: history.GetStatus(blockLog).Bytes})
	require.NoError(t, blockLog.Prune(history.SaveBlocks(t.Context(), blockLog, 21)))
	expectedGaps := []blocklog.Gap{{First: 11, Last: 20}}
	require.Equal(t, expectedGaps, history.GetStatus(blockLog).Gaps)
	require.Contains(t, history.GetStatus(blockLog).Failure, "storage.history_bytes")

	history = openHistory(t, fs, Options{})
	history.SaveBlocks(t.Context(), blockLog, 31)
	require.Equal(t, expectedGaps, history.GetStatus(blockLog).Gaps)
	_, err := history.ReadSegment(testFirm, 20)
	require.ErrorIs(t, err, ErrNotStored)
}

func TestUnusableBlockDelaysPruningForABoundedTime(t *testing.T) {
	blockLog := openBlockLog(t)
	history := openHistory(t, disk.NewMemory(), Options{IsUnconfirmed: func(height uint64) bool { return height == 5 }})
	for range maxDelayCount {
		require.EqualValues(t, 5, history.SaveBlocks(t.Context(), blockLog, 20))
	}
	require.EqualValues(t, 20, history.SaveBlocks(t.Context(), blockLog, 20))
	require.Equal(t, []blocklog.Gap{{First: 5, Last: 5}}, history.GetStatus(blockLog).Gaps)
}

func TestShutdownPrunesNoUnsavedBlock(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.EqualValues(t, 1, openHistory(t, disk.NewMemory(), Options{}).SaveBlocks(ctx, openBlockLog(t), 20))
}

func TestDamagedSegmentIsReportedAndNotServed(t *testing.T) {
	fs := disk.NewMemory()
	history := openHistory(t, fs, Options{})
	history.SaveBlocks(t.Context(), openBlockLog(t), 20)
	isCancelled := func() bool { return false }
	require.NoError(t, history.CheckFiles(isCancelled))
	name := fmt.Sprintf("history/1970-01-01/"+fileNameFormat, 1, 19, history.copyStatus().Bytes)
	require.NoError(t, fs.FlipBit(name, 800))
	require.ErrorIs(t, history.CheckFiles(isCancelled), blocklog.ErrDamaged)
	_, err := history.ReadSegment(testFirm, 3)
	require.ErrorIs(t, err, blocklog.ErrDamaged)
}

func FuzzReadSegment(f *testing.F) {
	history := openHistory(f, disk.NewMemory(), Options{})
	history.SaveBlocks(f.Context(), openBlockLog(f), 4)
	seed, err := history.ReadSegment(testFirm, 1)
	require.NoError(f, err)
	f.Add(seed)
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
