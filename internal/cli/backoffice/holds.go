package backoffice

import (
	"errors"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/money"
)

const unknownHoldsNote = "note: holds from before the start of the index may be open, and are not listed"

func newHoldsCommand() *cobra.Command {
	options := new(firmindex.Options)
	var outputPath string
	var isOutgoing bool
	command := &cobra.Command{
		Use:   "holds",
		Short: "List the open holds that wait for the firm's decision, as CSV or pacs.008",
		Long: `List the open holds to the firm's accounts, with their details. To decide on them, import a
pacs.002 file that names each hold by its reference in OrgnlInstrId, or by its UETR, TxId or EndToEndId.`,
		Example: `  wickerline holds
  wickerline holds --output holds.xml && wickerline import decisions.xml`,
		Args: commandline.RequireArguments(0),
	}
	command.Flags().StringVar(&outputPath, "output", "", "write to `FILE`: pacs.008 if its name ends in .xml, else CSV")
	command.Flags().BoolVar(&isOutgoing, "outgoing", false, "list the holds that the firm has opened instead")
	return options.AttachIndex(command, func(session *firmindex.Session, _ []string) error {
		side := client.SideCredit
		if isOutgoing {
			side = client.SideDebit
		}
		if err := session.CatchUp(0); err != nil {
			return err
		}
		if !session.Index.HasAllOpenHolds() {
			command.PrintErrln(unknownHoldsNote)
		}
		return display.WriteOutput(command, outputPath, func(output io.Writer) error {
			return writeHolds(session, output, side, strings.EqualFold(filepath.Ext(outputPath), ".xml"))
		})
	})
}

func writeHolds(session *firmindex.Session, output io.Writer, side client.Side, isXML bool) error {
	holds, err := session.Index.ListOpenHolds(session.Command.Context(), side)
	if err != nil {
		return err
	}
	currencies := make(money.Currencies)
	readHolds := func(onHold func(report.HoldRow) error) error {
		return holds.ReadEntries(func(hold *history.Entry) (err error) {
			if _, isKnown := currencies[hold.Currency]; !isKnown {
				if currencies[hold.Currency], err = session.FindCurrency(hold.Currency); err != nil {
					return err
				}
			}
			return onHold(report.FormatHold(hold, currencies, session.Verifier.GetIncarnation()))
		})
	}
	switch {
	case isXML && holds.GetCount() == 0:
		return errors.New("no hold is open, and a pacs.008 message cannot be empty")
	case isXML:
		return report.WritePacs008Holds(output, readHolds, func(hold report.HoldRow) {
			session.Command.PrintErrf("hold %s is omitted, since pacs.008 cannot state %s %s exactly; CSV lists it\n",
				hold.Reference, hold.Amount, hold.Currency)
		})
	case session.Options.IsJSON:
		list := display.JSONList{Output: output}
		if err := readHolds(func(row report.HoldRow) error { return list.WriteElement(row) }); err != nil {
			return err
		}
		return list.Finish()
	}
	return report.WriteCSVHolds(output, readHolds)
}
