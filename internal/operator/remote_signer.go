package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/server/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signer"
)

// MoveKeysToSigner creates a signer's home in signerDirectory, moves the consensus keys of the stopped validator there
// with their signing records, and makes the validator connect to address. It returns the moved keys.
func MoveKeysToSigner(validatorDirectory, signerDirectory, address, listenAddress string) ([]chain.PublicKey, error) {
	validatorHome, err := home.LoadWithoutAccounts(validatorDirectory)
	if err != nil {
		return nil, err
	}
	keyPaths, err := home.ListConsensusKeyPaths(validatorDirectory)
	switch entries, _ := os.ReadDir(signerDirectory); {
	case err != nil:
		return nil, err
	case validatorHome.Config.RemoteSigner != nil:
		return nil, fmt.Errorf("%s already has a remote signer", validatorDirectory)
	case len(entries) > 0:
		return nil, fmt.Errorf("directory %s must be absent or empty", signerDirectory)
	}
	move := keyMove{
		validator: validatorHome, signerDirectory: signerDirectory,
		signerKey: chain.GeneratePrivateKey(), clientKey: chain.GeneratePrivateKey(),
	}
	move.config = remotesigner.Config{
		Version: home.ConfigVersion, ChainID: validatorHome.ChainID, ListenAddress: listenAddress,
		ValidatorKeys: []chain.PublicKey{move.clientKey.GetPublicKey()}, ConsensusKeys: keyPaths,
	}
	validatorHome.Config.RemoteSigner = &home.RemoteSignerConfig{
		Address: address,
		TLSKey:  move.signerKey.GetPublicKey(),
	}
	if err := errors.Join(validatorHome.Config.Validate(), move.config.Validate()); err != nil {
		return nil, err
	}
	// The open log keeps the validator from starting. Its keys are deleted last, so a crash loses none.
	if err := validatorHome.UseSigningLog(buildSignerOptions(validatorHome), func(log *signer.Signer) error {
		if err := move.createSignerHome(log); err != nil {
			return err
		}
		return move.switchValidator()
	}); err != nil {
		return nil, err
	}
	var publicKeys []chain.PublicKey
	for _, key := range validatorHome.ConsensusKeys {
		publicKeys = append(publicKeys, key.GetPublicKey())
	}
	return publicKeys, nil
}

type keyMove struct {
	validator            *home.Home
	signerDirectory      string
	config               remotesigner.Config
	signerKey, clientKey *chain.PrivateKey
}

func (m *keyMove) createSignerHome(source *signer.Signer) error {
	if err := home.CreateSigningLog(filepath.Join(m.signerDirectory, remotesigner.DataDirectoryName)); err != nil {
		return err
	}
	err := remotesigner.UseLog(m.signerDirectory, m.config.ChainID, signer.Options{}, func(log *signer.Signer) error {
		summary, err := log.ImportRecords(source.ExportRecords())
		if log.Prune(summary.Floor); summary.IsLost {
			log.MarkLost(summary.LossReason)
		}
		return err
	})
	err = errors.Join(err, disk.MakeDirectoryDurably(filepath.Join(m.signerDirectory, home.KeyDirectoryName)))
	if err != nil {
		return err
	}
	for index, path := range m.config.ConsensusKeys {
		if err := home.WriteKey(filepath.Join(m.signerDirectory, path), m.validator.ConsensusKeys[index]); err != nil {
			return err
		}
	}
	data, err := toml.Marshal(m.config)
	if err = errors.Join(
		err,
		home.WriteKey(filepath.Join(m.signerDirectory, remotesigner.TLSKeyPath), m.signerKey),
	); err != nil {
		return err
	}
	return disk.ReplaceSystemFile(filepath.Join(m.signerDirectory, remotesigner.ConfigFileName), data, 0o644)
}

func (m *keyMove) switchValidator() error {
	clientKeyPath := filepath.Join(m.validator.Directory, home.SignerClientKeyPath)
	if err := os.Remove(clientKeyPath); err != nil && !errors.Is(err, os.ErrNotExist) { // Of an earlier signer.
		return err
	}
	if err := home.WriteKey(clientKeyPath, m.clientKey); err != nil {
		return err
	}
	if err := home.WriteConfig(m.validator.Directory, m.validator.Config); err != nil {
		return err
	}
	for _, path := range m.config.ConsensusKeys {
		if err := os.Remove(filepath.Join(m.validator.Directory, path)); err != nil {
			return err
		}
	}
	return disk.SyncParentDirectory(clientKeyPath)
}

// AcceptSignerLoss is AcceptSigningLoss for the stopped remote signer of the home at directory.
func AcceptSignerLoss(directory string, stallHeight uint64) error {
	config, err := remotesigner.ReadConfig(directory)
	if err != nil {
		return err
	}
	return remotesigner.UseLog(directory, config.ChainID, signer.Options{}, func(log *signer.Signer) error {
		if !log.IsLost() {
			return errors.New("the signing log is intact; this signer needs no recovery")
		}
		log.AcceptLoss(stallHeight)
		return nil
	})
}
