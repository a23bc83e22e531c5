package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestProposerThatAbstainsIsSkippedAndFailsNoRound(t *testing.T) {
	require.Zero(t, runStrategy(t, "abstain", 1).FailedRoundCount)
}

func TestProposalForHalfOfTheValidatorsReachesTheOthers(t *testing.T) {
	require.Less(t, runStrategy(t, "split", 1).Covered.P99, 800*time.Millisecond)
}

func TestFalseClaimsOfOneFirmKeepP99BelowOneSecond(t *testing.T) {
	for _, name := range []string{"false-height", "false-routes", "slow-probes", "untimely"} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, runStrategy(t, name, 1).Covered.P99, time.Second)
		})
	}
}

func TestCoalitionThatWithholdsItsVotesKeepsP99BelowFiveSeconds(t *testing.T) {
	for _, name := range []string{"abstain", "mute"} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, runStrategy(t, name, 7).Covered.P99, 5*time.Second)
		})
	}
}

func TestLargeHiddenBatchesDelayOnlyTheFirstBlocks(t *testing.T) {
	result := runStrategy(t, "hide-blocks", 1)
	for _, second := range result.Timeline[len(result.Timeline)/2:] {
		require.Less(t, second.Latency.Max, time.Second)
	}
}

func TestReplayedProposalsAreNotMultiplied(t *testing.T) {
	options := newLatencyOptions(t, workload.ScenarioSteady, 2*time.Second)
	healthy := requireLatencyRun(t, options)
	options.Strategy, options.FaultyCount = "replay-proposals", 1
	require.Less(t, requireLatencyRun(t, options).FramesPerHeight, 2*healthy.FramesPerHeight)
}

func TestFalseHeightsOfAThirdStopNobodyFromCatchingUp(t *testing.T) {
	options := newLatencyOptions(t, workload.ScenarioSteady, 12*time.Second)
	// In this seed, validators that were one height behind once asked only the faulty firms for the block.
	options.Strategy, options.FaultyCount, options.Scenario.Seed = "false-height", 7, 6
	require.Less(t, requireLatencyRun(t, options).Covered.P99, 5*time.Second)
}
