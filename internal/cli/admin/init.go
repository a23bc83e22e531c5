package admin

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
)

// memberKeyOptions holds the flags that name the keys of a member.
type memberKeyOptions struct {
	paymentKeyPaths   []string
	encryptionKeyPath string
}

func (o *memberKeyOptions) addFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&o.paymentKeyPaths, "payment-key", nil,
		"payment key `FILE`, generated if it does not exist, or PKCS#11 URI; repeat it for several keys")
	command.Flags().StringVar(&o.encryptionKeyPath, "encryption-key", "",
		"`FILE` of the key that reads private details, generated if it does not exist (default: beside the first "+
			"payment key or the descriptor, ending in -encryption.key)")
}

func (o *memberKeyOptions) buildPaths(directory, name string) operator.MemberKeyPaths {
	return operator.NewMemberKeyPaths(o.paymentKeyPaths, o.encryptionKeyPath, directory, name)
}

func newInitCommand() *cobra.Command {
	return commandline.NewCommandGroup("init", "Generate the keys of a firm, a participant, an issuer or an observer",
		newInitFirmCommand(), newInitParticipantCommand(), newInitIssuerCommand(), newInitObserverCommand())
}

func newInitFirmCommand() *cobra.Command {
	var directory, peerListenAddress string
	var validator chain.Validator
	var keyOptions memberKeyOptions
	config := home.GetDefaultConfig("")
	command := &cobra.Command{
		Use: "firm NAME", Short: "Create a validator's home, with a new consensus key and the firm's descriptor",
		Args: commandline.RequireArguments(1),
		Long: "Create a validator's home, with a new consensus key and the firm's descriptor.\nIn an existing " +
			"home it keeps the keys and config.toml, and replaces only the descriptor;\nthe payment and " +
			"encryption keys must then exist.",
		Example: "  wickerline init firm acme --home /var/lib/wickerline --site eu-west --peer-address " +
			"validator.acme.example:7400 --payment-key payment.key",
		RunE: func(command *cobra.Command, arguments []string) error {
			_, port, err := net.SplitHostPort(validator.PeerAddress)
			if err = cmp.Or(strict.ValidatePort("--peer-address", validator.PeerAddress), err); err != nil {
				return err
			}
			validator.Name = arguments[0]
			config.Name = arguments[0]
			config.Peer.ListenAddress = cmp.Or(peerListenAddress, ":"+port)
			keyPaths := keyOptions.buildPaths(directory, validator.Name)
			descriptor, err := operator.InitializeFirm(directory, config, validator, keyPaths)
			if err != nil {
				return err
			}
			stored, err := home.ReadConfig(directory)
			if err != nil {
				return err
			}
			return display.WriteFields(command.OutOrStdout(), "consensus key", descriptor.Firm.ConsensusKey,
				"payment keys",
				descriptor.Firm.PaymentKeys, "encryption key", keyPaths.EncryptionKey,
				"descriptor", filepath.Join(directory,
					operator.DescriptorFileName), "note", describeKeptAddresses(stored, config),
				"next", "publish the descriptor, and move the payment and encryption keys off the validator's machine")
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "home", "", "the validator's home `DIRECTORY`")
	flags.StringVar(&validator.Site, "site", "",
		"`NAME` shared by the validators within a few milliseconds of this one")
	flags.Uint64Var(&validator.Stake, "stake", 1, "the stake that the members have agreed on")
	flags.StringVar(&validator.PeerAddress, "peer-address", "", "`HOST:PORT` at which other validators reach this one")
	keyOptions.addFlags(command)
	flags.StringVar(&peerListenAddress, "peer-listen", "",
		"listen `ADDRESS` for peers (default: all interfaces, at the port of --peer-address)")
	flags.StringVar(&config.API.ListenAddress, "api-listen", config.API.ListenAddress,
		"listen `ADDRESS` of the API, which requires mutual TLS")
	flags.StringVar(&config.Admin.ListenAddress, "admin-listen", config.Admin.ListenAddress,
		"`ADDRESS` for metrics, health checks and the status page")
	return commandline.RequireFlags(command, "home", "site", "peer-address", "payment-key")
}

// describeKeptAddresses names the listen addresses in an existing config.toml that differ from the flags.
func describeKeptAddresses(stored, requested home.Config) string {
	var differences []string
	compareAddresses := func(section, storedAddress, requestedAddress string) {
		if storedAddress != requestedAddress {
			differences = append(differences, fmt.Sprintf("%s keeps %s.listen_address %q, not %q", home.ConfigFileName,
				section, storedAddress, requestedAddress))
		}
	}
	compareAddresses("peer", stored.Peer.ListenAddress, requested.Peer.ListenAddress)
	compareAddresses("api", stored.API.ListenAddress, requested.API.ListenAddress)
	compareAddresses("admin", stored.Admin.ListenAddress, requested.Admin.ListenAddress)
	return strings.Join(differences, "; ")
}

// newInitMemberCommand completes command, which writes the descriptor of a member without a validator.
func newInitMemberCommand(command *cobra.Command, descriptor *governance.Descriptor, name *string) *cobra.Command {
	var outputPath string
	var keyOptions memberKeyOptions
	command.Args = commandline.RequireArguments(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		*name = arguments[0]
		keyPaths := keyOptions.buildPaths(filepath.Dir(outputPath), *name)
		if err := operator.InitializeMember(outputPath, descriptor, keyPaths); err != nil {
			return err
		}
		return display.WriteFields(command.OutOrStdout(), "payment keys", descriptor.BuildAction().PaymentKeys,
			"encryption key", keyPaths.EncryptionKey, "descriptor", outputPath)
	}
	keyOptions.addFlags(command)
	command.Flags().StringVar(&outputPath, "output", operator.DescriptorFileName, "descriptor `FILE` to create")
	return commandline.RequireFlags(command, "payment-key")
}

func newInitIssuerCommand() *cobra.Command {
	issuer := new(chain.Issuer)
	command := &cobra.Command{Use: "issuer NAME", Short: "Create an issuer's descriptor"}
	command.Flags().StringSliceVar(&issuer.Currencies, "currency", nil,
		"currency `CODE` that the issuer creates and redeems; repeat it for several")
	return commandline.RequireFlags(newInitMemberCommand(command, &governance.Descriptor{Issuer: issuer}, &issuer.Name),
		"currency")
}

func newInitParticipantCommand() *cobra.Command {
	participant := new(chain.Participant)
	command := &cobra.Command{
		Use: "participant NAME", Short: "Create the descriptor of a member that pays without a validator",
		Example: "  wickerline init participant corner-bank --sponsor acme --payment-key payment.key",
	}
	command.Flags().StringVar(&participant.Sponsor, "sponsor", "", "the `FIRM` whose validator keeps its history")
	descriptor := &governance.Descriptor{Participant: participant}
	return commandline.RequireFlags(newInitMemberCommand(command, descriptor, &participant.Name), "sponsor")
}
