package payments

import (
	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
)

func newTransferCommand() *cobra.Command {
	return newSubmitCommand(&cobra.Command{
		Use:   "transfer DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY",
		Short: "Transfer money and verify the receipt",
		Example: "  wickerline transfer firm-000/EUR firm-001/EUR 12.50 EUR --id invoice-17 --created-at " +
			"2027-01-06T09:30:00Z --receipt invoice-17.json",
		Args: commandline.RequireArguments(4),
	}, client.KindTransfer, func(operation *client.Operation, arguments []string) string {
		operation.Debit, operation.Credit, operation.Currency = arguments[0], arguments[1], arguments[3]
		return arguments[2]
	})
}

func newCancelCommand() *cobra.Command {
	return newSubmitCommand(&cobra.Command{
		Use:   "cancel ID",
		Short: "Get a definite answer for an operation whose outcome is unknown",
		Long: `Consume an ID unless an operation already has. The receipt says "cancelled", after which the
operation can never execute, or it shows the original's outcome. A cancel reverses nothing.
It concerns only your firm's own ID. For another firm's group, use "wickerline prepared withdraw".

Exit status: 0 cancelled; 4 the original had settled, had opened a hold or was rejected; 1 an error, with nothing sent;
3 or any other, outcome unknown.`,
		Example: "  wickerline cancel invoice-17 --created-at 2027-01-06T09:30:00.250Z",
		Args:    commandline.RequireArguments(1),
	}, client.KindCancel, func(*client.Operation, []string) string { return "" })
}
