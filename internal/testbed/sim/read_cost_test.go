package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

var readValidatorCount = flag.Int("sim.read-validators", 12, "the network size of TestReadBarrierCost")

// TestReadBarrierCost logs the figures of journal/decisions/protocol-5/read-barrier.md. No read of a healthy network may fail.
func TestReadBarrierCost(t *testing.T) {
	t.Parallel()
	const duration = 3 * time.Second
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	for _, readsPerValidator := range []int{0, 1, 10, 100} { // In each second.
		run, err := newLatencyRun(LatencyOptions{
			ValidatorCount: *readValidatorCount, Topology: topology, SampleRate: 100, CostFactor: 1,
			Scenario: workload.Scenario{Name: workload.ScenarioSteady, Seed: 1, Rate: 4000, Duration: duration},
		})
		require.NoError(t, err)
		run.startNetwork()
		var reads []*barrierRead
		for range readsPerValidator * len(run.machines) * int(duration/time.Second) {
			run.scheduleAfter(run.drawDuration(0, duration), func() {
				reads = append(reads, run.startRead(drawElement(run.random, run.machines...)))
			})
		}
		frameCount := run.frameCount
		run.scheduleAfter(duration, func() { frameCount = run.frameCount - frameCount })
		run.playWorkload()
		run.runFor(time.Second)
		require.NoError(t, run.violation)
		t.Logf("%d reads/s on each validator: %.0f frames/s from each; transfers: %s", readsPerValidator,
			float64(frameCount/len(run.machines))/duration.Seconds(),
			computeLatency(run.rows, func(latencyRow) bool { return true }))
		var durations []time.Duration
		for _, read := range reads {
			require.NotNil(t, read.result)
			require.NoError(t, read.result.Err)
			durations = append(durations, read.duration.Round(time.Millisecond))
		}
		if slices.Sort(durations); len(reads) > 0 {
			t.Logf("barrier: p50 %s, p99 %s; the last proof has %d bytes", workload.GetPercentile(durations, 500),
				workload.GetPercentile(durations, 990), len(codec.Encode(reads[len(reads)-1].result.Proof)))
		}
	}
}
