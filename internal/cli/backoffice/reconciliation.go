package backoffice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/money"
)

const (
	// followInterval is the time for which `index --follow` leaves the index to other commands.
	followInterval     = 2 * time.Second
	maxHistoryPageSize = 10_000
	// maxPageReceiptBytes ends a page early. The receipt of each leg has its whole group.
	maxPageReceiptBytes = 32 << 20
)

func newIndexCommand() *cobra.Command {
	options := new(firmindex.Options)
	var isFollowing, isVerifying bool
	var snapshotPath, backupPath string
	command := &cobra.Command{
		Use:   "index",
		Short: "Bring the firm's local index of account entries up to date, verify it or back it up",
		Long: `Read verified blocks into the firm's local index, which never drops an entry or its proof.
history, statement and positions use it, and catch up by themselves. Run this command with --follow, so that they
never have to wait and no block is pruned before it is indexed.`,
		Example: `  wickerline index --follow
  wickerline index --backup /backup/firm-000.index`,
		Args: commandline.RequireArguments(0),
	}
	flags := command.Flags()
	flags.BoolVar(&isFollowing, "follow", false, "keep the index up to date until Ctrl-C")
	flags.StringVar(&snapshotPath, "snapshot", "",
		"start a new index at the verified balances of snapshot `FILE`, not at genesis")
	flags.BoolVar(&isVerifying, "verify", false, "read the whole index and report damage; contacts no validator")
	flags.StringVar(&backupPath, "backup", "", "verify the index and copy it to `FILE`; contacts no validator")
	options.AttachIndex(command, func(session *firmindex.Session, _ []string) (err error) {
		if snapshotPath != "" {
			if err := session.StartAtSnapshot(snapshotPath); err != nil {
				return err
			}
		}
		switch {
		case (isVerifying || backupPath != "") && !session.Index.GetState().HasBalances:
			return errors.New("the index is empty; name the file with --index")
		case isVerifying:
			err = session.Index.Verify()
		case backupPath != "":
			err = display.WriteBackup(backupPath, session.Path, session.Index)
		case isFollowing:
			return session.RunService(session.Command, func() error { return followChain(session) })
		default:
			if err = session.CatchUp(0); err == nil && !options.IsOffline {
				err = session.RestoreUses()
			}
		}
		state := session.Index.GetState()
		if err != nil {
			return err
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), state)
		}
		return display.WriteFields(command.OutOrStdout(),
			"firm", state.Firm, "from", display.FormatTimeMs(state.StartMs), "to", display.FormatTimeMs(state.TimeMs),
			"height",
			state.Height)
	})
	command.MarkFlagsMutuallyExclusive("follow", "verify", "backup", "offline")
	return command
}

// followChain ends at Ctrl-C, at an error that a retry cannot cure, or if it cannot even start the index. It waits for
// validators with the index closed, so that other commands can use it during an outage.
func followChain(session *firmindex.Session) error {
	ctx := session.Command.Context()
	for hasFailed := false; ; {
		session.CloseIndex()
		lastHeight, err := findReadableHeight(session, hasFailed)
		if err == nil {
			if err = session.OpenIndex(); err == nil {
				if err = session.IndexBlocks(lastHeight); err == nil {
					err = session.RestoreUses()
				}
			} else if ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) {
				return err
			}
			session.CloseIndex()
		}
		switch hasFailed = err != nil; {
		case errors.Is(ctx.Err(), context.Canceled):
			return nil
		case hasFailed && (session.Client == nil || !session.Index.GetState().HasBalances),
			history.IsPrunedEverywhere(err), errors.Is(err, history.ErrDamaged), errors.Is(err, history.ErrOmittedEntries):
			return err
		case hasFailed:
			session.Command.PrintErrln("will retry:", display.FormatError(err))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(followInterval):
		}
	}
}

