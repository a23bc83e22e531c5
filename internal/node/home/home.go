// Package home reads and creates a validator's directory: config.toml, genesis.json, keys/ and data/.
package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// Paths inside a home directory.
const (
	ConfigFileName    = "config.toml"
	WatermarkFileName = "signing.watermark"
	GenesisFileName   = "genesis.json"
	KeyDirectoryName  = "keys"
	ConsensusKeyPath  = KeyDirectoryName + "/consensus.key"
	// consensusKeyPattern also matches the keys that are staged for a rotation.
	consensusKeyPattern = KeyDirectoryName + "/consensus*.key"
)

// Home is everything that a validator reads at start, apart from its data.
type Home struct {
	Directory     string
	DataDirectory string
	Config        Config
	Genesis       *chain.Genesis
	ChainID       chain.Hash
	// ReadAccounts, if set, supplies the accounts that Genesis omits; see LoadWithoutAccounts.
	ReadAccounts func() ([]chain.GenesisAccount, error)
	// ConsensusKeys holds every keys/consensus*.key. The validator set decides which one signs. It is empty
	// with a remote signer.
	ConsensusKeys []*chain.PrivateKey
}

// Load reads and validates the home at directory.
func Load(directory string) (*Home, error) {
	loaded, err := loadWithoutGenesis(directory)
	if err == nil {
		err = loaded.loadGenesis()
	}
	if err != nil {
		return nil, err
	}
	return loaded, nil
}

func loadWithoutGenesis(directory string) (*Home, error) {
	config, err := ReadConfig(directory)
	if err != nil {
		return nil, err
	}
	var keys []*chain.PrivateKey
	if config.RemoteSigner == nil {
		if keys, err = ReadConsensusKeys(directory); err != nil {
			return nil, err
		}
	}
	return &Home{Directory: directory, DataDirectory: ResolvePath(directory, config.DataDirectory), Config: config,
		ConsensusKeys: keys}, nil
}

// GetIncarnationID returns the ID to which the signing log and signer sessions belong. A signer's home has no Genesis,
// and holds that ID in ChainID.
func (h *Home) GetIncarnationID() chain.Hash {
	if h.Genesis == nil {
		return h.ChainID
	}
	return h.Genesis.GetIncarnation(h.ChainID).GetID()
}

func (h *Home) getGenesisPath() string { return ResolvePath(h.Directory, h.Config.GenesisFile) }

func (h *Home) loadGenesis() (err error) {
	if h.Genesis, err = ReadGenesis(h.getGenesisPath()); err == nil {
		h.ChainID = h.Genesis.ComputeChainID()
	}
	return err
}

// Create makes a home for a consensus key that has never signed: config.toml, the key file and the
// data directory with a clean signing log. The caller supplies the genesis file. It starts anew in a directory for
// which IsIncomplete is true.
func Create(directory string, config Config, newKey *chain.PrivateKey) error {
	data, err := encodeConfig(config)
	if err != nil {
		return err
	}
	dataDirectory := ResolvePath(directory, config.DataDirectory)
	if err := errors.Join(disk.MakeDirectoryDurably(filepath.Join(directory, KeyDirectoryName)),
		disk.MakeDirectoryDurably(dataDirectory)); err != nil {
		return err
	}
	configPath, keyPath := filepath.Join(directory, ConfigFileName), filepath.Join(directory, ConsensusKeyPath)
	pendingPath := filepath.Join(directory, pendingConfigFileName)
	logPath := filepath.Join(dataDirectory, signinglog.LogPath)
	if IsIncomplete(directory) {
		err = os.RemoveAll(keyPath)
	} else {
		err = errors.Join(requireAbsent(configPath), requireAbsent(keyPath), requireAbsent(logPath))
	}
	if err != nil {
		return err
	}
	if err := disk.ReplaceSystemFile(pendingPath, data, 0o644); err != nil {
		return err
	}
	if err := WriteKey(keyPath, newKey); err != nil {
		return err
	}
	if err := CreateSigningLog(dataDirectory); err != nil && !errors.Is(err, fs.ErrExist) { // The interrupted call's.
		return err
	}
	if err := os.Rename(pendingPath, configPath); err != nil {
		return err
	}
	return disk.SyncParentDirectory(configPath)
}

// pendingConfigFileName holds the configuration until Create has written everything else.
const pendingConfigFileName = ConfigFileName + ".pending"

// IsIncomplete reports whether Create was interrupted in directory. No process can have signed with its key.
func IsIncomplete(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, pendingConfigFileName))
	return err == nil && requireAbsent(filepath.Join(directory, ConfigFileName)) == nil
}

func requireAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// CreateSigningLog creates dataDirectory with a clean signing log, which asserts that its keys have never signed.
func CreateSigningLog(dataDirectory string) error {
	if err := disk.MakeDirectoryDurably(dataDirectory); err != nil {
		return err
	}
	dataFS, err := disk.OpenDirectory(dataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(signinglog.Create(dataFS), dataFS.Close())
}

// OpenWatermark opens the file with which the signing log detects a rollback of the data directory. It
// returns nil if the home directory is not writable.
func (h *Home) OpenWatermark() (disk.File, error) {
	file, err := disk.OpenOrCreateFile(filepath.Join(h.Directory, WatermarkFileName))
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil, nil
	}
	return file, err
}

// ResolvePath returns path if it is absolute, and otherwise joins it to directory.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

// ReadConfig reads the config.toml of the home at directory.
func ReadConfig(directory string) (Config, error) {
	path := filepath.Join(directory, ConfigFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("%s is not a validator's home directory: %w", directory, err)
	}
	config, err := ParseConfig(data)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// WriteConfig replaces the config.toml of the home at directory.
func WriteConfig(directory string, config Config) error {
	data, err := encodeConfig(config)
	if err != nil {
		return err
	}
	return disk.ReplaceSystemFile(filepath.Join(directory, ConfigFileName), data, 0o644)
}

func encodeConfig(config Config) ([]byte, error) {
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("invalid configuration: %w", err)
	}
	return toml.Marshal(config)
}

// ReadConsensusKeys reads the current and staged consensus keys of the home at directory.
func ReadConsensusKeys(directory string) ([]*chain.PrivateKey, error) {
	paths, err := ListConsensusKeyPaths(directory)
	if err != nil || len(paths) == 0 {
		return nil,
			errors.Join(err, fmt.Errorf("no consensus key matches %s", filepath.Join(directory, consensusKeyPattern)))
	}
	keys := make([]*chain.PrivateKey, len(paths))
	for index, path := range paths {
		if keys[index], err = ReadKey(filepath.Join(directory, path)); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// ReadGenesis reads and validates a genesis file.
func ReadGenesis(path string) (*chain.Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := chain.ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// WriteGenesis validates genesis and creates path with it. It never replaces a file.
func WriteGenesis(path string, genesis *chain.Genesis) error {
	if err := genesis.Validate(); err != nil {
		return fmt.Errorf("invalid genesis: %w", err)
	}
	data, err := json.MarshalIndent(genesis, "", " ")
	if err != nil {
		return err
	}
	return createFile(path, append(data, '\n'), 0o644)
}

// createFile writes a new file and syncs it and its directory.
func createFile(path string, data []byte, mode fs.FileMode) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	// The rename leaves no partial file after a kill. The lock keeps two commands from both finding path absent.
	_ = syscall.Flock(int(parent.Fd()), syscall.LOCK_EX)
	if err := requireAbsent(path); err != nil {
		return err
	}
	return disk.ReplaceSystemFile(path, data, mode)
}
