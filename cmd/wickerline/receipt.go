package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
)

func init() { commandConstructors = append(commandConstructors, newReceiptCommand) }

func newReceiptCommand() *cobra.Command {
	options := new(clientOptions)
	verify := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a saved receipt offline, from the genesis file alone",
		Long: `Verify a receipt that --receipt saved, from the genesis file alone, and print what it proves.
A hold has the outcome hold_opened, which says nothing about its payment.
If the profile's cache shows that the receipt's keys are retired, the profile's validators must confirm it.

Exit status: 1 the receipt is not proven genuine. For a genuine one: 0 settled or hold_opened; 4 rejected, cancelled
or conflict; 3 refused or duplicate, which are not final.`,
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
			if retired, isRetired := errors.AsType[*client.RetiredKeysError](err); isRetired {
				receipt, err = options.confirmReceipt(command.Context(), retired)
			}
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
	return newCommandGroup("receipt", "Verify saved receipts", verify, newConfirmReceiptCommand())
}

// confirmReceipt connects an offline command, to confirm a receipt of retired keys.
func (o *clientOptions) confirmReceipt(ctx context.Context, retired *client.RetiredKeysError) (*client.Receipt, error) {
	o.timeout = defaultClientTimeout
	session, err := o.connect()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", retired, err)
	}
	defer session.Close()
	receipt, err := client.ConfirmReceipt(ctx, session.Client, retired.Unconfirmed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", retired, err)
	}
	return receipt, nil
}

// importReceipt verifies a receipt file, with the validators if its keys are retired or isOnline is set.
func (s *clientSession) importReceipt(ctx context.Context, path string, isOnline bool) (*client.Receipt, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	receipt, err := s.verifier.ImportReceipt(data)
	if retired, isRetired := errors.AsType[*client.RetiredKeysError](err); isRetired {
		return client.ConfirmReceipt(ctx, s.Client, retired.Unconfirmed)
	} else if err == nil && isOnline {
		return client.ConfirmReceipt(ctx, s.Client, receipt)
	}
	return receipt, err
}

func newConfirmReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm FILE",
		Short: "Check a saved receipt against the present chain, and print it with a proof by current keys",
		Long: `Check a saved receipt against the present chain, even if its block is pruned, and print a receipt file whose
proof rests on current keys. Neither retired keys nor the abandoned branch of a fork give a receipt that passes.
That does not hold for a pruned block from before protocol 5, to whose hash no state commits.`,
		Example: "  wickerline receipt confirm receipt.json > confirmed.json",
		Args:    requireArguments(1),
	}
	return new(clientOptions).attach(command, func(command *cobra.Command, s *clientSession, arguments []string) error {
		receipt, err := s.importReceipt(command.Context(), arguments[0], true)
		if err != nil {
			return fmt.Errorf("receipt %s is NOT confirmed: %w", arguments[0], err)
		}
		height, parameters := receipt.Commit.Header.Height, s.genesis.Parameters
		for _, change := range s.verifier.ListEpochChanges(height) {
			if change.Epoch.StartHeight <= height {
				parameters = change.Epoch.Parameters
			}
		}
		if !parameters.GetProtocol().HasMountainRange {
			command.PrintErrf("block %d precedes protocol 5; if it is pruned, only its own certificate proves it\n", height)
		}
		data, err := s.verifier.ExportReceipt(receipt)
		if err == nil {
			_, err = command.OutOrStdout().Write(data)
		}
		return err
	})
}
