package operator_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const pollInterval = 50 * time.Millisecond

// cluster is a network of real processes under load, which tests operate through the command line.
type cluster struct {
	*devnet.Network
	*load
	t testing.TB
}

// startCluster starts a network in which the first two firms submit 100 transfers per second.
func startCluster(t *testing.T, options devnet.Options) *cluster {
	t.Parallel()
	options.ConfigOverrides = append([]string{"log.votes = true", `consensus.block_pace = "50ms"`},
		options.ConfigOverrides...)
	network := devnettest.Start(t, options)
	return &cluster{network, startLoad(t, network, 2, 100), t}
}

func runCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	output, err := devnettest.RunCommand(t, arguments...)
	require.NoError(t, err, "wickerline %s\n%s", strings.Join(arguments, " "), output)
	return output
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, devnettest.Timeout, pollInterval, description)
}

// waitForReport returns the first report of validator that satisfies condition.
func (c *cluster) waitForReport(
	validator *devnet.Validator, description string, condition func(*monitor.Report) bool,
) (report *monitor.Report) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		var err error
		if report, err = monitor.FetchReport(context.Background(), validator.AdminAddress); assert.NoError(collect,
			err) && !condition(report) {
			collect.Errorf("height %d, epoch %d, findings %v", report.Height, report.Epoch, report.Findings)
		}
	}, devnettest.Timeout, pollInterval, "%s: %s", validator.Name, description)
	return report
}

func (c *cluster) waitForFinding(validator *devnet.Validator, code string) *monitor.Report {
	c.t.Helper()
	return c.waitForReport(validator, "finding "+code, func(report *monitor.Report) bool {
		return slices.ContainsFunc(report.Findings, func(finding monitor.Finding) bool { return finding.Code == code })
	})
}

// waitUntilVoting returns once each of validators sees itself vote and commit.
func (c *cluster) waitUntilVoting(validators ...*devnet.Validator) {
	c.t.Helper()
	for _, validator := range validators {
		height := c.waitForReport(validator, "voting", func(r *monitor.Report) bool {
			return r.Ready && r.Signing
		}).Height
		c.waitForReport(validator, "committing", func(r *monitor.Report) bool { return r.Signing && r.Height > height })
	}
}

func (c *cluster) applyToEach(action func(*devnet.Validator) error, validators ...*devnet.Validator) {
	c.t.Helper()
	for _, validator := range validators {
		require.NoError(c.t, action(validator))
	}
}

func (c *cluster) waitForCrash() (crashes []error) {
	c.t.Helper()
	waitUntil(c.t, "a validator exits", func() bool {
		crashes = c.TakeCrashes()
		return len(crashes) > 0
	})
	return crashes
}

func (c *cluster) proposeChange(arguments ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "change.json")
	runCommand(c.t, append([]string{"governance", "propose", "--genesis", c.GetGenesisPath(), "--output", path},
		arguments...)...)
	return path
}

func signChange(t testing.TB, path string, keyPaths ...string) {
	t.Helper()
	arguments := []string{"governance", "sign", path}
	for _, keyPath := range keyPaths {
		arguments = append(arguments, "--key", keyPath)
	}
	runCommand(t, arguments...)
}

func getConsensusKeyPath(validator *devnet.Validator) string {
	return filepath.Join(validator.Directory, home.ConsensusKeyPath)
}

// signByAll signs the change with every consensus key in every home.
func (c *cluster) signByAll(path string, extraKeyPaths ...string) string {
	c.t.Helper()
	for _, validator := range c.Validators {
		keyPaths, err := filepath.Glob(filepath.Join(validator.Directory, home.KeyDirectoryName, "consensus*.key"))
		require.NoError(c.t, err)
		extraKeyPaths = append(extraKeyPaths, keyPaths...)
	}
	signChange(c.t, path, extraKeyPaths...)
	return path
}

func (c *cluster) submitChange(paths ...string) (output string, err error) {
	return devnettest.RunCommand(c.t,
		append([]string{"governance", "submit", "--profile", c.Members[0].GetProfilePath()}, paths...)...)
}

// applyChange checks and submits the change, and waits until the first validator has committed it.
func (c *cluster) applyChange(paths ...string) {
	c.t.Helper()
	check := append([]string{"governance", "check", "--admin", c.Members[0].AdminAddress}, paths...)
	runCommand(c.t, check...)
	_, err := c.submitChange(paths...)
	require.NoError(c.t, err)
	waitUntil(c.t, "the change is committed", func() bool {
		_, err := devnettest.RunCommand(c.t, check...)
		return err != nil
	})
}

// applySoleQuorum is applyChange for stakes that "governance check" refuses and the ledger accepts.
func (c *cluster) applySoleQuorum(paths ...string) {
	c.t.Helper()
	check := append([]string{"governance", "check", "--admin", c.Members[0].AdminAddress}, paths...)
	_, err := devnettest.RunCommand(c.t, check...)
	require.ErrorContains(c.t, err, "alone has over two thirds")
	_, err = c.submitChange(paths...)
	require.NoError(c.t, err)
	waitUntil(c.t, "the change is committed", func() bool {
		_, err := devnettest.RunCommand(c.t, check...)
		return err != nil && !strings.Contains(err.Error(), "alone has over two thirds")
	})
}

func generateKey(t testing.TB, path string) (publicKey string) {
	return strings.TrimSpace(runCommand(t, "keys", "generate", path))
}

// restartSafely is the patch-day procedure.
func (c *cluster) restartSafely(validator *devnet.Validator, marginStake int) error {
	_, err := devnettest.RunCommand(c.t, "safe-to-stop", "--admin", validator.AdminAddress, "--wait", "3m", "--margin",
		fmt.Sprint(marginStake))
	if err == nil {
		err = validator.Stop()
	}
	if err == nil {
		err = validator.Start()
	}
	if err == nil {
		err = c.WaitUntilReady(devnettest.NewContext(c.t), validator)
	}
	return err
}

// rotateConsensusKey stages a new key, names it on chain, and deletes the old one once it is unused.
func (c *cluster) rotateConsensusKey(validator *devnet.Validator) {
	c.t.Helper()
	stagedPath := filepath.Join(validator.Directory, home.KeyDirectoryName, "consensus-next.key")
	publicKey := generateKey(c.t, stagedPath)
	require.NoError(c.t, c.restartSafely(validator, 0))
	epoch := c.waitForReport(validator, "voting", func(r *monitor.Report) bool { return r.Signing }).Epoch
	path := c.proposeChange("--author", validator.Name, governance.SetConsensusKey, validator.Name, publicKey)
	for _, node := range []*devnet.Validator{validator, c.Validators[0], c.Validators[1]} {
		c.waitForReport(node, "knows the staged key", func(r *monitor.Report) bool {
			return fmt.Sprint(r.FindValidator(validator.Name).StagedKeys) == "["+publicKey+"]"
		})
	}
	signChange(c.t, path, getConsensusKeyPath(validator), validator.GetPaymentKeyPath(), stagedPath)
	c.applyChange(path)
	c.waitForReport(validator, "voting with the new key", func(r *monitor.Report) bool {
		return r.Epoch > epoch && r.Signing
	})
	require.NoError(c.t, os.Rename(stagedPath, getConsensusKeyPath(validator)))
}
