package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// restartFixture is a stopped validator or remote signer that has voted before any restart record.
type restartFixture struct {
	t         *testing.T
	directory string
	genesis   *chain.Genesis
}

// runOnValidatorAndSigner calls test with a new fixture of each kind.
func runOnValidatorAndSigner(t *testing.T, test func(*testing.T, restartFixture)) {
	t.Parallel()
	for _, path := range []string{"signer", "net/firm-001"} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			signerDirectory, genesis := createSignerHome(t)
			f := restartFixture{t, filepath.Join(filepath.Dir(signerDirectory), path), genesis}
			require.NoError(t, signAtHeight(t, f.directory, 1))
			test(t, f)
		})
	}
}

func (f restartFixture) applyRecord(genesis *chain.Genesis) error {
	path := filepath.Join(f.t.TempDir(), "restarted.json")
	require.NoError(f.t, home.WriteGenesis(path, genesis))
	_, err := devnettest.RunCommand(f.t, "fork", "apply", "--home", f.directory, "--genesis", path,
		"--incarnation", genesis.GetIncarnation(genesis.ComputeChainID()).GetID().String())
	return err
}

func TestRestartRecordIsReplacedOnlyUntilTheFirstVote(t *testing.T) {
	runOnValidatorAndSigner(t, func(t *testing.T, f restartFixture) {
		first, second := addRestartRecord(f.genesis, chain.Hash{1}), addRestartRecord(f.genesis, chain.Hash{2})
		for _, genesis := range []*chain.Genesis{first, second, first, second, second} {
			require.NoError(t, f.applyRecord(genesis))
		}
		require.NoError(t, signAtHeight(t, f.directory, signerForkHeight+1))
		require.ErrorContains(t, f.applyRecord(first), "in which this key has signed")

		// A log without votes must not lead back to an incarnation in which the key has signed.
		require.NoError(t, f.applyRecord(addRestartRecord(second, chain.Hash{3})))
		for _, genesis := range []*chain.Genesis{f.genesis, first, second} {
			require.ErrorContains(t, f.applyRecord(genesis), "no restart record")
		}
	})
}

func TestRestoredLogOfAReplacedRecordIsLost(t *testing.T) {
	runOnValidatorAndSigner(t, func(t *testing.T, f restartFixture) {
		require.NoError(t, f.applyRecord(addRestartRecord(f.genesis, chain.Hash{1})))
		path := filepath.Join(f.directory, "data", signinglog.LogPath)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, signingLogFaults["copied"](t, f.directory, path, content))
		require.NoError(t, f.applyRecord(addRestartRecord(f.genesis, chain.Hash{2})))
		require.ErrorIs(t, signAtHeight(t, f.directory, signerForkHeight+1), signinglog.ErrFenced)
	})
}

// The first record has let the node keep history segments above the second one's fork height.
func TestReplacementWithALowerForkHeightOrphansTheData(t *testing.T) {
	t.Parallel()
	signerDirectory, genesis := createSignerHome(t)
	f := restartFixture{t, filepath.Join(filepath.Dir(signerDirectory), "net/firm-001"), genesis}
	require.NoError(t, signAtHeight(t, f.directory, 1))
	lower := addRestartRecord(genesis, chain.Hash{3})
	lower.Restarts[0].CommonHeight--
	for index, next := range []*chain.Genesis{
		addRestartRecord(genesis, chain.Hash{1}), addRestartRecord(genesis, chain.Hash{2}), lower,
	} {
		require.NoError(t, f.applyRecord(next))
		orphaned, err := filepath.Glob(filepath.Join(f.directory, "data.orphaned-*"))
		require.NoError(t, err)
		require.Equal(t, next == lower, len(orphaned) == 1, index)
	}
	require.NoError(t, signAtHeight(t, f.directory, signerForkHeight+1))
}

// A standby has copied segments of either branch from its validator, and has no blocks that show which.
func TestRestartMovesTheCopiedSegmentsAboveTheCommonHeightOnce(t *testing.T) {
	t.Parallel()
	signerDirectory, genesis := createSignerHome(t)
	f := restartFixture{t, filepath.Join(filepath.Dir(signerDirectory), "net/firm-000"), genesis}
	writeSegment := func(firstHeight, lastHeight int) string {
		path := filepath.Join(f.directory, fmt.Sprintf("data/history/2027-01-01/%020d-%020d-1.segment", firstHeight, lastHeight))
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte{1}, 0o600))
		return path
	}
	commonPath, laterPath := writeSegment(1, signerForkHeight-1), writeSegment(signerForkHeight, 20)
	next := addRestartRecord(genesis, chain.Hash{1})
	require.NoError(t, f.applyRecord(next))
	require.FileExists(t, commonPath)
	require.NoFileExists(t, laterPath)
	moved, err := filepath.Glob(filepath.Join(f.directory, "data.orphaned-*/history/*", filepath.Base(laterPath)))
	require.NoError(t, err)
	require.Len(t, moved, 1)

	keptPath := writeSegment(signerForkHeight, 30)
	require.NoError(t, f.applyRecord(next))
	require.FileExists(t, keptPath)
}

// A node without votes, such as an observer, has only its blocks to show that the chain has continued.
func TestRestartRecordWithCommittedBlocksIsNotReplaced(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Start(t, devnet.Options{ValidatorCount: 1}), t: t}
	validator := c.Validators[0]
	c.waitUntilVoting(validator)
	c.waitUntilVoting(validator)
	require.NoError(t, validator.Stop())
	applyFirst, applySecond := c.prepareRestart(validator, 1), c.prepareRestart(validator, 2, "--orphan-descendants")
	require.NoError(t, applyFirst(validator))
	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	require.NoError(t, validator.Stop())
	require.ErrorContains(t, applySecond(validator), "which has committed block")
}
