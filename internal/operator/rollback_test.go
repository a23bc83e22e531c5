package operator_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// homeImage holds the files of a home by path, except for the log of the process.
type homeImage map[string][]byte

func readHome(t testing.TB, validator *devnet.Validator) homeImage {
	image := homeImage{}
	require.NoError(t, filepath.WalkDir(validator.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && path != validator.GetLogPath() {
			image[path], err = os.ReadFile(path)
		}
		return err
	}))
	return image
}

// copyHome returns the home of a running validator as a snapshot of its volume would hold it.
func copyHome(t *testing.T, validator *devnet.Validator) homeImage {
	require.NoError(t, validator.Pause())
	defer func() { require.NoError(t, validator.Resume()) }()
	return readHome(t, validator)
}

// restoreHome rolls a stopped validator back. In place, files keep their inodes, and no local check can notice.
func restoreHome(t testing.TB, validator *devnet.Validator, image homeImage, isInPlace bool) {
	for path := range readHome(t, validator) {
		if _, isKept := image[path]; !isKept || !isInPlace {
			require.NoError(t, os.Remove(path))
		}
	}
	for path, data := range image {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func startIdleCluster(t *testing.T) *cluster {
	t.Parallel()
	return &cluster{Network: devnettest.Start(t, devnet.Options{ConfigOverrides: []string{"log.votes = true"}}), t: t}
}

// The restored validator prevotes a block whose proposer then stays down, and the chain needs its next vote.
func TestValidatorRolledBackInAStallSignsNothingTwiceAndTheChainResumes(t *testing.T) {
	c := startIdleCluster(t)
	for _, isInPlace := range []bool{true, false, true} {
		c.waitUntilVoting(c.Validators...)
		report := c.waitForReport(
			c.Validators[0],
			"is idle",
			func(r *monitor.Report) bool { return !r.HasProposal && r.CommitAgeMs > 300 },
		)
		isProposer := func(validator *devnet.Validator) bool { return validator.Name == report.Proposer }
		proposer := c.Validators[slices.IndexFunc(c.Validators, isProposer)]
		others := slices.DeleteFunc(slices.Clone(c.Validators), isProposer)
		restored := others[0]
		c.applyToEach(killValidator, others[1:]...)
		image := copyHome(t, restored)
		c.waitForReport(
			restored,
			"has prevoted",
			func(r *monitor.Report) bool { return r.FindValidator(r.Name).Prevoted },
		)
		c.applyToEach(killValidator, restored, proposer)
		restoreHome(t, restored, image, isInPlace)
		c.applyToEach(startValidator, others...)
		c.waitUntilVoting(others...)
		require.NoError(t, proposer.Start())

		var findings audit.Findings
		log, err := os.Open(restored.GetLogPath())
		require.NoError(t, err)
		require.NoError(t, audit.NewVoteChecker(restored.Name, &findings).ReadLog(log))
		require.NoError(t, log.Close())
		require.Empty(t, findings.List())
	}
}

// admitAndStopFounder returns a stopped sole founder, the firm that it has admitted, and its home from before its start.
func admitAndStopFounder(t *testing.T) (c *cluster, founder, admitted *devnet.Validator, image homeImage) {
	t.Parallel()
	c = &cluster{Network: devnettest.Create(t, devnet.Options{ValidatorCount: 1, CandidateCount: 1}), t: t}
	founder, admitted = c.Validators[0], c.Validators[1]
	image = readHome(t, founder)
	c.applyToEach(startValidator, founder, admitted)
	c.waitUntilVoting(founder)
	c.admitCandidate(admitted, c.applySoleQuorum)
	c.waitUntilVoting(admitted)
	c.applyToEach(killValidator, founder, admitted)
	return c, founder, admitted, image
}

func TestRolledBackFounderLearnsOfItsForkFromAFirmThatItDoesNotKnow(t *testing.T) {
	c, founder, admitted, image := admitAndStopFounder(t)
	restoreHome(t, founder, image, false)
	// With this the log passes every local check, as after a snapshot of the whole machine.
	runCommand(t, "accept-signing-loss", "--home", founder.Directory, "--stall-height", "0")
	require.NoError(t, admitted.Start())
	height := c.waitForReport(admitted, "runs", func(*monitor.Report) bool { return true }).Height
	require.NoError(t, admitted.Kill())
	require.NoError(t, founder.Start())
	for c.waitForReport(founder, "votes", func(r *monitor.Report) bool { return r.Ready }).Height < height {
		for _, verb := range [][]string{{"open", "firm-000/new", "EUR"}, {"close", "firm-000/new"}} {
			runCommand(t, append([]string{"account", "--profile", founder.GetProfilePath()}, verb...)...)
		}
	}
	require.NoError(t, admitted.Start())
	require.False(t, c.waitForFinding(founder, "fork").Ready)
}

func TestRestoredFounderWaitsForTheFirmsThatItAdmitted(t *testing.T) {
	c, founder, admitted, image := admitAndStopFounder(t)
	restoreHome(t, founder, image, false)
	require.NoError(t, founder.Start())
	report := c.waitForFinding(founder, "not_signing")
	require.Contains(t, report.SigningDetail, "a backup from before the first start")
	require.False(t, report.Ready)
	require.NoError(t, admitted.Start())
	c.waitUntilVoting(founder, admitted)
}

func TestCopiedHomeOfASoleFounderStartsAfterTheNamedCommand(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Create(t, devnet.Options{ValidatorCount: 1}), t: t}
	founder := c.Validators[0]
	restoreHome(t, founder, readHome(t, founder), false)
	runCommand(t, "accept-signing-loss", "--home", founder.Directory, "--stall-height", "0")
	require.NoError(t, founder.Start())
	c.waitUntilVoting(founder)
}

func TestFounderRestoredWithItsRemoteSignerWaitsForTheFirmsThatItAdmitted(t *testing.T) {
	checkFounderRestoredWithUnusedSigner(t, false)
}

func TestFounderRestoredFromALaterBackupThanItsUnusedSignerWaitsToo(t *testing.T) {
	checkFounderRestoredWithUnusedSigner(t, true)
}

// checkFounderRestoredWithUnusedSigner restores the signer from before its first start. If isReplicaUsed is false,
// the validator's backup is as old.
func checkFounderRestoredWithUnusedSigner(t *testing.T, isReplicaUsed bool) {
	t.Parallel()
	options := devnet.Options{ValidatorCount: 1, CandidateCount: 1, HasRemoteSigners: true}
	c := &cluster{Network: devnettest.Create(t, options), t: t}
	founder, admitted := c.Validators[0], c.Validators[1]
	image, signerImage := readHome(t, founder), readHome(t, founder.Signer)
	c.applyToEach(startValidator, founder, admitted)
	c.waitUntilVoting(founder)
	if isReplicaUsed {
		c.waitForReport(founder, "has committed", func(r *monitor.Report) bool { return r.Height > 0 })
		c.applyToEach(stopValidator, founder)
		image = readHome(t, founder)
		require.NoError(t, founder.Start())
		c.waitUntilVoting(founder)
	}
	c.waitForFinding(admitted, "not_signing")
	for _, validator := range c.Validators { // admitCandidate reads the keys from the validators' homes.
		require.NoError(t, os.Link(filepath.Join(validator.Signer.Directory, home.ConsensusKeyPath),
			filepath.Join(validator.Directory, home.ConsensusKeyPath)))
	}
	c.admitCandidate(admitted, c.applySoleQuorum)
	require.NoError(t, os.Remove(filepath.Join(admitted.Directory, home.ConsensusKeyPath)))
	c.waitUntilVoting(admitted)
	c.applyToEach(killValidator, founder, founder.Signer, admitted)
	restoreHome(t, founder, image, false)
	restoreHome(t, founder.Signer, signerImage, false)
	for range 2 { // The first start rewrites both logs.
		require.NoError(t, founder.Kill())
		require.NoError(t, founder.Start())
		report := c.waitForReport(founder, "names the backup or is ready", func(r *monitor.Report) bool {
			return r.Ready || strings.Contains(r.SigningDetail, "a backup from before the first start")
		})
		require.False(t, report.Ready)
	}
	require.NoError(t, admitted.Start())
	c.waitUntilVoting(founder, admitted)
}

func TestCopiedHomeOfASoleFounderWithARemoteSignerStartsAfterTheNamedCommand(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Create(t, devnet.Options{ValidatorCount: 1, HasRemoteSigners: true}), t: t}
	founder := c.Validators[0]
	restoreHome(t, founder, readHome(t, founder), false)
	restoreHome(t, founder.Signer, readHome(t, founder.Signer), false)
	require.NoError(t, founder.Start())
	c.waitForReport(founder, "names the command", func(r *monitor.Report) bool {
		return strings.Contains(r.SigningDetail, "--stall-height 0")
	})
	require.NoError(t, founder.Kill())
	runCommand(t, "accept-signing-loss", "--home", founder.Directory, "--stall-height", "0")
	require.NoError(t, founder.Start())
	c.waitUntilVoting(founder)

	require.NoError(t, founder.Kill())
	require.NoError(t, os.Remove(filepath.Join(founder.Directory, "data", signinglog.LogPath)))
	require.NoError(t, founder.Start())
	c.waitUntilVoting(founder) // The remote signer's log is used, and completes the missing one.
}

