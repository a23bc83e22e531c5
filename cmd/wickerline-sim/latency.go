package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// latencyGCPercent is lower than that of the random runs, because 120 block logs are in memory.
const latencyGCPercent = 150

type latencyCommand struct {
	sim.LatencyOptions
	topologyName                           string
	seedCount                              uint64
	workerCount                            int
	printTimeline, printEvents, printTrace bool
	// A zero limit is not checked.
	maxP99, maxLatency, maxCommitGap time.Duration
	minHonestPercent                 float64
}

func newLatencyCommand() *cobra.Command {
	var c latencyCommand
	command := &cobra.Command{
		Use:   "latency",
		Short: "Play a benchmark scenario in simulated time, and report and check the latency of receipts",
		Example: `  wickerline-sim latency --scenario freeze --timeline
  wickerline-sim latency --faults faults.csv --duration 60s
  wickerline-sim latency --scenario random-faults --count 500 --max-p99 2s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.runSeeds(command.OutOrStdout()) },
	}
	flags, scenario := command.Flags(), &c.Scenario
	flags.SortFlags = false
	scenarioNames := strings.Join(workload.ListScenarios(), ", ")
	flags.StringVar(&scenario.Name, "scenario", workload.ScenarioSteady, "one of "+scenarioNames)
	flags.StringVar(&c.FaultsPath, "faults", "", "a faults.csv that replaces the scenario's faults")
	flags.DurationVar(&scenario.Duration, "duration", 0, "length of the load (default: the faults and 30s more)")
	flags.DurationVar(&scenario.FaultDuration, "fault-duration", 0, "length of the fault (default: the scenario's own)")
	flags.StringVar(&scenario.Site, "site", "", "the site of a scenario's link fault (default: chosen by the seed)")
	flags.StringVar(&scenario.Disks, "disks", "", "disks of restarted validators: intact, wiped, restored or mixed")
	flags.Uint64Var(&scenario.Seed, "seed", 1, "first seed")
	flags.Uint64Var(&c.seedCount, "count", 1, "number of consecutive seeds")
	flags.IntVar(&c.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run in parallel")
	flags.IntVar(&c.ValidatorCount, "validators", 120, "number of validators, each with one client")
	flags.StringVar(&c.topologyName, "topology", "reference", `sites and links: "reference" or a CSV file`)
	flags.Float64Var(&scenario.Rate, "rate", 4000, "transfers per second whose bytes and CPU time are charged")
	flags.Float64Var(&c.SampleRate, "sample-rate", 100, "transfers per second that are executed and measured; 0 for all")
	flags.IntVar(&c.FaultyCount, "faulty", 0, "number of firms that follow --strategy; their transfers do not count")
	flags.StringVar(&c.Strategy, "strategy", "mixed", "one of "+strings.Join(sim.ListStrategies(), ", "))
	flags.Float64Var(&c.CostFactor, "cpu-factor", 1, "multiplies all CPU time; 1 is a two-core machine")
	flags.BoolVar(&c.MeasuresCPU, "measure-cpu", false,
		"also charge the CPU time that the event loop's work really takes; a seed then does not reproduce a run")
	flags.DurationVar(&c.CallerTimeout, "caller-timeout", 0,
		"time after which a call ends and its row is submitted again (default: 5s in retry-storm, else never)")
	flags.IntVar(&c.MaxBatchOperations, "max-batch-operations", 0,
		"most transfers under one signature; 1 signs each singly (default: the SDK's)")
	flags.IntVar(&c.ProtocolVersion, "protocol", 0, "protocol version (default: the latest)")
	flags.IntVar(&c.PipelineDepth, "pipeline-depth", 0, "heights in flight (default: that of a new genesis file)")
	flags.IntVar(&c.VotePathCount, "vote-paths", 0, "consensus.vote_paths of every validator (default: a validator's)")
	flags.DurationVar(&c.MinBlockInterval, "min-block-interval", 0, "genesis parameter min_block_interval")
	flags.DurationVar(&c.maxP99, "max-p99", 0, "fail a seed whose covered transfers have a higher p99")
	flags.DurationVar(&c.maxLatency, "max-latency", 0, "fail a seed with a slower covered transfer")
	flags.DurationVar(&c.maxCommitGap, "max-commit-gap", 0, "fail a seed with a longer time between commits")
	flags.Float64Var(&c.minHonestPercent, "min-honest-percent", 0, "fail a seed with fewer blocks by honest proposers")
	flags.BoolVar(&c.printTimeline, "timeline", false, "print each second's latency, heights and faults")
	flags.BoolVar(&c.printEvents, "events", false, "print how often honest validators reported each kind of event")
	flags.BoolVar(&c.printTrace, "trace", false, "print every fault, frame, commit and log line of one seed")
	return command
}

func (c *latencyCommand) runSeeds(output io.Writer) (err error) {
	if c.seedCount < 1 || c.workerCount < 1 || c.printTrace && c.seedCount > 1 {
		return errors.New("--count and --workers must be at least 1, and --trace takes one seed")
	}
	if c.Topology, err = wan.LoadTopology(c.topologyName); err != nil {
		return err
	}
	if c.printTrace {
		buffered := bufio.NewWriter(output)
		defer buffered.Flush()
		c.Trace, output = buffered, buffered
	}
	debug.SetGCPercent(latencyGCPercent)
	var mutex sync.Mutex
	var workers errgroup.Group
	var results []*sim.LatencyResult
	workers.SetLimit(c.workerCount)
	for index := range c.seedCount {
		workers.Go(func() error {
			options := c.LatencyOptions
			options.Scenario.Seed += index
			result, err := sim.RunLatency(options)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				results = append(results, result)
				c.printResult(output, options.Scenario.Seed, result)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	printLatencySummary(output, results)
	hasPassed := func(r *sim.LatencyResult) bool { return c.checkResult(r) == nil }
	if failed := slices.DeleteFunc(results, hasPassed); len(failed) > 0 {
		return fmt.Errorf("%d of %d seeds failed; replay one with --seed SEED --timeline", len(failed), c.seedCount)
	}
	return nil
}

func (c *latencyCommand) checkResult(result *sim.LatencyResult) error {
	switch {
	case result.Violation != nil:
		return result.Violation
	case result.Covered.PendingCount > 0:
		return errors.New("covered transfers are pending")
	case c.maxP99 > 0 && result.Covered.P99 > c.maxP99:
		return fmt.Errorf("p99 exceeds %v", c.maxP99)
	case c.maxLatency > 0 && result.Covered.Max > c.maxLatency:
		return fmt.Errorf("a latency exceeds %v", c.maxLatency)
	case c.maxCommitGap > 0 && result.MaxCommitGap > c.maxCommitGap:
		return fmt.Errorf("a commit gap exceeds %v", c.maxCommitGap)
	case result.GetHonestPercent() < c.minHonestPercent:
		return fmt.Errorf("honest proposers have less than %v%% of the blocks", c.minHonestPercent)
	}
	return nil
}

func (c *latencyCommand) printResult(output io.Writer, seed uint64, result *sim.LatencyResult) {
	if c.printEvents {
		printCounts(output, result.EventCounts)
	}
	if c.printTimeline {
		fmt.Fprintf(output, "%6s %7s %7s %13s %7s %7s %10s  %s\n",
			"second", "p50", "max", "uncovered max", "heights", "rounds+", "operations", "faults")
		for offset, second := range result.Timeline {
			fmt.Fprintf(output, "%6d %7s %7s %13s %7d %7d %10d  %s\n", offset, sim.FormatLatency(second.Latency.P50),
				sim.FormatLatency(second.Latency.Max), sim.FormatLatency(second.Uncovered.Max),
				second.HeightCount, second.FailedRoundCount, second.OperationCount, second.Faults)
		}
	}
	fmt.Fprintf(output, "seed %d: %v; gap %d ms at %.1f s; %d heights, %.0f%% honest, %d failed rounds\n",
		seed, result.Covered, result.MaxCommitGap.Milliseconds(), result.MaxCommitGapOffset.Seconds(),
		result.HeightCount, result.GetHonestPercent(), result.FailedRoundCount)
	if c.seedCount == 1 {
		if result.Uncovered.RowCount > 0 {
			fmt.Fprintf(output, "uncovered: %v\n", result.Uncovered)
		}
		fmt.Fprintf(output, "recovery: the last validator votes after %d ms\n", result.MaxRecovery.Milliseconds())
		fmt.Fprintf(output,
			"costs: %.0f frames per height, %.0f with votes; %.1f MB/s across sites; at most %.2f cores per validator\n",
			result.FramesPerHeight, result.VoteFramesPerHeight, result.CrossSiteBytesPerSecond/1e6, result.MaxCores)
	}
	if err := c.checkResult(result); err != nil {
		fmt.Fprintf(output, "seed %d FAILED: %v\n", seed, err)
	}
}

// printLatencySummary prints the median, the 99th percentile and the worst of the seeds' figures.
func printLatencySummary(output io.Writer, results []*sim.LatencyResult) {
	if len(results) == 1 {
		return
	}
	printRow := func(label string, getValue func(*sim.LatencyResult) time.Duration) {
		var values []time.Duration
		for _, result := range results {
			values = append(values, getValue(result))
		}
		slices.Sort(values)
		format := func(perMille int) string { return sim.FormatLatency(workload.GetPercentile(values, perMille)) }
		fmt.Fprintf(output, "%-4s median seed %s ms, 99%% of seeds %s ms, worst %s ms\n",
			label, format(500), format(990), format(1000))
	}
	printRow("p50", func(r *sim.LatencyResult) time.Duration { return r.Covered.P50 })
	printRow("p99", func(r *sim.LatencyResult) time.Duration { return r.Covered.P99 })
	printRow("max", func(r *sim.LatencyResult) time.Duration { return r.Covered.Max })
	printRow("gap", func(r *sim.LatencyResult) time.Duration { return r.MaxCommitGap })
	printRow("vote", func(r *sim.LatencyResult) time.Duration { return r.MaxRecovery })
	lowestPercent := 100.0
	for _, result := range results {
		lowestPercent = min(lowestPercent, result.GetHonestPercent())
	}
	fmt.Fprintf(output, "honest proposers had at least %.0f%% of the blocks\n", lowestPercent)
}
