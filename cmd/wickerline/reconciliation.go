package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/money"
)

const (
	// followInterval is the time for which `index --follow` leaves the index to other commands.
	followInterval     = 2 * time.Second
	maxHistoryPageSize = 10_000
)

func init() {
	commandConstructors = append(commandConstructors, newIndexCommand, newHistoryCommand, newStatementCommand, newPositionsCommand)
}

func newIndexCommand() *cobra.Command {
	options := new(indexOptions)
	var isFollowing bool
	var snapshotPath string
	command := &cobra.Command{
		Use:   "index",
		Short: "Bring the firm's local index of account entries up to date",
		Long: `Read verified blocks into the firm's local index, which history, statement and positions use.
Those commands also catch up by themselves; run this one with --follow so that they never have to wait.`,
		Args: requireArguments(0),
	}
	command.Flags().BoolVar(&isFollowing, "follow", false, "keep the index up to date until Ctrl-C")
	command.Flags().StringVar(&snapshotPath, "snapshot", "", "start a new index at the verified balances of snapshot `FILE`, instead of at genesis")
	return options.attachIndex(command, func(command *cobra.Command, session *clientSession, _ []string) error {
		var state history.State
		update := func(index *history.Index) error {
			defer func() { state = index.GetState() }()
			if snapshotPath != "" {
				if err := startIndexAtSnapshot(command, session, index, snapshotPath); err != nil {
					return err
				}
				snapshotPath = ""
			}
			return catchUpIndex(command, session, index)
		}
		err := options.useIndex(command, session, update)
		for isFollowing && state.HasBalances && snapshotPath == "" && !errors.Is(err, client.ErrPruned) && !errors.Is(err, history.ErrDamaged) {
			if err != nil && command.Context().Err() == nil {
				command.PrintErrln("will retry:", formatError(err))
			}
			select {
			case <-command.Context().Done():
				return nil
			case <-time.After(followInterval):
				err = options.useIndex(command, session, update)
			}
		}
		if err != nil {
			return err
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(), state)
		}
		return writeFields(command.OutOrStdout(), "firm", state.Firm, "from", formatTimeMs(state.StartMs), "to", formatTimeMs(state.TimeMs), "height", state.Height)
	})
}

func newHistoryCommand() *cobra.Command {
	options := new(indexOptions)
	var beforeText string
	var limit int
	command := &cobra.Command{
		Use:     "history ACCOUNT",
		Short:   "List an account's entries, newest first, a page at a time",
		Example: "  wickerline history firm-000/EUR --limit 20 --before 120-5-credit",
		Args:    requireArguments(1),
	}
	command.Flags().StringVar(&beforeText, "before", "", "list the entries before this `CURSOR`, which the previous page printed")
	command.Flags().IntVar(&limit, "limit", 50, "entries per page")
	return options.attachQuery(command, func(command *cobra.Command, index *history.Index, currencies money.Currencies, arguments []string) error {
		if limit < 1 || limit > maxHistoryPageSize {
			return fmt.Errorf("--limit %d must be from 1 to %d", limit, maxHistoryPageSize)
		}
		before, err := parseOptionalCursor(beforeText)
		if err != nil {
			return err
		}
		entries, hasMore, err := index.ListEntries(arguments[0], before, limit)
		if err != nil {
			return err
		}
		page := historyPage{Entries: []historyLine{}}
		for _, entry := range entries {
			currency := currencies[entry.Currency]
			page.Entries = append(page.Entries, historyLine{watch.NewLine(&entry.Entry, currency), money.FormatAmount(entry.Balance, currency)})
			if hasMore {
				page.NextBefore = entry.Cursor.String()
			}
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(), page)
		}
		return page.writeTable(command.OutOrStdout())
	})
}

type historyLine struct {
	watch.Line
	Balance string `json:"balance"`
}

type historyPage struct {
	Entries    []historyLine `json:"entries"`
	NextBefore string        `json:"next_before,omitempty"`
}

func (p historyPage) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tKIND\tAMOUNT\tBALANCE\tCOUNTERPARTY\tID\tMEMO")
	for _, line := range p.Entries { // The memo is quoted, since it may hold terminal control characters.
		fmt.Fprintf(table, "%s\t%s\t%s %s\t%s\t%s\t%s\t%q\n", line.Time, line.Kind, line.Amount, line.Currency, line.Balance, line.Counterparty, line.ID, line.Memo)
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
	options, periodFlags := new(indexOptions), new(periodOptions)
	var outputPath string
	command := &cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Write an account's statement for a period, as CSV or camt.053",
		Example: `  wickerline statement firm-000/EUR --from 2027-01-31 --to 2027-01-31
  wickerline statement firm-000/EUR --from 2027-01-01 --output camt053.xml`,
		Args: requireArguments(1),
	}
	periodFlags.addFlags(command)
	command.Flags().StringVar(&outputPath, "output", "", "write to `FILE`: camt.053 if its name ends in .xml, else CSV (default: CSV on standard output)")
	return options.attachQuery(command, func(command *cobra.Command, index *history.Index, currencies money.Currencies, arguments []string) error {
		if options.isJSON {
			return errors.New("a statement is CSV or camt.053; for JSON use `wickerline history`")
		}
		period, err := periodFlags.resolvePeriod(command, index)
		if err != nil {
			return err
		}
		statement, err := index.BuildStatement(arguments[0], period)
		if err != nil {
			return err
		}
		write := report.WriteCSVStatement
		if strings.EqualFold(filepath.Ext(outputPath), ".xml") {
			write = report.WriteCamt053
		}
		return writeOutput(command, outputPath, func(output io.Writer) error { return write(output, statement, currencies[statement.Currency]) })
	})
}

func newPositionsCommand() *cobra.Command {
	options, periodFlags := new(indexOptions), new(periodOptions)
	command := &cobra.Command{
		Use:     "positions",
		Short:   "Print, as CSV, the firm's net position against each other firm for a period",
		Example: "  wickerline positions --from 2027-01-31 --to 2027-01-31",
		Args:    requireArguments(0),
	}
	periodFlags.addFlags(command)
	return options.attachQuery(command, func(command *cobra.Command, index *history.Index, currencies money.Currencies, _ []string) error {
		period, err := periodFlags.resolvePeriod(command, index)
		if err != nil {
			return err
		}
		positions, err := index.ListPositions(period)
		if err != nil {
			return err
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(), report.FormatPositions(positions, currencies))
		}
		return report.WriteCSVPositions(command.OutOrStdout(), report.FormatPositions(positions, currencies))
	})
}
