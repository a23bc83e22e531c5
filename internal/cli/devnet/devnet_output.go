package devnet

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// The first transfer of a devnet, as typed and in minor units.
const (
	sampleAmount     = "12.50 EUR"
	sampleMinorUnits = 1250
)

// getSampleAccounts returns the EUR accounts of the first and the last firm.
func getSampleAccounts(network *devnet.Network) (debit, credit string) {
	return network.Members[0].Name + "/EUR", network.Members[len(network.Genesis.Firms)-1].Name + "/EUR"
}

func printDevnetMembers(output io.Writer, layout *devnet.Layout) {
	const maxRowCount = 12
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nFIRM\tSITE\tAPI\tSTATUS PAGE")
	for index, member := range layout.Members[:min(len(layout.Members), maxRowCount)] {
		fmt.Fprintf(table, "%s\t%s\t%s\thttp://%s/\n", member.Name, member.Site, layout.ListProfileEndpoints(index)[0],
			member.AdminAddress)
	}
	for _, observer := range layout.Observers {
		fmt.Fprintf(table, "%s\t%s\t%s\thttp://%s/\n",
			observer.Name, observer.Site, observer.APIAddress, observer.AdminAddress)
	}
	table.Flush()
	if hiddenCount := len(layout.Members) - maxRowCount; hiddenCount > 0 {
		fmt.Fprintf(output, "and %d more, listed in devnet.json\n", hiddenCount)
	}
}

func printDevnetGateways(output io.Writer, network *devnet.Network, gateways []*devnet.Gateway) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nFIRM\tBIC\tGATEWAY\tTOKEN FILE")
	for index, gateway := range gateways {
		member := network.Members[index]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", member.Name, devnet.GetFirmBIC(index), gateway.GetURL(),
			member.GetTokensPath())
	}
	table.Flush()
}

func printDevnetUsage(output io.Writer, directory string, network *devnet.Network) {
	printDevnetMembers(output, network.Layout)
	debit, credit := getSampleAccounts(network)
	fmt.Fprintf(output, `
The network is ready. Each firm has funded accounts, and its log is %[1]s.
Send the first transfer from another terminal:

  export WICKERLINE_PROFILE=%[2]q
  %[3]s transfer %[4]s %[5]s %[6]s
  %[3]s account list

Press Ctrl-C to stop.
`, filepath.Join(directory, "FIRM", "node.log"), network.Members[0].GetProfilePath(), os.Args[0], debit, credit,
		sampleAmount)
}

func runDemo(ctx context.Context, output io.Writer, network *devnet.Network) error {
	payer, err := client.New(network.GetClientConfig(0))
	if err != nil {
		return err
	}
	defer payer.Close()
	debit, credit := getSampleAccounts(network)
	fmt.Fprintf(output, "Sending %s from %s to %s\n", sampleAmount, debit, credit)
	start := time.Now()
	receipt, err := payer.Submit(ctx, client.NewTransfer(debit, credit, sampleMinorUnits, "EUR"))
	if err != nil {
		return err
	}
	if receipt.Result.Outcome != client.OutcomeSettled {
		return fmt.Errorf("the transfer was %s: %s", receipt.Result.Outcome, receipt.Result.Reason)
	}
	certificate := receipt.Commit.Certificate
	_, err = fmt.Fprintf(output, `
Receipt after %v
  outcome   %s
  id        %s
  position  height %d, index %d
  block     %s
  verified  against the genesis file, with precommits from %d of %d validators
`, time.Since(start).Round(time.Millisecond), receipt.Result.Outcome, receipt.Operation.ID, certificate.Height,
		receipt.Index,
		certificate.BlockHash, len(certificate.Signatures), len(network.Genesis.Firms))
	return err
}
