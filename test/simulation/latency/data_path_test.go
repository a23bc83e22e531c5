package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

var crossSiteBytes = figure[float64]{"bytes per second across sites", func(r *sim.LatencyResult) float64 {
	return r.CrossSiteBytesPerSecond
}}

func TestRelaysMultiplyNoBatchOnRequest(t *testing.T) {
	for _, name := range []string{"replay-batches", "multiply-batches"} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, workload.ScenarioSteady, 3*time.Second)
			options.Strategy = name
			options.FaultyCount = 7
			p99.assertAtMost(runSweep(t, options), 700*time.Millisecond, 1500*time.Millisecond)
		})
	}
}

func TestQuarterOfTheFirmsDroppingRealSizeBatchesKeepsP99BelowTwoSeconds(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 6*time.Second)
	options.ValidatorCount = 12
	options.Scenario.Rate = 12_000
	options.SampleRate = 0
	options.Strategy = "drop"
	options.FaultyCount = 3
	p99.assertAtMost(runSweep(t, options), 2*time.Second, 2*time.Second)
}

func TestMachineThatStallsRepeatedlyAddsLittleTraffic(t *testing.T) {
	const duration, stallMs, periodMs = 8 * time.Second, 400, 2500
	options := newOptions(t, workload.ScenarioSteady, duration)
	healthy := runSweep(t, options)
	faults := "offset_ms,action,target,value\n"
	for offsetMs := int64(500); offsetMs < duration.Milliseconds(); offsetMs += periodMs {
		faults += fmt.Sprintf("%d,pause,firm-007,\n%d,resume,firm-007,\n", offsetMs, offsetMs+stallMs)
	}
	options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
	require.NoError(t, os.WriteFile(options.FaultsPath, []byte(faults), 0o600))
	stalling := runSweep(t, options)
	for _, cost := range []figure[float64]{frames, crossSiteBytes} {
		for index, result := range stalling.results {
			assert.Less(t, cost.getValue(result), 1.1*cost.getValue(healthy.results[index]), "%s, seed %d", cost.name, index+1)
		}
	}
}

func TestShortageOfProcessorTimeAddsFewCopies(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 4*time.Second)
	options.Scenario.Rate = 12_000
	options.SampleRate = 0
	healthy := runSweep(t, options)
	options.CostFactor = 10
	overloaded := runSweep(t, options)
	require.Greater(t, p50.getMedian(overloaded), 3*p50.getMedian(healthy)/2, "the processors are not the limit")
	limit := 1.25 * crossSiteBytes.getMedian(healthy)
	crossSiteBytes.assertAtMost(overloaded, limit, limit)
}

// At this rate a batch takes one path and has no backup carrier, so only pulls and fetches replace a dropped one.
func TestSilentRelayUnderHighLoadKeepsP99BelowTwoSeconds(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 3*time.Second)
	options.ValidatorCount = 12
	options.Scenario.Rate = 36_000
	options.SampleRate = 0
	options.Strategy = "drop"
	options.FaultyCount = 1
	result := runOneSeed(t, options)
	require.Positive(t, result.CountEvents(event.BatchesPulled{}))
	require.LessOrEqual(t, result.Covered.P99, 2*time.Second)
}
