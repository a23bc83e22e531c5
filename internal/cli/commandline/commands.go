package commandline

import (
	"fmt"

	"github.com/spf13/cobra"
)

// RequireArguments is cobra.ExactArgs with an error that names the arguments.
func RequireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("received %d arguments; usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// NewCommandGroup returns a command that only holds subcommands, and fails on an unknown one.
func NewCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func RequireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
