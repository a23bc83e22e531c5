package home

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/chain"
)

// Parsing a genesis file takes about 2 s per million accounts, and a validator with a ledger checkpoint
// needs none of them. The cache in the data directory holds the chain ID and the rest of the genesis,
// behind a checksum that also covers the bytes of the genesis file.
const (
	genesisCacheName = "genesis-cache"
	tagGenesisCache  = "wickerline/1/genesis-cache\x00"
)

// LoadWithoutAccounts is Load for a starting validator. Genesis.Accounts is nil, so only ChainID
// identifies the chain; ReadAccounts returns the accounts and retains none of them.
func LoadWithoutAccounts(directory string) (*Home, error) { return loadThroughCache(directory, true) }

// LoadReadOnly is LoadWithoutAccounts, but does not write the cache.
func LoadReadOnly(directory string) (*Home, error) { return loadThroughCache(directory, false) }

func loadThroughCache(directory string, writesCache bool) (*Home, error) {
	loaded, err := loadWithoutGenesis(directory)
	if err != nil {
		return nil, err
	}
	genesisPath, cachePath := loaded.getGenesisPath(), filepath.Join(loaded.DataDirectory, genesisCacheName)
	digest, err := hashFile(genesisPath)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	var parsed []chain.GenesisAccount
	if !loaded.readGenesisCache(cachePath, digest) {
		if err := loaded.loadGenesis(); err != nil {
			return nil, err
		}
		parsed, loaded.Genesis.Accounts = loaded.Genesis.Accounts, nil
		// A file that changed after it was hashed is not cached. Without the cache a start is only slower.
		if digestAfter, err := hashFile(genesisPath); writesCache && err == nil && digestAfter == digest {
			_ = loaded.writeGenesisCache(cachePath, digest)
		}
	}
	loaded.ReadAccounts = func() (accounts []chain.GenesisAccount, err error) {
		if accounts, parsed = parsed, nil; accounts != nil {
			return accounts, nil
		}
		genesis, err := ReadGenesis(genesisPath)
		if err != nil {
			return nil, err
		}
		if genesis.ComputeChainID() != loaded.ChainID {
			return nil, fmt.Errorf("%s changed while the validator started", genesisPath)
		}
		return genesis.Accounts, nil
	}
	return loaded, nil
}

func hashFile(path string) (digest chain.Hash, err error) {
	file, err := os.Open(path)
	if err != nil {
		return digest, err
	}
	hasher := sha256.New()
	_, err = io.Copy(hasher, file)
	return chain.Hash(hasher.Sum(nil)), errors.Join(err, file.Close())
}

type genesisCache struct {
	ChainID chain.Hash     `json:"chain_id"`
	Genesis *chain.Genesis `json:"genesis"`
}

func (h *Home) readGenesisCache(path string, genesisDigest chain.Hash) (isValid bool) {
	data, err := os.ReadFile(path)
	if err != nil || len(data) < sha256.Size {
		return false
	}
	var cache genesisCache
	checksum := chain.ComputeHash(tagGenesisCache, genesisDigest[:], data[sha256.Size:])
	if !bytes.HasPrefix(data, checksum[:]) || json.Unmarshal(data[sha256.Size:], &cache) != nil {
		return false
	}
	h.ChainID, h.Genesis = cache.ChainID, cache.Genesis
	return true
}

// writeGenesisCache needs no sync or rename, since a torn file fails its checksum.
func (h *Home) writeGenesisCache(path string, genesisDigest chain.Hash) error {
	body, err := json.Marshal(genesisCache{h.ChainID, h.Genesis})
	if err != nil {
		return err
	}
	checksum := chain.ComputeHash(tagGenesisCache, genesisDigest[:], body)
	return os.WriteFile(path, append(checksum[:], body...), 0o600)
}
