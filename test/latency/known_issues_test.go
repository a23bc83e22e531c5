package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func runOneSeed(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	result, err := sim.RunLatency(options)
	require.NoError(t, err)
	require.NoError(t, result.Violation)
	t.Logf("%d heights, gap %v; covered: %v; uncovered: %v",
		result.HeightCount, result.MaxCommitGap, result.Covered, result.Uncovered)
	return result
}

// Expected: with a third less processor time, the chain loses about a third of its heights, and does not stall.
func TestKnownIssueChainCollapsesWhenProcessorTimeIsShort(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 15*time.Second)
	options.Scenario.Rate = 4000
	options.CostFactor = 20
	saturated := runOneSeed(t, options)
	options.CostFactor = 30
	overloaded := runOneSeed(t, options)
	require.Less(t, 4*overloaded.HeightCount, saturated.HeightCount)
	require.Greater(t, overloaded.MaxCommitGap, 5*time.Second)
}

// Expected: the blocks after a failed round drain the backlog, so no transfer waits much longer than the longest gap
// between two blocks and one block interval.
func TestKnownIssueLateProposalsLeaveABacklogThatOutlastsEveryStall(t *testing.T) {
	const blockInterval = 2 * time.Second
	options := newOptions(t, workload.ScenarioLateProposal, 45*time.Second)
	options.ValidatorCount = 6
	options.Scenario.Rate = 4000
	options.SampleRate = 0
	result := runOneSeed(t, options)
	require.Zero(t, result.Uncovered.PendingCount)
	require.Greater(t, result.Uncovered.Max, 3*(result.MaxCommitGap+blockInterval)/2)
}