// findReadableHeight returns the latest height. After a failure, it also waits for the index's next block.
func findReadableHeight(session *firmindex.Session, hasFailed bool) (uint64, error) {
	lastHeight, err := session.FindLastHeight(0)
	if nextHeight := session.Index.GetState().Height + 1; err == nil && hasFailed && nextHeight <= lastHeight {
		discardBlock := func(*client.CommittedBlock) error { return nil }
		readErr := session.ReadBlocks(session.Command.Context(), nextHeight, nextHeight, discardBlock)
		if errors.Is(readErr, client.ErrBlockTimeout) {
			return 0, readErr
		}
	}
	return lastHeight, err
}

func newHistoryCommand() *cobra.Command {
	options := new(firmindex.Options)
	var beforeText string
	var limit int
	var hasReceipts bool
	command := &cobra.Command{
		Use:   "history ACCOUNT",
		Short: "List an account's entries, newest first, a page at a time",
		Example: `  wickerline history firm-000/EUR --limit 20 --before 120-5-credit
  wickerline history firm-000/EUR --limit 1 --before 120 --receipts`,
		Args: commandline.RequireArguments(1),
	}
	command.Flags().StringVar(&beforeText, "before", "",
		"list the entries before this `CURSOR`, which the previous page printed")
	command.Flags().IntVar(&limit, "limit", 50, "entries per page")
	command.Flags().BoolVar(&hasReceipts, "receipts", false,
		"print JSON, with a receipt for each entry that can be verified offline")
	return options.AttachIndex(command, func(session *firmindex.Session, arguments []string) error {
		if limit < 1 || limit > maxHistoryPageSize {
			return fmt.Errorf("--limit %d must be from 1 to %d", limit, maxHistoryPageSize)
		}
		before, err := parseOptionalCursor(beforeText)
		if err != nil {
			return err
		}
		isHeld := func() bool { return before != nil && before.Height <= session.Index.GetState().Height }
		if err := session.CatchUpUntil(0, isHeld); err != nil {
			return err
		}
		page, err := buildHistoryPage(session, arguments[0], before, limit, hasReceipts)
		if err != nil {
			return err
		}
		if options.IsJSON || hasReceipts {
			return display.WriteJSON(command.OutOrStdout(), page)
		}
		return page.writeTable(command.OutOrStdout())
	})
}

func buildHistoryPage(
	session *firmindex.Session, account string, before *client.Cursor, limit int, hasReceipts bool,
) (HistoryPage, error) {
	page := HistoryPage{Entries: []historyLine{}}
	entries, next, err := session.Index.ListPage(account, before, limit)
	if err != nil {
		return page, err
	}
	receiptBytes := 0
	for index, entry := range entries {
		if receiptBytes >= maxPageReceiptBytes {
			next = &entries[index-1].Cursor
			break
		}
		line, err := buildHistoryLine(session, entry, hasReceipts)
		if err != nil {
			return page, err
		}
		page.Entries = append(page.Entries, line)
		receiptBytes += len(line.Receipt)
	}
	if next != nil {
		page.NextBefore = next.String()
	}
	return page, nil
}

func buildHistoryLine(session *firmindex.Session, entry *history.Entry, hasReceipt bool) (historyLine, error) {
	currency, err := session.FindCurrency(entry.Currency)
	line := historyLine{watch.NewLine(&entry.Entry, currency), money.FormatAmount(entry.Balance, currency)}
	if err != nil || !hasReceipt || entry.Cursor.Height <= session.Index.GetState().MigratedHeight {
		return line, err
	}
	receipt, err := session.Index.GetReceipt(entry.Cursor)
	if err == nil {
		line.Receipt, err = session.Verifier.ExportReceipt(receipt)
	}
	return line, err
}

type historyLine struct {
	watch.Line
	Balance string `json:"balance"`
}

type HistoryPage struct {
	Entries    []historyLine `json:"entries"`
	NextBefore string        `json:"next_before,omitempty"`
}

