package admin

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func newTLSCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "tls DIRECTORY", Short: "Write the TLS files with which any gRPC or HTTP library connects as your firm",
		Long: `Write the TLS files with which any gRPC or HTTP library connects as your firm:

  ca.pem      the CA certificates of the profile's endpoints, checked against their consensus keys
  client.key  a new P-256 key, which can read and submit signed batches, but cannot sign
  client.pem  its certificate chain, signed by the payment key

Run it again before the certificate expires, and after a change of the payment key or of an endpoint's consensus key.`,
		Example: "  wickerline keys tls ./tls\n" +
			"  grpcurl -cacert tls/ca.pem -cert tls/client.pem -key tls/client.key HOST:7401 list",
		Args: commandline.RequireArguments(1),
	}
	validity := command.Flags().Duration("valid-for", 365*24*time.Hour, "lifetime of the client certificate")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		if session.Key == nil || session.Profile.Signer == "" {
			return errors.New("no payment key: pass --signer and --key, or set signer and key_file in the profile")
		}
		if *validity <= 0 {
			return fmt.Errorf("--valid-for %s must be positive", *validity)
		}
		ctx, cancel := context.WithTimeout(command.Context(), options.Timeout)
		defer cancel()
		authorities, err := fetchAuthorities(ctx, session)
		if err != nil {
			return err
		}
		expiry := time.Now().Add(*validity)
		if err := writeTLSFiles(arguments[0], session, authorities, expiry); err != nil {
			return err
		}
		if options.IsJSON {
			return display.WriteJSON(
				command.OutOrStdout(),
				map[string]any{"directory": arguments[0], "expires_at": expiry.UTC()},
			)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote ca.pem, client.pem and client.key in %s, valid until %s.\n",
			arguments[0], expiry.UTC().Format(time.RFC3339))
		return err
	})
}

func fetchAuthorities(ctx context.Context, session *connection.Session) (authorities [][]byte, err error) {
	// A current commit brings the verifier's validator set up to date.
	if _, err := session.GetCommit(ctx, 0); err != nil {
		return nil, err
	}
	own, err := credential.BuildSignerCertificate(session.Profile.Signer, session.Key)
	if err != nil {
		return nil, err
	}
	for _, endpoint := range session.Profile.Endpoints {
		authority, key, err := credential.FetchAuthority(ctx, strings.TrimPrefix(endpoint, "https://"), own)
		if err != nil {
			return nil, fmt.Errorf("%w; pass --endpoint for each validator that runs and requires TLS", err)
		}
		hasKey := func(validator chain.Validator) bool { return validator.ConsensusKey == key }
		if !slices.ContainsFunc(session.Verifier.GetLatestEpoch().Validators, hasKey) &&
			!slices.Contains(session.Profile.ObserverKeys, key) {
			return nil, fmt.Errorf("%s holds the key %s, which is not a current consensus key", endpoint, key)
		}
		authorities = append(authorities, authority)
	}
	return authorities, nil
}

func writeTLSFiles(directory string, session *connection.Session, authorities [][]byte, expiry time.Time) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificates, err := credential.IssueDelegation(
		session.Profile.Signer,
		session.Key,
		key.Public(),
		expiry,
	)
	if err = errors.Join(keyErr, err, os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	keyPath := filepath.Join(directory, "client.key")
	if _, err := client.ReadKey(keyPath); err == nil {
		return fmt.Errorf("%s holds a payment or consensus key; choose another directory", keyPath)
	}
	return errors.Join(
		disk.ReplaceSystemFile(keyPath, encodePEM("PRIVATE KEY", encodedKey), 0o600),
		disk.ReplaceSystemFile(
			filepath.Join(directory, "client.pem"),
			encodePEM("CERTIFICATE", certificates...),
			0o644,
		),
		disk.ReplaceSystemFile(filepath.Join(directory, "ca.pem"), encodePEM("CERTIFICATE", authorities...), 0o644),
	)
}

func encodePEM(blockType string, contents ...[]byte) (text []byte) {
	for _, content := range contents {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})...)
	}
	return text
}
