package payments

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/connection"
)

func newAccountListCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "list [PREFIX]", Short: "List the accounts whose names start with PREFIX", Args: cobra.MaximumNArgs(1),
		Example: "  wickerline account list firm-000/",
	}
	addStalenessFlag(command)
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		printer := &accountPrinter{output: bufio.NewWriterSize(command.OutOrStdout(), 1<<16)}
		printPage := printer.printRows
		if options.IsJSON {
			printPage = printer.printJSON
		}
		if err := VisitAccountPages(command.Context(), session, append(arguments, "")[0], printPage); err != nil {
			return err // An unfinished JSON list does not parse, so no reader takes it for complete.
		}
		return printPage(nil)
	})
}

// VisitAccountPages calls visit for each page that is not empty, in order of name.
func VisitAccountPages(
	ctx context.Context, session *connection.Session, prefix string, visit func([]AccountView) error,
) error {
	const pageSize = 10_000
	for after := ""; ; {
		page, height, err := session.ListAccounts(ctx, prefix, after, pageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		views := make([]AccountView, len(page))
		for index, account := range page {
			if views[index], err = buildAccountView(ctx, session, account, height); err != nil {
				return err
			}
		}
		if err := visit(views); err != nil {
			return err
		}
		after = page[len(page)-1].Name
	}
}

// accountPrinter prints a list page by page, in constant memory. An empty page ends the list.
type accountPrinter struct {
	output                  *bufio.Writer
	isStarted               bool
	nameWidth, balanceWidth int
}

// printRows widens the columns if a later page needs it.
func (p *accountPrinter) printRows(views []AccountView) error {
	p.nameWidth, p.balanceWidth = max(p.nameWidth, len("ACCOUNT")), max(p.balanceWidth, len("BALANCE"))
	for _, view := range views {
		p.nameWidth, p.balanceWidth = max(p.nameWidth, len(view.Account)), max(p.balanceWidth, len(view.Balance))
	}
	printRow := func(name, balance, currency string, height any) {
		fmt.Fprintf(p.output, "%-*s  %*s  %-8s  %v\n", p.nameWidth, name, p.balanceWidth, balance, currency, height)
	}
	if !p.isStarted {
		p.isStarted = true
		printRow("ACCOUNT", "BALANCE", "CURRENCY", "HEIGHT")
	}
	for _, view := range views {
		printRow(view.Account, view.Balance, view.Currency, view.Height)
	}
	return p.output.Flush()
}

func (p *accountPrinter) printJSON(views []AccountView) error {
	switch {
	case len(views) == 0 && !p.isStarted:
		fmt.Fprintln(p.output, "[]")
	case len(views) == 0:
		fmt.Fprintln(p.output, "\n]")
	default:
		list, err := json.MarshalIndent(views, "", "  ")
		if err != nil {
			return err
		}
		if p.isStarted {
			list[0] = ',' // In place of the opening bracket.
		}
		p.isStarted = true
		_, err = p.output.Write(list[:len(list)-len("\n]")])
		return cmp.Or(err, p.output.Flush())
	}
	return p.output.Flush()
}
