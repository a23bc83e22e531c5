package repair

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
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
	require.Equal(f.t, []store.Gap{{First: expectedFirst, Last: lastSkippedHeight}}, f.runFor(time.Minute).ArchiveGaps)
}

func TestGapBeforeAnEpochChangeIsFilledFromBelow(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap(f.buildEpochChange(lastSourceHeight+20, false))
		f.requireGapFrom(lastSourceHeight + 1)

		f.openArchiveWithGap(f.buildEpochChange(100, true))
		f.peers["honest"] = func(answer *response) bool {
			answer.blocks = answer.blocks[:min(len(answer.blocks), 30)]
			return f.requestCount.Load()%3 != 0 // Each descent is interrupted.
		}
		f.runFor(10 * time.Minute)
		f.requireGapFrom(101)
	})
}

// admitValidators returns the successor of epoch with count further validators, each with the stake of its first.
func admitValidators(t *testing.T, epoch *chain.Epoch, count int) *chain.Epoch {
	validators := slices.Clone(epoch.Validators)
	for range count {
		validator := validators[0]
		validator.Name = ledgertest.GetFirmName(len(validators))
		validator.ConsensusKey = ledgertest.GetConsensusKey(validator.Name).GetPublicKey()
		validators = append(validators, validator)
	}
	next, err := chain.NewEpoch(1, lastSkippedHeight, epoch.Parameters, nil, validators)
	require.NoError(t, err)
	return next
}

func TestGapBeforeAnAdmissionIsFilledUnlessItsSignersMayAllBeFaulty(t *testing.T) {
	for admittedCount, expectedFirst := range map[int]uint64{1: lastSourceHeight + 1, 2: firstSkippedHeight} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			first, err := f.genesis.BuildEpoch()
			require.NoError(f.t, err)
			change := f.buildEpochChange(lastSourceHeight+20, false)
			change.Epoch = admitValidators(f.t, first, admittedCount)
			f.openArchiveWithGap(change)
			f.requireGapFrom(expectedFirst)
		})
	}
}

func TestCertificateProvesABlockOnlyIfItsHonestSignersLeaveNoQuorum(t *testing.T) {
	epoch, err := ledgertest.NewGenesis(4, 0).BuildEpoch()
	require.NoError(t, err)
	firstThree, lastThree := chain.Bitmap{0b0111}, chain.Bitmap{0b1110}
	require.True(t, canProveBlock(epoch, epoch, firstThree))
	require.True(t, canProveBlock(epoch, admitValidators(t, epoch, 1), firstThree))
	require.False(t, canProveBlock(epoch, admitValidators(t, epoch, 2), firstThree))
	require.True(t, canProveBlock(epoch, admitValidators(t, epoch, 2), chain.Bitmap{0b1111}))

	rotated := admitValidators(t, epoch, 0)
	rotated.Validators[0].ConsensusKey = chain.GeneratePrivateKey().GetPublicKey()
	require.False(t, canProveBlock(epoch, rotated, firstThree))
	require.True(t, canProveBlock(epoch, rotated, lastThree))
}

// Expected: the archive fetches the blocks that its peer has. The peer lacks the blocks up to the key rotation or the
// kept block, so its own cannot be told from those of retired keys or of an abandoned branch.
func TestKnownIssueBlocksWithoutAPathToAKeyChangeOrAKeptBlockAreNotFetched(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		const height = lastSourceHeight + 20
		f.openArchiveWithGap(f.buildEpochChange(height, true))
		f.requireGapFrom(firstSkippedHeight)

		f.keptBlocks = map[uint64]chain.Hash{height: f.chain[height-1].Header.ComputeHash()}
		f.openArchiveWithGap()
		f.requireGapFrom(firstSkippedHeight)
	})
}

func TestGapBeforeAForkIsFilledFromBelowWithTheKeptBranchOnly(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		const forkHeight = 77
		f.keptBlocks = map[uint64]chain.Hash{forkHeight: {1}}
		f.openArchiveWithGap()
		f.requireGapFrom(firstSkippedHeight)
		f.keptBlocks[forkHeight] = f.chain[forkHeight-1].Header.ComputeHash()
		f.requireGapFrom(lastSourceHeight + 1)
	})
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
	f.blocks, err = store.Open(f.fs, f.genesis.ComputeChainID(), store.Options{OnReadError: f.service.ReportReadError})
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
			require.NoError(t, store.RecoverLastCommits(f.blocks, f.genesis, f.service.config.Verifier))
			f.reopenStore()
			require.Equal(t, []store.Gap{{First: 5, Last: 5}}, f.blocks.ListGaps())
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
		require.NoError(t, f.blocks.SkipTo(store.Skip{Height: lastSkippedHeight}))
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

