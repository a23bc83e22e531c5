package admin

import (
	"crypto"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func newKeysCommand() *cobra.Command {
	generate := newKeyFileCommand("generate FILE",
		"Create a payment, encryption or consensus key in a new file that only you can read, and print its public key",
		func(path string) (crypto.Signer, error) {
			if pkcs11.IsURI(path) {
				return nil, errors.New("generate a PKCS#11 key with the token's own tool")
			}
			if err := disk.MakeDirectoryDurably(filepath.Dir(path)); err != nil {
				return nil, err
			}
			key := chain.GeneratePrivateKey()
			return credential.ConvertKey(key), home.WriteKey(path, key)
		})
	show := newKeyFileCommand("show FILE", "Print the public key of a key file or a PKCS#11 URI", externalkey.Open)
	return commandline.NewCommandGroup("keys", "Create and inspect keys and TLS credentials", generate, show,
		newKeyListCommand(),
		newTLSCommand(), newCertificateCommand(), newPinCommand())
}

func newKeyFileCommand(use, summary string, getKey func(path string) (crypto.Signer, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: commandline.RequireArguments(1)}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := getKey(arguments[0])
		if err != nil {
			return err
		}
		if *isJSON {
			return display.WriteJSON(command.OutOrStdout(), map[string]any{"public_key": externalkey.GetPublicKey(key)})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), externalkey.GetPublicKey(key))
		return err
	}
	return command
}

func newCertificateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "certificate SIGNER KEY_FILE",
		Short:   "Print the TLS client certificate of a payment key, for curl and gRPC tools",
		Example: "  wickerline keys certificate firm-000 payment.key > client.crt",
		Args:    commandline.RequireArguments(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := externalkey.Open(arguments[1])
			if err = errors.Join(chain.ValidateName("signer", arguments[0]), err); err != nil {
				return err
			}
			certificate, err := credential.BuildSignerCertificate(arguments[0], key)
			if err != nil {
				return err
			}
			return pem.Encode(command.OutOrStdout(), &pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
		},
	}
}

func newPinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pin CONSENSUS_PUBLIC_KEY",
		Short: "Print the value of curl's --pinnedpubkey for a validator's consensus key",
		Args:  commandline.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var key chain.PublicKey
			if err := key.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			pin, err := credential.ComputePin(key)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), pin)
			}
			return err
		},
	}
}
