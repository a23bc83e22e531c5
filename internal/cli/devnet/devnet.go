package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

const (
	DefaultDevnetDirectory = "wickerline-devnet"
	devnetStartTimeout     = 2 * time.Minute
)

// networkFlags are the flags that describe a new network.
type networkFlags struct {
	set              *pflag.FlagSet
	options          devnet.Options
	topology         string
	stakes           []uint
	minBlockInterval time.Duration
	protocolVersion  uint32
}

func addNetworkFlags(command *cobra.Command) *networkFlags {
	f := &networkFlags{set: pflag.NewFlagSet("network", pflag.ContinueOnError)}
	f.set.IntVar(&f.options.ValidatorCount, "validators", 4, "number of validators")
	f.set.IntVar(&f.options.ParticipantCount, "participants", 0, "number of further members, without a validator")
	f.set.StringVar(&f.topology, "topology", "none",
		`"none", "reference" or a CSV file of round trips between sites; emulating one needs root`)
	f.set.UintSliceVar(&f.stakes, "stakes", []uint{1}, "stakes, repeated over the validators")
	f.set.IntVar(&f.options.PipelineDepth, "pipeline-depth", chain.DefaultPipelineDepth, "heights in flight")
	f.set.DurationVar(&f.minBlockInterval, "min-block-interval", 0, "least time between blocks, up to 2s")
	f.set.Uint32Var(&f.protocolVersion, "protocol-version", chain.LatestProtocolVersion,
		"protocol `VERSION` of the genesis file, to rehearse an activation")
	f.set.IntVar(&f.options.FirstPort, "first-port", devnet.DefaultFirstPort,
		"lowest port to use; each validator takes three")
	f.set.StringArrayVar(&f.options.ConfigOverrides, "set", nil,
		`line of TOML for every config.toml, such as 'log.level="debug"'; repeatable`)
	f.set.BoolVar(&f.options.HasRemoteSigners, "remote-signers", false, "give each validator a remote signer")
	f.set.IntVar(&f.options.ObserversPerSite, "observers-per-site", 0, "observers in each site")
	command.Flags().AddFlagSet(f.set)
	return f
}

func (f *networkFlags) buildOptions() (options devnet.Options, err error) {
	options = f.options
	for _, stake := range f.stakes {
		options.Stakes = append(options.Stakes, uint64(stake))
	}
	options.Parameters = chain.GetDefaultParameters()
	options.Parameters.MinBlockIntervalMs = f.minBlockInterval.Milliseconds()
	if f.protocolVersion < chain.ProtocolV1 || f.protocolVersion > chain.LatestProtocolVersion {
		return options, fmt.Errorf("--protocol-version %d must be from 1 to %d", f.protocolVersion,
			chain.LatestProtocolVersion)
	}
	options.Parameters.ProtocolVersion = f.protocolVersion
	options.Topology, err = wan.LoadTopology(f.topology)
	return options, err
}

// openNetwork resumes the network in directory, or creates one if there is none.
func (f *networkFlags) openNetwork(directory string) (*devnet.Network, error) {
	binaryPath, err := os.Executable()
	if err != nil {
		return nil, err
	}
	layout, err := devnet.LoadLayout(directory)
	if errors.Is(err, devnet.ErrNoNetwork) {
		options, err := f.buildOptions()
		if err != nil {
			return nil, err
		}
		return devnet.Create(directory, binaryPath, options)
	} else if err != nil {
		return nil, err
	}
	var givenFlags []string
	f.set.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			givenFlags = append(givenFlags, "--"+flag.Name)
		}
	})
	if len(givenFlags) > 0 {
		return nil,
			fmt.Errorf("%s already holds a network of %d validators; resume it without %s, delete it, or choose "+
				"another --directory",
				directory, len(layout.Genesis.Firms), strings.Join(givenFlags, " and "))
	}
	return devnet.Open(directory, binaryPath)
}

