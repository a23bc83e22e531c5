package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func init() { commandConstructors = append(commandConstructors, newReceiptCommand) }

func newReceiptCommand() *cobra.Command {
	options := new(clientOptions)
	verify := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a saved receipt offline, from the genesis file alone",
		Long: `Verify a receipt that --receipt saved, from the genesis file alone, and print what it proves.
A hold has the outcome hold_opened, which says nothing about its payment.

Exit status: 1 the receipt is not genuine. For a genuine one: 0 settled or hold_opened; 4 rejected, cancelled or
conflict; 3 refused or duplicate, which are not final.`,
		Example: "  wickerline receipt verify receipt.json --genesis genesis.json",
		Args:    requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			session, err := options.openOffline()
			if err != nil {
				return err
			}
			data, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			receipt, err := session.verifier.ImportReceipt(data)
			if err != nil {
				return fmt.Errorf("receipt %s is NOT valid: %w", arguments[0], err)
			}
			if err := session.loadKeyring(); err != nil { // The verdict needs no key.
				command.PrintErrln("encrypted details are not shown:", err)
			}
			view := session.buildReceiptView(command.Context(), receipt)
			if err := writeReceiptView(command.OutOrStdout(), view, receipt, options.isJSON); err != nil {
				return err
			}
			return checkRecordedOutcome(receipt.Operation.ID, receipt.Result.Outcome)
		},
	}
	options.addOfflineFlags(verify)
	return newCommandGroup("receipt", "Verify saved receipts", verify)
}
