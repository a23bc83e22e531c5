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
)

// commandConstructors holds one entry per top-level command; each command's file registers its own.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "wickerline",
		Short:         "Settle transfers between payment firms, with receipts that anyone can verify",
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
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "wickerline:", err)
		if coded, hasCode := errors.AsType[exitCodeError](err); hasCode {
			os.Exit(coded.code)
		}
		os.Exit(1)
	}
}
