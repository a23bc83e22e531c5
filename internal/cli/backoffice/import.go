package backoffice

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/money"
)

// maxPrintedProblems applies to text output; --json lists far more.
const maxPrintedProblems = 100

// batchLifetimeMargin covers the 30 s for which the last copy of a batch stays valid, and 5 s between clocks.
const batchLifetimeMargin = 35 * time.Second

// importGCPercent is twice the default, under which the collector runs almost without pause: an import allocates fast
// and keeps little.
const importGCPercent = 200

type importOptions struct {
	connection.Options
	ruleFlags                                           fileRuleFlags
	agentsPath, resultsPath, decimalSeparator, timeZone string
	journalPath, indexPath, preparedPath                string
	isAtomic, isHeld                                    bool
	holdLifetime                                        time.Duration
	isDryRun, skipsNetworkChecks, allowsNumericIDs      bool
	acceptsIncompleteHistory                            bool
	acceptedUntil                                       time.Time
}

// importView is the printed summary of an import.
type importView struct {
	PaymentCount  int                   `json:"payment_count"`
	Totals        []totalView           `json:"totals"`
	Notices       []string              `json:"notices,omitempty"`
	ProblemCount  int                   `json:"problem_count"`
	Problems      []paymentfile.Problem `json:"problems,omitempty"`
	Outcomes      map[string]int        `json:"outcomes,omitempty"`
	RepeatCount   int                   `json:"settled_earlier"`
	PreparedCount int                   `json:"prepared,omitempty"`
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
		Short: "Validate a CSV, pacs.008, pacs.004 or pacs.002 file, and settle its payments or decide on holds",
		Long: `Validate a whole payment file and then settle its payments. If any payment is invalid, none is submitted.
Importing a file again never pays twice, so after a crash or a timeout run the same command again.

A CSV file has the columns id, created_at, debit_account, credit_account, amount, currency and,
optionally, memo. A pacs.008 file uses the chain's directory of agents, or --agents, a CSV file with the
columns agent, currency and account. A pacs.004 file returns payments, and a pacs.002 file accepts or
rejects holds. Memos, parties and remittance data are encrypted for the payee.

Exit status: 0 all settled; 4 some rejected, cancelled or in conflict; 3 some held, possible duplicates or without
an outcome, or results not written; 1 any other error, with nothing submitted.`,
		Example: `  wickerline import payments.csv --dry-run
  wickerline import payments.csv --results results.csv
  wickerline import pacs008.xml --agents agents.csv --results pacs002.xml`,
		Args: commandline.RequireArguments(1),
	}
	flags := command.Flags()
	flags.BoolVar(&o.isDryRun, "dry-run", false, "validate, print the totals per currency, and submit nothing")
	flags.StringVar(&o.resultsPath, "results", "",
		"write each payment's result to `FILE`: pacs.002 if its name ends in .xml, else CSV")
	flags.StringVar(&o.agentsPath, "agents", "", "CSV `FILE` that maps each BIC, member ID or LEI to an account "+
		"(default: the chain's directory)")
	flags.StringVar(&o.decimalSeparator, "decimal-separator", "",
		"\".\" or \",\"; needed only for a CSV amount such as 1.005, which could mean either")
	flags.BoolVar(&o.allowsNumericIDs, "allow-numeric-ids", false,
		"accept CSV IDs such as 007, which a spreadsheet would change; only for a file that none opens")
	flags.BoolVar(&o.skipsNetworkChecks, "skip-network-checks", false,
		"leave accounts and the age of payments to the ledger; with --dry-run, contact no validator")
	flags.StringVar(&o.timeZone, "time-zone", "",
		"`ZONE` of settlement dates and times that name none, such as Asia/Tokyo")
	flags.BoolVar(&o.isAtomic, "atomic", false,
		fmt.Sprintf("settle all payments or none; at most %d", chain.MaxGroupLegs))
	flags.BoolVar(&o.isHeld, "hold", false,
		"send every payment as a hold, not only those to an account that requires it")
	flags.DurationVar(&o.holdLifetime, "hold-for", 24*time.Hour, "time that the payee has to accept a hold")
	flags.StringVar(&o.journalPath, "journal", "",
		"import journal `FILE` of an earlier release, which the index reads once (default FIRM.imports beside the profile)")
	flags.StringVar(&o.indexPath, "index", "",
		"index `FILE` that shows the firm's earlier payments (default FIRM.index beside the profile)")
	flags.BoolVar(&o.acceptsIncompleteHistory, importer.IncompleteHistoryFlag, false,
		"pay this file although earlier payments are missing from the index or unreadable")
	flags.TimeVar(&o.acceptedUntil, importer.AcceptedUntilFlag, time.Time{}, []string{time.RFC3339},
		"accept that only for the payments up to `TIME`, in RFC 3339, such as the start of the index")
	flags.StringVar(&o.preparedPath, "prepare", "",
		"write the payments to `FILE` for a second signature, and submit nothing")
	o.ruleFlags.addFlags(command)
	command.MarkFlagsMutuallyExclusive("atomic", "hold")
	command.MarkFlagsMutuallyExclusive("prepare", "dry-run")
	command.MarkFlagsMutuallyExclusive("prepare", "results")
	o.IsAlwaysPrivate = true
	return o.Attach(command, o.runImport)
}

