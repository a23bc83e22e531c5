package operator_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var smallSegments = []string{"storage.segment_bytes = 65536", "storage.checkpoint_blocks = 20"}

func (c *cluster) connectOnlyTo(validator *devnet.Validator) *client.Client {
	config := c.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = []string{validator.APIAddress}, true
	reader, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(reader.Close)
	return reader
}

// waitForFiles returns the files of validator's data directory that match pattern, once there are count of them.
func (c *cluster) waitForFiles(validator *devnet.Validator, pattern string, count int) (paths []string) {
	directory, err := validator.GetDataDirectory()
	require.NoError(c.t, err)
	waitUntil(c.t, fmt.Sprintf("%d files match %s", count, pattern), func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, pattern))
		return len(paths) >= count
	})
	return paths
}

// flipBytes inverts one byte in each stride of the file, in place.
func flipBytes(t *testing.T, path string, stride int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	for offset := min(stride, len(data)) / 2; offset < len(data); offset += stride {
		_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
}

// requireSameBlocks compares validator's answers with the first validator's. If mayFail, an error is accepted.
func (c *cluster) requireSameBlocks(validator *devnet.Validator, lastHeight uint64, mayFail bool) {
	reference, reader := c.connectOnlyTo(c.Validators[0]), c.connectOnlyTo(validator)
	for height := uint64(1); height <= lastHeight; height++ {
		expected, err := reference.GetBlock(devnettest.NewContext(c.t), height)
		require.NoError(c.t, err)
		ctx := devnettest.NewContext(c.t)
		if mayFail {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, 100*time.Millisecond)
			defer cancel()
		}
		if actual, err := reader.GetBlock(ctx, height); err == nil {
			require.Equal(c.t, codec.Encode(expected.Block), codec.Encode(actual.Block))
			require.Equal(c.t, expected.Results, actual.Results)
		} else {
			require.True(c.t, mayFail, "block %d: %v", height, err)
		}
	}
}

func TestRunbookDamagedData(t *testing.T) {
	c := startCluster(t, devnet.Options{ConfigOverrides: smallSegments})
	validator := c.Validators[3]
	verifyData := func() (string, error) {
		return devnettest.RunCommand(t, "data", "verify", "--home", validator.Directory)
	}
	isRepairedBeyond := func(count uint64) func(*monitor.Report) bool {
		return func(r *monitor.Report) bool { return r.Repair.RepairedBlocks > count && r.Repair.DamagedBlocks == 0 }
	}
	segments := c.waitForFiles(validator, "blocks/0*.log", 8)
	_, err := verifyData()
	require.ErrorContains(t, err, "stop the validator")

	// No client reads these blocks, so only the scan can find the damage. A segment also holds blocks that the next
	// ones commit, whose repaired copies would hide the damage to those. So this one follows them.
	flipBytes(t, segments[5], 5000)
	c.waitForReport(validator, "repaired", isRepairedBeyond(0))
	height := c.waitForFinding(validator, "blocks_repaired").Height
	require.NoError(t, validator.Stop())

	flipBytes(t, segments[1], 5000)
	_, err = verifyData()
	require.ErrorContains(t, err, "exit status 2", "sparse damage alone")

	// This stride is below the size of a commit record. A larger one may hit only the blocks that the next segment
	// commits, and their errors name that segment.
	flipBytes(t, segments[1], 100)
	require.NoError(t, os.Remove(segments[2]))
	flipBytes(t, c.waitForFiles(validator, "blocks/*.index", 4)[3], 50)
	for range 2 { // The first run changes nothing.
		output, err := verifyData()
		require.ErrorContains(t, err, "exit status 2")
		require.Contains(t, output, filepath.Base(segments[1])+" is damaged")
		require.Contains(t, output, filepath.Base(segments[2])+" is damaged")
	}

	// The restart empties the block cache, so these reads meet the damage.
	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	c.requireSameBlocks(validator, height, true)
	c.requireSameBlocks(validator, height, false)
	c.waitForReport(validator, "repaired", isRepairedBeyond(0))
	c.auditRun(c.Validators)
	require.NoError(t, validator.Stop())
	require.Contains(t, runCommand(t, "data", "verify", "--home", validator.Directory), "No damage found.")

	for _, pattern := range []string{"ledger/checkpoint", "signing/signing.log"} {
		flipBytes(t, c.waitForFiles(validator, pattern, 1)[0], 64)
		output, err := verifyData()
		require.ErrorContains(t, err, "exit status 2")
		require.Contains(t, output, pattern)
	}
}

