package blocklog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestMissingFirstSegmentsDifferFromPrunedOnes(t *testing.T) {
	for _, isOfEarlierRelease := range []bool{false, true} {
		for _, prunedHeight := range []uint64{0, 30} {
			memory := disk.NewMemory()
			s := openStore(t, memory, smallOptions)
			commitBlocks(t, s, 60)
			require.NoError(t, s.Prune(prunedHeight))
			require.NoError(t, s.Close())
			if isOfEarlierRelease {
				require.NoError(t, memory.Remove(firstSegmentPath))
				require.NoError(t, findMissingFiles(memory))
				require.NoError(t, openStore(t, memory, smallOptions).Close())
			}
			require.NoError(t, findMissingFiles(memory))
			require.NoError(t, removeSegmentFiles(memory, s.segments[0]))
			require.ErrorContains(t, findMissingFiles(memory), "were not pruned")
		}
	}
}

func TestStartReplacesADamagedRecordOfTheFirstSegment(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 10)
	require.NoError(t, s.Close())
	require.NoError(t, disk.ReplaceFile(memory, firstSegmentPath, make([]byte, 32)))
	require.ErrorContains(t, findMissingFiles(memory), firstSegmentPath+" is damaged")
	require.NoError(t, openStore(t, memory, smallOptions).Close())
	require.NoError(t, findMissingFiles(memory))
}

func findMissingFiles(fs disk.FS) error {
	_, err := CheckFileNames(fs)
	return err
}

func TestIndexOfTheLastSegmentProvesALossOnlyIfThisReleaseWroteIt(t *testing.T) {
	memory := disk.NewMemory()
	s := openStore(t, memory, smallOptions)
	commitBlocks(t, s, 60)
	require.NoError(t, s.Close())
	require.NoError(t, memory.Remove(getSegmentPath(s.active.firstHeight)))
	require.ErrorContains(t, findMissingFiles(memory), "the segments after")

	require.NoError(t, memory.Remove(firstSegmentPath))
	isEndUncertain, err := CheckFileNames(memory)
	require.NoError(t, err)
	require.True(t, isEndUncertain)
	for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
		clone := memory.Clone()
		clone.FailAfter(writeCount)
		_, err := Open(clone, testChainID, smallOptions)
		isInterrupted = err != nil
		require.NoError(t, findMissingFiles(clone), "after %d writes of the first start", writeCount)
	}
}
