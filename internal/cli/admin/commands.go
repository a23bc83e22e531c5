// Package admin has the commands that set up, run and diagnose a validator, and that manage keys.
package admin

import "github.com/spf13/cobra"

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newAcceptSigningLossCommand(),
		newDataCommand(),
		newDiagnoseCommand(),
		newForkCommand(),
		newInitCommand(),
		newKeysCommand(),
		newNodeCommand(),
		newProfileCommand(),
		newSafeToStopCommand(),
		newSignerCommand(),
		newSnapshotCommand(),
		newVersionsCommand(),
	}
}
