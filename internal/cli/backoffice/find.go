package backoffice

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
)

type findOptions struct {
	connection.Options
	indexPath   string
	hasReceipts bool
	// acceptedUntil is as for an import.
	acceptedUntil time.Time
}

func newFindCommand() *cobra.Command {
	o := new(findOptions)
	command := &cobra.Command{
		Use:   "find REFERENCE",
		Short: "Find the firm's sent and received payments by ID, UETR, TxId or EndToEndId, at any age",
		Long: `Search the firm's index for the latest 100 sent payments, 100 received ones and 100 returns with a reference, and
print their present status, newest first. A payment that is not found may still settle.

Exit status: 0 some payment has the reference; 3 none has; 1 the search could not run.`,
		Example: "  wickerline find 0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b --receipts",
		Args:    commandline.RequireArguments(1),
	}
	command.Flags().StringVar(&o.indexPath, "index", "", "index `FILE` (default FIRM.index beside the profile)")
	command.Flags().BoolVar(&o.hasReceipts, "receipts", false, "print JSON, with the receipt of each payment")
	command.Flags().TimeVar(&o.acceptedUntil, importer.AcceptedUntilFlag, time.Time{}, []string{time.RFC3339},
		"report failures as final although the index lacks the payments up to `TIME`, as an import does")
	o.IsAlwaysPrivate = true
	o.IsIndexShared = true
	return o.Attach(command, o.runFind)
}

func (o *findOptions) runFind(command *cobra.Command, session *connection.Session, arguments []string) error {
	if session.Profile.Signer == "" {
		return errors.New("no firm to search: pass --signer NAME or set signer in the profile")
	}
	ctx := command.Context()
	payments := importer.New(firmindex.BuildImporterConfig(command, &o.Options, session, o.indexPath, ""))
	defer payments.RetainIndex()()
	search, err := payments.FindPayments(ctx, arguments[0],
		importer.Options{AcceptedUntilMs: max(o.acceptedUntil.UnixMilli(), 0)})
	if err != nil {
		return err
	}
	currencies, err := firmindex.ListCurrencies(ctx, session, false) // The search has read the latest epoch.
	if err != nil {
		return err
	}
	view := report.FormatSearch(&search, currencies, session.Verifier.GetIncarnation())
	if o.hasReceipts {
		err = payments.UseLookups(ctx, 0, func(index *history.Index) error {
			return addFoundReceipts(session, index, &search, view.Payments)
		})
	}
	switch {
	case err != nil:
	case o.IsJSON || o.hasReceipts:
		err = display.WriteJSON(command.OutOrStdout(), view)
	case len(view.Payments) > 0:
		err = writeSearchTable(command.OutOrStdout(), &view)
	}
	if view.IndexStart != "" {
		command.PrintErrln("note: the index lacks the payments before", view.IndexStart)
	}
	if err == nil && len(view.Payments) == 0 {
		return exit.WithCode(
			fmt.Errorf("no payment up to height %d has the reference %.140q", view.Height, arguments[0]), exit.Pending)

	}
	return err
}

func addFoundReceipts(
	session *connection.Session, index *history.Index, search *importer.Search, views []report.FoundPayment,
) error {
	for offset, found := range search.Payments {
		if !found.HasOwnReceipt() {
			continue
		}
		receipt, err := index.GetReceipt(found.Entry.Cursor)
		if err == nil {
			views[offset].Receipt, err = session.Verifier.ExportReceipt(receipt)
		}
		if err != nil && !errors.Is(err, history.ErrNoProof) {
			return err
		}
	}
	return nil
}

func writeSearchTable(output io.Writer, search *report.Search) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TIME\tDIRECTION\tSTATUS\tAMOUNT\tACCOUNT\tCOUNTERPARTY\tPOSITION\tID\tMEMO")
	for _, p := range search.Payments { // The memo is quoted, since it may hold terminal control characters.
		fmt.Fprintf(table, "%s\t%s\t%s\t%s %s\t%s\t%s\t%s\t%s\t%q\n", p.Time, p.Direction,
			strings.TrimSpace(p.Status+" "+p.Reason.Reason), p.Amount, p.Currency, p.Account, p.Counterparty,
			p.Position, p.ID,
			p.Memo)
	}
	if search.HasMore {
		fmt.Fprintln(table, "older payments have the reference too")
	}
	return table.Flush()
}
