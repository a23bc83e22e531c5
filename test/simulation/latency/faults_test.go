package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestLatencyRunIsReproducible(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 4*time.Second)
	first, err := sim.RunLatency(options)
	require.NoError(t, err)
	require.NoError(t, first.Violation)
	second, err := sim.RunLatency(options)
	require.NoError(t, err)
	require.Equal(t, first, second)
}

func TestHealthyNetworkSkipsNobody(t *testing.T) {
	s := runSweep(t, newOptions(t, workload.ScenarioSteady, 4*time.Second))
	// A receipt needs a batch, a proposal and two votes to cross the network.
	require.Greater(t, p50.getLowest(s), 300*time.Millisecond)
	p99.assertAtMost(s, 600*time.Millisecond, 700*time.Millisecond)
	skips.assertAtMost(s, 0, 0)
}

func TestSlowProcessorsRaiseTheLatency(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 4*time.Second)
	normal := p50.getMedian(runSweep(t, options))
	options.CostFactor = 20
	require.Greater(t, p50.getMedian(runSweep(t, options)), normal+20*time.Millisecond)
}

func TestFrozenValidatorsAndACutSiteFailNoRound(t *testing.T) {
	for _, name := range []string{"freeze", "site-outage"} {
		t.Run(name, func(t *testing.T) {
			s := runSweep(t, newOptions(t, name, 16*time.Second))
			failedRounds.assertAtMost(s, 0, 0)
			commitGap.assertAtMost(s, 1200*time.Millisecond, 1200*time.Millisecond)
			require.Positive(t, skips.getLowest(s))
		})
	}
}

func TestProtocol1CommitsWithFrozenValidators(t *testing.T) {
	options := newOptions(t, "freeze", 16*time.Second)
	options.ProtocolVersion = chain.ProtocolV1
	skips.assertAtMost(runSweep(t, options), 0, 0)
}

func TestGreyFailuresKeepP99BelowOneSecond(t *testing.T) {
	p99.assertAtMost(runSweep(t, newOptions(t, workload.ScenarioGreyFailures, 25*time.Second)), 900*time.Millisecond,
		time.Second)
}
