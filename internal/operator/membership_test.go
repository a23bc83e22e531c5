package operator_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// These flags scale TestMembershipChangesAndUpgradeUnderLoad and BenchmarkMonitoringCost.
var (
	validatorCount = flag.Int("validators", 5, "number of validators")
	topologyName   = flag.String("topology", "none", `"none", "reference" or a CSV file`)
	transferRate   = flag.Float64("rate", 100, "transfers per second")
	steadyDuration = flag.Duration("steady-duration", 0,
		"length of the warm-up, and of the steady load that precedes the changes")
	maxCommitGap   = flag.Duration("max-commit-gap", 0, "if positive, fail on a longer commit gap")
	previousBinary = flag.String("previous-binary", "",
		"program of protocol 2 that the validators run before the upgrade; by default the current one")
)

// startScaledCluster starts the network that the flags describe, with one candidate. The last
// validator's firm submits nothing, so that it can leave.
func startScaledCluster(t testing.TB) *cluster {
	topology, err := wan.LoadTopology(*topologyName)
	require.NoError(t, err)
	network := devnettest.Create(t, devnet.Options{
		ValidatorCount: *validatorCount, CandidateCount: 1, Topology: topology, Stakes: []uint64{10},
		ConfigOverrides: []string{"log.votes = true"},
	})
	for _, validator := range network.Validators {
		if *previousBinary != "" {
			validator.SetBinary(*previousBinary)
		}
	}
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	c := &cluster{network, startLoad(t, network, *validatorCount-2, *transferRate), t}
	time.Sleep(*steadyDuration)
	return c
}

func (c *cluster) admitCandidate(candidate *devnet.Validator, applyChange func(paths ...string)) {
	runCommand(c.t, "init", "firm", candidate.Name, "--home", candidate.Directory, "--site", candidate.Site,
		"--stake", "10",
		"--peer-address", candidate.PeerAddress, "--payment-key", candidate.GetPaymentKeyPath())
	path := c.proposeChange(governance.AdmitFirm, filepath.Join(candidate.Directory, operator.DescriptorFileName))
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	candidateCopy := filepath.Join(c.t.TempDir(), "change.json")
	require.NoError(c.t, os.WriteFile(candidateCopy, content, 0o644))
	signChange(c.t, candidateCopy, getConsensusKeyPath(candidate), candidate.GetPaymentKeyPath())
	applyChange(c.signByAll(path), candidateCopy)
}

func TestMembershipChangesAndUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	c := startScaledCluster(t)
	observer := c.Validators[0]
	rotating := c.Validators[*validatorCount-2]
	leaver := c.Validators[*validatorCount-1]
	candidate := c.Validators[*validatorCount]
	stepNames, stepEnds := []string{"start"}, []time.Time{time.Now()}
	endStep := func(name string) { stepNames, stepEnds = append(stepNames, name), append(stepEnds, time.Now()) }
	time.Sleep(*steadyDuration)
	endStep("steady load")

	require.NoError(t, candidate.Start())
	c.admitCandidate(candidate, c.applyChange)
	c.waitUntilVoting(candidate)
	endStep("join")

	c.applyChange(c.signByAll(c.proposeChange(governance.RemoveFirm, leaver.Name)))
	c.waitForReport(observer, "the firm has left", func(r *monitor.Report) bool {
		return r.FindValidator(leaver.Name) == nil
	})
	require.NoError(t, leaver.Stop())
	endStep("leave")

	c.applyChange(
		c.signByAll(c.proposeChange(governance.SetStake, observer.Name, "14", governance.SetStake, "firm-001", "7")),
	)
	c.waitForReport(observer, "stakes have changed", func(r *monitor.Report) bool {
		return r.FindValidator(observer.Name).Stake == 14
	})
	endStep("stake change")

	c.rotateConsensusKey(rotating)
	paymentKeyPath := filepath.Join(t.TempDir(), "payment.key")
	path := c.proposeChange("--author", rotating.Name, governance.SetPaymentKeys, rotating.Name,
		generateKey(t, paymentKeyPath))
	signChange(t, path, getConsensusKeyPath(rotating), rotating.GetPaymentKeyPath(), paymentKeyPath)
	c.applyChange(path)
	endStep("key rotations")

	members := slices.DeleteFunc(slices.Clone(c.Validators), func(v *devnet.Validator) bool { return v == leaver })
	var upgrades errgroup.Group
	upgrades.SetLimit(max(1, len(members)/20))
	for _, validator := range members {
		validator.SetBinary(devnettest.BuildBinary(t))
		upgrades.Go(func() error { return c.restartSafely(validator, 0) })
	}
	require.NoError(t, upgrades.Wait())
	c.waitForReport(observer, "all stake votes", func(r *monitor.Report) bool {
		return r.Quorum.VotingStake == r.Quorum.TotalStake
	})
	endStep("rolling upgrade")

	c.auditRun(members)
	for index := 1; index < len(stepEnds); index++ {
		start, end := stepEnds[index-1], stepEnds[index]
		t.Logf("%s, %.1f s: %s", stepNames[index], end.Sub(start).Seconds(), c.computeTiming(func(at time.Time) bool {
			return at.After(start) && at.Before(end)
		}))
	}
	total := c.computeTiming(stepEnds[0].Before)
	t.Logf("in all: %s", total)
	if *maxCommitGap > 0 {
		require.LessOrEqual(t, total.commitGap, *maxCommitGap)
	}
}