func (o *importOptions) runImport(command *cobra.Command, session *connection.Session, arguments []string) error {
	if session.Profile.Signer == "" || session.Key == nil && !o.isDryRun {
		return payments.ErrNoPaymentKey
	}
	debug.SetGCPercent(importGCPercent)
	isOnline := !o.isDryRun || !o.skipsNetworkChecks
	currencies, err := firmindex.ListCurrencies(command.Context(), session, isOnline)
	if err != nil {
		return err
	}
	options, err := o.buildOptions(session, currencies, arguments[0])
	if err != nil {
		return err
	}
	config := importer.Config{Signer: session.Profile.Signer}
	if isOnline {
		config = firmindex.BuildImporterConfig(command, &o.Options, session, o.indexPath, o.journalPath)
		if options.KeyRole, err = findKeyRole(command.Context(), session); err != nil {
			return err
		}
	}
	file, err := validateFile(command, importer.New(config), options, arguments[0])
	if err != nil {
		return err
	}
	defer file.Close()
	view := importView{
		PaymentCount: file.PaymentCount, Totals: []totalView{}, Notices: file.Notices, ProblemCount: file.ProblemCount,
		Problems: file.Problems,
	}
	for _, code := range slices.Sorted(maps.Keys(file.Totals)) {
		view.Totals = append(view.Totals, totalView{
			code, file.Totals[code].Count, file.Totals[code].FormatSum(currencies[code]),
		})
	}
	if file.ProblemCount > 0 {
		err = fmt.Errorf("%s is not valid, so nothing was submitted; problems found: %d", arguments[0],
			file.ProblemCount)
	} else if options.IsPrepared {
		view.PreparedCount, err = o.prepareFile(command, session, file)
	} else if !o.isDryRun {
		var summary importer.Summary
		summary, err = o.submitFile(command, session, currencies, file)
		view.Outcomes, view.RepeatCount = summary.Outcomes, summary.RepeatCount
	}
	if printErr := o.printView(command, view); err == nil {
		err = printErr
	}
	if _, hasCode := errors.AsType[exit.CodeError](err); err != nil && !hasCode && len(view.Outcomes) > 0 {
		return exit.WithCode(
			fmt.Errorf("payments were submitted, but their results were not written; importing the same file again "+
				"is safe: %w", err), exit.Pending)

	}
	return err
}

func (o *importOptions) buildOptions(
	session *connection.Session, currencies money.Currencies, path string,
) (options importer.Options, err error) {
	options = importer.Options{
		Options: paymentfile.Options{
			Currencies: currencies, DecimalSeparator: o.decimalSeparator, AllowsNumericIDs: o.allowsNumericIDs,
		},
		SkipsAccounts: o.skipsNetworkChecks, IsKeyless: session.Key == nil,
		AcceptsIncompleteHistory: o.acceptsIncompleteHistory,
		AcceptedUntilMs:          max(o.acceptedUntil.UnixMilli(), 0),
		IsAtomic:                 o.isAtomic, IsPrepared: o.preparedPath != "",
		IsHeld: o.isHeld, HoldLifetime: o.holdLifetime, DeadlineMargin: o.Timeout + batchLifetimeMargin,
	}
	if o.holdLifetime < time.Second || o.holdLifetime.Milliseconds() > chain.MaxExpiryMs {
		return options,
			fmt.Errorf("--hold-for %v must be from 1s to %v", o.holdLifetime, chain.MaxExpiryMs*time.Millisecond)
	}
	if options.Rules, err = o.ruleFlags.extendRules(session.Profile.Import); err != nil {
		return options, err
	}
	if o.timeZone != "" {
		if options.TimeZone, err = time.LoadLocation(o.timeZone); err != nil {
			return options, fmt.Errorf("--time-zone: %w", err)
		}
	}
	firm := session.Profile.Signer
	for _, inputPath := range []string{path, o.agentsPath, o.journalPath,
		cmp.Or(o.indexPath, firmindex.GetFirmFilePath(&o.Options, firm, firmindex.Extension))} {
		if display.IsSameFile(inputPath, o.resultsPath) {
			return options, fmt.Errorf("--results would replace the input file %s", inputPath)
		}
	}
	if o.agentsPath == "" {
		if !o.skipsNetworkChecks {
			directory := &AgentDirectory{Client: session.Client}
			options.FindAgents = func() (paymentfile.AgentMap, error) { return directory.FindAgents(context.Background()) }
		}
		return options, nil
	}
	agentsFile, err := os.Open(o.agentsPath)
	if err != nil {
		return options, err
	}
	defer agentsFile.Close()
	if options.Agents, err = options.ReadAgentMap(agentsFile); err != nil {
		return options, fmt.Errorf("%s: %w", o.agentsPath, err)
	}
	return options, nil
}

