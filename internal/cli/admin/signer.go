package admin

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/remotesigner"
)

const signerHomeUsage = "the signer's home `DIRECTORY`"

func newSignerCommand() *cobra.Command {
	return commandline.NewCommandGroup("signer", "Keep a validator's consensus keys in a separate process or an HSM",
		newSignerInitCommand(), newSignerRunCommand(), newSignerAcceptLossCommand())
}

func newSignerInitCommand() *cobra.Command {
	var directory, validatorDirectory, address, listenAddress string
	command := &cobra.Command{
		Use:   "init",
		Short: "Move a stopped validator's consensus keys into a new signer's home",
		Args:  cobra.NoArgs,
		Long: `Move a stopped validator's consensus keys and signing records into a new signer's home, generate
the TLS keys of both ends, and add [remote_signer] to the validator's config.toml.`,
		Example: "  wickerline signer init --home signer --validator-home validator --address 10.0.0.5:7403",
		RunE: func(command *cobra.Command, _ []string) error {
			host, port, err := net.SplitHostPort(address)
			if err != nil || host == "" {
				return fmt.Errorf("--address %q must be HOST:PORT", address)
			}
			defaultListenAddress := ":" + port
			if net.ParseIP(host) != nil {
				defaultListenAddress = address
			}
			listenAddress = cmp.Or(listenAddress, defaultListenAddress)
			keys, err := operator.MoveKeysToSigner(validatorDirectory, directory, address, listenAddress)
			if err != nil {
				return err
			}
			return display.WriteFields(command.OutOrStdout(), "consensus keys", keys, "signer's home", directory,
				"next", "move that directory to the signer's machine, start the signer, then start the validator")
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", signerHomeUsage+" to create")
	flags.StringVar(
		&validatorDirectory,
		"validator-home",
		"",
		"the validator's home `DIRECTORY`, with its genesis file",
	)
	flags.StringVar(&address, "address", "", "`HOST:PORT` at which the validator reaches the signer")
	flags.StringVar(
		&listenAddress,
		"listen",
		"",
		"the signer's listen `ADDRESS` (default: --address, or its port for a name)",
	)
	return commandline.RequireFlags(command, "home", "validator-home", "address")
}

func newSignerRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run a remote signer", Args: cobra.NoArgs}
	directory := command.Flags().String("home", ".", signerHomeUsage)
	command.RunE = func(command *cobra.Command, _ []string) error {
		prepareService(command)
		return remotesigner.Run(command.Context(), *directory, newServiceLog(command, slog.LevelInfo))
	}
	return command
}

func newSignerAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-loss", Args: cobra.NoArgs,
		Short: "Let a stopped signer with a lost signing log sign in a stalled chain",
		Long: "Let a stopped signer with a lost signing log sign in a stalled chain.\n" +
			"The warnings of \"wickerline accept-signing-loss\" apply. Any other loss repairs itself.\n" +
			"To correct a height that is too high, repeat the command.",
	}
	directory := command.Flags().String("home", "", signerHomeUsage)
	stallHeight := command.Flags().Uint64("stall-height", 0, "the highest `HEIGHT` that any validator has committed")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := operator.AcceptSignerLoss(*directory, *stallHeight); err != nil {
			return err
		}
		_, err := fmt.Fprintf(
			command.OutOrStdout(),
			"The signer will sign above height %d. Start it now.\n",
			*stallHeight,
		)
		return err
	}
	return commandline.RequireFlags(command, "home", "stall-height")
}
