package home

import (
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const minimalConfig = "version = 1\nname = 'acme'\n"

func TestParseConfigAppliesDefaults(t *testing.T) {
	config, err := ParseConfig([]byte(minimalConfig + "log.level = 'debug'\nconsensus.propose_timeout = '500ms'\n"))
	require.NoError(t, err)
	expected := GetDefaultConfig("acme")
	expected.Log.Level, expected.Consensus.ProposeTimeout.Duration = slog.LevelDebug, 500*time.Millisecond
	require.Equal(t, expected, config)
}

func TestParseConfigNamesTheCause(t *testing.T) {
	for document, expected := range map[string]string{
		"name = 'acme'": "version is 0",
		"version = 1":   `name ""`,
		minimalConfig + "colour = 1\n[api]\nlisten = 'x'":      `line 5: unknown key "api.listen"`,
		minimalConfig + "colour = 2\n[api]\nlisten = 'x'":      `line 3: unknown key "colour"`,
		minimalConfig + "[peers]\nx = 1":                       `line 3: unknown key "peers"`,
		minimalConfig + "peer.listen_address = 7400":           "line 3",
		minimalConfig + "api.listen_address = 'localhost'":     `api.listen_address "localhost" must be HOST:PORT`,
		minimalConfig + "peer.addresses.acme = 'host'":         "must be HOST:PORT",
		minimalConfig + "peer.addresses.acme = ':7400'":        "must name a host",
		minimalConfig + "consensus.vote_routing = 'gossip'":    `consensus.vote_routing "gossip" must be one of`,
		minimalConfig + "consensus.propose_timeout = 500":      "with a unit",
		minimalConfig + "consensus.propose_timeout = '-500ms'": "zero or more",
		minimalConfig + "log.level = 'loud'":                   "loud",
		minimalConfig + "consensus.batch_paths = 3":            "consensus.batch_paths",
		minimalConfig + "consensus.bundle_interval = '1ms'":    "1ms must be from 10ms to 100ms",
	} {
		_, err := ParseConfig([]byte(document))
		require.ErrorContains(t, err, expected, document)
	}
}

func TestCreateThenLoad(t *testing.T) {
	directory, key, stagedKey := t.TempDir(), chain.GeneratePrivateKey(), chain.GeneratePrivateKey()
	config := GetDefaultConfig("acme")
	config.Consensus.BlockPace.Duration = 90 * time.Millisecond
	require.NoError(t, Create(directory, config, key))
	require.ErrorIs(t, Create(directory, config, stagedKey), fs.ErrExist)
	_, err := Load(directory)
	require.ErrorContains(t, err, GenesisFileName)

	validator := chain.Validator{
		Name: "acme", Site: "main", Stake: 1, ConsensusKey: key.GetPublicKey(), PeerAddress: "127.0.0.1:7400",
	}
	genesis := &chain.Genesis{
		Version: chain.FormatVersion, Name: "test", PipelineDepth: 1, Parameters: chain.GetDefaultParameters(),
		Firms: []chain.Firm{{Validator: validator, PaymentKeys: []chain.PublicKey{key.GetPublicKey()}}},
	}
	require.NoError(t, WriteGenesis(filepath.Join(directory, GenesisFileName), genesis))
	require.NoError(t, WriteKey(filepath.Join(directory, KeyDirectoryName, "consensus-next.key"), stagedKey))
	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, config, loaded.Config)
	require.Equal(t, genesis.ComputeChainID(), loaded.ChainID)
	require.Equal(t, filepath.Join(directory, "data"), loaded.DataDirectory)
	require.ElementsMatch(t, []*chain.PrivateKey{key, stagedKey}, loaded.ConsensusKeys)
}

func TestReadKeyRefusesUnsafeAndMalformedFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "payment.key")
	require.NoError(t, WriteKey(path, chain.GeneratePrivateKey()))
	require.ErrorIs(t, WriteKey(path, chain.GeneratePrivateKey()), fs.ErrExist)

	require.NoError(t, os.Chmod(path, 0o644))
	_, err := ReadKey(path)
	require.ErrorContains(t, err, "chmod 600")

	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, []byte("not a key"), 0o600))
	_, err = ReadKey(path)
	require.ErrorContains(t, err, "no PEM block")
}

func TestOpenSSLReadsKeyFile(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	path, key := filepath.Join(t.TempDir(), "payment.key"), chain.GeneratePrivateKey()
	require.NoError(t, WriteKey(path, key))
	encoded, err := exec.Command("openssl", "pkey", "-in", path, "-pubout", "-outform", "DER").Output()
	require.NoError(t, err)
	require.Equal(t, key.GetPublicKey(), chain.PublicKey(encoded[len(encoded)-len(chain.PublicKey{}):]))
}
