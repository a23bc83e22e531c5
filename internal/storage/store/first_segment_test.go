package store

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
				require.NoError(t, CheckFileNames(memory))
				require.NoError(t, openStore(t, memory, smallOptions).Close())
			}
			require.NoError(t, CheckFileNames(memory))
			require.NoError(t, removeSegmentFiles(memory, s.segments[0]))
			require.ErrorContains(t, CheckFileNames(memory), "were not pruned")
		}
	}
}
