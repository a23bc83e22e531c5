// Command wickerline is the validator, the client, the operator's tools and the benchmark.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/terminal"

	"github.com/wickerline/wickerline/internal/release"
)

// Exit codes, beside 0 for success and 1 for any other error.
const (
	exitNotSettled = 2
	// exitNegativeAnswer means that a check ran and its answer is no.
	exitNegativeAnswer = 2
	// exitPending means that operations may have executed, and that repeating the command is safe.
	exitPending = 3
)

// exitCodeError makes the program exit with code instead of 1.
type exitCodeError struct {
	error
	code int
}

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

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := newRootCommand()
	root.SetOut(protectTerminal(os.Stdout))
	root.SetErr(terminal.NewWriter(os.Stderr))
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "wickerline:", formatError(err))
		if coded, hasCode := errors.AsType[exitCodeError](err); hasCode {
			os.Exit(coded.code)
		}
		os.Exit(1)
	}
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
