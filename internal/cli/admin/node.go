package admin

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/node"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/logqueue"
)

func newNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a validator",
		Long: `Run the validator whose configuration, keys and data are in the home directory.

Logs are JSON lines on standard error. SIGTERM or Ctrl-C stops it without failing a round.
It keeps running after SIGHUP, and when its standard error is closed or not read.
No flag is needed after a crash, a restore from backup or the loss of the data directory.
After a restore or a loss it votes again once the others have committed a few blocks without it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			prepareService(command)
			validatorHome, err := home.LoadWithoutAccounts(directory)
			if err != nil {
				return err
			}
			node.TuneRuntime(command.Context())
			return node.Run(command.Context(), validatorHome, newServiceLog(command, validatorHome.Config.Log.Level))
		},
	}
	command.Flags().StringVar(&directory, "home", ".", "the validator's home `DIRECTORY`")
	return command
}

// prepareService ignores SIGHUP, and makes standard error never block, also for the error that ends the process.
func prepareService(command *cobra.Command) {
	signal.Ignore(syscall.SIGHUP)
	// A file needs no reader, and writing it directly keeps the last lines before a crash.
	if information, err := os.Stderr.Stat(); err == nil && !information.Mode().IsRegular() {
		command.Root().SetErr(logqueue.NewWriter(command.ErrOrStderr()))
	}
}

// newServiceLog returns a JSON log on standard error.
func newServiceLog(command *cobra.Command, level slog.Level) *slog.Logger {
	return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}
