// Package cli assembles the commands of the wickerline program.
package cli

import (
	"cmp"
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/admin"
	"github.com/wickerline/wickerline/internal/cli/backoffice"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/devnet"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/governance"
	"github.com/wickerline/wickerline/internal/cli/payments"
	"github.com/wickerline/wickerline/internal/cli/terminal"
	"github.com/wickerline/wickerline/internal/node/logqueue"
	"github.com/wickerline/wickerline/internal/release"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "wickerline",
		Short:         "Settle transfers between payment firms, with receipts that anyone can verify",
		Version:       release.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(slices.Concat(payments.NewCommands(), backoffice.NewCommands(), governance.NewCommands(),
		admin.NewCommands(), devnet.NewCommands())...)
	return root
}

// RunProgram runs one command and returns the exit code.
func RunProgram(arguments []string) int {
	// A write to a closed pipe must fail, not end the process before it has saved a receipt or chosen its exit code.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root, output := newRootCommand(), &exit.CheckedWriter{Output: display.ProtectTerminal(os.Stdout)}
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
	return exit.ReportError(root.ErrOrStderr(), cmp.Or(err, output.GetError()))
}
