// Package payments has the commands that submit one operation or a prepared file, and that read its outcome.
package payments

import "github.com/spf13/cobra"

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newAcceptCommand(),
		newAccountCommand(),
		newBlockCommand(),
		newCancelCommand(),
		newEvidenceCommand(),
		newGroupCommand(),
		newHoldCommand(),
		newIdentifiersCommand(),
		newMessageCommand(),
		newPreparedCommand(),
		newReceiptCommand(),
		newRejectCommand(),
		newReturnCommand(),
		newStatusCommand(),
		newTransferCommand(),
	}
}
