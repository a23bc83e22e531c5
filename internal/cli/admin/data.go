package admin

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
)

func newDataCommand() *cobra.Command {
	verify := &cobra.Command{
		Use:   "verify",
		Short: "Check every block and ledger file of a stopped validator or a backup",
		Args:  cobra.NoArgs,
		Long: `Check every block, certificate and ledger file of a stopped validator, or of a backup.
It changes no data.

Exit status: 0 intact; 2 damaged; 1 the check could not run.`,
		Example: "  wickerline data verify --home /var/lib/wickerline --data /backup/data",
	}
	homeDirectory := verify.Flags().String("home", ".", "the validator's home `DIRECTORY`")
	dataDirectory := verify.Flags().String("data", "", "data `DIRECTORY`, in place of the home's")
	isJSON := verify.Flags().Bool("json", false, "print JSON")
	verify.RunE = func(command *cobra.Command, _ []string) error {
		validatorHome, err := home.LoadReadOnly(*homeDirectory)
		if err != nil {
			return err
		}
		if *dataDirectory != "" {
			validatorHome.DataDirectory = *dataDirectory
		}
		progress := display.NewProgressPrinter(command)
		report, err := operator.VerifyData(command.Context(), validatorHome, func(height, lastHeight uint64) {
			progress.PrintProgress("verifying block %d of %d", height, lastHeight)
		})
		switch {
		case err != nil:
			return err
		case *isJSON:
			err = display.WriteJSON(command.OutOrStdout(), report)
		default:
			writeDataReport(command.OutOrStdout(), report)
		}
		if err == nil && report.ProblemCount > 0 {
			return exit.WithCode(
				errors.New("the data directory is damaged; see the runbook for damaged data"),
				exit.NegativeAnswer)

		}
		return err
	}
	return commandline.NewCommandGroup("data", "Check a validator's data directory", verify)
}

func writeDataReport(w io.Writer, report operator.DataReport) {
	blocks := fmt.Sprintf("Blocks %d to %d", report.FirstHeight, report.LastHeight)
	if report.FirstHeight > report.LastHeight {
		blocks = "No blocks"
	}
	fmt.Fprintf(w, "%s; ledger checkpoint at height %d.\n", blocks, report.CheckpointHeight)
	for _, gap := range report.Gaps {
		fmt.Fprintf(w, "A snapshot has skipped blocks %d to %d.\n", gap.First, gap.Last)
	}
	for _, gap := range report.HistoryGaps {
		fmt.Fprintf(w, "The firm's history lacks blocks %d to %d.\n", gap.First, gap.Last)
	}
	for _, name := range slices.Sorted(maps.Keys(report.ParticipantGaps)) {
		for _, gap := range report.ParticipantGaps[name] {
			fmt.Fprintf(w, "The history of participant %s lacks blocks %d to %d.\n", name, gap.First, gap.Last)
		}
	}
	for _, gap := range report.HashGaps {
		fmt.Fprintf(w, "A snapshot has skipped the hashes of blocks %d to %d.\n", gap.First, gap.Last)
	}
	if report.LacksSigningLog && report.ProblemCount == 0 {
		fmt.Fprintln(w, "The directory has no signing log, as after a snapshot's import. A start treats it as lost.")
	}
	if report.IsEndUncertain && report.ProblemCount == 0 {
		fmt.Fprintln(w, "An earlier release has sealed the last segment, as it does after a crash. If this is a copy, "+
			"check that the original has no later segment.")
	}
	for _, problem := range report.Problems {
		fmt.Fprintln(w, problem)
	}
	if unlistedCount := report.ProblemCount - len(report.Problems); unlistedCount > 0 {
		fmt.Fprintf(w, "%d more problems are not listed.\n", unlistedCount)
	} else if report.ProblemCount == 0 {
		fmt.Fprintln(w, "No damage found.")
	}
}