// findKeyRole returns no restriction without a key, for a key that the ledger will refuse, and under protocol 1.
func findKeyRole(ctx context.Context, session *connection.Session) (chain.KeyRole, error) {
	members, err := session.ListMembers(ctx)
	if err != nil && !errors.Is(err, client.ErrProtocolV1) {
		return chain.KeyRole{}, fmt.Errorf("read the role of the key: %w", err)
	}
	return findMemberKeyRole(ctx, session, members[session.Profile.Signer])
}

// findMemberKeyRole is findKeyRole for the record of the session's firm.
func findMemberKeyRole(ctx context.Context, session *connection.Session, member chain.Member) (chain.KeyRole, error) {
	if session.Key != nil {
		if index := slices.Index(member.PaymentKeys, externalkey.GetPublicKey(session.Key)); index >= 0 {
			reader := client.SchemeReader{Client: session.Client}
			accounts, err := reader.ListKeyAccounts(connection.AllowRecentState(ctx), session.Profile.Signer)
			if err != nil && !errors.Is(err, client.ErrProtocolTooOld) {
				return chain.KeyRole{}, fmt.Errorf("read the accounts of the key: %w", err)
			}
			role := member.Roles[index]
			role.Accounts = accounts[member.PaymentKeys[index]]
			return role, nil
		}
	}
	return chain.KeyRole{}, nil
}

func validateFile(
	command *cobra.Command, m *importer.Importer, options importer.Options, path string,
) (*importer.File, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	progress := display.NewProgressPrinter(command)
	options.OnProgress = func(paymentCount int) { progress.PrintProgress("validated %d payments", paymentCount) }
	options.OnVolumeWait = func(cause error) { display.PrintVolumeWait(command, cause) }
	return m.Validate(command.Context(), input, options)
}

func (o *importOptions) submitFile(
	command *cobra.Command, session *connection.Session, currencies money.Currencies, file *importer.File,
) (summary importer.Summary, err error) {
	progress, resultCount, unsettledCount := display.NewProgressPrinter(command), 0, 0
	possibleDuplicateCount, stateCounts := 0, make(map[string]int)
	session.SignedBatches.IsEnabled.Store(true)
	marker := repeatMarker{command: command, session: session}
	err = display.WriteOutput(command, o.resultsPath, func(output io.Writer) (err error) {
		if o.resultsPath == "" {
			output = io.Discard
		}
		results := report.NewCSVResults(output, currencies)
		if strings.EqualFold(filepath.Ext(o.resultsPath), ".xml") {
			results = report.NewPacs002Results(output, session.Verifier.GetIncarnation())
		}
		summary, err = file.Submit(command.Context(), func(result *importer.Result) error {
			resultCount++
			marker.markResult(result)
			progress.PrintProgress("finished %d of %d payments", resultCount, file.PaymentCount)
			if stateCounts[result.GetState()]++; result.Reason == importer.ReasonPossibleDuplicate {
				possibleDuplicateCount++
			}
			if !result.IsAsRequested() && (result.IsFinal() || result.Reason != "") {
				if unsettledCount++; unsettledCount <= maxPrintedProblems {
					command.PrintErrf("line %d: id %q: %s\n", result.Line, result.Operation.ID, describeResult(result))
				}
			}
			return results.WriteResult(result)
		})
		return errors.Join(err, results.Finish())
	})
	summary.RepeatCount += marker.settledCount
	unknownCount := stateCounts[importer.StateUnknown] - possibleDuplicateCount
	switch {
	case err != nil:
		return summary, err
	case unknownCount > 0:
		return summary, exit.WithCode(
			errors.Join(fmt.Errorf("%d payments have no outcome; importing the same file again is safe", unknownCount),
				summary.StopCause), exit.Pending)

	case possibleDuplicateCount > 0:
		return summary, exit.WithCode(fmt.Errorf(
			"%d payments may be duplicates, and have no outcome; check a statement, and give new identifiers to "+
				`those that are other payments; if your TxIds repeat, see "wickerline identifiers declare --help"`,
			possibleDuplicateCount), exit.Pending)

	case stateCounts[importer.StateHeld] > 0:
		return summary, exit.WithCode(fmt.Errorf(
			"%d payments are held until their payees accept them; import the same file again for their outcomes",
			stateCounts[importer.StateHeld]), exit.Pending)

	case unsettledCount > 0:
		return summary, exit.WithCode(
			fmt.Errorf("%d of %d payments did not end as requested", unsettledCount, file.PaymentCount),
			exit.NotSettled)

	}
	return summary, nil
}

