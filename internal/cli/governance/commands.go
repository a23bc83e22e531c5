// Package governance has the commands for the genesis file, votes and the scheme controls.
package governance

import "github.com/spf13/cobra"

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newGenesisCommand(),
		newGovernanceCommand(),
		newSchemeCommand(),
	}
}
