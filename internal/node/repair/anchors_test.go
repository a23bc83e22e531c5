package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestArchiveFetchesBlocksWhoseKeysAreAllRetired(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap(f.buildEpochChange(lastSourceHeight+20, true))
		f.requireGapFrom(lastSourceHeight + 1)
		f.requireBlocks(1, lastSourceHeight)
	})
}

func TestArchiveFetchesEveryRangeInTheMiddleOfItsGapOnce(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		var ranges []blocklog.Gap
		for height := uint64(60); len(ranges) < 2*maxResponseRanges; height += 4 {
			ranges = append(ranges, blocklog.Gap{First: height, Last: height + 1})
		}
		f.limitPeerTo(ranges...)
		status := f.runFor(10 * time.Minute)
		require.EqualValues(t, 2*len(ranges), status.BackfilledBlocks)
		require.Len(t, status.ArchiveGaps, len(ranges)+1)
		for _, stored := range ranges {
			f.requireBlocks(stored.First, stored.Last)
		}
	})
}

func TestFalseRangesOfOnePeerHideNoBlockOfAnother(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.limitPeerTo(blocklog.Gap{First: 100, Last: 120})
		f.peers["faulty"] = func(answer *response) bool {
			*answer = response{height: answer.height, ranges: []blocklog.Gap{{First: 0, Last: 1 << 63}, {First: 9, Last: 0}}}
			return true
		}
		require.EqualValues(t, 21, f.runFor(time.Minute).BackfilledBlocks)
		f.requireBlocks(100, 120)
	})
}

func TestDamagedBlocksAreNotAnnounced(t *testing.T) {
	runWithFixture(t, 10, 0, func(f *fixture) {
		for _, height := range []uint64{10, 20, 21, 100} {
			f.service.ReportReadError(height, blocklog.ErrDamaged)
		}
		require.Equal(t, []blocklog.Gap{{First: 22, Last: 99}, {First: 11, Last: 19}}, f.service.listIntactRanges(f.blocks, 50))
	})
}

func TestArchiveFillsNoGapFromAPeerOnAnotherBranch(t *testing.T) {
	const forkHeight = 77
	for _, lastHeight := range []uint64{lastSourceHeight, blockCount} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			f.openArchiveWithGap()
			f.chain = f.chain[:forkHeight-1]
			for height := uint64(forkHeight); height <= lastHeight; height++ {
				f.chain = append(f.chain, f.buildBlock(height, f.chain[height-2].Header.ComputeHash(), "other-branch"))
			}
			f.source = f.openStore(disk.NewMemory(), 1, nil)
			f.requireGapFrom(firstSkippedHeight)
		})
	}
}

func TestGapBeforeTheMountainRangeIsFilledFromAnEpochChangeDownward(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.mountains = chain.MountainRange{}
		f.openArchiveWithGap(f.buildEpochChange(100, true))
		f.peers["honest"] = func(answer *response) bool {
			answer.blocks = answer.blocks[:min(len(answer.blocks), 30)]
			return f.requestCount.Load()%3 != 0 // Each descent is interrupted.
		}
		f.runFor(10 * time.Minute)
		f.requireGapFrom(101)
	})
}
