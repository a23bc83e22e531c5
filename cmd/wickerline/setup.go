package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/governance"
	"github.com/wickerline/wickerline/internal/home"
	"github.com/wickerline/wickerline/internal/operator"
)

func init() { commandConstructors = append(commandConstructors, newInitCommand, newGenesisCommand) }

const paymentKeyUsage = "payment key `FILE`, generated if it does not exist; repeat it for several keys"

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newInitCommand() *cobra.Command {
	return newCommandGroup("init", "Generate a firm's or an issuer's keys and its signed public descriptor", newInitFirmCommand(), newInitIssuerCommand())
}

func newInitFirmCommand() *cobra.Command {
	var directory, peerListenAddress string
	var validator chain.Validator
	var paymentKeyPaths []string
	config := home.GetDefaultConfig("")
	command := &cobra.Command{
		Use: "firm NAME", Short: "Create a validator's home, with a new consensus key and the firm's descriptor", Args: requireArguments(1),
		Long:    "Create a validator's home, with a new consensus key and the firm's descriptor.\nIn an existing home it keeps the keys and config.toml, and replaces only the descriptor.",
		Example: "  wickerline init firm acme --home /var/lib/wickerline --site eu-west --peer-address validator.acme.example:7400 --payment-key payment.key",
		RunE: func(command *cobra.Command, arguments []string) error {
			_, port, err := net.SplitHostPort(validator.PeerAddress)
			if err != nil {
				return fmt.Errorf("--peer-address %q must be HOST:PORT", validator.PeerAddress)
			}
			validator.Name, config.Name, config.Peer.ListenAddress = arguments[0], arguments[0], cmp.Or(peerListenAddress, ":"+port)
			descriptor, err := operator.InitializeFirm(directory, config, validator, paymentKeyPaths)
			if err != nil {
				return err
			}
			return writeFields(command.OutOrStdout(), "consensus key", descriptor.Firm.ConsensusKey, "payment keys", descriptor.Firm.PaymentKeys,
				"descriptor", filepath.Join(directory, operator.DescriptorFileName), "next", "publish the descriptor, and move the payment keys off the validator's machine")
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the validator's home `DIRECTORY`")
	flags.StringVar(&validator.Site, "site", "", "`NAME` shared by the validators within a few milliseconds of this one")
	flags.Uint64Var(&validator.Stake, "stake", 1, "the stake that the members have agreed on")
	flags.StringVar(&validator.PeerAddress, "peer-address", "", "`HOST:PORT` at which other validators reach this one")
	flags.StringArrayVar(&paymentKeyPaths, "payment-key", nil, paymentKeyUsage)
	flags.StringVar(&peerListenAddress, "peer-listen", "", "listen `ADDRESS` for peers (default: all interfaces, at the port of --peer-address)")
	flags.StringVar(&config.API.ListenAddress, "api-listen", config.API.ListenAddress, "listen `ADDRESS` of the API, which requires mutual TLS")
	flags.StringVar(&config.Admin.ListenAddress, "admin-listen", config.Admin.ListenAddress, "loopback `ADDRESS` for metrics and the status page")
	return requireFlags(command, "home", "site", "peer-address", "payment-key")
}

func newInitIssuerCommand() *cobra.Command {
	var outputPath string
	var currencies, paymentKeyPaths []string
	command := &cobra.Command{
		Use: "issuer NAME", Short: "Create an issuer's descriptor", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			descriptor, err := operator.InitializeIssuer(outputPath, arguments[0], currencies, paymentKeyPaths)
			if err != nil {
				return err
			}
			return writeFields(command.OutOrStdout(), "payment keys", descriptor.Issuer.PaymentKeys, "descriptor", outputPath)
		},
	}
	command.Flags().StringSliceVar(&currencies, "currency", nil, "currency `CODE` that the issuer creates and redeems; repeat it for several")
	command.Flags().StringArrayVar(&paymentKeyPaths, "payment-key", nil, paymentKeyUsage)
	command.Flags().StringVar(&outputPath, "output", operator.DescriptorFileName, "descriptor `FILE` to create")
	return requireFlags(command, "currency", "payment-key")
}

func newGenesisCommand() *cobra.Command {
	return newCommandGroup("genesis", "Assemble and check a genesis file", newGenesisCreateCommand(), newGenesisCheckCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	genesis := &chain.Genesis{Version: chain.FormatVersion, Parameters: chain.GetDefaultParameters()}
	var outputPath, date string
	var currencies []string
	var minBlockInterval, idRetention time.Duration
	command := &cobra.Command{
		Use: "create DESCRIPTOR_FILE...", Short: "Verify descriptors and assemble them into a genesis file", Args: cobra.MinimumNArgs(1),
		Long:    "Verify descriptors and assemble them into a genesis file.\nThe same flags and descriptors, in any order of files, give the same chain ID.",
		Example: "  wickerline genesis create --name settlement --currency EUR:2 descriptors/*.json",
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if genesis.Time, err = time.Parse(time.DateOnly, date); err != nil || genesis.Time.After(time.Now()) {
				return fmt.Errorf("--date %q must be YYYY-MM-DD and not in the future in UTC", date)
			}
			genesis.Parameters.MinBlockIntervalMs, genesis.Parameters.IDRetentionMs = minBlockInterval.Milliseconds(), idRetention.Milliseconds()
			if err := operator.CompleteGenesis(genesis, currencies, paths); err != nil {
				return err
			}
			if err := home.WriteGenesis(outputPath, genesis); err != nil {
				return err
			}
			return writeGovernance(command.OutOrStdout(), genesis.ComputeChainID(), governance.NewState(genesis))
		},
	}
	flags := command.Flags()
	flags.StringVar(&genesis.Name, "name", "", "the chain's `NAME`")
	flags.StringVar(&date, "date", time.Now().UTC().Format(time.DateOnly), "the chain's creation `DATE`")
	flags.StringSliceVar(&currencies, "currency", nil, "currency as `CODE:DECIMALS`; repeat it for several")
	flags.StringSliceVar(&genesis.Sites, "site-order", nil, "all `SITES`, as a short round trip; proposals pass from site to site in this order")
	flags.IntVar(&genesis.PipelineDepth, "pipeline-depth", chain.DefaultPipelineDepth, "heights in flight; governance cannot change it")
	flags.IntVar(&genesis.Parameters.MaxBlockBytes, "max-block-bytes", genesis.Parameters.MaxBlockBytes, "size limit of a block")
	flags.DurationVar(&minBlockInterval, "min-block-interval", 0, "least interval between blocks, up to 2s")
	flags.DurationVar(&idRetention, "id-retention", time.Duration(genesis.Parameters.IDRetentionMs)*time.Millisecond, "how long operation IDs are remembered")
	flags.StringVar(&outputPath, "output", home.GenesisFileName, "genesis `FILE` to create")
	return requireFlags(command, "name", "currency")
}

func newGenesisCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check GENESIS_FILE [DESCRIPTOR_FILE...]", Short: "Show a genesis file's chain ID and members, and compare it with descriptors", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			genesis, err := home.ReadGenesis(paths[0])
			if err != nil {
				return err
			}
			return checkGenesis(command.OutOrStdout(), genesis, paths[1:])
		},
	}
}

func checkGenesis(w io.Writer, genesis *chain.Genesis, descriptorPaths []string) error {
	if err := writeGovernance(w, genesis.ComputeChainID(), governance.NewState(genesis)); err != nil {
		return err
	}
	fmt.Fprintf(w, "\n%d accounts have an opening balance\n", len(genesis.Accounts))
	for _, path := range descriptorPaths {
		name, err := operator.CheckDescriptor(genesis, path)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "%s matches %s\n", name, path)
	}
	return nil
}
