package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapHeadroomFollowsTheRateOfAllocationWithinBounds(t *testing.T) {
	var pacer collectionPacer
	var allocatedBytes uint64
	allocateForOneMinute := func(bytesPerSecond, liveBytes uint64) (percent int) {
		for range 60 {
			allocatedBytes += bytesPerSecond
			percent = pacer.computeGCPercent(allocatedBytes, liveBytes)
		}
		return percent
	}
	require.Equal(t, defaultGCPercent, allocateForOneMinute(0, 0))
	require.InDelta(t, 250, allocateForOneMinute(40<<20, 64<<20), 1)
	require.Equal(t, 300, allocateForOneMinute(1<<30, maxHeadroomBytes/3))
	require.Equal(t, defaultGCPercent, allocateForOneMinute(1<<30, 5<<30), "a large ledger")
	require.Equal(t, defaultGCPercent, allocateForOneMinute(10<<20, 64<<20), "a low rate after a high one")
}
