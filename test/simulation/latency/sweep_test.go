package latency

import (
	"cmp"
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

var seedCount = flag.Int("seeds", 0, "number of seeds of each test, from seed 1; 0 skips the tests of distributions")

// runSlots bounds the runs of all tests together by the number of cores.
var runSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func TestMain(m *testing.M) {
	debug.SetGCPercent(200) // A run's heap is small, so the default would collect very often.
	m.Run()
}

// newOptions returns a short run of 24 validators on the reference network.
func newOptions(t *testing.T, scenarioName string, duration time.Duration) sim.LatencyOptions {
	testtier.SkipIfQuick(t, "a latency run takes several seconds")
	t.Parallel()
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	return sim.LatencyOptions{
		ValidatorCount: 24, Topology: topology, SampleRate: 50, CostFactor: 1,
		Scenario: workload.Scenario{Name: scenarioName, Seed: 1, Rate: 1000, Duration: duration},
	}
}

// sweep holds one result per seed.
type sweep struct {
	t       *testing.T
	results []*sim.LatencyResult
}

// runSweep requires of every seed that it breaks no guarantee and leaves no covered transfer pending.
func runSweep(t *testing.T, options sim.LatencyOptions) sweep {
	if *seedCount == 0 {
		t.Skip("-seeds is 0; `make test-latency` runs this test")
	}
	results := make([]*sim.LatencyResult, *seedCount)
	var runs errgroup.Group
	for index := range results {
		runs.Go(func() (err error) {
			runSlots <- struct{}{}
			defer func() { <-runSlots }()
			seedOptions := options
			seedOptions.Scenario.Seed += uint64(index)
			results[index], err = sim.RunLatency(seedOptions)
			return err
		})
	}
	require.NoError(t, runs.Wait())
	for index, result := range results {
		require.NoError(t, result.Violation, "seed %d", index+1)
		require.Zero(t, result.Covered.PendingCount, "seed %d", index+1)
	}
	return sweep{t, results}
}

func runStrategy(t *testing.T, strategyName string, faultyCount int) sweep {
	options := newOptions(t, workload.ScenarioSteady, 12*time.Second)
	options.Strategy = strategyName
	options.FaultyCount = faultyCount
	return runSweep(t, options)
}

// figure is a number that describes one run.
type figure[T cmp.Ordered] struct {
	name     string
	getValue func(*sim.LatencyResult) T
}

var (
	p50          = figure[time.Duration]{"p50", func(r *sim.LatencyResult) time.Duration { return r.Covered.P50 }}
	p99          = figure[time.Duration]{"p99", func(r *sim.LatencyResult) time.Duration { return r.Covered.P99 }}
	commitGap    = figure[time.Duration]{"gap", func(r *sim.LatencyResult) time.Duration { return r.MaxCommitGap }}
	failedRounds = figure[int]{"failed rounds", func(r *sim.LatencyResult) int { return r.FailedRoundCount }}
	frames       = figure[float64]{"frames per height", func(r *sim.LatencyResult) float64 { return r.FramesPerHeight }}
	skips        = figure[int]{"skips", func(r *sim.LatencyResult) int { return r.CountEvents(event.ProposerSkipped{}) }}

	penalties = figure[int]{"penalties", func(r *sim.LatencyResult) int {
		return r.CountEvents(event.ProposerPenalized{})
	}}
	faultyPercent = figure[float64]{"percent of blocks by faulty proposers", func(r *sim.LatencyResult) float64 {
		return 100 - r.GetHonestPercent()
	}}
	secondHalfMax = figure[time.Duration]{"maximum of the second half", func(r *sim.LatencyResult) (slowest time.Duration) {
		for _, second := range r.Timeline[len(r.Timeline)/2:] {
			slowest = max(slowest, second.Latency.Max)
		}
		return slowest
	}}
)

// listValues returns the figure of each seed, in increasing order.
func (f figure[T]) listValues(s sweep) (values []T) {
	for _, result := range s.results {
		values = append(values, f.getValue(result))
	}
	s.t.Logf("%s by seed: %v", f.name, values)
	slices.Sort(values)
	return values
}

// getMedian returns the higher of two middle values.
func (f figure[T]) getMedian(s sweep) T { return f.listValues(s)[len(s.results)/2] }

func (f figure[T]) getLowest(s sweep) T { return f.listValues(s)[0] }

func (f figure[T]) assertAtMost(s sweep, medianLimit, worstLimit T) {
	s.t.Helper()
	values := f.listValues(s)
	assert.LessOrEqual(s.t, values[len(values)/2], medianLimit, "%s of the median seed", f.name)
	assert.LessOrEqual(s.t, values[len(values)-1], worstLimit, "%s of the worst seed", f.name)
}
