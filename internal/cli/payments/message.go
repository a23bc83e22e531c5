package payments

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

func newMessageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "message OWN_ACCOUNT RECIPIENT_ACCOUNT",
		Short:   "Send an encrypted message, such as a recall or a request to pay, which moves no money",
		Example: "  wickerline message firm-000/EUR firm-001/EUR --document camt056.xml",
		Args:    commandline.RequireArguments(2),
	}
	documentPath := command.Flags().String("document", "", "`FILE` with a camt.056, camt.029, pain.013 or pain.014")
	newOperationCommand(command, client.KindMessage,
		func(_ context.Context, session *connection.Session, message *client.Operation, arguments []string) error {
			message.Debit, message.Credit = arguments[0], arguments[1]
			if *documentPath == "" {
				if !command.Flags().Changed("memo") && !command.Flags().Changed("detail") {
					return errors.New("a message needs --memo, --detail or --document")
				}
				return nil
			}
			text, err := os.ReadFile(*documentPath)
			if err != nil {
				return err
			}
			options := paymentfile.Options{Rules: session.Profile.Import}
			if message.Details, err = paymentfile.ReadCarriedDocument(text, options); err != nil {
				return fmt.Errorf("%s: %w", *documentPath, err)
			}
			return nil
		})
	command.MarkFlagsMutuallyExclusive("document", "detail")
	return command
}