func TestImportKeepsTheStoredBlocksAndTheirGapIsNoDamage(t *testing.T) {
	c := startCluster(t, devnet.Options{ConfigOverrides: smallSegments})
	validator, donor := c.Validators[3], c.Validators[0]
	c.waitForFiles(validator, "blocks/0*.log", 2)
	require.NoError(t, validator.Stop())
	stoppedHeight := c.waitForReport(donor, "running", func(*monitor.Report) bool { return true }).Height
	// The donor may lag the stopped validator by the heights in flight, and its snapshot includes as many blocks.
	gapHeight := stoppedHeight + 4*chain.DefaultPipelineDepth
	c.waitForReport(donor, "ahead", func(r *monitor.Report) bool { return r.Height > gapHeight })
	path := filepath.Join(t.TempDir(), "state.snapshot")
	runCommand(t, "snapshot", "export", "--home", donor.Directory, path)
	runCommand(t, "snapshot", "import", "--home", validator.Directory, path)
	cachePath := filepath.Join(validator.Directory, "data", "genesis-cache")
	require.NoError(t, os.Remove(cachePath))

	output := runCommand(t, "data", "verify", "--home", validator.Directory)
	require.Contains(t, output, "Blocks 1 to")
	require.Contains(t, output, "A snapshot has skipped blocks")
	require.NoFileExists(t, cachePath)
}

func TestImportIntoAnEmptyDirectoryIsNoDamage(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	validator, donor := c.Validators[3], c.Validators[0]
	c.waitUntilVoting(donor)
	path := filepath.Join(t.TempDir(), "state.snapshot")
	runCommand(t, "snapshot", "export", "--home", donor.Directory, path)
	require.NoError(t, validator.Stop())
	require.NoError(t, validator.Wipe())
	runCommand(t, "snapshot", "import", "--home", validator.Directory, path)
	require.Contains(t, runCommand(t, "data", "verify", "--home", validator.Directory), "No damage found")

	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	require.NoError(t, validator.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(validator.Directory, "data", "signing")))
	output, err := devnettest.RunCommand(t, "data", "verify", "--home", validator.Directory)
	require.Error(t, err)
	require.Contains(t, output, "signing log")
}

func TestReceiptsSurviveTheReplacementOfEveryDiskInTurn(t *testing.T) {
	c := startCluster(t, devnet.Options{ConfigOverrides: smallSegments})
	operation := client.NewTransfer("firm-000/EUR", "firm-000/EUR", 1, "EUR")
	expected, err := c.connectOnlyTo(c.Validators[0]).Submit(devnettest.NewContext(t), operation)
	require.NoError(t, err)
	c.waitForReport(c.Validators[1], "well past the transfer", func(r *monitor.Report) bool {
		return r.Height > expected.Commit.Header.Height+20
	})
	for index, validator := range c.Validators {
		// A chain this short would be downloaded block by block, so the snapshot comes from a file.
		path, donor := filepath.Join(t.TempDir(), "state.snapshot"), c.Validators[(index+1)%len(c.Validators)]
		runCommand(t, "snapshot", "export", "--home", donor.Directory, path)
		c.applyToEach((*devnet.Validator).Stop, validator)
		c.applyToEach((*devnet.Validator).Wipe, validator)
		runCommand(t, "snapshot", "import", "--home", validator.Directory, path)
		c.applyToEach((*devnet.Validator).Start, validator)
		c.waitUntilVoting(validator)
		c.waitForReport(validator, "backfilled", func(r *monitor.Report) bool {
			return r.Repair.BackfilledBlocks > 0 && r.Repair.BackfillBelow == 0
		})
	}
	payer := c.connectOnlyTo(c.Validators[3])
	repeat, err := payer.Submit(devnettest.NewContext(t), operation)
	require.NoError(t, err)
	receipt, err := payer.FetchOriginal(devnettest.NewContext(t), repeat)
	require.NoError(t, err)
	require.Equal(t, expected.Commit.Header, receipt.Commit.Header)
	c.auditRun(c.Validators)
}

