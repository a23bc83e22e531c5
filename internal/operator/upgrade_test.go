package operator_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var unknownProtocolVersion = fmt.Sprint(chain.LatestProtocolVersion + 1)

func (c *cluster) runAdminCommand(arguments ...string) (output string, err error) {
	return devnettest.RunCommand(c.t, append(arguments, "--admin", c.Validators[0].AdminAddress)...)
}

func (c *cluster) submitUncheckedVote(actions ...string) {
	_, err := c.submitChange(c.signByAll(c.proposeChange(actions...)))
	require.NoError(c.t, err)
}

func TestVoteForAVersionThatNoBinaryHasDoesNotStopTheChain(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	c.waitUntilVoting(c.Validators...)

	path := c.signByAll(c.proposeChange(governance.ActivateProtocol, unknownProtocolVersion, "1000000"))
	_, err := c.runAdminCommand("governance", "check", path)
	require.ErrorContains(t, err, "stake 0 of 4 runs protocol version "+unknownProtocolVersion)
	declaration := c.proposeChange("--author", "firm-001", governance.DeclareProtocol, "firm-001", unknownProtocolVersion)
	_, err = c.runAdminCommand("governance", "check", declaration)
	require.ErrorContains(t, err, "does not run protocol version "+unknownProtocolVersion)

	height := c.waitForReport(c.Validators[0], "running", func(*monitor.Report) bool { return true }).Height + 100
	c.submitUncheckedVote(governance.ActivateProtocol, unknownProtocolVersion, fmt.Sprint(height))
	c.waitForReport(
		c.Validators[0],
		"past the activation height",
		func(r *monitor.Report) bool { return r.Height > height },
	)
	output, err := c.runAdminCommand("governance", "show")
	require.NoError(t, err)
	require.Contains(t, output, "has declared it (0 of 4 has)")
}

func TestFirstUpgradeIsCheckedAgainstTheRunningVersions(t *testing.T) {
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV1
	t.Parallel()
	c := &cluster{Network: devnettest.Start(t, devnet.Options{
		Parameters: parameters, ConfigOverrides: []string{"log.votes = true", `consensus.block_pace = "50ms"`},
	}), t: t}
	c.waitUntilVoting(c.Validators...)
	_, err := devnettest.RunCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR",
		"--profile", c.Members[0].GetProfilePath())
	require.ErrorContains(t, err, "activate protocol 5")
	_, err = c.submitChange(c.signByAll(c.proposeChange(governance.ActivateProtocol, unknownProtocolVersion, "1000000")))
	require.ErrorContains(t, err, "would stop the chain permanently")

	c.waitForReport(c.Validators[0], "connected", func(r *monitor.Report) bool {
		return r.Quorum.VotingStake == r.Quorum.TotalStake
	})
	output, err := c.runAdminCommand("versions")
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf(`firm-003 +1 +\S+ +%d\n`, chain.LatestProtocolVersion), output)
	checkActivation := func(version string) error {
		_, err := c.runAdminCommand("governance", "check",
			c.signByAll(c.proposeChange(governance.ActivateProtocol, version, "1000000")))
		return err
	}
	require.ErrorContains(t, checkActivation("2"), "supported only for an upgrade")
	require.ErrorContains(t, checkActivation(fmt.Sprint(chain.ProtocolV6)), "activate protocol 5 first")
	nextVersion := fmt.Sprint(chain.ProtocolV5)
	require.NoError(t, checkActivation(nextVersion))
	height := c.waitForReport(c.Validators[0], "running", func(*monitor.Report) bool { return true }).Height + 40
	c.submitUncheckedVote(governance.ActivateProtocol, nextVersion, fmt.Sprint(height))
	c.waitForReport(c.Validators[0], "on protocol 5", func(r *monitor.Report) bool {
		return r.ProtocolVersion == chain.ProtocolV5
	})
	c.load = startLoad(t, c.Network, 2, 100)
	require.NoError(t, c.restartSafely(c.Validators[1], 0))
	c.waitUntilVoting(c.Validators...)
	c.auditRun(c.Validators)
}