func TestRunbookFork(t *testing.T) {
	c := startIdleCluster(t)
	holder := c.Validators[2]
	var highest uint64
	for _, report := range c.buildFork(func(bool) {}) {
		require.False(t, report.Ready || report.Signing)
		highest = max(highest, report.Height)
	}
	require.Empty(t, c.TakeCrashes())
	require.NoError(t, holder.Kill())
	require.NoError(t, holder.Start())
	holderReport := c.waitForFinding(holder, "fork")
	output, err := devnettest.RunCommand(t, "diagnose", "--home", holder.Directory)
	require.Error(t, err)
	require.Contains(t, output, holderReport.Fork.BlockHashes[0].String())
	require.Contains(t, output, holderReport.Fork.BlockHashes[1].String())

	config := c.GetClientConfig(0)
	config.Timeout = 2 * time.Second
	reader, err := client.New(config)
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.GetCommit(devnettest.NewContext(t), holderReport.Fork.Height)
	require.ErrorContains(t, err, "the chain has forked")

	c.applyToEach(stopValidator, c.Validators...)
	_, err = devnettest.RunCommand(t, "fork", "keep", "--home", holder.Directory, "--fork-height",
		fmt.Sprint(highest+100), "--output", t.TempDir()+"/genesis.json")
	require.ErrorContains(t, err, "must be below this node's height")
	// The holder alone has the kept branch. A lower bound of the fork height suffices.
	applyRestart := c.prepareRestart(holder, 1)
	c.applyToEach(applyRestart, c.Validators...)
	c.applyToEach(startValidator, c.Validators...)
	c.waitUntilVoting(c.Validators...)
	runCommand(t, "account", "--profile", c.Validators[1].GetProfilePath(), "open", "firm-001/restarted", "EUR")

	// A backup of the abandoned branch does not start, until the command is repeated.
	restored := c.Validators[0]
	require.NoError(t, stopValidator(restored))
	dataDirectory, err := restored.GetDataDirectory()
	require.NoError(t, err)
	orphaned, err := filepath.Glob(dataDirectory + ".orphaned-*")
	require.NoError(t, err)
	require.Len(t, orphaned, 1)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(orphaned[0], dataDirectory))
	_, err = devnettest.RunCommand(t, "node", "--home", restored.Directory)
	require.ErrorContains(t, err, "wickerline fork apply")
	require.NoError(t, applyRestart(restored))
	require.NoError(t, restored.Start())
	c.waitUntilVoting(c.Validators...)
}