func TestRunbookMostValidatorsAtNewAddresses(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	moved, addresses := c.Validators[1:], map[string]string{}
	for _, validator := range moved {
		_, port, err := net.SplitHostPort(validator.PeerAddress)
		require.NoError(t, err)
		addresses[validator.Name] = net.JoinHostPort("127.0.0.2", port)
	}
	c.applyToEach((*devnet.Validator).Kill, moved...)
	for _, validator := range moved {
		validatorHome, err := home.Load(validator.Directory)
		require.NoError(t, err)
		validatorHome.Config.Peer = home.PeerConfig{ListenAddress: addresses[validator.Name], Addresses: addresses}
		require.NoError(t, home.WriteConfig(validator.Directory, validatorHome.Config))
	}
	c.applyToEach((*devnet.Validator).Start, moved...)
	c.waitUntilVoting(c.Validators...)
	for _, validator := range moved {
		c.waitForReport(validator, "all vote", func(r *monitor.Report) bool { return r.Quorum.VotingStake == 4 })
	}
	c.auditRun(c.Validators)
}

func TestAStallByPausedValidatorsIsReportedAsOne(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 6, Sites: []string{"east", "south", "west"}})
	observer, paused := c.Validators[0], c.Validators[4:]
	c.applyToEach((*devnet.Validator).Pause, paused...)
	requireTrueReport := func() {
		c.waitForReport(observer, "the paused validators are named", func(r *monitor.Report) bool {
			return r.Verdict.State == monitor.StateStalled && r.BlockAgeMs > 5000 &&
				!slices.ContainsFunc(r.Validators, func(v monitor.ValidatorReport) bool {
					return v.Name != observer.Name && v.Voting == (v.Name == paused[0].Name || v.Name == paused[1].Name)
				})
		})
	}
	requireTrueReport()
	c.applyToEach((*devnet.Validator).Kill, observer)
	c.applyToEach((*devnet.Validator).Start, observer)
	requireTrueReport()
	c.applyToEach((*devnet.Validator).Resume, paused...)
	c.waitUntilVoting(c.Validators...)
	c.auditRun(c.Validators)
}

func TestVerifyExitsWith1IfItMayNotReadAFile(t *testing.T) {
	c := startCluster(t, devnet.Options{ConfigOverrides: smallSegments})
	validator := c.Validators[3]
	segments := c.waitForFiles(validator, "blocks/0*.log", 2)
	require.NoError(t, validator.Stop())
	require.NoError(t, os.Chmod(segments[0], 0))
	command := []string{devnettest.BuildBinary(t), "data", "verify", "--home", validator.Directory}
	if os.Geteuid() == 0 { // Root ignores file modes, except in a user namespace that does not map it.
		if _, err := devnettest.RunProgram(t, "unshare", "--user", "true"); err != nil {
			t.Skipf("root cannot create a user namespace: %v", err)
		}
		command = append([]string{"unshare", "--user"}, command...)
	}
	_, err := devnettest.RunProgram(t, command[0], command[1:]...)
	require.ErrorContains(t, err, "exit status 1")
	require.ErrorContains(t, err, "run the command as the owner of the data directory")
}
