package node

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryLeavesTheBlocksTheirDiskBudget(t *testing.T) {
	const gigabyte = 1_000_000_000
	for _, test := range []struct{ diskBytes, diskBudget, expected int64 }{
		{8000 * gigabyte, 5000 * gigabyte, 2690 * gigabyte},
		{5310 * gigabyte, 5000 * gigabyte, minHistoryBytes},
		{1000 * gigabyte, 5000 * gigabyte, math.MaxInt64},
		{1000 * gigabyte, math.MaxInt64, math.MaxInt64},
		{1000 * gigabyte, 0, math.MaxInt64},
	} {
		for _, reservedBytes := range []uint64{0, 400 * gigabyte} {
			space := buildDiskSpace(uint64(test.diskBytes), 0, reservedBytes)
			require.Equal(t, test.expected, computeMaxHistoryBytes(space, test.diskBudget), test)
		}
	}
}

// buildDiskSpace returns a file system that has reservedBytes besides the usableBytes, of which freeBytes are free.
func buildDiskSpace(usableBytes, freeBytes, reservedBytes uint64) *syscall.Statfs_t {
	return &syscall.Statfs_t{
		Bsize: 1, Blocks: usableBytes + reservedBytes, Bfree: freeBytes + reservedBytes, Bavail: freeBytes,
	}
}

func TestReservedBlocksDoNotRaiseTheReserveOfTheHistory(t *testing.T) {
	require.True(t, leavesDiskReserve(buildDiskSpace(4000, 210, 6000), 10))
	require.False(t, leavesDiskReserve(buildDiskSpace(4000, 210, 6000), 11))
}
