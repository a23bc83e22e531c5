package operator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/server/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The holder has only a key that the kept branch does not name, so it gets no session.
func TestValidatorThatRotatedItsKeyOnAnotherBranchReportsTheForkAndItsResolution(t *testing.T) {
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
	commitTwoBlocks := func() {
		for _, verb := range [][]string{{"open", "firm-001/new", "EUR"}, {"close", "firm-001/new"}} {
			runCommand(t, append([]string{"account", "--profile", kept[1].GetProfilePath()}, verb...)...)
		}
	}
	for count := 0; count < 35 && isRotationAboveTip; count++ {
		commitTwoBlocks()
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
			commitTwoBlocks()
		}
	}
	isReady := func(r *monitor.Report) bool { return r.Ready }
	for !isRotationAboveTip && c.waitForReport(kept[0], "is ready", isReady).Height <= holderHeight {
		commitTwoBlocks()
	}
	c.waitUntilVoting(kept...)

	require.NoError(t, holder.Start())
	hasSearched := func(r *monitor.Report) bool { return r.Fork != nil && r.Fork.IsFirstDifference }
	holderReport := c.waitForReport(holder, "has searched", hasSearched)
	keptReport := c.waitForReport(kept[0], "has searched", hasSearched)
	require.Equal(t, keptReport.Fork.Height, holderReport.Fork.Height)

	c.applyToEach(killValidator, c.Validators...)
	restoreHome(t, holder, holderImage, true) // As if it had been down throughout.
	for _, validator := range kept {
		runCommand(t, "resolve-fork", "--home", validator.Directory, "--keep-block", keptReport.Fork.LocalBlock.String(),
			"--keep-height", fmt.Sprint(keptReport.Fork.Height), "--through-height", fmt.Sprint(holderHeight))
	}
	c.applyToEach(startValidator, c.Validators...)
	c.waitForReport(holder, "is abandoned", func(r *monitor.Report) bool { return r.Fork != nil && r.Fork.IsAbandoned })
	c.waitUntilVoting(kept...)
}
