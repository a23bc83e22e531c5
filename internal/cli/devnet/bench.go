package devnet

import (
	"errors"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/bench"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	defaultBenchOutput = "bench-output"
	// benchGCPercent trades memory for fewer collections, which would take CPU from the validators.
	benchGCPercent = 300
)

func newBenchCommand() *cobra.Command {
	var plan bench.Plan
	var options bench.RunOptions
	var dataDirectory string
	command := &cobra.Command{
		Use:   "bench",
		Short: "Start a network, play a load and faults, audit the run and report latency",
		Long: `Start one process per validator, play a scenario or a workload directory through the public API,
audit the run, write the report and delete the validators' data. Exits nonzero on a violation.

The subcommands make the same run on separate machines.`,
		Example: `  wickerline bench --validators 4 --rate 1000 --duration 10s
  sudo wickerline bench --validators 120 --topology reference --scenario restarts --output DIR
  sudo wickerline bench --validators 120 --topology reference --workload WORKLOAD_DIR --output DIR`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(benchGCPercent)
			options.Progress = command.ErrOrStderr()
			report, err := bench.Run(command.Context(), plan, dataDirectory, options)
			return printBenchReport(command, report, err)
		},
	}
	addPlanFlags(command, &plan)
	addRunFlags(command, &options)
	command.Flags().StringVar(&dataDirectory, "data-directory", "",
		"existing directory for the validators' temporary data (default: the output directory)")
	command.Flags().BoolVar(&plan.HasGateways, "gateway", false,
		"send each row as one JSON request to its firm's gateway, and read every firm's feed")
	command.AddCommand(newBenchPrepareCommand(), newBenchPartCommand(), newBenchMergeCommand())
	return command
}

func addPlanFlags(command *cobra.Command, plan *bench.Plan) {
	flags, scenario := command.Flags(), &plan.Scenario
	flags.SortFlags = false
	flags.IntVar(&plan.ValidatorCount, "validators", 4, "number of validators, each with one client")
	flags.IntVar(&plan.ParticipantCount, "participants", 0, "number of further members, which pay without a validator")
	flags.StringVar(&plan.Topology, "topology", "none", `sites and links: "reference", "none" or a CSV file`)
	flags.StringVar(&plan.WorkloadDirectory, "workload", "",
		"directory with accounts.csv, transfers.csv and faults.csv, played instead of a scenario")
	flags.StringVar(&scenario.Name, "scenario", workload.ScenarioSteady,
		"one of "+strings.Join(workload.ListScenarios(), ", "))
	flags.Float64Var(&scenario.Rate, "rate", 4000, "transfers per second of a scenario")
	flags.DurationVar(&scenario.Duration, "duration", 0,
		"length of a scenario's load (default: its fault and 30s more; 60s without a fault)")
	flags.Uint64Var(&scenario.Seed, "seed", 1, "seed of a scenario's traffic and faults")
	flags.IntVar(&scenario.AccountCount, "accounts", 100_000, "number of funded accounts of a scenario")
	flags.DurationVar(&scenario.FaultDuration, "fault-duration", 0,
		"length of a scenario's fault (default: the scenario's own)")
	flags.StringVar(&scenario.Site, "site", "",
		"the site of crawl-site or site-outage, or one end of crawl-link (default: chosen by the seed)")
	flags.StringVar(&scenario.Disks, "disks", workload.DisksIntact,
		"disks of restarted validators: intact, wiped, restored or mixed")
	flags.DurationVar(&plan.WarmUp, "warm-up", 0,
		"length of the unmeasured traffic before the workload, which moves no money (default: 3s to 18s, by size)")
	flags.UintSliceVar(&plan.Stakes, "stakes", nil, "stakes, repeated over the validators; equal when empty")
	flags.StringSliceVar(&plan.Sites, "sites", nil, "sites, repeated over the validators (default: the topology's)")
	flags.IntVar(&plan.FirstPort, "first-port", 0,
		"lowest port on each host; a validator takes three (default: random, or 7400 on separate machines)")
	flags.BoolVar(&plan.FullBlocks, "full-blocks", false,
		"commit every 2s, so that 4,000 transfers/s fill the 2 MB blocks")
	flags.DurationVar(&plan.MinBlockInterval, "min-block-interval", 0, "genesis parameter min_block_interval")
	flags.IntVar(&plan.MaxBlockBytes, "max-block-bytes", 0,
		"genesis parameter max_block_bytes (default 2 MiB, and more above 70,000 transfers/s)")
	flags.DurationVar(&plan.IDRetention, "id-retention", 0, "genesis parameter id_retention (default 168h)")
	flags.Func("quota", "`[MEMBER:]QUOTA=VALUE` for the genesis file; repeatable (default: sized for the load)",
		func(text string) error {
			setting, err := operator.ParseQuota(text)
			plan.Quotas = append(plan.Quotas, setting)
			return err
		})
	flags.IntVar(&plan.PipelineDepth, "pipeline-depth", 0, "heights in flight (default: that of a new genesis file)")
	flags.BoolVar(&plan.HasRemoteSigners, "remote-signers", false, "give each validator a remote signer")
	flags.IntVar(&plan.ObserversPerSite, "observers-per-site", 0, "observers in each site")
	flags.StringArrayVar(&plan.Settings, "set", nil,
		"KEY=VALUE for every validator's config.toml, such as log.level=DEBUG; repeatable")
	flags.IntVar(&plan.MaxBatchOperations, "max-batch-operations", 0,
		"most transfers under one signature; 1 signs each singly (default: the SDK's)")
	flags.BoolVar(&scenario.PublicMemos, "public-memos", false, "send memos as plaintext, in place of encrypting them")
	flags.DurationVar(&plan.BatchGap, "batch-gap", 0,
		"shortest interval between one client's batches (default: the SDK's)")
	flags.DurationVar(&plan.CallerTimeout, "caller-timeout", 0,
		"time after which a call ends and its row is submitted again (default: 5s in retry-storm, else never)")
	flags.Uint32Var(&plan.ProtocolVersion, "protocol-version", 0,
		"genesis parameter protocol_version, for a --binary of an earlier release (default: the latest)")
	command.MarkFlagsMutuallyExclusive("workload", "scenario")
	command.PreRun = func(*cobra.Command, []string) {
		if !flags.Changed("warm-up") {
			plan.WarmUp = bench.ComputeDefaultWarmUp(plan.ValidatorCount + plan.ParticipantCount)
		}
	}
}

func addRunFlags(command *cobra.Command, options *bench.RunOptions) {
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output", defaultBenchOutput, "directory for the results")
	flags.StringVar(&options.BinaryPath, "binary", "", "the validators' program (default: this one)")
	flags.BoolVar(&options.KeepLogs, "keep-logs", false,
		"copy the validators' logs to the output directory, also after a clean run")
}

func printBenchReport(command *cobra.Command, report *bench.Report, err error) error {
	if report == nil {
		return err
	}
	report.WriteSummary(command.OutOrStdout())
	if len(report.Violations) > 0 {
		return errors.Join(err,
			fmt.Errorf("the audit found %d violations; report.json lists them", len(report.Violations)))
	}
	if pendingCount := report.CountPendingRows(); pendingCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "WARNING: %d of %d rows ended pending\n", pendingCount, report.RowCount)
	}
	if report.Covered != nil && report.Covered.PendingCount > 0 {
		return errors.Join(err, fmt.Errorf("%d rows of covered firms have no receipt", report.Covered.PendingCount))
	}
	return err
}
