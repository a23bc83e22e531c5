package node

import (
	"math"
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
		require.Equal(t, test.expected, computeMaxHistoryBytes(test.diskBytes, test.diskBudget), test)
	}
}
