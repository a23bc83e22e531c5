package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// runRetryStorm requires that every transfer gets its receipt, and that the callers' retries add almost no operation to
// the blocks. The margin covers the warm-up and the workload's deliberate repeats.
func runRetryStorm(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	options.ValidatorCount = 6
	options.SampleRate = 0
	result := runOneSeed(t, options)
	counts, rowCount := result.EventCounts, result.Covered.RowCount
	t.Logf("%d timeouts; %d of %d batches failed over", counts["calls that timed out"],
		counts["batches sent to another firm's validator"], counts["batches of version 1 under protocol 5"])
	require.Zero(t, result.Covered.PendingCount)
	require.Greater(t, counts["calls that timed out"], rowCount/2)
	require.Less(t, counts["operations settled"]+counts["operations rejected"], rowCount*104/100)
	return result
}

// Blocks carry 900 transfers a second, and a batch waits for longer than its callers.
func TestRetriesAddNoWorkWhileBlocksAreFull(t *testing.T) {
	options := newOptions(t, workload.ScenarioRetryStorm, 30*time.Second)
	options.Scenario.Rate = 600
	options.MaxBlockBytes = 2 * chain.MaxBatchBytes
	options.MinBlockInterval = 2 * time.Second
	result := runRetryStorm(t, options)
	require.Zero(t, result.EventCounts["batches sent to another firm's validator"])
	smallest := result.ByFirm[0]
	for _, firm := range result.ByFirm {
		if firm.RowCount < smallest.RowCount {
			smallest = firm
		}
	}
	require.Less(t, smallest.P99, 2*options.MinBlockInterval)
}

// A height takes several seconds, which is the same for every validator and so no reason to fail over.
func TestRetriesAddNoWorkWhileProcessorTimeIsShort(t *testing.T) {
	options := newOptions(t, workload.ScenarioRetryStorm, 30*time.Second)
	options.Scenario.Rate = 1500
	options.CostFactor = 60
	result := runRetryStorm(t, options)
	require.Less(t, result.EventCounts["refusals: validator is not ready"], 100)
}
