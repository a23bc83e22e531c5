// Package backoffice has the commands that work on payment files and on a firm's index, and the gateway's.
package backoffice

import "github.com/spf13/cobra"

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newFindCommand(),
		newGatewayCommand(),
		newHistoryCommand(),
		newHoldsCommand(),
		newImportCommand(),
		newIndexCommand(),
		newPositionsCommand(),
		newStatementCommand(),
		newWatchCommand(),
	}
}
