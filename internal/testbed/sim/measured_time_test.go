package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func newSmallLatencyRun(t *testing.T, options LatencyOptions) *latencyRun {
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	options.ValidatorCount = 4
	options.Topology = topology
	options.CostFactor = 1
	options.Scenario.Seed = 1
	run, err := newLatencyRun(options)
	require.NoError(t, err)
	run.startNetwork()
	return run
}

// Scans made a backlog of singly signed transfers sustain itself; see journal/decisions/consensus/mempool-without-scans.md.
func TestEventLoopTimeDoesNotGrowWithTheMempool(t *testing.T) {
	t.Parallel()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	config := newConfig(1, 4, 1)
	config.measuresCPU = true // Without a costFactor, the time is only added up, so the run stays deterministic.
	s := startIdleScenario(t, config)
	s.dropStep(chain.StepPrecommit)
	p := s.machines[0].process
	// measureSecond returns the lowest time of several seconds, since other work on the machine only adds to it.
	measureSecond := func(batchCount int) time.Duration {
		for index := p.replica.GetStatus().MempoolBatches; index < batchCount; index++ {
			firm := 1 + index%(payerCount-1)
			batch := s.clients.signBatchWithLifetime(firm, time.Minute, []chain.Operation{s.clients.buildTransfer(firm)})
			s.machines[firm].process.injectMessages(0, &wire.Batches{Encoded: [][]byte{batch.Encoded}})
			if index%500 == 0 {
				s.runFor(50 * time.Millisecond)
			}
		}
		s.runFor(2 * time.Second)
		var times []time.Duration
		for range 5 {
			before := p.processor.meter.totalTime
			s.runFor(time.Second)
			times = append(times, p.processor.meter.totalTime-before)
		}
		require.Greater(t, p.replica.GetStatus().MempoolBatches, batchCount/2)
		return slices.Min(times)
	}
	small := measureSecond(100)
	large := measureSecond(20_000)
	t.Logf("%s a second with 100 batches, and %s with 20,000", small, large)
	require.Less(t, large, 3*small)
}

func TestSimulatedCallersSubmitAgainAfterTheirTimeout(t *testing.T) {
	t.Parallel()
	run := newSmallLatencyRun(t, LatencyOptions{
		Scenario: workload.Scenario{Name: workload.ScenarioRetryStorm, Rate: 20, Duration: 2 * time.Second},
	})
	for _, m := range run.machines[2:] {
		m.process.isPaused = true
		run.scheduleAfter(8*time.Second, m.process.resume)
	}
	run.playWorkload()
	require.NoError(t, run.violation)
	require.GreaterOrEqual(t, run.cluster.coverage["calls that timed out"], len(run.rows))
	require.Zero(t, run.pendingCount)
}

func TestSlowMachineIsChargedMoreProcessorTime(t *testing.T) {
	t.Parallel()
	run := newSmallLatencyRun(t, LatencyOptions{
		Scenario: workload.Scenario{Name: workload.ScenarioSteady, Rate: 20, Duration: 5 * time.Second},
	})
	slow, normal := run.machines[0].process, run.machines[1].process
	slow.processor.usedTime = 0
	normal.processor.usedTime = 0
	run.applyFault(workload.Fault{Action: workload.ActionSlow, Target: slow.name, Value: 25})
	run.playWorkload()
	require.NoError(t, run.violation)
	require.InDelta(t, 4, float64(slow.processor.usedTime)/float64(normal.processor.usedTime), 1)
}
