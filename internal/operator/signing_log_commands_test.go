package operator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// useLogOfHome opens the signing log of the validator or remote signer at directory, as its start does.
func useLogOfHome(t *testing.T, directory string, use func(*signinglog.Signer) error) {
	t.Helper()
	if config, err := remotesigner.ReadConfig(directory); err == nil {
		require.NoError(t, remotesigner.UseLog(directory, config.ChainID, signinglog.Options{}, use))
		return
	}
	validatorHome, err := home.LoadWithoutAccounts(directory)
	require.NoError(t, err)
	require.NoError(t, validatorHome.UseSigningLog(signinglog.Options{}, use))
}

// signAtHeight returns the error of a prevote at height with the log of the home at directory.
func signAtHeight(t *testing.T, directory string, height uint64) (signErr error) {
	t.Helper()
	useLogOfHome(t, directory, func(log *signinglog.Signer) error {
		_, _, signErr = log.Sign(chain.GeneratePrivateKey(), 0, chain.Ballot{Step: chain.StepPrevote, Height: height})
		return nil
	})
	return signErr
}

// signingLogFaults change the log at path, whose home is directory.
var signingLogFaults = map[string]func(t *testing.T, directory, path string, content []byte) error{
	"intact":  func(*testing.T, string, string, []byte) error { return nil },
	"missing": func(_ *testing.T, _, path string, _ []byte) error { return os.Remove(path) },
	"lost disk": func(_ *testing.T, directory, _ string, _ []byte) error {
		return errors.Join(os.RemoveAll(filepath.Join(directory, "data")),
			os.Remove(filepath.Join(directory, home.WatermarkFileName)))
	},
	"missing, then started": func(t *testing.T, directory, path string, _ []byte) error {
		err := errors.Join(os.Remove(path), os.Remove(filepath.Join(directory, home.WatermarkFileName)))
		useLogOfHome(t, directory, func(*signinglog.Signer) error { return nil })
		return err
	},
	"damaged": func(_ *testing.T, _, path string, content []byte) error {
		content[60] ^= 1
		return os.WriteFile(path, content, 0o600)
	},
	"copied": func(_ *testing.T, _, path string, content []byte) error {
		return errors.Join(os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path))
	},
	"old": func(t *testing.T, directory, path string, _ []byte) error {
		require.NoError(t, os.Link(path, path+".old"))
		require.NoError(t, signAtHeight(t, directory, 2))
		return os.Rename(path+".old", path)
	},
}

// accept-signing-loss and "signer accept-loss" are absent, since their purpose is to end a loss.
func TestNoCommandMakesALostSigningLogClean(t *testing.T) {
	t.Parallel()
	const (
		validator = "./net/firm-000"
		initiate  = "signer init --home ./signer --validator-home " + validator + " --address 127.0.0.1:7403"
		apply     = "fork apply --genesis ./restarted.json --incarnation ID --home "
	)
	for _, test := range []struct{ preparation, faultyHome, command, signingHome string }{
		{"", validator, apply + validator, validator},
		{initiate, "./signer", apply + "./signer", "./signer"},
		{"", validator, initiate, "./signer"},
		{"", validator, "fork keep --fork-height 1 --output ./kept.json --home " + validator, validator},
		{"", validator, "data verify --home " + validator, validator},
		{"", validator, "snapshot import ./restarted.json --home " + validator, validator},
		{"", validator, "keys generate " + validator + "/" + home.ConsensusKeyPath, validator},
		{"", validator, "init observer firm-000 --site east --home " + validator, validator},
		{"", validator, "init firm firm-000 --site east --payment-key ./payment.key --peer-address a.example:7400 " +
			"--home " + validator, validator},
	} {
		for faultName, applyFault := range signingLogFaults {
			t.Run(fmt.Sprint(strings.Fields(test.command)[:2], filepath.Base(test.faultyHome), faultName), func(t *testing.T) {
				t.Parallel()
				root := t.TempDir()
				runCommand(t, joinPaths(root, "devnet generate --directory ./net --validators 4")...)
				if test.preparation != "" {
					runCommand(t, joinPaths(root, test.preparation)...)
				}
				genesis, err := home.ReadGenesis(filepath.Join(root, "net", home.GenesisFileName))
				require.NoError(t, err)
				restarted := addRestartRecord(genesis, chain.Hash{3})
				require.NoError(t, home.WriteGenesis(filepath.Join(root, "restarted.json"), restarted))
				directory := filepath.Join(root, test.faultyHome)
				require.NoError(t, signAtHeight(t, directory, 1))
				path := filepath.Join(directory, "data", signinglog.LogPath)
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, applyFault(t, directory, path, content))

				command := strings.Replace(test.command, "ID", restarted.Restarts[0].GetID().String(), 1)
				for range 2 { // Most commands refuse, which must change nothing either.
					if _, err = devnettest.RunCommand(t, joinPaths(root, command)...); strings.HasPrefix(command, "fork apply") {
						require.NoError(t, err)
					}
				}
				err = signAtHeight(t, filepath.Join(root, test.signingHome), signerForkHeight+1)
				if faultName == "intact" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, signinglog.ErrFenced)
				}
			})
		}
	}
}
