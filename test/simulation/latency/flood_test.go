package latency

import (
	"testing"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestSteadyFloodOfOneFirmDelaysTheOthersLittle(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 6*time.Second)
	options.ValidatorCount = 12
	options.Scenario.Rate = 4000
	options.SampleRate = 0
	healthy := runSweep(t, options)
	options.Strategy = "flood"
	options.FaultyCount = 1
	flooded := runSweep(t, options)
	secondHalfMax.assertAtMost(flooded, secondHalfMax.getMedian(healthy)*13/10, time.Second)
}
