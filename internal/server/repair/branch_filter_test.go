package repair

import (
	"testing"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// replaceSourceBranch gives the peers another branch from forkHeight through lastHeight.
func (f *fixture) replaceSourceBranch(forkHeight, lastHeight uint64) {
	f.chain = f.chain[:forkHeight-1]
	for height := forkHeight; height <= lastHeight; height++ {
		f.chain = append(f.chain, f.buildBlock(height, f.chain[height-2].Header.ComputeHash(), "other-branch"))
	}
	f.source = f.openStore(disk.NewMemory(), 1, nil)
}

func TestArchiveFillsNoGapFromAPeerOnAnotherBranch(t *testing.T) {
	const forkHeight = 77
	for _, lastHeight := range []uint64{lastSourceHeight, blockCount} {
		for _, isResolved := range []bool{false, true} {
			runWithFixture(t, 1, 0, func(f *fixture) {
				f.openArchiveWithGap()
				f.replaceSourceBranch(forkHeight, lastHeight)
				if isResolved {
					f.keptBlocks = map[uint64]chain.Hash{forkHeight: f.chain[forkHeight-1].Header.ComputeHash()}
				}
				f.requireGapFrom(firstSkippedHeight)
			})
		}
	}
}

func TestFaultyPeerCannotCloseAGapWithAKeptBlockThatIsNotTheStoredParent(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.replaceSourceBranch(lastSkippedHeight, lastSkippedHeight)
		f.keptBlocks = map[uint64]chain.Hash{lastSkippedHeight: f.chain[lastSkippedHeight-1].Header.ComputeHash()}
		f.peers = map[string]func(*response) bool{"both-branches": func(answer *response) bool {
			if block, err := f.blocks.ReadStored(answer.height); err == nil {
				answer.blocks = []store.StoredBlock{block}
			}
			return true
		}}
		f.requireGapFrom(firstSkippedHeight)
	})
}

func TestBackfillStoresOnlyTheKeptBlockAtTheHeightOfEachResolution(t *testing.T) {
	const baseHeight = 97
	keptHeights := []uint64{1, 77, baseHeight - 1}
	for _, conflictHeight := range append([]uint64{0}, keptHeights...) {
		runWithFixture(t, baseHeight, 0, func(f *fixture) {
			f.keptBlocks = map[uint64]chain.Hash{baseHeight: f.chain[baseHeight-1].Header.ComputeHash()}
			for _, height := range keptHeights {
				kept := f.chain[height-1]
				if height == conflictHeight {
					kept = f.buildBlock(height, kept.Header.ParentHash, "kept-branch")
				}
				f.keptBlocks[height] = kept.Header.ComputeHash()
			}
			f.peers = map[string]func(*response) bool{"source": answerHonestly}
			f.runFor(time.Minute)
			if conflictHeight == 0 {
				f.requireCompleteFrom(1)
			} else {
				f.requireCompleteFrom(baseHeight)
			}
		})
	}
}
