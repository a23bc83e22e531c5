package admin

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/node/monitor"
)

func newVersionsCommand() *cobra.Command {
	options := new(Options)
	command := &cobra.Command{
		Use:   "versions",
		Short: "Show the release and protocol version of each validator",
		Args:  cobra.NoArgs,
	}
	return options.Attach(command, func(command *cobra.Command, address string, _ []string) error {
		report, err := monitor.FetchReport(command.Context(), address)
		if err != nil {
			return err
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), report.Validators)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "FIRM\tSTAKE\tRELEASE\tHIGHEST PROTOCOL")
		for _, v := range report.Validators {
			switch {
			case !v.Connected:
				fmt.Fprintf(table, "%s\t%d\tnot connected\n", v.Name, v.Stake)
			case v.SupportedProtocol == 0: // Release 0.1.0 reports no versions.
				fmt.Fprintf(table, "%s\t%d\tunknown to %s\n", v.Name, v.Stake, report.Name)
			default:
				fmt.Fprintf(table, "%s\t%d\t%s\t%d\n", v.Name, v.Stake, v.Release, v.SupportedProtocol)
			}
		}
		return table.Flush()
	})
}
