package submission

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func withShortTimeout(config *Config) { config.Timeout = time.Second } // Below the first result timeout.

func TestFullMempoolIsRetriedWithOneBatchAtATime(t *testing.T) {
	const batchCount = 100
	n := newFakeNetwork(t, 1, 1, withSingleOperationBatches)
	n.validators[0].refusal = new(RefusalOverloaded)
	n.submitOperations(batchCount)
	n.runFor(10 * time.Second)
	require.LessOrEqual(t, n.validators[0].batchCount, batchCount+20)
	n.validators[0].refusal = nil
	n.finishLoad()
}

func TestStalledNetworkReceivesEachBatchAtMostTwice(t *testing.T) {
	const batchCount = 100
	n := newFakeNetwork(t, 120, 3, withSingleOperationBatches)
	n.submitOperations(1)
	n.finishLoad() // Sets the latency estimate.
	n.isStalled = true
	n.submitOperations(batchCount)
	n.runFor(40 * time.Second)
	require.Equal(t, 1+2*batchCount, countBatches(n.validators[:2]...))
	require.Equal(t, 1, n.validators[2].batchCount)
	require.LessOrEqual(t, countBatches(n.validators[2:]...), 8)
	n.isStalled = false
	n.finishLoad()
}

func TestBacklogLeavesWithinTheWindowAfterAStall(t *testing.T) {
	n := newFakeNetwork(t, 3, 3, withSingleOperationBatches)
	for _, v := range n.validators {
		v.window.ByteCount = minWindowBytes
	}
	n.isStalled = true
	n.submitOperations(1)
	n.runUntil(func() bool { return n.validators[2].batchCount > 0 })
	n.submitOperations(3000)
	n.isStalled = false
	n.runUntil(func() bool { return len(n.latencies) > 0 })
	n.runFor(commitDelay / 2)
	require.Greater(t, len(n.mempool), 1)
	require.LessOrEqual(t, len(n.mempool), minWindowBytes/batchOverheadBytes)
	n.finishLoad()
}

func TestCancelLeavesAloneAndAheadOfABacklog(t *testing.T) {
	n := newWindowedNetwork(t, SendWindow{ByteCount: minWindowBytes})
	n.isStalled = true // As at a quota, no batch commits.
	n.submitOperations(3000)
	n.runFor(commitDelay)
	cancel := chain.Operation{Kind: chain.KindCancel, ID: "late", CreatedAtMs: 1}
	require.NoError(t, n.machine.Enqueue(n.now, cancel, n.now))
	n.submitOperations(1)
	n.runFor(commitDelay)
	waiting := n.sessions[0].waiting
	require.Equal(t, []chain.Operation{cancel}, waiting[len(waiting)-1].Operations)
}

func TestChangeLeavesInABatchOfItsOwn(t *testing.T) {
	n := newWindowedNetwork(t, SendWindow{ByteCount: minWindowBytes})
	n.isStalled = true
	n.submitOperations(2)
	change := chain.Operation{Kind: chain.KindGovern, ID: "change", CreatedAtMs: 1}
	require.NoError(t, n.machine.Enqueue(n.now, change, n.now))
	n.submitOperations(2)
	n.runFor(commitDelay)
	waiting := n.sessions[0].waiting
	require.Equal(t, []chain.Operation{change}, waiting[len(waiting)-2].Operations)
}

// Behind a standing queue every batch leaves just before its timeout, so only late results can end a stall.
func TestResultsAfterTheTimeoutEndAStall(t *testing.T) {
	const batchCount = 50
	n := newFakeNetwork(t, 3, 3, withSingleOperationBatches, withShortTimeout)
	n.isStalled = true
	for n.validators[2].batchCount == 0 { // Two result timeouts leave one batch outstanding, on the third validator.
		n.submitOperations(1)
		n.runUntil(func() bool { return n.machine.countPending() == 0 })
	}
	n.isStalled = false
	n.runUntil(func() bool { return n.machine.flow.outstandingBatches == 0 })
	n.submitOperations(batchCount)
	n.runFor(10 * time.Millisecond)
	require.Len(t, n.mempool, batchCount)
}

// newWindowedNetwork returns a network whose client has received window from its only validator.
func newWindowedNetwork(t *testing.T, window SendWindow, modify ...func(*Config)) *fakeNetwork {
	n := newFakeNetwork(t, 1, 1, modify...)
	n.validators[0].window = window
	n.submitOperations(1)
	n.finishLoad()
	return n
}

func TestClientFillsTheAdvertisedWindowAndFollowsItsChanges(t *testing.T) {
	n := newWindowedNetwork(t, SendWindow{ByteCount: 1}, withSingleOperationBatches)
	n.submitOperations(3000)
	for _, byteCount := range []int{minWindowBytes, 100_000, 30_000} {
		n.runFor(2 * commitDelay)
		require.LessOrEqual(t, n.machine.flow.outstandingBytes, byteCount)
		require.Greater(t, n.machine.flow.outstandingBytes, byteCount-2*batchOverheadBytes)
		n.validators[0].window.ByteCount = map[int]uint64{minWindowBytes: 100_000, 100_000: 30_000}[byteCount]
	}
	n.finishLoad()
}

func TestAdvertisedGapIsKeptUpToItsBound(t *testing.T) {
	for advertised, expected := range map[time.Duration]time.Duration{
		0: GetDefaultConfig().MinBatchGap, 40 * time.Millisecond: 40 * time.Millisecond, time.Hour: maxBatchGap,
	} {
		n := newWindowedNetwork(t, SendWindow{ByteCount: 1 << 20, BatchGap: advertised})
		for range 1200 {
			n.submitOperations(1)
			n.runFor(time.Millisecond)
		}
		n.finishLoad()
		require.InDelta(t, float64(1200*time.Millisecond/expected), n.validators[0].batchCount, 3)
	}
}

func TestBatchesGrowOnlyForABusyFirm(t *testing.T) {
	for name, test := range map[string]struct {
		window        SendWindow
		expectedBytes int
	}{
		"small firm":    {SendWindow{ByteCount: 256 << 10, BatchGap: 100 * time.Millisecond}, smallBatchBytes},
		"busy firm":     {SendWindow{ByteCount: batchesPerWindow * 27 << 10, BatchGap: 10 * time.Millisecond}, 27 << 10},
		"faulty credit": {SendWindow{ByteCount: math.MaxUint64, BatchGap: math.MaxInt64}, largeBatchBytes},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWindowedNetwork(t, test.window)
			n.isStalled = true
			for index := range 3000 {
				cancel := chain.Operation{Kind: chain.KindCancel, ID: fmt.Sprintf("%036d", index), CreatedAtMs: 1}
				require.NoError(t, n.machine.Enqueue(n.now, cancel, n.now))
				n.advanceMachine()
			}
			n.runFor(commitDelay)
			var largestBytes int
			for _, batch := range n.sessions[0].waiting {
				largestBytes = max(largestBytes, len(batch.Encoded))
			}
			require.InDelta(t, test.expectedBytes, largestBytes, 2*batchOverheadBytes)
		})
	}
}
