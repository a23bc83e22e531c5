package operator_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

func TestStopIsNotSafeRightAfterAPeerOfAnIdleChainFreezes(t *testing.T) {
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 4})
	observer, peer := network.Validators[0], network.Validators[3]
	waitUntil(t, "the validator's own verdict is safe", func() bool {
		report, err := monitor.FetchReport(t.Context(), observer.AdminAddress)
		return err == nil && report.EvaluateStop(0).Safe
	})
	require.NoError(t, peer.Pause())
	_, err := devnettest.RunCommand(t, "safe-to-stop", "--admin", observer.AdminAddress)
	require.NoError(t, peer.Resume())
	require.ErrorContains(t, err, "not safe to stop")
}

func TestValidatorStaysMutedAfterASafeVerdictUntilAPeerFreezes(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 4})
	asking, peer := c.Validators[0], c.Validators[3]
	output := runCommand(t, "safe-to-stop", "--admin", asking.AdminAddress, "--wait", "3m")
	require.Regexp(t, `Rehearsal: \d+ blocks committed in .* without this validator`, output)

	require.NoError(t, peer.Pause())
	height := c.waitForReport(asking, "has resumed", func(r *monitor.Report) bool {
		return r.StopRehearsal.State == rehearsal.StateFailed
	}).Height
	c.waitForReport(c.Validators[1], "commits", func(r *monitor.Report) bool {
		return r.Height > height+rehearsal.ObservedBlockCount
	})
	require.NoError(t, peer.Resume())
}

func TestStopIsNotSafeBetweenARemovalAndItsEpoch(t *testing.T) {
	c := startCluster(t, devnet.Options{ValidatorCount: 4})
	c.waitUntilVoting(c.Validators...)
	c.applyChange(c.signByAll(c.proposeChange(governance.RemoveFirm, c.Validators[3].Name)))
	c.waitForReport(c.Validators[0], "the epoch has started", func(r *monitor.Report) bool {
		assert.False(t, r.EvaluateStop(0).Safe, "height %d", r.Height)
		return r.Epoch == 1
	})
}

func TestOnlyOneOfTwoConcurrentCallersMayStop(t *testing.T) {
	c := startCluster(t, devnet.Options{})
	c.waitUntilVoting(c.Validators...)
	callers, safeIndexes := c.Validators[:2], make(chan int, 2)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	for index, validator := range callers {
		group.Go(func() {
			if verdict, _ := operator.ConfirmSafeToStop(ctx, validator.AdminAddress, 0, time.Hour); verdict.Safe {
				safeIndexes <- index
			}
		})
	}
	waitUntil(t, "one caller may stop", func() bool { return len(safeIndexes) > 0 })
	report, err := monitor.FetchReport(ctx, callers[1-<-safeIndexes].AdminAddress)
	require.NoError(t, err)
	require.False(t, report.EvaluateStop(0).Safe)
	require.Empty(t, safeIndexes)
}

func TestChecksRefuseAMemberThatHasNotReachedItsAdmission(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Create(t, devnet.Options{ValidatorCount: 1, CandidateCount: 1}), t: t}
	founder, admitted := c.Validators[0], c.Validators[1]
	require.NoError(t, founder.Start())
	c.waitUntilVoting(founder)
	currencyPath := c.signByAll(c.proposeChange(governance.AddCurrency, "GBP", "2"))
	c.applyChange(currencyPath)
	c.admitCandidate(admitted, c.applySoleQuorum)
	require.NoError(t, founder.Kill())
	require.NoError(t, admitted.Start())
	c.waitForFinding(admitted, "not_signing")

	_, err := devnettest.RunCommand(t, "safe-to-stop", "--admin", admitted.AdminAddress)
	require.ErrorContains(t, err, "a later block may have admitted it")
	_, err = devnettest.RunCommand(t, "governance", "check", "--admin", admitted.AdminAddress, currencyPath)
	require.ErrorContains(t, err, "may be outdated")
	output, err := devnettest.RunCommand(t, "governance", "show", "--admin", admitted.AdminAddress, "--json")
	require.NoError(t, err)
	require.Regexp(t, `"may_be_outdated": ?true`, output)
	require.Contains(t, output, founder.Name)
}
