package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/money"
)

// maxPrintedProblems applies to text output; --json lists far more.
const maxPrintedProblems = 100

func init() { commandConstructors = append(commandConstructors, newImportCommand) }

type importOptions struct {
	clientOptions
	agentsPath, resultsPath, decimalSeparator      string
	isDryRun, skipsNetworkChecks, allowsNumericIDs bool
}

// importView is the printed summary of an import.
type importView struct {
	PaymentCount int                   `json:"payment_count"`
	Totals       []totalView           `json:"totals"`
	Notices      []string              `json:"notices,omitempty"`
	ProblemCount int                   `json:"problem_count"`
	Problems     []paymentfile.Problem `json:"problems,omitempty"`
	Outcomes     map[string]int        `json:"outcomes,omitempty"`
	RepeatCount  int                   `json:"settled_earlier"`
}

type totalView struct {
	Currency string `json:"currency"`
	Count    int    `json:"count"`
	Amount   string `json:"amount"`
}

func newImportCommand() *cobra.Command {
	o := new(importOptions)
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Validate a CSV or pacs.008 payment file, and settle its payments",
		Long: `Validate a whole payment file and then settle its payments. If any payment is invalid, none is submitted.
Importing a file again never pays twice, so after a crash or a timeout run the same command again.

A CSV file has the columns id, created_at, debit_account, credit_account, amount, currency and,
optionally, memo. A pacs.008 file needs --agents, a CSV file with the columns agent, currency and account.

Exit status: 0 all settled; 4 some rejected, cancelled or in conflict; 3 some without an outcome, or results not
written; 1 any other error, with nothing submitted.`,
		Example: `  wickerline import payments.csv --dry-run
  wickerline import payments.csv --results results.csv
  wickerline import pacs008.xml --agents agents.csv --results pacs002.xml`,
		Args: requireArguments(1),
	}
	flags := command.Flags()
	flags.BoolVar(&o.isDryRun, "dry-run", false, "validate, print the totals per currency, and submit nothing")
	flags.StringVar(&o.resultsPath, "results", "", "write each payment's result to `FILE`: pacs.002 if its name ends in .xml, else CSV")
	flags.StringVar(&o.agentsPath, "agents", "", "CSV `FILE` that maps each BIC or member ID to an account")
	flags.StringVar(&o.decimalSeparator, "decimal-separator", "", "\".\" or \",\"; needed only for a CSV amount such as 1.005, which could mean either")
	flags.BoolVar(&o.allowsNumericIDs, "allow-numeric-ids", false, "accept CSV IDs such as 007, which a spreadsheet would change; only for a file that none opens")
	flags.BoolVar(&o.skipsNetworkChecks, "skip-network-checks", false, "do not check accounts and dates in advance; with --dry-run, contact no validator")
	return o.attach(command, o.runImport)
}

func (o *importOptions) runImport(command *cobra.Command, session *clientSession, arguments []string) error {
	if session.profile.Signer == "" || session.key == nil && !o.isDryRun {
		return errNoPaymentKey
	}
	currencies, err := session.listCurrencies(command.Context(), !o.isDryRun || !o.skipsNetworkChecks)
	if err != nil {
		return err
	}
	file, err := o.validateFile(command, session, currencies, arguments[0])
	if err != nil {
		return err
	}
	defer file.Close()
	view := importView{PaymentCount: file.PaymentCount, Totals: []totalView{}, Notices: file.Notices, ProblemCount: file.ProblemCount, Problems: file.Problems}
	for _, code := range slices.Sorted(maps.Keys(file.Totals)) {
		view.Totals = append(view.Totals, totalView{code, file.Totals[code].Count, file.Totals[code].FormatSum(currencies[code])})
	}
	if file.ProblemCount > 0 {
		err = fmt.Errorf("%s is not valid, so nothing was submitted; problems found: %d", arguments[0], file.ProblemCount)
	} else if !o.isDryRun {
		var summary importer.Summary
		summary, err = o.submitFile(command, session, currencies, file)
		view.Outcomes, view.RepeatCount = summary.Outcomes, summary.RepeatCount
	}
	if printErr := o.printView(command, view); err == nil {
		err = printErr
	}
	if _, hasCode := errors.AsType[exitCodeError](err); err != nil && !hasCode && len(view.Outcomes) > 0 {
		return exitCodeError{fmt.Errorf("payments were submitted, but their results were not written; importing the same file again is safe: %w", err), exitPending}
	}
	return err
}

