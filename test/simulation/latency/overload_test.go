package latency

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const designRate = 4000

// runUnsampled executes every transfer, so that the limits in bytes apply as in production.
func runUnsampled(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	options.SampleRate = 0
	return runAtDesignRate(t, options)
}

func runAtDesignRate(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	options.Scenario.Rate = designRate
	return runOneSeed(t, options)
}

func runOneSeed(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	result, err := sim.RunLatency(options)
	require.NoError(t, err)
	require.NoError(t, result.Violation)
	t.Logf("%d heights, %d failed rounds, gap %v; covered: %v; uncovered: %v",
		result.HeightCount, result.FailedRoundCount, result.MaxCommitGap, result.Covered, result.Uncovered)
	return result
}

func newSlowProcessorOptions(t *testing.T, costFactor float64) sim.LatencyOptions {
	options := newOptions(t, workload.ScenarioSteady, 15*time.Second)
	options.ValidatorCount = 12
	options.CostFactor = costFactor
	return options
}

// A full block takes 0.65 s to execute, which exceeds the fixed margins of a proposer's turn.
func TestChainSlowsDownWithoutAStallWhenProcessorTimeIsShort(t *testing.T) {
	result := runUnsampled(t, newSlowProcessorOptions(t, 30))
	require.Zero(t, result.Covered.PendingCount)
	require.Less(t, result.MaxCommitGap, 5*time.Second)
}

// A full block takes 1 s to execute, and the checks of batches take half as much again.
func TestBatchChecksDelayNoVotesUnderAHeavyOverload(t *testing.T) {
	result := runUnsampled(t, newSlowProcessorOptions(t, 45))
	require.Zero(t, result.Covered.PendingCount)
	require.Less(t, result.MaxCommitGap, 4*time.Second)
}

// The processors execute about 3,100 of the 4,000 transfers a second, and then half as many.
func TestThroughputFollowsTheProcessorTimeInAnOverload(t *testing.T) {
	const onsetSeconds = 12
	options := newSlowProcessorOptions(t, 0)
	options.Scenario.Duration = 30 * time.Second
	countOperations := func(costFactor float64) (operationCount int) {
		options.CostFactor = costFactor
		result := runUnsampled(t, options)
		require.Zero(t, result.CountEvents(event.SlowLinksDeclared{})+result.CountEvents(event.SiteStateChanged{}))
		for _, second := range result.Timeline[onsetSeconds:] {
			operationCount += second.OperationCount
		}
		t.Logf("cost factor %v: %d operations", costFactor, operationCount)
		return operationCount
	}
	require.Greater(t, countOperations(90), countOperations(45)/2*3/4)
}

// The heights below the fence overlap little. A third of the validators return, and two are killed again three times.
func TestOverloadedValidatorsPassTheirFenceInSmallBlocks(t *testing.T) {
	options := newFaultOptions(t, 30*time.Second, `1000,kill,firm-000,
1000,kill,firm-007,
1000,pause,firm-008,
1000,pause,firm-011,
13000,resume,firm-008,
13000,resume,firm-011,
13000,start,firm-000,
13000,start,firm-007,
14000,kill,firm-007,
14000,kill,firm-010,
15800,start,firm-007,
15900,start,firm-010,
18300,kill,firm-002,
18300,kill,firm-003,
19600,start,firm-003,
19900,start,firm-002,
22600,kill,firm-007,
22600,kill,firm-010,
23200,start,firm-007,
24100,start,firm-010,
`)
	options.CostFactor = 36
	options.SampleRate = 0
	options.Scenario.Rate = 3000
	result := runOneSeed(t, options)
	t.Logf("recovery %v", result.MaxRecovery)
	require.Less(t, result.MaxRecovery, 12*time.Second)
}

// The transfers are sampled, so the limits in bytes hardly bound a block.
func TestOversizedBlocksCauseNoStallWhenProcessorTimeIsShort(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 15*time.Second)
	options.CostFactor = 30
	require.Less(t, runAtDesignRate(t, options).MaxCommitGap, 5*time.Second)
}

// runLateProposals has a block interval of 2 s, which limits the chain to about the offered load.
func runLateProposals(t *testing.T) *sim.LatencyResult {
	options := newOptions(t, workload.ScenarioLateProposal, 45*time.Second)
	options.ValidatorCount = 6
	result := runUnsampled(t, options)
	require.Zero(t, result.Uncovered.PendingCount)
	return result
}

// No block may add to the backlog of a failed round.
func TestBlocksAreFullAfterLateProposals(t *testing.T) {
	const offeredPerBlock = 2 * designRate
	result := runLateProposals(t)
	first := slices.IndexFunc(result.Timeline, func(second sim.TimelineSecond) bool { return second.FailedRoundCount > 0 })
	require.Positive(t, first)
	var blockCount, operationCount int
	for _, second := range result.Timeline[first+1:] {
		blockCount += second.HeightCount
		operationCount += second.OperationCount
	}
	require.Greater(t, operationCount, blockCount*offeredPerBlock*98/100)
}
