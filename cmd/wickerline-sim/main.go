// Command wickerline-sim runs seeds of the deterministic simulator. See docs/internals/simulator.md.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/testbed/sim"
)

type options struct {
	firstSeed, seedCount       uint64
	workerCount, maxViolations int
	printTrace, printCoverage  bool
}

func main() {
	var o options
	command := &cobra.Command{
		Use:          "wickerline-sim",
		Short:        "Run validators under simulated faults and check every guarantee",
		Example:      "  wickerline-sim --count 100000\n  wickerline-sim --seed 4711 --trace",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         func(command *cobra.Command, _ []string) error { return runSeeds(o, command.OutOrStdout()) },
	}
	command.AddCommand(newLatencyCommand())
	flags := command.Flags()
	flags.Uint64Var(&o.firstSeed, "seed", 1, "first seed")
	flags.Uint64Var(&o.seedCount, "count", 1, "number of consecutive seeds")
	flags.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "seeds that run in parallel")
	flags.IntVar(&o.maxViolations, "max-violations", 10, "stop after this many failing seeds")
	flags.BoolVar(&o.printTrace, "trace", false, "print every fault, frame, vote, commit and log line of one seed")
	flags.BoolVar(&o.printCoverage, "coverage", false,
		"print how often each fault, situation and pair of features occurred")
	debug.SetGCPercent(800) // A run's heap is small, so the default would collect very often.
	cobra.CheckErr(commandline.CheckFlags(command, os.Args[1:]))
	if command.Execute() != nil {
		os.Exit(1)
	}
}

// summary adds up results.
type summary struct {
	seedCount, blockCount, slowestSeed uint64
	violationCount                     int
	simulatedTime, maxRecoveryTime     time.Duration
	coverage                           map[string]int
	// pairCounts counts the runs in which two features occurred; with one name twice, the runs with that feature.
	pairCounts map[[2]string]int
}

func (s *summary) addResult(seed uint64, result sim.Result, output io.Writer) {
	s.seedCount, s.blockCount, s.simulatedTime = s.seedCount+1, s.blockCount+result.Height,
		s.simulatedTime+result.SimulatedTime
	if result.RecoveryTime > s.maxRecoveryTime {
		s.maxRecoveryTime, s.slowestSeed = result.RecoveryTime, seed
	}
	for name, count := range result.Coverage {
		s.coverage[name] += count
	}
	for _, first := range result.Features {
		for _, second := range result.Features {
			s.pairCounts[[2]string{first, second}]++
		}
	}
	if result.Violation != nil {
		s.violationCount++
		_, _ = fmt.Fprintf(output, "seed %d: %v\n", seed, result.Violation)
	} else if s.seedCount%10000 == 0 {
		_, _ = fmt.Fprintf(output, "%d seeds done\n", s.seedCount)
	}
}

func runSeeds(o options, output io.Writer) error {
	if o.seedCount < 1 || o.workerCount < 1 || o.maxViolations < 1 || o.printTrace && o.seedCount > 1 {
		return errors.New("--count, --workers and --max-violations must be at least 1, and --trace takes one seed")
	}
	var trace io.Writer
	if o.printTrace {
		buffered := bufio.NewWriter(output)
		defer buffered.Flush()
		trace, output = buffered, buffered
	}
	var mutex sync.Mutex
	var workers sync.WaitGroup
	total := summary{coverage: map[string]int{}, pairCounts: map[[2]string]int{}}
	nextSeed := o.firstSeed
	start := time.Now()
	for range o.workerCount {
		workers.Go(func() {
			mutex.Lock()
			defer mutex.Unlock()
			for nextSeed-o.firstSeed < o.seedCount && total.violationCount < o.maxViolations {
				seed := nextSeed
				nextSeed++
				mutex.Unlock()
				result := sim.RunSeed(seed, trace)
				mutex.Lock()
				total.addResult(seed, result, output)
			}
		})
	}
	workers.Wait()
	if o.printCoverage {
		printCounts(output, total.coverage)
		total.printPairs(output)
	}
	_, _ = fmt.Fprintf(output,
		"%d seeds, %d blocks and %.1f simulated hours in %v; slowest recovery %.1f s (seed %d)\n",
		total.seedCount, total.blockCount, total.simulatedTime.Hours(), time.Since(start).Round(time.Second),
		total.maxRecoveryTime.Seconds(), total.slowestSeed)
	if total.violationCount > 0 {
		return fmt.Errorf("%d seeds broke a guarantee; replay one with --seed SEED --trace", total.violationCount)
	}
	return nil
}

func printCounts(output io.Writer, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		_, _ = fmt.Fprintf(output, "%10d  %s\n", counts[name], name)
	}
}

// printPairs prints the lower triangle of pairCounts, and the rarest pair.
func (s *summary) printPairs(output io.Writer) {
	features := sim.ListFeatures()
	rarest := [2]string{features[0], features[0]}
	_, _ = fmt.Fprintln(output, "Runs in which both features occurred; the columns are in the order of the rows:")
	for index, first := range features {
		_, _ = fmt.Fprintf(output, "%-24s", first)
		for _, second := range features[:index+1] {
			pair := [2]string{first, second}
			_, _ = fmt.Fprintf(output, " %5d", s.pairCounts[pair])
			if s.pairCounts[pair] < s.pairCounts[rarest] {
				rarest = pair
			}
		}
		_, _ = fmt.Fprintln(output)
	}
	_, _ = fmt.Fprintf(output, "rarest pair: %s with %s, in %d runs\n", rarest[0], rarest[1], s.pairCounts[rarest])
}
