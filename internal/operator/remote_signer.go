package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// MoveKeysToSigner creates a signer's home in signerDirectory, moves the consensus keys of the stopped validator there
// with their signing records, and makes the validator connect to address. It returns the moved keys. A repeat
// completes an interrupted move.
func MoveKeysToSigner(validatorDirectory, signerDirectory, address, listenAddress string) ([]chain.PublicKey, error) {
	validatorHome, err := home.LoadWithoutAccounts(validatorDirectory)
	if err != nil {
		return nil, err
	}
	keyPaths, err := home.ListConsensusKeyPaths(validatorDirectory)
	switch entries, _ := os.ReadDir(signerDirectory); {
	case err != nil:
		return nil, err
	case validatorHome.Config.RemoteSigner != nil && len(keyPaths) > 0:
		return finishKeyMove(validatorHome, signerDirectory, keyPaths)
	case validatorHome.Config.RemoteSigner != nil:
		return nil, fmt.Errorf("%s already has a remote signer", validatorDirectory)
	case len(entries) > 0 && !isMoveIncomplete(validatorHome, signerDirectory):
		return nil, fmt.Errorf("directory %s must be absent or empty", signerDirectory)
	}
	move := keyMove{
		validator: validatorHome, signerDirectory: signerDirectory,
		signerKey: chain.GeneratePrivateKey(), clientKey: chain.GeneratePrivateKey(),
	}
	move.config = remotesigner.Config{
		Version: home.ConfigVersion, ChainID: validatorHome.GetIncarnationID(), ListenAddress: listenAddress,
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
	if err := validatorHome.UseSigningLog(buildSignerOptions(validatorHome), func(log *signinglog.Signer) error {
		if err := move.createSignerHome(log); err != nil {
			return err
		}
		return move.switchValidator()
	}); err != nil {
		return nil, err
	}
	return finishKeyMove(validatorHome, signerDirectory, keyPaths)
}

// moveMarkerName is in a signer's home until its validator is configured to use it.
const moveMarkerName = "init-incomplete"

// isMoveIncomplete reports whether signerDirectory holds only the work of an interrupted move from validator, so that
// its deletion loses no key.
func isMoveIncomplete(validator *home.Home, signerDirectory string) bool {
	_, markerErr := os.Stat(filepath.Join(signerDirectory, moveMarkerName))
	keyPaths, err := home.ListConsensusKeyPaths(signerDirectory)
	return markerErr == nil && err == nil && !slices.ContainsFunc(keyPaths, func(path string) bool {
		_, err := readSharedKey(validator.Directory, signerDirectory, path)
		return err != nil
	})
}

// readSharedKey returns the key that both homes have at path.
func readSharedKey(validatorDirectory, signerDirectory, path string) (chain.PublicKey, error) {
	original, originalErr := home.ReadKey(filepath.Join(validatorDirectory, path))
	moved, movedErr := home.ReadKey(filepath.Join(signerDirectory, path))
	if err := errors.Join(originalErr, movedErr); err != nil {
		return chain.PublicKey{}, err
	} else if original.GetPublicKey() != moved.GetPublicKey() {
		return chain.PublicKey{}, fmt.Errorf("%s has another key at %s", signerDirectory, path)
	}
	return original.GetPublicKey(), nil
}

// finishKeyMove deletes the keys at keyPaths from a validator that is configured to use the signer, and returns them.
func finishKeyMove(validator *home.Home, signerDirectory string, keyPaths []string) ([]chain.PublicKey, error) {
	var keys []chain.PublicKey
	for _, path := range keyPaths {
		key, err := readSharedKey(validator.Directory, signerDirectory, path)
		if err != nil {
			return nil, fmt.Errorf("%s already has a remote signer, but also still %s; move that key to the signer: %w",
				validator.Directory, path, err)
		}
		keys = append(keys, key)
	}
	markerPath := filepath.Join(signerDirectory, moveMarkerName)
	if err := errors.Join(os.RemoveAll(markerPath), disk.SyncParentDirectory(markerPath)); err != nil {
		return nil, err
	}
	for _, path := range keyPaths {
		if err := os.Remove(filepath.Join(validator.Directory, path)); err != nil {
			return nil, err
		}
	}
	return keys, disk.SyncParentDirectory(filepath.Join(validator.Directory, home.ConsensusKeyPath))
}

type keyMove struct {
	validator            *home.Home
	signerDirectory      string
	config               remotesigner.Config
	signerKey, clientKey *chain.PrivateKey
}

// resetSignerHome marks the signer's home as incomplete, and deletes what an interrupted move has left there.
func (m *keyMove) resetSignerHome() error {
	markerPath := filepath.Join(m.signerDirectory, moveMarkerName)
	if err := disk.MakeDirectoryDurably(m.signerDirectory); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(markerPath, nil, 0o600), disk.SyncParentDirectory(markerPath)); err != nil {
		return err
	}
	for _, path := range slices.Concat(m.config.ConsensusKeys, []string{
		remotesigner.ConfigFileName, remotesigner.TLSKeyPath, remotesigner.DataDirectoryName, home.WatermarkFileName,
	}) {
		if err := os.RemoveAll(filepath.Join(m.signerDirectory, path)); err != nil {
			return err
		}
	}
	return nil
}

func (m *keyMove) createSignerHome(source *signinglog.Signer) error {
	if err := m.resetSignerHome(); err != nil {
		return err
	}
	if err := home.CreateSigningLog(filepath.Join(m.signerDirectory, remotesigner.DataDirectoryName)); err != nil {
		return err
	}
	err := remotesigner.UseLog(m.signerDirectory, m.config.ChainID, signinglog.Options{}, func(log *signinglog.Signer) error {
		summary, err := log.ImportRecords(source.ExportRecords())
		if log.Prune(summary.Floor); summary.IsLost {
			log.MarkLost(summary.LossReason)
		} else if summary.IsWaived {
			log.AcceptLoss(0)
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
	return home.WriteConfig(m.validator.Directory, m.validator.Config)
}

// AcceptSignerLoss is AcceptSigningLoss for the stopped remote signer of the home at directory. A repeat
// replaces a stallHeight that the validator has not reached.
func AcceptSignerLoss(directory string, stallHeight uint64) error {
	config, err := remotesigner.ReadConfig(directory)
	if err != nil {
		return err
	}
	return remotesigner.UseLog(directory, config.ChainID, signinglog.Options{}, func(log *signinglog.Signer) error {
		if !log.AcceptLossAbove(stallHeight) {
			return errors.New("the signing log is intact; this signer needs no recovery")
		}
		return nil
	})
}