func (p HistoryPage) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tKIND\tAMOUNT\tBALANCE\tCOUNTERPARTY\tID\tMEMO")
	for _, line := range p.Entries { // The memo is quoted, since it may hold terminal control characters.
		amount, memo := line.Amount+" "+line.Currency, strconv.Quote(line.Memo)
		if line.MinorUnits == 0 && line.HeldAmount != "" {
			amount = "(" + line.HeldAmount + " " + line.Currency + ")"
		} else if line.Amount == "" { // A message has none.
			amount = "-"
		}
		if line.HasUnreadableDetails {
			memo = "(encrypted)"
		}
		id := line.ID
		if line.HeldAmount != "" { // An accept or reject appears under its hold's ID, as in a statement.
			id = cmp.Or(line.OriginalID, line.ID)
		}
		fmt.Fprintln(table,
			strings.Join([]string{line.Time, line.Kind, amount, line.Balance, line.Counterparty, id, memo}, "\t"))
	}
	if p.NextBefore != "" {
		fmt.Fprintf(table, "older entries: --before %s\n", p.NextBefore)
	}
	return table.Flush()
}

func parseOptionalCursor(text string) (*client.Cursor, error) {
	if text == "" {
		return nil, nil
	}
	cursor, err := client.ParseCursor(text)
	return &cursor, err
}

func newStatementCommand() *cobra.Command {
	options, periodFlags := new(firmindex.Options), new(firmindex.PeriodOptions)
	var outputPath, camtVersion string
	command := &cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Write an account's statement for a period, as CSV or camt.053",
		Example: `  wickerline statement firm-000/EUR --from 2027-01-31 --to 2027-01-31
  wickerline statement firm-000/EUR --from 2027-01-01 --output camt053.xml`,
		Args: commandline.RequireArguments(1),
	}
	periodFlags.AddFlags(command)
	command.Flags().StringVar(&outputPath, "output", "",
		"write to `FILE`: camt.053 if its name ends in .xml, else CSV (default: CSV on standard output)")
	command.Flags().StringVar(&camtVersion, "camt-version", "08",
		"08 or 02: the `VERSION` of camt.053.001; 02 holds fewer details")
	return options.AttachIndex(command, func(session *firmindex.Session, arguments []string) error {
		if options.IsJSON {
			return errors.New("a statement is CSV or camt.053; for JSON use `wickerline history`")
		}
		if camtVersion != "08" && camtVersion != "02" {
			return fmt.Errorf("--camt-version %q must be 08 or 02", camtVersion)
		}
		period, err := periodFlags.PreparePeriod(session)
		if err != nil {
			return err
		}
		statement, err := session.Index.BuildStatement(command.Context(), arguments[0], period)
		if err != nil {
			return err
		}
		format := report.StatementFormat{IsVersion2: camtVersion == "02", Incarnation: session.Verifier.GetIncarnation()}
		format.Zone, _ = time.LoadLocation(periodFlags.Zone) // preparePeriod has checked it.
		if format.Currency, err = session.FindCurrency(statement.Currency); err != nil {
			return err
		}
		if !statement.HasAllHolds {
			command.PrintErrln(unknownHoldsNote)
		}
		write := report.WriteCSVStatement
		if strings.EqualFold(filepath.Ext(outputPath), ".xml") {
			write = report.WriteCamt053
		}
		return display.WriteOutput(command, outputPath, func(output io.Writer) error {
			return write(output, statement, format)
		})
	})
}

func newPositionsCommand() *cobra.Command {
	options, periodFlags := new(firmindex.Options), new(firmindex.PeriodOptions)
	command := &cobra.Command{
		Use:     "positions",
		Short:   "Print, as CSV, the firm's net position against each other firm for a period",
		Example: "  wickerline positions --from 2027-01-31 --to 2027-01-31",
		Args:    commandline.RequireArguments(0),
	}
	periodFlags.AddFlags(command)
	return options.AttachIndex(command, func(session *firmindex.Session, _ []string) error {
		period, err := periodFlags.PreparePeriod(session)
		if err != nil {
			return err
		}
		positions, err := session.Index.ListPositions(period)
		if err != nil {
			return err
		}
		currencies := make(money.Currencies)
		for _, position := range positions {
			if currencies[position.Currency], err = session.FindCurrency(position.Currency); err != nil {
				return err
			}
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), report.FormatPositions(positions, currencies))
		}
		return report.WriteCSVPositions(command.OutOrStdout(), report.FormatPositions(positions, currencies))
	})
}