func (o *importOptions) validateFile(command *cobra.Command, session *clientSession, currencies money.Currencies, path string) (*importer.File, error) {
	progress := newProgressPrinter(command)
	options := importer.Options{
		Options: paymentfile.Options{Currencies: currencies, DecimalSeparator: o.decimalSeparator, AllowsNumericIDs: o.allowsNumericIDs}, Signer: session.profile.Signer,
		OnProgress: func(paymentCount int) { progress.printProgress("validated %d payments", paymentCount) },
	}
	if !o.skipsNetworkChecks {
		options.Client, options.Verifier = session.Client, session.verifier
	}
	for _, inputPath := range []string{path, o.agentsPath} {
		inputInfo, _ := os.Stat(inputPath)
		if resultsInfo, _ := os.Stat(o.resultsPath); os.SameFile(inputInfo, resultsInfo) {
			return nil, fmt.Errorf("--results would replace the input file %s", inputPath)
		}
	}
	if o.agentsPath != "" {
		agentsFile, err := os.Open(o.agentsPath)
		if err != nil {
			return nil, err
		}
		defer agentsFile.Close()
		if options.Agents, err = paymentfile.ReadAgentMap(agentsFile); err != nil {
			return nil, fmt.Errorf("%s: %w", o.agentsPath, err)
		}
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return importer.Validate(command.Context(), input, options)
}

func (o *importOptions) submitFile(command *cobra.Command, session *clientSession, currencies money.Currencies, file *importer.File) (summary importer.Summary, err error) {
	progress, resultCount, unsettledCount := newProgressPrinter(command), 0, 0
	err = writeOutput(command, o.resultsPath, func(output io.Writer) (err error) {
		if o.resultsPath == "" {
			output = io.Discard
		}
		results := report.NewCSVResults(output, currencies)
		if strings.EqualFold(filepath.Ext(o.resultsPath), ".xml") {
			results = report.NewPacs002Results(output)
		}
		summary, err = file.Submit(command.Context(), session.Client, func(result *importer.Result) error {
			resultCount++
			progress.printProgress("finished %d of %d payments", resultCount, file.PaymentCount)
			if result.Outcome != client.OutcomeSettled.String() && (result.IsFinal() || result.Reason != 0) {
				if unsettledCount++; unsettledCount <= maxPrintedProblems {
					command.PrintErrf("line %d: id %q: %s\n", result.Line, result.Operation.ID, operationView{Outcome: result.Outcome, Reason: result.Reason.String()}.describeOutcome())
				}
			}
			return results.WriteResult(result)
		})
		return errors.Join(err, results.Finish())
	})
	unknownCount := summary.Outcomes[importer.OutcomePending] + summary.Outcomes[importer.OutcomeNotSubmitted] + summary.Outcomes[importer.OutcomeRefused]
	switch {
	case err != nil:
		return summary, err
	case unknownCount > 0:
		return summary, exitCodeError{errors.Join(fmt.Errorf("%d payments have no outcome; importing the same file again is safe", unknownCount), summary.StopCause), exitPending}
	case unsettledCount > 0:
		return summary, exitCodeError{fmt.Errorf("%d of %d payments did not settle", unsettledCount, file.PaymentCount), exitNotSettled}
	}
	return summary, nil
}

func (o *importOptions) printView(command *cobra.Command, view importView) error {
	if o.isJSON {
		return writeJSON(command.OutOrStdout(), view)
	}
	for _, notice := range view.Notices {
		command.PrintErrln("note:", notice)
	}
	for _, problem := range view.Problems[:min(len(view.Problems), maxPrintedProblems)] {
		command.PrintErrln(problem.Error())
	}
	if view.ProblemCount > maxPrintedProblems {
		command.PrintErrf("and %d more problems; --json lists them\n", view.ProblemCount-maxPrintedProblems)
	}
	if view.PaymentCount == 0 {
		return nil
	}
	fields := []any{"payments", view.PaymentCount}
	for _, total := range view.Totals {
		fields = append(fields, "total "+total.Currency, fmt.Sprintf("%s (count %d)", total.Amount, total.Count))
	}
	for _, outcome := range slices.Sorted(maps.Keys(view.Outcomes)) {
		if fields = append(fields, outcome, view.Outcomes[outcome]); outcome == client.OutcomeSettled.String() && view.RepeatCount > 0 {
			fields = append(fields, "  of these, earlier", view.RepeatCount)
		}
	}
	return writeFields(command.OutOrStdout(), fields...)
}
