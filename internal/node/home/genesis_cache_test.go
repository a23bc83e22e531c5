package home

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func TestGenesisCacheFollowsTheGenesisFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Create(directory, GetDefaultConfig("firm-000"), chain.GeneratePrivateKey()))
	genesisPath := filepath.Join(directory, GenesisFileName)
	cachePath := filepath.Join(directory, "data", genesisCacheName)
	replaceGenesis := func(accountCount int) {
		require.NoError(t, os.RemoveAll(genesisPath))
		require.NoError(t, WriteGenesis(genesisPath, ledgertest.NewGenesis(4, accountCount)))
	}
	requireSameAsLoad := func() func() ([]chain.GenesisAccount, error) {
		expected, err := Load(directory)
		require.NoError(t, err)
		loaded, err := LoadWithoutAccounts(directory)
		require.NoError(t, err)
		readAccounts := loaded.ReadAccounts
		accounts, err := readAccounts()
		require.NoError(t, err)
		require.Equal(t, expected.Genesis.Accounts, accounts)
		expected.Genesis.Accounts, loaded.ReadAccounts = nil, nil
		require.Equal(t, expected, loaded)
		require.FileExists(t, cachePath)
		return readAccounts
	}
	replaceGenesis(3)
	requireSameAsLoad()
	readAccounts := requireSameAsLoad()

	replaceGenesis(5)
	_, err := readAccounts()
	require.ErrorContains(t, err, "changed while the validator started")
	requireSameAsLoad()

	cache, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	cache[len(chain.Hash{})+20] ^= 1
	require.NoError(t, os.WriteFile(cachePath, cache, 0o600))
	requireSameAsLoad()
}
