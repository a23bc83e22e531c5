package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// SignerClientKeyPath is the TLS key with which a validator connects to its remote signer.
const SignerClientKeyPath = KeyDirectoryName + "/signer-client.key"

// RemoteSignerConfig names the process that holds the consensus keys. It is off by default, so that a first run needs
// no second process. Turn it on for an HSM, a standby, or machine snapshots with memory. See journal/decisions/clients/remote-signer.md.
type RemoteSignerConfig struct {
	Address string          `toml:"address"`
	TLSKey  chain.PublicKey `toml:"tls_key" comment:"The public key that the signer must present."`
}

func (c *RemoteSignerConfig) validateValues() error {
	switch {
	case c == nil:
		return nil
	case c.TLSKey == chain.PublicKey{}:
		return newValueError("remote_signer.tls_key", "must not be empty")
	}
	return ValidateAddress("remote_signer.address", c.Address)
}

// ListConsensusKeyPaths returns the current and staged consensus key files, relative to the home at directory.
func ListConsensusKeyPaths(directory string) ([]string, error) {
	return fs.Glob(os.DirFS(directory), consensusKeyPattern)
}

// UseSigningLog opens the signing log with its watermark for the duration of use. It fails while the home's process
// runs.
func (h *Home) UseSigningLog(options signinglog.Options, use func(*signinglog.Signer) error) error {
	return h.useSigningFiles(options, func(directory disk.FS, options signinglog.Options) error {
		log, err := signinglog.Open(directory, h.GetIncarnationID(), options)
		if err != nil {
			return fmt.Errorf("open signing log: %w", err)
		}
		return errors.Join(use(log), log.Close())
	})
}

// StartSigningLog is signinglog.StartIncarnation with the home's watermark. It fails while the home's process runs.
func (h *Home) StartSigningLog(next chain.Incarnation, replacedID chain.Hash, options signinglog.Options) error {
	return h.useSigningFiles(options, func(directory disk.FS, options signinglog.Options) error {
		return signinglog.StartIncarnation(directory, next, replacedID, options)
	})
}

// useSigningFiles locks the data directory, and adds the watermark to options, for the duration of use.
func (h *Home) useSigningFiles(options signinglog.Options, use func(disk.FS, signinglog.Options) error) (err error) {
	directory, err := disk.OpenDirectory(h.DataDirectory)
	if err != nil {
		return fmt.Errorf("open %s, whose process must be stopped: %w", h.DataDirectory, err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if options.Watermark, err = h.OpenWatermark(); err != nil {
		return err
	} else if options.Watermark != nil {
		defer func() { err = errors.Join(err, options.Watermark.Close()) }()
	}
	return use(directory, options)
}
