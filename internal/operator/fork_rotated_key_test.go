package operator_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The holder has only a key that the kept branch does not name, so it gets no session.
func TestValidatorThatRotatedItsKeyOnAnotherBranchReportsTheForkAndTheRestart(t *testing.T) {
	t.Parallel()
	t.Run("below the kept tip", func(t *testing.T) { checkForkWithRotatedKey(t, false) })
	t.Run("above the kept tip", func(t *testing.T) { checkForkWithRotatedKey(t, true) })
}

func checkForkWithRotatedKey(t *testing.T, isRotationAboveTip bool) {
	t.Parallel()
	c := &cluster{Network: devnettest.Start(t, devnet.Options{Stakes: []uint64{3, 3, 3, 1}}), t: t}
	kept, holder := c.Validators[:3], c.Validators[3]
	c.waitUntilVoting(c.Validators...)
	c.applyToEach((*devnet.Validator).Pause, c.Validators...)
	var images []homeImage
	for _, validator := range kept {
		images = append(images, readHome(t, validator))
	}
	c.applyToEach((*devnet.Validator).Resume, c.Validators...)
	for count := 0; count < 35 && isRotationAboveTip; count++ {
		c.commitTwoBlocks()
	}
	c.rotateConsensusKey(holder)
	holderHeight := c.waitForReport(holder, "runs", func(*monitor.Report) bool { return true }).Height
	c.applyToEach(killValidator, c.Validators...)
	holderImage := readHome(t, holder)
	for index, validator := range kept {
		restoreHome(t, validator, images[index], true)
	}
	c.applyToEach(startValidator, kept...)
	// Below the height of the rotation, the kept validators would accept it as a later epoch, unless they have their own.
	if isRotationAboveTip {
		c.waitUntilVoting(kept...)
		path := c.proposeChange("set_parameter", "max_block_bytes", "2000000")
		signChange(t, path, getConsensusKeyPath(kept[0]), getConsensusKeyPath(kept[1]), getConsensusKeyPath(kept[2]))
		c.applyChange(path)
		for range 6 { // Their epoch starts.
			c.commitTwoBlocks()
		}
	}
	isReady := func(r *monitor.Report) bool { return r.Ready }
	for !isRotationAboveTip && c.waitForReport(kept[0], "is ready", isReady).Height <= holderHeight {
		c.commitTwoBlocks()
	}
	c.waitUntilVoting(kept...)

	require.NoError(t, holder.Start())
	hasSearched := func(r *monitor.Report) bool { return r.Fork != nil && r.Fork.IsFirstDifference }
	holderReport := c.waitForReport(holder, "has searched", hasSearched)
	keptReport := c.waitForReport(kept[0], "has searched", hasSearched)
	require.Equal(t, keptReport.Fork.Height, holderReport.Fork.Height)

	c.applyToEach(killValidator, c.Validators...)
	restoreHome(t, holder, holderImage, true) // As if it had been down throughout.
	copyGenesis(t, holder)
	c.applyToEach(c.prepareRestart(kept[0], keptReport.Fork.Height, "--orphan-descendants"), kept...)
	c.applyToEach(startValidator, c.Validators...)
	c.waitForFinding(holder, "other_incarnation")
	c.waitUntilVoting(kept...)
}

// copyGenesis gives validator its own genesis file. The homes of a development network share one.
func copyGenesis(t *testing.T, validator *devnet.Validator) {
	nodeHome, err := home.Load(validator.Directory)
	require.NoError(t, err)
	nodeHome.Config.GenesisFile = filepath.Join(t.TempDir(), home.GenesisFileName)
	require.NoError(t, home.WriteGenesis(nodeHome.Config.GenesisFile, nodeHome.Genesis))
	require.NoError(t, home.WriteConfig(validator.Directory, nodeHome.Config))
}

// prepareRestart runs "fork keep" on kept, and returns a function that runs "fork apply" with applyFlags.
func (c *cluster) prepareRestart(
	kept *devnet.Validator, forkHeight uint64, applyFlags ...string,
) func(*devnet.Validator) error {
	path := filepath.Join(c.t.TempDir(), "genesis.json")
	runCommand(c.t, "fork", "keep", "--home", kept.Directory, "--fork-height", fmt.Sprint(forkHeight), "--output", path)
	genesis, err := home.ReadGenesis(path)
	require.NoError(c.t, err)
	id := genesis.GetIncarnation(genesis.ComputeChainID()).GetID().String()
	return func(validator *devnet.Validator) error {
		arguments := []string{"fork", "apply", "--home", validator.Directory, "--genesis", path, "--incarnation", id}
		_, err := devnettest.RunCommand(c.t, append(arguments, applyFlags...)...)
		return err
	}
}
