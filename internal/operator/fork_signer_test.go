package operator_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

const signerForkHeight = 10

// createSignerHome returns the home of a remote signer of a new chain, and that chain's genesis.
func createSignerHome(t *testing.T) (signerDirectory string, genesis *chain.Genesis) {
	root := t.TempDir()
	runCommand(t, joinPaths(root, "devnet generate --directory ./net --validators 2")...)
	runCommand(t, joinPaths(root, "signer init --home ./signer --validator-home ./net/firm-000 --address 127.0.0.1:7403")...)
	genesis, err := home.ReadGenesis(filepath.Join(root, "net", home.GenesisFileName))
	require.NoError(t, err)
	return filepath.Join(root, "signer"), genesis
}

// addRestartRecord returns a copy of genesis with a further record, whose canonical block at signerForkHeight has
// blockHash.
func addRestartRecord(genesis *chain.Genesis, blockHash chain.Hash) *chain.Genesis {
	restarted := *genesis
	restarted.Restarts = append(slices.Clip(genesis.Restarts), &chain.RestartRecord{
		Previous: genesis.GetIncarnation(genesis.ComputeChainID()).GetID(), CommonHeight: signerForkHeight - 1,
		KeptBlocks: []chain.KeptBlock{{Height: signerForkHeight, Hash: blockHash}},
	})
	return &restarted
}

// signPrevote signs and syncs a prevote for blockHash above signerForkHeight, with the log of the stopped signer.
func signPrevote(t *testing.T, signerDirectory string, blockHash chain.Hash) error {
	config, err := remotesigner.ReadConfig(signerDirectory)
	require.NoError(t, err)
	key, err := home.ReadKey(filepath.Join(signerDirectory, home.ConsensusKeyPath))
	require.NoError(t, err)
	ballot := chain.Ballot{Step: chain.StepPrevote, Height: signerForkHeight + 1, BlockHash: blockHash}
	return remotesigner.UseLog(signerDirectory, config.ChainID, signinglog.Options{}, func(log *signinglog.Signer) error {
		_, _, signErr := log.Sign(key, 0, ballot)
		_, syncErr := log.Sync()
		return errors.Join(signErr, syncErr)
	})
}

func TestSignerRestartDiscardsOnlyTheVotesOfEarlierIncarnations(t *testing.T) {
	t.Parallel()
	signerDirectory, genesis := createSignerHome(t)
	orphanedHash, canonicalHash := chain.Hash{1}, chain.Hash{2}
	require.NoError(t, signPrevote(t, signerDirectory, orphanedHash))
	require.ErrorIs(t, signPrevote(t, signerDirectory, canonicalHash), signinglog.ErrConflict)
	expectedConfig, err := remotesigner.ReadConfig(signerDirectory)
	require.NoError(t, err)

	restarted := addRestartRecord(genesis, chain.Hash{3})
	require.NoError(t, operator.ApplySignerRestart(signerDirectory, restarted))
	config, err := remotesigner.ReadConfig(signerDirectory)
	require.NoError(t, err)
	expectedConfig.ChainID = restarted.Restarts[0].GetID()
	require.Equal(t, expectedConfig, config)
	require.NoError(t, signPrevote(t, signerDirectory, canonicalHash))

	require.NoError(t, operator.ApplySignerRestart(signerDirectory, restarted))
	require.ErrorIs(t, signPrevote(t, signerDirectory, orphanedHash), signinglog.ErrConflict,
		"a repeated restart must keep the votes of the new incarnation")
}

func TestSignerRestartRefusesAGenesisThatDoesNotContinueItsIncarnation(t *testing.T) {
	t.Parallel()
	signerDirectory, genesis := createSignerHome(t)
	_, otherGenesis := createSignerHome(t)
	restartedOnce := addRestartRecord(genesis, chain.Hash{3})
	require.NoError(t, operator.ApplySignerRestart(signerDirectory, addRestartRecord(restartedOnce, chain.Hash{4})))
	require.NoError(t, signPrevote(t, signerDirectory, chain.Hash{1}))

	for name, refused := range map[string]*chain.Genesis{
		"no restart record":      genesis,
		"an earlier incarnation": restartedOnce,
		"a competing record":     addRestartRecord(restartedOnce, chain.Hash{5}),
		"another chain":          addRestartRecord(otherGenesis, chain.Hash{3}),
	} {
		require.ErrorContains(t, operator.ApplySignerRestart(signerDirectory, refused), "no restart record", name)
		require.ErrorIs(t, signPrevote(t, signerDirectory, chain.Hash{2}), signinglog.ErrConflict, name)
	}
}
