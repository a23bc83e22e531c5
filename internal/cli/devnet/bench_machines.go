package devnet

import (
	"fmt"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/testbed/bench"
)

func newBenchPrepareCommand() *cobra.Command {
	var plan bench.Plan
	var keySeed string
	command := &cobra.Command{
		Use:   "prepare DIRECTORY",
		Short: "Write the homes, genesis file and plan of a run on separate machines",
		Long: `Write the homes, genesis file and plan of a run on separate machines, and print the chain ID.
Copy DIRECTORY to every machine, or run the same command with the same --key-seed on each.`,
		Example: "  wickerline bench prepare run --validators 4 --hosts a.test,b.test,c.test,d.test --key-seed SECRET",
		Args:    commandline.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			chainID, err := bench.Prepare(plan, keySeed, arguments[0], command.ErrOrStderr())
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "chain", chainID)
			}
			return err
		},
	}
	command.Flags().StringSliceVar(&plan.Hosts, "hosts", nil,
		"host names or addresses, repeated over the validators (required)")
	command.Flags().StringVar(&keySeed, "key-seed", "", "secret from which all keys derive (default: random)")
	addPlanFlags(command, &plan)
	return command
}

func newBenchPartCommand() *cobra.Command {
	var options bench.PartOptions
	var startUnixSeconds int64
	command := &cobra.Command{
		Use:   "part DIRECTORY",
		Short: "Run this machine's validators and clients of a prepared run",
		Long: `Run this machine's validators and clients of a prepared run, apply the faults of those validators,
and write one .part file. A list holds firm names, firm indexes, sites, hosts or "all".`,
		Example: `  wickerline bench part run --validators 2 --clients 2 --start 1800000000
  wickerline bench part run --clients eu-west --start 1800000000`,
		Args: commandline.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetGCPercent(benchGCPercent)
			options.Directory, options.Start, options.Progress = arguments[0], time.Unix(startUnixSeconds, 0),
				command.ErrOrStderr()
			path, err := bench.RunPart(command.Context(), options)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Validators, "validators", nil, "the validators to run on this machine")
	flags.StringSliceVar(&options.Clients, "clients", nil, "the firms whose transfers this machine submits")
	flags.Int64Var(&startUnixSeconds, "start", 0,
		"Unix time in seconds at which the load starts, equal on all machines (required)")
	flags.DurationVar(&options.Linger, "linger", bench.DefaultLinger,
		"time for which validators stay up after the load, for the final reads of other machines")
	addRunFlags(command, &options.RunOptions)
	return commandline.RequireFlags(command, "start")
}

func newBenchMergeCommand() *cobra.Command {
	var outputDirectory, workloadDirectory string
	command := &cobra.Command{
		Use:   "merge PATH...",
		Short: "Audit the parts of a run on separate machines and write its report",
		Long: `Audit the .part files at or below each PATH, and write the same output as a run on one machine.
Files named FIRM.log or FIRM.*.log there are checked as the logs of validators started by hand.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := bench.Merge(paths, workloadDirectory, outputDirectory)
			return printBenchReport(command, report, err)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", defaultBenchOutput, "directory for the results")
	command.Flags().StringVar(&workloadDirectory, "workload", "",
		"the run's workload directory, if it has another path on this machine")
	return command
}
