package blocklog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func listUncommittedHeights(s *Store) (heights []uint64) {
	for _, block := range s.ListUncommitted() {
		heights = append(heights, block.Header.Height)
	}
	return heights
}

func TestSkipKeepsTheTentativeBlocksAboveItThroughAPowerLossAtEveryWrite(t *testing.T) {
	const height = 7 // commitBlocks leaves the next two blocks tentative.
	for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
		memory := disk.NewMemory()
		s := openStore(t, memory, smallOptions)
		commitBlocks(t, s, height)
		skipped := buildBlock(height + 1)
		memory.FailAfter(writeCount)
		err := s.SkipTo(Skip{Height: height + 1, Certificate: skipped.Certificate})
		if isInterrupted = err != nil; !isInterrupted {
			require.Equal(t, []uint64{height + 2}, listUncommittedHeights(s))
		}
		memory.Crash(rand.New(rand.NewPCG(uint64(writeCount), 0)))

		hasSkipped, err := HasSkippedTo(memory, skipped.Header)
		require.NoError(t, err)
		s = openStore(t, memory, smallOptions)
		_, storedHeight := s.GetRange()
		require.Equal(t, hasSkipped, storedHeight == height+1, "after %d writes", writeCount)
		require.True(t, hasSkipped || isInterrupted)
		require.Contains(t, listUncommittedHeights(s), uint64(height+2), "after %d writes", writeCount)
		require.False(t, s.WasDamaged())
	}
}

func TestSkippedHeightsAreAGapThatCanBeRestoredAndPruned(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 6)
	require.NoError(t, s.SkipTo(Skip{Height: 9}))
	commitBlocks(t, s, 15)
	s = openStore(t, memory, smallOptions)
	for height := uint64(1); height <= 24; height++ {
		if _, err := s.ReadBlock(height); height >= 7 && height <= 9 {
			require.ErrorIs(t, err, ErrSkipped)
			require.ErrorIs(t, err, ErrPruned)
		} else {
			require.NoError(t, err, "height %d", height)
		}
	}
	require.NoError(t, restoreFrom(t, s, 7, 9))
	requireBase(t, s, 1)

	require.NoError(t, s.Prune(24))
	_, err := disk.ReadFile(memory, getGapPath(10))
	require.Error(t, err)
}

func TestLastHeightKeepsItsCertificateThroughInterruptedSkips(t *testing.T) {
	buildSkip := func(height uint64) Skip {
		return Skip{Height: height, Certificate: buildBlock(height).Certificate}
	}
	for writeCount, height := 0, uint64(0); height <= 10; writeCount++ {
		memory := disk.NewMemory()
		s := openStore(t, memory, smallOptions)
		require.NoError(t, s.SkipTo(buildSkip(10)))
		for _, nextHeight := range []uint64{20, 30} {
			memory.FailAfter(writeCount)
			_ = s.SkipTo(buildSkip(nextHeight))
			memory.Crash(nil)
			s = openStore(t, memory, smallOptions)
			_, height = s.GetRange()
			_, err := s.ReadCertificate(height)
			require.NoError(t, err, "after %d writes", writeCount)
		}
	}
}

func TestSkipStoresItsEpochChangesAndCertificate(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 6)
	block := buildBlock(10)
	changes := append(s.ListEpochChanges(0), chain.EpochChange{Commit: block.GetCommit(), Epoch: buildEpochAt(10)})
	skip := Skip{Height: 10, Certificate: block.Certificate, Changes: changes}
	require.NoError(t, s.SkipTo(skip))
	require.ErrorContains(t, s.SkipTo(Skip{Height: 10}), "already at height 10")

	s = openStore(t, memory, smallOptions)
	require.Equal(t, []uint64{7, 8, 9, 10}, listUnreadableHeights(t, s, 10))
	require.Len(t, s.ListEpochChanges(0), 2)
	certificate, err := s.ReadCertificate(10)
	require.NoError(t, err)
	require.Equal(t, block.Certificate.BlockHash, certificate.BlockHash)
}
