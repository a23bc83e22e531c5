// Command wickerline is the validator, the client, the operator's tools and the benchmark.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/terminal"
	"github.com/wickerline/wickerline/internal/node/logqueue"

	"github.com/wickerline/wickerline/internal/release"
)

// commandConstructors holds one entry per top-level command; each command's file registers its own.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "wickerline",
		Short:         "Settle transfers between payment firms, with receipts that anyone can verify",
		Version:       release.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() { os.Exit(runProgram(os.Args[1:])) }

// runProgram runs one command and returns the exit code.
func runProgram(arguments []string) int {
	// A write to a closed pipe must fail, not end the process before it has saved a receipt or chosen its exit code.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, output := newRootCommand(), &checkedWriter{output: protectTerminal(os.Stdout)}
	root.SetOut(output)
	root.SetErr(terminal.NewWriter(os.Stderr))
	root.SetArgs(arguments)
	err := commandline.CheckFlags(root, arguments)
	if err == nil {
		err = root.ExecuteContext(ctx)
	}
	if queue, isQueued := root.ErrOrStderr().(*logqueue.Writer); isQueued {
		defer queue.Flush()
	}
	return reportExit(root.ErrOrStderr(), cmp.Or(err, output.getError()))
}

// requireArguments is cobra.ExactArgs with an error that names the arguments.
func requireArguments(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != count {
			return fmt.Errorf("received %d arguments; usage: %s", len(arguments), command.UseLine())
		}
		return nil
	}
}

// newCommandGroup returns a command that only holds subcommands, and fails on an unknown one.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
