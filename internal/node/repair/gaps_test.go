package repair

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// buildEpochChange returns a change that the block at height announces.
func (f *fixture) buildEpochChange(height uint64, rotatesKey bool) chain.EpochChange {
	first, err := f.genesis.BuildEpoch()
	require.NoError(f.t, err)
	validators := slices.Clone(first.Validators)
	if rotatesKey {
		validators[0].ConsensusKey = chain.GeneratePrivateKey().GetPublicKey()
	}
	next, err := chain.NewEpoch(1, lastSkippedHeight, first.Parameters, nil, validators)
	require.NoError(f.t, err)
	return chain.EpochChange{Commit: f.chain[height-1].GetCommit(), Epoch: next}
}

func (f *fixture) requireGapFrom(expectedFirst uint64) {
	f.t.Helper()
	require.Equal(f.t, []blocklog.Gap{{First: expectedFirst, Last: lastSkippedHeight}}, f.runFor(time.Minute).ArchiveGaps)
}

// flipBitIn damages the first segment in the middle of record.
func (f *fixture) flipBitIn(record []byte) {
	data, err := disk.ReadFile(f.fs, firstSegmentPath)
	require.NoError(f.t, err)
	require.Contains(f.t, string(data), string(record))
	require.NoError(f.t, f.fs.FlipBit(firstSegmentPath, 8*int64(bytes.Index(data, record)+len(record)/2)))
}

// storeFrames replaces the log under test with one that has a frame through each of lastHeights.
func (f *fixture) storeFrames(lastHeights ...int) {
	f.fs = disk.NewMemory()
	f.reopenStore()
	for index, block := range f.chain[:slices.Max(lastHeights)] {
		f.blocks.AppendCommit(block, nil)
		if slices.Contains(lastHeights, index+1) {
			_, err := f.blocks.Sync()
			require.NoError(f.t, err)
		}
	}
}

func (f *fixture) reopenStore() {
	var err error
	f.blocks, err = blocklog.Open(f.fs, f.genesis.ComputeChainID(), blocklog.Options{OnReadError: f.service.ReportReadError})
	require.NoError(f.t, err)
}

func TestFlippedBitCostsOneCommitOfItsFrameWithoutAnyPeer(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.storeFrames(4, 6)
		f.flipBitIn(f.chain[1].Certificate.Signatures[0][:])
		f.reopenStore()
		status := f.runFor(time.Minute)
		require.Equal(t, 1, status.DamagedBlocks)
		require.EqualValues(t, 2, status.FirstDamagedHeight)
		for _, height := range []uint64{1, 3, 4} {
			expected, _ := f.source.ReadStored(height)
			actual, err := f.blocks.ReadStored(height)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}

func TestDamagedCommitOfTheLastFrameCostsNoOtherOne(t *testing.T) {
	for _, lastHeights := range [][]int{{2, 6}, {6}} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			f.storeFrames(lastHeights...)
			f.flipBitIn(f.chain[4].Certificate.Signatures[0][:])
			f.reopenStore()
			require.NoError(t, blocklog.RecoverLastCommits(f.blocks, f.genesis, f.service.config.Verifier))
			f.reopenStore()
			require.Equal(t, []blocklog.Gap{{First: 5, Last: 5}}, f.blocks.ListGaps())
			f.requireBlocks(1, 4)
			f.requireBlocks(6, 6)

			f.peers = map[string]func(*response) bool{"honest": answerHonestly}
			f.runFor(time.Minute)
			f.requireBlocks(1, 6)
		})
	}
}

func TestDamagedBlockBelowAnUnfillableGapIsRepaired(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		const lastStoredHeight = firstSkippedHeight - 1
		f.peers = map[string]func(*response) bool{"honest": func(answer *response) bool {
			if answer.height > lastStoredHeight && answer.height <= lastSkippedHeight {
				answer.blocks = nil
			}
			return true
		}}
		f.storeFrames(lastStoredHeight)
		require.NoError(t, f.blocks.SkipTo(blocklog.Skip{Height: lastSkippedHeight}))
		f.appendBlockAboveGap(f.blocks)
		f.flipBitIn(codec.Encode(f.chain[lastStoredHeight-1].Block))
		status := f.runFor(time.Minute)
		require.Zero(t, status.DamagedBlocks)
		require.EqualValues(t, 1, status.RepairedBlocks)
	})
}

