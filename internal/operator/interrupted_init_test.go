package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestRepeatedInitCompletesAHomeWhoseCreationHasFailed(t *testing.T) {
	t.Parallel()
	for _, command := range []string{
		"init firm acme --home ./acme --site east --payment-key ./payment.key --peer-address acme.example:7400",
		"init observer acme --home ./acme --site east",
	} {
		root := t.TempDir()
		// A directory in place of the lock file fails the command after it has written the key.
		lockPath := filepath.Join(root, "acme", "data", "LOCK")
		require.NoError(t, os.MkdirAll(lockPath, 0o700))
		_, err := devnettest.RunCommand(t, joinPaths(root, command)...)
		require.Error(t, err)
		require.FileExists(t, filepath.Join(root, "acme", home.ConsensusKeyPath))
		require.NoError(t, os.Remove(lockPath))

		runCommand(t, joinPaths(root, command)...)
		require.FileExists(t, filepath.Join(root, "acme", home.ConfigFileName))
		require.FileExists(t, filepath.Join(root, "acme", "data", "signing", "signing.log"))
	}
}

func TestRepeatedSignerInitCompletesAnInterruptedMove(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	runCommand(t, joinPaths(root, "devnet generate --directory ./net --validators 2")...)
	arguments := joinPaths(root, "signer init --home ./signer --validator-home ./net/firm-000 --address 127.0.0.1:7403")
	validator := filepath.Join(root, "net", "firm-000")
	keyPath := filepath.Join(validator, home.ConsensusKeyPath)
	key, err := home.ReadKey(keyPath)
	require.NoError(t, err)

	// This fails the move after the signer's home is written.
	clientKeyPath := filepath.Join(validator, home.SignerClientKeyPath)
	require.NoError(t, os.MkdirAll(filepath.Join(clientKeyPath, "entry"), 0o700))
	_, err = devnettest.RunCommand(t, arguments...)
	require.Error(t, err)
	require.NoError(t, os.RemoveAll(clientKeyPath))
	_, err = devnettest.RunCommand(t,
		joinPaths(root, "signer init --home ./signer --validator-home ./net/firm-001 --address 127.0.0.1:7403")...)
	require.ErrorContains(t, err, "must be absent or empty", "the home has another validator's key")
	runCommand(t, arguments...)

	require.NoError(t, home.WriteKey(keyPath, key)) // As after a kill before the deletion.
	require.Contains(t, runCommand(t, arguments...), key.GetPublicKey().String())
	require.NoFileExists(t, keyPath)
	moved, err := home.ReadKey(filepath.Join(root, "signer", home.ConsensusKeyPath))
	require.NoError(t, err)
	require.Equal(t, key.GetPublicKey(), moved.GetPublicKey())
}

// The runbooks generate keys/consensus.key on a machine that has no keys directory yet.
func TestKeysGenerateCreatesAPrivateParentDirectory(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), home.ConsensusKeyPath)
	publicKey := generateKey(t, path)

	key, err := home.ReadKey(path)
	require.NoError(t, err)
	require.Equal(t, publicKey, key.GetPublicKey().String())
	information, err := os.Stat(filepath.Dir(path))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), information.Mode().Perm())
}
