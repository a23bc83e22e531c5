package commitlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestBlockSizeIsLimitedOnlyWhileEveryRecentBlockIsSlow(t *testing.T) {
	const blockBytes, maxBytes = 1 << 20, 2 << 20
	var times ExecutionTimes
	block := []*chain.Batch{{Encoded: make([]byte, blockBytes)}}
	times.recordExecution(block, time.Millisecond)
	for range limitSampleCount {
		require.Equal(t, maxBytes, times.LimitBytes(maxBytes, time.Second))
		times.recordExecution(block, time.Second)
	}
	require.Equal(t, blockBytes, times.LimitBytes(maxBytes, time.Second))
	require.Equal(t, chain.MaxBatchBytes, times.LimitBytes(maxBytes, time.Millisecond))
	times.recordExecution(block, time.Millisecond)
	require.Equal(t, maxBytes, times.LimitBytes(maxBytes, time.Second))
}

// A sudden load finds only the small blocks of its first moments executed.
func TestFirstSlowBlockLimitsTheNext(t *testing.T) {
	const blockBytes, maxBytes = 20 << 10, 2 << 20
	var times ExecutionTimes
	times.recordExecution([]*chain.Batch{{Encoded: make([]byte, blockBytes)}}, time.Second/32)
	require.Equal(t, 32*blockBytes, times.LimitBytes(maxBytes, time.Second))
}
