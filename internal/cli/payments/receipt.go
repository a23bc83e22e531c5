package payments

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

func newReceiptCommand() *cobra.Command {
	options := new(connection.Options)
	verify := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a saved receipt offline, from the genesis file alone",
		Long: `Verify a receipt that --receipt saved, from the genesis file alone, and print what it proves.
A hold has the outcome hold_opened, which says nothing about its payment.
If the profile's cache shows that the receipt's keys are retired, the profile's validators must confirm it.

Exit status: 1 the receipt is not proven genuine. For a genuine one: 0 settled or hold_opened; 4 rejected, cancelled
or conflict; 3 refused or duplicate, which are not final.`,
		Example: "  wickerline receipt verify receipt.json --genesis genesis.json",
		Args:    commandline.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			session, err := options.OpenOffline()
			if err != nil {
				return err
			}
			data, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			receipt, err := session.Verifier.ImportReceipt(data)
			if retired, isRetired := errors.AsType[*client.RetiredKeysError](err); isRetired {
				receipt, err = confirmReceipt(command.Context(), options, retired)
			}
			if err != nil {
				return fmt.Errorf("receipt %s is NOT valid: %w", arguments[0], err)
			}
			if err := session.LoadKeyring(); err != nil { // The verdict needs no key.
				command.PrintErrln("encrypted details are not shown:", err)
			}
			view := buildReceiptView(command.Context(), session, receipt)
			if err := writeReceiptView(command.OutOrStdout(), view, receipt, options.IsJSON); err != nil {
				return err
			}
			return checkRecordedOutcome(receipt.Operation.ID, receipt.Result.Outcome)
		},
	}
	options.AddOfflineFlags(verify)
	return commandline.NewCommandGroup("receipt", "Verify saved receipts", verify, newConfirmReceiptCommand())
}

// confirmReceipt connects an offline command, to confirm a receipt of retired keys.
func confirmReceipt(
	ctx context.Context, options *connection.Options, retired *client.RetiredKeysError,
) (*client.Receipt, error) {
	options.Timeout = connection.DefaultClientTimeout
	session, err := options.Connect()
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
func importReceipt(
	ctx context.Context, session *connection.Session, path string, isOnline bool,
) (*client.Receipt, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	receipt, err := session.Verifier.ImportReceipt(data)
	if retired, isRetired := errors.AsType[*client.RetiredKeysError](err); isRetired {
		return client.ConfirmReceipt(ctx, session.Client, retired.Unconfirmed)
	} else if err == nil && isOnline {
		return client.ConfirmReceipt(ctx, session.Client, receipt)
	}
	return receipt, err
}

func newConfirmReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm FILE",
		Short: "Check a saved receipt against the present chain, and print it with a proof by current keys",
		Long: `Check a saved receipt against the present chain, even if its block is pruned, and print a receipt file whose
proof rests on current keys. Neither retired keys nor the orphaned branch of a fork give a receipt that passes.
That does not hold for a pruned block from before protocol 5, to whose hash no state commits.`,
		Example: "  wickerline receipt confirm receipt.json > confirmed.json",
		Args:    commandline.RequireArguments(1),
	}
	return new(connection.Options).Attach(command,
		func(command *cobra.Command, s *connection.Session, arguments []string) error {
			receipt, err := importReceipt(command.Context(), s, arguments[0], true)
			if err != nil {
				return fmt.Errorf("receipt %s is NOT confirmed: %w", arguments[0], err)
			}
			height, parameters := receipt.Commit.Header.Height, s.Genesis.Parameters
			for _, change := range s.Verifier.ListEpochChanges(height) {
				if change.Epoch.StartHeight <= height {
					parameters = change.Epoch.Parameters
				}
			}
			if !parameters.GetProtocol().HasMountainRange {
				command.PrintErrf("block %d precedes protocol 5; if it is pruned, only its own certificate proves it\n",
					height)
			}
			data, err := s.Verifier.ExportReceipt(receipt)
			if err == nil {
				_, err = command.OutOrStdout().Write(data)
			}
			return err
		})
}