func newDevnetCommand() *cobra.Command {
	var directory string
	var isDemo, hasGateways bool
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a network of validators on this machine",
		Long: `Run a network of validator processes on this machine, with keys and funded accounts, until Ctrl-C.
Running it again on the same directory resumes the chain.`,
		Example: `  wickerline devnet --demo
  wickerline devnet --validators 7
  sudo wickerline devnet --validators 12 --topology reference`,
		Args: cobra.NoArgs,
	}
	command.PersistentFlags().StringVar(&directory, "directory", DefaultDevnetDirectory,
		"directory of the network's keys, data and logs")
	command.Flags().BoolVar(&isDemo, "demo", false,
		"settle one transfer, print its verified receipt and exit; without --directory, leave no files")
	command.Flags().BoolVar(&hasGateways, "gateways", false, "also run a gateway for each firm")
	command.MarkFlagsMutuallyExclusive("demo", "gateways")
	flags := addNetworkFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if isDemo && flags.options.ValidatorCount < 2 {
			return fmt.Errorf("--demo transfers between two firms, so it needs at least 2 validators, not %d",
				flags.options.ValidatorCount)
		}
		if isDemo && !command.Flags().Changed("directory") {
			if directory, err = os.MkdirTemp("", "wickerline-demo-"); err != nil {
				return err
			}
			defer os.RemoveAll(directory)
		}
		network, err := flags.openNetwork(directory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, network.StopAll(), network.Close()) }()
		if err := startDevnet(command.Context(), command.OutOrStdout(), network); err != nil ||
			command.Context().Err() != nil {
			return err
		}
		if isDemo {
			return runDemo(command.Context(), command.OutOrStdout(), network)
		}
		if hasGateways {
			if err := startDevnetGateways(command.Context(), command.OutOrStdout(), network); err != nil {
				return err
			}
		}
		return serveDevnet(command, directory, network)
	}
	command.AddCommand(newDevnetApplyCommand(&directory), newDevnetGenerateCommand(&directory))
	return command
}

// startDevnet returns nil if ctx is cancelled, because Ctrl-C is the normal way to stop.
func startDevnet(ctx context.Context, output io.Writer, network *devnet.Network) error {
	fmt.Fprintf(output, "Starting %d validators of chain %s\n", len(network.Genesis.Firms), network.ChainID)
	if isCopy, err := network.AcceptCopy(); err != nil {
		return err
	} else if isCopy {
		fmt.Fprintln(output, "This directory is a copy. Its chain continues separately from the original's.")
	}
	startCtx, cancel := context.WithTimeout(ctx, devnetStartTimeout)
	defer cancel()
	if err := network.StartAll(startCtx); ctx.Err() == nil {
		return err
	}
	return nil
}

// startDevnetGateways returns nil if ctx is cancelled.
func startDevnetGateways(ctx context.Context, output io.Writer, network *devnet.Network) error {
	firmIndexes := make([]int, len(network.Genesis.Firms))
	for index := range firmIndexes {
		firmIndexes[index] = index
	}
	startCtx, cancel := context.WithTimeout(ctx, devnetStartTimeout)
	defer cancel()
	gateways, err := network.StartGateways(startCtx, firmIndexes, devnet.DefaultFirstGatewayPort)
	if err == nil {
		printDevnetGateways(output, network, gateways)
	} else if ctx.Err() == nil {
		return err
	}
	return nil
}

func serveDevnet(command *cobra.Command, directory string, network *devnet.Network) error {
	if control, err := network.ServeControl(); err != nil {
		command.PrintErrln("`wickerline devnet apply` is not available:", err)
	} else {
		defer control.Close()
	}
	printDevnetUsage(command.OutOrStdout(), directory, network)
	for {
		select {
		case <-command.Context().Done():
			fmt.Fprintln(command.OutOrStdout(), "Stopping the validators")
			return nil
		case <-time.After(time.Second):
			for _, crash := range network.TakeCrashes() {
				command.PrintErrln(crash)
			}
		}
	}
}

func newDevnetApplyCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "apply ACTION TARGET [VALUE]",
		Short: "Stop, start or damage a validator, or change links, in a running devnet",
		Long: `Apply one action to the devnet that runs in --directory.

The target of start, stop, kill, pause, resume, wipe, backup, restore and slow (percent of the full
speed) is a firm, an observer, FIRM-signer or FIRM-gateway.

The target of rate (Mbit/s), delay (extra one-way ms), jitter (ms), loss (percent), reorder (percent),
queue (ms), cut and heal is SITE, for all its links, or SITE:SITE. Changes accumulate until heal on the
same target.`,
		Example: `  wickerline devnet apply kill firm-002
  wickerline devnet apply delay asia-east 500
  wickerline devnet apply heal asia-east`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return devnet.SendAction(command.Context(), *directory, arguments[0], arguments[1],
				strings.Join(arguments[2:], ""))
		},
	}
}

func newDevnetGenerateCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "generate",
		Short: "Write a test network's files without starting it",
		Long: `Write the genesis file and one home per validator, without starting anything. With --hosts the
validators are spread over those machines. The directory holds every firm's keys, so it suits tests only.`,
		Example: "  wickerline devnet generate --validators 4 --hosts alpha.example,beta.example",
		Args:    cobra.NoArgs,
	}
	flags := addNetworkFlags(command)
	command.Flags().StringSliceVar(&flags.options.Hosts, "hosts", nil,
		"host names or addresses, repeated over the validators")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options, err := flags.buildOptions()
		if err != nil {
			return err
		}
		layout, err := devnet.Generate(*directory, options)
		if err != nil {
			return err
		}
		printDevnetMembers(command.OutOrStdout(), layout)
		fmt.Fprintf(command.OutOrStdout(), "\nWrote chain %s to %s\n", layout.ChainID, *directory)
		return nil
	}
	return command
}
