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

// Expected: the backfill ends above forkHeight. The descent does not compare its blocks with the kept block.
func TestKnownIssueBackfillStoresAnAbandonedBlockAtTheHeightOfTheKeptBlock(t *testing.T) {
	const forkHeight = 77
	runWithFixture(t, forkHeight+20, 0, func(f *fixture) {
		kept := f.buildBlock(forkHeight, f.chain[forkHeight-1].Header.ParentHash, "kept-branch")
		f.keptBlocks = map[uint64]chain.Hash{forkHeight: kept.Header.ComputeHash()}
		f.peers = map[string]func(*response) bool{"abandoned-branch": answerHonestly}
		f.runFor(time.Minute)
		f.requireCompleteFrom(1)
	})
}
