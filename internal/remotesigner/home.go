package remotesigner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// Paths inside a signer's home directory, which also has home.WatermarkFileName.
const (
	ConfigFileName    = "signer.toml"
	TLSKeyPath        = home.KeyDirectoryName + "/tls.key"
	DataDirectoryName = "data"
)

// Config is the content of signer.toml.
type Config struct {
	Version       int               `toml:"version"`
	ChainID       chain.Hash        `toml:"chain_id" comment:"After a fork, the ID of the incarnation."`
	ListenAddress string            `toml:"listen_address" comment:"The validator connects here, with mutual TLS."`
	ValidatorKeys []chain.PublicKey `toml:"validator_tls_keys" comment:"The public keys that may connect."`
	ConsensusKeys []string          `toml:"consensus_keys" comment:"Key files or PKCS#11 URIs: current and staged."`
}

// Validate checks every value.
func (c *Config) Validate() error {
	switch {
	case c.Version != home.ConfigVersion:
		return fmt.Errorf("version is %d or missing; this release supports %d", c.Version, home.ConfigVersion)
	case c.ChainID.IsZero() || len(c.ValidatorKeys) == 0:
		return errors.New("chain_id and validator_tls_keys must not be empty")
	case len(c.ConsensusKeys) == 0 || len(c.ConsensusKeys) > transport.MaxIdentityKeys:
		return fmt.Errorf(
			"consensus_keys has %d keys; expected 1 to %d",
			len(c.ConsensusKeys),
			transport.MaxIdentityKeys,
		)
	}
	return home.ValidateAddress("listen_address", c.ListenAddress)
}

// ReadConfig reads the signer.toml of the home at directory.
func ReadConfig(directory string) (config Config, err error) {
	path := filepath.Join(directory, ConfigFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return config, fmt.Errorf("%s is not a signer's home directory: %w", directory, err)
	}
	if err = strict.DecodeTOML(data, &config); err == nil {
		err = strict.AddTOMLLines(data, config.Validate())
	}
	if err != nil {
		return config, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// UseLog opens the signing log of the home at directory for the duration of use. It fails while a signer runs there.
func UseLog(directory string, chainID chain.Hash, options signinglog.Options, use func(*signinglog.Signer) error) error {
	owner := &home.Home{
		Directory: directory, DataDirectory: filepath.Join(directory, DataDirectoryName), ChainID: chainID,
	}
	if err := disk.MakeDirectoryDurably(owner.DataDirectory); err != nil {
		return err
	}
	return owner.UseSigningLog(options, use)
}

// Run runs the signer of the home at directory until ctx ends.
func Run(ctx context.Context, directory string, logger *slog.Logger) error {
	config, err := ReadConfig(directory)
	if err != nil {
		return err
	}
	serverConfig := ServerConfig{ChainID: config.ChainID, ValidatorKeys: config.ValidatorKeys, Logger: logger}
	if serverConfig.TLSKey, err = home.ReadKey(filepath.Join(directory, TLSKeyPath)); err != nil {
		return err
	}
	for index, reference := range config.ConsensusKeys {
		if !pkcs11.IsURI(reference) {
			reference = home.ResolvePath(directory, reference)
		}
		key, err := externalkey.Open(reference)
		if err != nil {
			return fmt.Errorf("consensus_keys[%d]: %w", index, err)
		}
		serverConfig.ConsensusKeys = append(serverConfig.ConsensusKeys, key)
	}
	return home.RunWithRecovery(ctx, logger, func(ctx context.Context, watchRecovery home.WatchRecoveryFunc) error {
		return UseLog(directory, config.ChainID, signinglog.Options{Logger: logger}, func(log *signinglog.Signer) error {
			listener, err := net.Listen("tcp", config.ListenAddress)
			if err != nil {
				return fmt.Errorf("listen_address: %w", err)
			}
			watchRecovery(home.FilesReadableMessage, log.Recovery.IsRestartUseful)
			serverConfig.Log = log
			return Serve(ctx, listener, serverConfig)
		})
	})
}