// repeatMarker marks the results whose operation another process has submitted since the start of the import.
type repeatMarker struct {
	command *cobra.Command
	session *connection.Session
	// settledCount counts the settled ones among them. hasFailed means that a block was unreadable.
	settledCount int
	hasFailed    bool
}

func (m *repeatMarker) markResult(result *importer.Result) {
	// The position of an answer's result is that of its hold.
	if m.hasFailed || result.IsRepeat || result.Position.Height == 0 || result.Operation.Kind.IsHoldAnswer() {
		return
	}
	var err error
	if result.IsRepeat, err = m.session.IsFromOtherProcess(m.command.Context(), result.Position); err != nil {
		m.hasFailed = true
		m.command.PrintErrf("note: from line %d on, payments of a concurrent import are not marked as repeats: %v\n",
			result.Line, err)
	}
	if result.IsRepeat && result.Outcome == client.OutcomeSettled.String() {
		m.settledCount++
	}
}

// prepareFile writes the operations of file, each with the session's approval, to a new file.
func (o *importOptions) prepareFile(
	command *cobra.Command, session *connection.Session, file *importer.File,
) (preparedCount int, err error) {
	if err := payments.RefuseExistingFile(o.preparedPath); err != nil {
		return 0, err
	}
	signer := session.Profile.Signer
	err = display.WriteOutput(command, o.preparedPath, func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		finishedCount, err := file.Prepare(command.Context(), func(operation client.Operation) error {
			approved, err := session.Approve(signer, operation)
			if err != nil {
				return err
			}
			preparedCount++
			prepared := client.PreparedOperation{Submitter: signer, Operation: approved}
			return payments.WritePreparedOperation(session, buffered, prepared)
		})
		if err == nil && preparedCount == 0 {
			return errors.New("every payment already has an outcome; import the file without --prepare for the results")
		} else if finishedCount > 0 {
			command.PrintErrf("note: left out %d payments that already have an outcome\n", finishedCount)
		}
		return errors.Join(err, buffered.Flush())
	})
	if err != nil {
		return 0, err
	}
	return preparedCount, nil
}

func describeResult(result *importer.Result) string {
	if result.Reason == importer.ReasonPossibleDuplicate && result.Outcome != importer.OutcomePending {
		return fmt.Sprintf("conflict (%s): nothing moved, because the operation in block %d at index %d, which is %s, "+
			"has its identifier and may be this payment; if this is another one, give it new identifiers",
			result.Reason, result.Position.Height, result.Position.Index, result.ReasonText)
	}
	description := payments.OperationView{Outcome: result.Outcome, Reason: result.Reason}.DescribeOutcome()
	if explanation := strings.TrimSpace(result.ReasonCode + " " + result.ReasonText); explanation != "" {
		description += fmt.Sprintf(": %q", explanation)
	}
	return description
}

func (o *importOptions) printView(command *cobra.Command, view importView) error {
	if o.IsJSON {
		return display.WriteJSON(command.OutOrStdout(), view)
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
		fields = append(fields, outcome, view.Outcomes[outcome])
		if outcome == client.OutcomeSettled.String() && view.RepeatCount > 0 {
			fields = append(fields, "  of these, earlier", view.RepeatCount)
		}
	}
	if view.PreparedCount > 0 {
		fields = append(fields, "prepared operations", view.PreparedCount)
	}
	return display.WriteFields(command.OutOrStdout(), fields...)
}
