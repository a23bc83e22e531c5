package latency

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(200) // A run's heap is small, so the default would collect very often.
	m.Run()
}

// newLatencyOptions returns a short run of 24 validators on the reference network.
func newLatencyOptions(t *testing.T, scenarioName string, duration time.Duration) sim.LatencyOptions {
	if testing.Short() {
		t.Skip("a latency run takes several seconds")
	}
	t.Parallel()
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	return sim.LatencyOptions{
		ValidatorCount: 24, Topology: topology, SampleRate: 50, CostFactor: 1,
		Scenario: workload.Scenario{Name: scenarioName, Seed: 1, Rate: 1000, Duration: duration},
	}
}

func requireLatencyRun(t *testing.T, options sim.LatencyOptions) *sim.LatencyResult {
	result, err := sim.RunLatency(options)
	require.NoError(t, err)
	require.NoError(t, result.Violation)
	require.Zero(t, result.Covered.PendingCount)
	t.Logf("%v; %d heights, %.0f%% honest, %d failed rounds",
		result.Covered, result.HeightCount, result.GetHonestPercent(), result.FailedRoundCount)
	return result
}

func runStrategy(t *testing.T, strategyName string, faultyCount int) *sim.LatencyResult {
	options := newLatencyOptions(t, workload.ScenarioSteady, 12*time.Second)
	options.Strategy, options.FaultyCount = strategyName, faultyCount
	return requireLatencyRun(t, options)
}

func TestHealthyLatencyRunIsReproducibleAndSkipsNobody(t *testing.T) {
	options := newLatencyOptions(t, workload.ScenarioSteady, 4*time.Second)
	result := requireLatencyRun(t, options)
	require.Equal(t, result, requireLatencyRun(t, options))
	// A receipt needs a batch, a proposal and two votes to cross the network.
	require.Greater(t, result.Covered.P50, 300*time.Millisecond)
	require.Less(t, result.Covered.P99, 700*time.Millisecond)
	require.Zero(t, result.CountEvents(event.ProposerSkipped{}))
}

func TestSlowProcessorsRaiseTheLatency(t *testing.T) {
	options := newLatencyOptions(t, workload.ScenarioSteady, 4*time.Second)
	normal := requireLatencyRun(t, options)
	options.CostFactor = 20
	require.Greater(t, requireLatencyRun(t, options).Covered.P50, normal.Covered.P50+20*time.Millisecond)
}

func TestFrozenValidatorsAndACutSiteFailNoRound(t *testing.T) {
	for _, name := range []string{"freeze", "site-outage"} {
		t.Run(name, func(t *testing.T) {
			result := requireLatencyRun(t, newLatencyOptions(t, name, 16*time.Second))
			require.Zero(t, result.FailedRoundCount)
			require.Less(t, result.MaxCommitGap, 1200*time.Millisecond)
			require.Positive(t, result.CountEvents(event.ProposerSkipped{}))
		})
	}
}

func TestProtocol1CommitsWithFrozenValidators(t *testing.T) {
	options := newLatencyOptions(t, "freeze", 16*time.Second)
	options.ProtocolVersion = chain.ProtocolV1
	require.Zero(t, requireLatencyRun(t, options).CountEvents(event.ProposerSkipped{}))
}

func TestCoalitionThatSteersGetsOnlyItsShareOfBlocks(t *testing.T) {
	result := runStrategy(t, "steer", 6)
	require.Greater(t, result.GetHonestPercent(), 65.0)
	require.Less(t, result.Covered.P99, 5*time.Second)
}

func TestCensoredFirmGetsItsReceipts(t *testing.T) {
	require.Less(t, runStrategy(t, "censor", 7).Covered.P99, 5*time.Second)
}

func TestAlteredShortIDsCostNothingAndBlameNoProposer(t *testing.T) {
	result := runStrategy(t, "tamper", 6)
	require.Less(t, result.Covered.P99, 700*time.Millisecond)
	require.Zero(t, result.CountEvents(event.ProposerPenalized{}))
}

func TestOneFaultyFirmKeepsP99BelowOneSecond(t *testing.T) {
	for _, name := range []string{"forge", "drop", "late", "race", "equivocate", "withhold"} {
		t.Run(name, func(t *testing.T) {
			require.Less(t, runStrategy(t, name, 1).Covered.P99, time.Second)
		})
	}
}

func TestPersistentlyLateProposerIsSkippedInAdvance(t *testing.T) {
	result := runStrategy(t, "late", 1)
	require.Zero(t, result.FailedRoundCount)
	for _, second := range result.Timeline[len(result.Timeline)/2:] {
		require.Less(t, second.Latency.Max, 700*time.Millisecond)
	}
}

func TestBatchesSentOnlyToProposersLeaveTheMedianAlone(t *testing.T) {
	require.Less(t, runStrategy(t, "hide-batches", 1).Covered.P50, 480*time.Millisecond)
}
