package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// busyRate loads a healthy machine to about a third, so one with a third of the speed is saturated.
const busyRate = 25_000

var slownessDeclarations = figure[int]{"declarations", func(r *sim.LatencyResult) int {
	return r.CountEvents(event.SlownessDeclared{})
}}

func TestSlowMachinesRaiseP99ByAtMostFifteenPercent(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 10*time.Second)
	options.Scenario.Rate = busyRate
	steady := runSweep(t, options)
	slownessDeclarations.assertAtMost(steady, 0, 0)
	options.Scenario.Name = workload.ScenarioSlowMachines
	options.Scenario.Duration = 30 * time.Second
	s := runSweep(t, options)
	healthy := p99.getMedian(steady)
	p99.assertAtMost(s, healthy*115/100, healthy*130/100)
	require.Equal(t, 2, slownessDeclarations.getLowest(s))
}

func TestFalseLagsMakeNoHonestValidatorSlow(t *testing.T) {
	for _, name := range []string{"false-lag", "false-slowness"} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, workload.ScenarioSteady, 12*time.Second)
			options.Scenario.Rate = busyRate
			options.Strategy = name
			options.FaultyCount = 7
			s := runSweep(t, options)
			slownessDeclarations.assertAtMost(s, 0, 0)
			faultyPercent.assertAtMost(s, 35, 35)
			p99.assertAtMost(s, time.Second, time.Second)
		})
	}
}