// limitPeerTo leaves one peer, which has the blocks from first through last, and the tip of the log under test.
func (f *fixture) limitPeerTo(first, last uint64) {
	f.peers = map[string]func(*response) bool{"honest": func(answer *response) bool {
		if _, tipHeight := f.blocks.GetRange(); answer.height == tipHeight {
			answer.blocks = answer.blocks[:1]
		} else if answer.height < first || answer.height > last {
			answer.blocks = nil
		} else {
			answer.blocks = answer.blocks[:min(uint64(len(answer.blocks)), answer.height-first+1)]
		}
		return true
	}}
}

func TestNewArchiveFetchesEachBlockBelowItsBaseOnceAndServesIt(t *testing.T) {
	for _, changeHeight := range []uint64{0, 100} {
		runWithFixture(t, 1, 0, func(f *fixture) {
			f.openArchiveWithGap()
			skip := store.Skip{Height: lastSkippedHeight, Certificate: f.chain[lastSkippedHeight-1].Certificate}
			expectedLast := uint64(lastSourceHeight)
			if changeHeight > 0 {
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
	for name, testCase := range map[string]struct {
		peerFirst, peerLast uint64
		keptHeight          uint64
	}{"from below": {1, 60, 0}, "from a known hash": {40, 60, 60}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 1, 0, func(f *fixture) {
				for height := 20; height < 100; height++ {
					_ = f.fs.Remove(fmt.Sprintf("%s/%020d.log", store.Directory, height)) // Few heights start a segment.
				}
				if height := testCase.keptHeight; height > 0 {
					f.keptBlocks = map[uint64]chain.Hash{height: f.chain[height-1].Header.ComputeHash()}
				}
				f.limitPeerTo(testCase.peerFirst, testCase.peerLast)
				require.Positive(t, f.runFor(time.Minute).DamagedBlocks)
				f.requireBlocks(testCase.peerFirst, testCase.peerLast)
			})
		})
	}
}

func TestArchiveDescendsFromEveryKnownHashOfAGap(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.keptBlocks = map[uint64]chain.Hash{}
		for height := uint64(30); height <= 120; height += 2 {
			f.keptBlocks[height] = f.chain[height-1].Header.ComputeHash()
		}
		f.limitPeerTo(100, 120)
		require.EqualValues(t, 21, f.runFor(10*time.Minute).BackfilledBlocks)
		f.requireBlocks(100, 120)
	})
}

func TestArchiveFillsAGapBelowADamagedBlock(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.storeFrames(firstSkippedHeight - 1)
		require.NoError(t, f.blocks.SkipTo(store.Skip{Height: lastSkippedHeight}))
		f.blocks.AppendCommit(f.chain[lastSkippedHeight], nil)
		for _, blocks := range []*store.Store{f.blocks, f.source} {
			require.NoError(t, blocks.SkipTo(store.Skip{Height: lastSkippedHeight + 2}))
			f.appendBlockAboveGap(blocks)
		}
		require.NoError(t, f.fs.Remove(fmt.Sprintf("%s/%020d.log", store.Directory, lastSkippedHeight+1)))
		f.runFor(time.Minute)
		f.requireBlocks(1, lastSourceHeight)
	})
}

// Expected: the archive fetches heights 100 to 120 before it knows the hash of one of them.
func TestKnownIssueBlocksThatAdjoinNoEndOfAGapAndNoKnownHashAreNotFetched(t *testing.T) {
	runWithFixture(t, 1, 0, func(f *fixture) {
		f.openArchiveWithGap()
		f.limitPeerTo(100, 120)
		require.Zero(t, f.runFor(10*time.Minute).BackfilledBlocks)

		f.keptBlocks = map[uint64]chain.Hash{120: f.chain[119].Header.ComputeHash()}
		f.runFor(10 * time.Minute)
		f.requireBlocks(100, 120)
	})
}
