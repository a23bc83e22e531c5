package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// Each test here follows one section of docs/operators/runbooks.md.

var (
	startValidator = (*devnet.Validator).Start
	stopValidator  = (*devnet.Validator).Stop
	killValidator  = (*devnet.Validator).Kill
	wipeValidator  = (*devnet.Validator).Wipe
)

func TestRunbookBackupAndRestore(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	validator := c.Validators[1]
	require.NoError(t, validator.CreateBackup())
	c.waitUntilVoting(validator)
	c.waitForReceipts()
	require.NoError(t, validator.Stop())
	require.NoError(t, validator.Restore())
	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	c.auditRun(c.Validators)
}

func TestRunbookLostDisk(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	validator := c.Validators[1]
	require.NoError(t, validator.Kill())
	require.NoError(t, validator.Wipe())
	require.NoError(t, validator.Start())
	c.waitUntilVoting(validator)
	require.NoError(t, c.Validators[3].Kill()) // The quorum now depends on the recovered validator.
	c.auditRun(c.Validators[:3])
}

// cloneOntoCandidate gives the candidate's home, which has other ports, the identity of original.
func (c *cluster) cloneOntoCandidate(original, candidate *devnet.Validator) {
	config, err := home.ReadConfig(candidate.Directory)
	require.NoError(c.t, err)
	config.Name = original.Name
	require.NoError(c.t, home.WriteConfig(candidate.Directory, config))
	key, err := os.ReadFile(getConsensusKeyPath(original))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(getConsensusKeyPath(candidate), key, 0o600))
	require.NoError(c.t, candidate.Wipe())
}

func TestRunbookMoveToNewMachine(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 4, CandidateCount: 1})
	oldMachine, newMachine := c.Validators[3], c.Validators[4]
	c.cloneOntoCandidate(oldMachine, newMachine)
	path := c.proposeChange("--author", oldMachine.Name, governance.SetAddress, oldMachine.Name, newMachine.PeerAddress)
	signChange(t, path, getConsensusKeyPath(oldMachine), oldMachine.GetPaymentKeyPath())
	c.applyChange(path)
	runCommand(t, "safe-to-stop", "--home", oldMachine.Directory, "--wait", "3m")
	require.NoError(t, oldMachine.Stop())
	require.NoError(t, newMachine.Start())
	c.waitUntilVoting(newMachine)
	require.Contains(t, runCommand(t, "governance", "show", "--home", newMachine.Directory), newMachine.PeerAddress)
	require.NoError(t, c.Validators[2].Kill())
	c.auditRun([]*devnet.Validator{c.Validators[0], c.Validators[1], newMachine})
}

func TestRunbookSiteOutage(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 4, Sites: []string{"east", "east", "south", "west"}})
	observer := c.Validators[0]
	require.NoError(t, c.Validators[3].Kill())
	c.waitForReceipts()
	_, err := devnettest.RunCommand(t, "safe-to-stop", "--home", observer.Directory)
	require.ErrorContains(t, err, "not safe to stop")

	require.NoError(t, c.Validators[2].Kill())
	c.waitForFinding(observer, "stalled")
	output, err := devnettest.RunCommand(t, "diagnose", "--home", observer.Directory)
	require.ErrorContains(t, err, "critical finding")
	require.Contains(t, output, "Not connected (stake 2): firm-002 in south; firm-003 in west.")
	require.Contains(t, output, "A quorum needs stake 1 more.")

	c.applyToEach(startValidator, c.Validators[2:]...)
	c.waitUntilVoting(c.Validators...)
	c.auditRun(c.Validators)
}

func TestRunbookCompromisedConsensusKey(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 4, CandidateCount: 1})
	victim, clone := c.Validators[3], c.Validators[4]
	c.cloneOntoCandidate(victim, clone)
	require.NoError(t, clone.Start())
	c.waitForFinding(victim, "duplicate_self")

	stagedPath := filepath.Join(victim.Directory, home.KeyDirectoryName, "consensus-next.key")
	path := c.proposeChange("--author", victim.Name, governance.SetConsensusKey, victim.Name,
		generateKey(t, stagedPath))
	signChange(t, path, getConsensusKeyPath(victim), victim.GetPaymentKeyPath(), stagedPath)
	c.applyChange(path)
	require.NoError(t, victim.Stop())
	require.NoError(t, victim.Start())
	c.waitForReport(c.Validators[0], "the new epoch has started", func(r *monitor.Report) bool { return r.Epoch == 1 })
	c.waitForReport(victim, "it has reached the epoch with both keys", func(r *monitor.Report) bool { return r.Epoch == 1 })
	require.NoError(t, victim.Stop())
	require.NoError(t, os.Rename(stagedPath, getConsensusKeyPath(victim)))
	require.NoError(t, victim.Start())
	c.waitUntilVoting(victim)

	require.NoError(t, clone.Kill())
	require.NoError(t, clone.Start())
	c.waitForReport(clone, "no peer admits the old key", func(r *monitor.Report) bool {
		return r.CommitAgeMs > 2000 && !r.FindValidator(c.Validators[0].Name).Connected
	})
	require.NoError(t, c.Validators[2].Kill())
	c.auditRun([]*devnet.Validator{c.Validators[0], c.Validators[1], victim})
}

