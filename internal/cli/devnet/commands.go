// Package devnet has the commands that run a test network and the benchmark.
package devnet

import "github.com/spf13/cobra"

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newBenchCommand(),
		newDevnetCommand(),
	}
}