func TestInvalidChangesFailAndTheProposerCanBeRemoved(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 5})
	var removeAll []string
	for _, member := range c.Members {
		removeAll = append(removeAll, governance.RemoveFirm, member.Name)
	}
	for cause, words := range map[string][]string{
		"is not a member":     {governance.RemoveFirm, "non-member"},
		"repeats the name or": {governance.SetConsensusKey, "firm-001", c.Genesis.Firms[0].ConsensusKey.String()},
		"has 0 members":       removeAll,
		"total stake exceeds": {governance.SetStake, "firm-001", fmt.Sprint(chain.MaxTotalStake)},
	} {
		path := c.signByAll(c.proposeChange(words...))
		_, err := devnettest.RunCommand(t, "governance", "check", "--home", c.Members[0].Directory, path)
		require.ErrorContains(t, err, cause)
		output, err := c.submitChange(path)
		require.Error(t, err)
		require.Contains(t, output, "rejected (invalid_change)")
	}

	// With most of the stake, the removed firm proposes most blocks, the first one after its removal too.
	removed := c.Validators[4]
	c.applySoleQuorum(c.signByAll(c.proposeChange(governance.SetStake, removed.Name, "1000")))
	c.waitForReport(removed, "epoch 1", func(r *monitor.Report) bool { return r.Epoch == 1 })
	c.applyChange(c.signByAll(c.proposeChange(governance.RemoveFirm, removed.Name)))
	require.NoError(t, c.KillAll())
	c.applyToEach(startValidator, c.Validators...)
	for _, validator := range c.Validators[:4] {
		c.waitForReport(validator, "epoch 2", func(r *monitor.Report) bool {
			return r.Epoch == 2 && len(r.Validators) == 4
		})
	}
	require.NoError(t, removed.Kill())
	c.auditRun(c.Validators[:4])
}

func TestUnknownKeyGetsNowhereUntilItIsAdmitted(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 4, CandidateCount: 1, ConfigOverrides: []string{"api.require_tls = true"},
	})
	c, member, candidate := &cluster{Network: network, t: t}, network.Validators[0], network.Validators[4]
	profile, err := client.ReadProfile(member.GetProfilePath())
	require.NoError(t, err)
	profile.Endpoints, profile.DisableFallback = []string{"https://" + member.APIAddress}, true
	require.NoError(t, os.Remove(member.GetProfilePath()))
	require.NoError(t, client.WriteProfile(member.GetProfilePath(), profile))
	listAccounts := func(signer string) error {
		_, err := devnettest.RunCommand(t, "account", "list", "--genesis", c.GetGenesisPath(), "--signer", signer,
			"--key", candidate.GetPaymentKeyPath(), "--endpoint", profile.Endpoints[0], "--timeout", "2s")
		return err
	}
	require.NoError(t, candidate.Start())
	for _, signer := range []string{candidate.Name, member.Name} {
		// Under TLS 1.3 the client can notice the closed connection before it reads the server's alert. Any other
		// error would mean that the request has passed the handshake.
		const maxAttemptCount = 20
		for attempt := 1; ; attempt++ {
			err := listAccounts(signer)
			require.Error(t, err)
			if strings.Contains(err.Error(), "tls") {
				break
			}
			require.Regexp(t, `broken pipe|connection reset|closed network connection|EOF|client conn`, err.Error())
			require.Less(t, attempt, maxAttemptCount, "no error names TLS; the last is: %v", err)
		}
	}
	waitUntil(t, "the peer port refuses the key", func() bool {
		log, err := os.ReadFile(member.GetLogPath())
		return err == nil && strings.Contains(string(log), "is not in the validator set")
	})
	report := c.waitForFinding(candidate, "not_signing")
	require.Zero(t, report.Height)
	require.False(t,
		slices.ContainsFunc(report.Validators, func(v monitor.ValidatorReport) bool { return v.Connected }))

	c.admitCandidate(candidate, c.applySoleQuorum)
	c.waitUntilVoting(candidate)
	require.NoError(t, listAccounts(candidate.Name))
}