func (f *fixture) requireBlocks(first, last uint64) {
	f.t.Helper()
	for height := first; height <= last; height++ {
		header, err := f.blocks.ReadHeader(height)
		require.NoError(f.t, err)
		require.Equal(f.t, f.chain[height-1].Header.ComputeHash(), header.ComputeHash())
	}
}

// limitPeerTo leaves one peer, which has the blocks of ranges.
func (f *fixture) limitPeerTo(ranges ...blocklog.Gap) {
	f.peers = map[string]func(*response) bool{"honest": answerHonestly}
	whole := f.chain
	defer func() { f.chain = whole }()
	f.chain = whole[:0]
	f.source = f.openStore(disk.NewMemory(), 1, nil)
	for _, stored := range ranges {
		if stored.First > 1 {
			require.NoError(f.t, f.source.SkipTo(blocklog.Skip{Height: stored.First - 1}))
		}
		for _, block := range whole[stored.First-1 : stored.Last] {
			f.source.AppendCommit(block, nil)
		}
		_, err := f.source.Sync()
		require.NoError(f.t, err)
	}
}

func TestNewArchiveFetchesEachBlockBelowItsBaseOnceAndServesIt(t *testing.T) {
	for _, changeHeight := range []uint64{0, 100} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			f.openArchiveWithGap()
			skip := blocklog.Skip{Height: lastSkippedHeight, Certificate: f.chain[lastSkippedHeight-1].Certificate}
			expectedLast := uint64(lastSourceHeight)
			if changeHeight > 0 {
				f.mountains = chain.MountainRange{}
				skip.Changes = []chain.EpochChange{f.buildEpochChange(changeHeight, true)}
				expectedLast = changeHeight
			}
			f.fs = disk.NewMemory()
			f.reopenStore()
			require.NoError(t, f.blocks.SkipTo(skip))
			f.appendBlockAboveGap(f.blocks)
			f.peers["honest"] = func(*response) bool { return f.requestCount.Load() < 1000 } // This ends a livelock.
			status := f.runFor(time.Minute)
			require.Equal(t, expectedLast, status.BackfilledBlocks)
			require.Zero(t, status.DamagedBlocks)
			f.reopenStore()
			f.requireBlocks(1, expectedLast)
			f.requireGapFrom(expectedLast + 1)
		})
	}
}

func TestDamagedRangeIsRepairedAsFarAsAPeerHasIt(t *testing.T) {
	for name, stored := range map[string]blocklog.Gap{"start": {First: 1, Last: 60}, "middle": {First: 40, Last: 60}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, 0, func(f *fixture) {
				for height := 20; height < 100; height++ {
					_ = f.fs.Remove(fmt.Sprintf("%s/%020d.log", blocklog.Directory, height)) // Few heights start a segment.
				}
				f.limitPeerTo(stored)
				require.Positive(t, f.runFor(time.Minute).DamagedBlocks)
				f.requireBlocks(stored.First, stored.Last)
			})
		})
	}
}

func TestArchiveFillsAGapBelowADamagedBlock(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.storeFrames(firstSkippedHeight - 1)
		require.NoError(t, f.blocks.SkipTo(blocklog.Skip{Height: lastSkippedHeight}))
		f.blocks.AppendCommit(f.chain[lastSkippedHeight], nil)
		for _, blocks := range []*blocklog.Store{f.blocks, f.source} {
			require.NoError(t, blocks.SkipTo(blocklog.Skip{Height: lastSkippedHeight + 2}))
			f.appendBlockAboveGap(blocks)
		}
		require.NoError(t, f.fs.Remove(fmt.Sprintf("%s/%020d.log", blocklog.Directory, lastSkippedHeight+1)))
		f.runFor(time.Minute)
		f.requireBlocks(1, lastSourceHeight)
	})
}