func TestRunbookCompromisedPaymentKeyAndLostConsensusKey(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	victim, newPaymentPath := c.Validators[3], filepath.Join(t.TempDir(), "payment.key")
	transfer := []string{
		"transfer", "--profile", victim.GetProfilePath(), "--timeout", "3s", victim.Name + "/USD", "firm-000/USD",
		"1.00", "USD",
	}
	path := c.proposeChange("--author", victim.Name, governance.SetPaymentKeys, victim.Name,
		generateKey(t, newPaymentPath))
	signChange(t, path, victim.GetPaymentKeyPath(), newPaymentPath)
	output, err := c.submitChange(path)
	require.Error(t, err)
	require.Contains(t, output, "insufficient_approval", "a payment key alone cannot replace the firm's keys")
	signChange(t, path, getConsensusKeyPath(victim))
	c.applyChange(path)
	c.waitUntilVoting(c.Validators...)
	_, err = devnettest.RunCommand(t, transfer...)
	require.ErrorContains(t, err, "key")

	require.NoError(t, victim.Kill())
	require.NoError(t, victim.Wipe())
	require.NoError(t, os.Remove(getConsensusKeyPath(victim)))
	c.applyChange(
		c.signByAll(c.proposeChange(governance.SetConsensusKey, victim.Name,
			generateKey(t, getConsensusKeyPath(victim)))),
	)
	require.NoError(t, victim.Start())
	c.waitUntilVoting(victim)
	runCommand(t, "account", "open", "--profile", victim.GetProfilePath(), "--key", newPaymentPath,
		victim.Name+"/new", "EUR")
	runCommand(t, "account", "close", "--profile", victim.GetProfilePath(), "--key", newPaymentPath, victim.Name+"/new")
	c.auditRun(c.Validators)
}

func TestRunbookWholeNetworkRestart(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	for _, stopAll := range []func() error{c.KillAll, c.StopAll} {
		require.NoError(t, stopAll())
		require.NoError(t, c.StartAll(devnettest.NewContext(t)))
		c.waitForReceipts()
	}
	c.auditRun(c.Validators)
}

func TestRunbookStallWithLostSigningLogs(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	lost := c.Validators[2:]
	c.applyToEach(killValidator, c.Validators[1], lost[1])
	c.waitForReport(c.Validators[0], "holds a vote that will be forgotten", func(r *monitor.Report) bool {
		voter := r.FindValidator(lost[0].Name) // A prevote that the quorum did not need may never arrive.
		return r.CommitAgeMs > 1000 && (voter.Prevoted || voter.Precommitted)
	})
	require.NoError(t, lost[0].Kill())
	c.applyToEach(wipeValidator, lost...)
	c.applyToEach(startValidator, c.Validators[1:]...)
	stallHeight := c.waitForFinding(c.Validators[0], "stalled").Height
	report := c.waitForReport(lost[0], "caught up", func(r *monitor.Report) bool { return r.Height == stallHeight })
	require.Contains(t, report.SigningDetail, "signing log is lost")
	c.waitForReport(c.Validators[0], "diagnosis", func(r *monitor.Report) bool {
		return strings.Contains(fmt.Sprint(r.Findings), "Enough stake is connected")
	})

	accept := func(validator *devnet.Validator, height uint64) error {
		_, err := devnettest.RunCommand(t, "accept-signing-loss", "--home", validator.Directory, "--stall-height",
			fmt.Sprint(height))
		return err
	}
	require.ErrorContains(t, accept(lost[0], stallHeight), "stop the validator first")
	c.applyToEach(stopValidator, c.Validators[1], lost[0])
	require.ErrorContains(t, accept(c.Validators[1], stallHeight), "the signing log is intact")
	require.ErrorContains(t, accept(lost[0], stallHeight+1), "not the stall height")
	require.NoError(t, accept(lost[0], stallHeight))
	c.applyToEach(startValidator, c.Validators[1], lost[0])
	c.waitUntilVoting(c.Validators...)
	c.auditRun(c.Validators, lost[0].Name)
}

func TestBinaryStopsAtAProtocolVersionThatItLacks(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	c.submitUncheckedVote(governance.ActivateProtocol, unknownProtocolVersion, "1000000")
	var declarations []string
	for _, validator := range c.Validators {
		declarations = append(declarations, governance.DeclareProtocol, validator.Name, unknownProtocolVersion)
	}
	c.submitUncheckedVote(declarations...)
	height := c.waitForFinding(c.Validators[0], "upgrade_required").Height + 60
	activation := c.proposeChange(governance.ActivateProtocol, unknownProtocolVersion, fmt.Sprint(height))
	_, _ = c.submitChange(c.signByAll(activation))
	var messages string
	waitUntil(t, "every validator exits", func() bool {
		messages += fmt.Sprint(c.TakeCrashes())
		return strings.Count(messages, "ended unexpectedly") == len(c.Validators)
	})
	expected := fmt.Sprintf("protocol version %s is active from height %d", unknownProtocolVersion, height)
	require.Equal(t, len(c.Validators), strings.Count(messages, expected), messages)
	require.NoError(t, c.Validators[0].Start())
	require.ErrorContains(t, c.waitForCrash()[0], "upgrade wickerline")
}
