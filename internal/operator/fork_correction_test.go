package operator_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestRepeatedResolveForkReplacesAKeptHeightThatWasTooLow(t *testing.T) {
	t.Parallel()
	directory := devnettest.Create(t, devnet.Options{ValidatorCount: 1}).Validators[0].Directory
	for _, kept := range []struct {
		height string
		block  chain.Hash
	}{{"3", chain.Hash{1}}, {"16", chain.Hash{2}}, {"17", chain.Hash{2}}} {
		runCommand(t, "resolve-fork", "--home", directory, "--keep-height", kept.height,
			"--keep-block", kept.block.String(), "--through-height", "20")
	}
	validatorHome, err := home.LoadWithoutAccounts(directory)
	require.NoError(t, err)
	resolved := validatorHome.Config.ResolvedForks
	require.Len(t, resolved, 2)
	require.Equal(t, []uint64{3, 17}, []uint64{resolved[0].Height, resolved[1].Height})
	paths, err := filepath.Glob(filepath.Join(validatorHome.DataDirectory, fork.Directory, "*.resolution"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
}

func TestListedResolutionsIncludeConfiguredAndAdoptedOnes(t *testing.T) {
	t.Parallel()
	validatorHome, err := home.LoadWithoutAccounts(
		devnettest.Create(t, devnet.Options{ValidatorCount: 1}).Validators[0].Directory)
	require.NoError(t, err)
	adopted := wire.Resolution{Height: 3, BlockHash: chain.Hash{1}, ThroughHeight: 9}
	configured := wire.Resolution{Height: 20, BlockHash: chain.Hash{2}, ThroughHeight: 30}
	validatorHome.Config.ResolvedForks = []home.ResolvedFork{home.ResolvedFork(configured)}
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, fork.Resolve(directory, adopted))
	require.NoError(t, directory.Close())
	resolutions, err := operator.ListResolutions(validatorHome)
	require.NoError(t, err)
	require.Equal(t, []wire.Resolution{adopted, configured}, resolutions)
}
