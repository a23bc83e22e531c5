package operator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestRemovedValidatorIsNotReadyAndItsClientsReadElsewhere(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 5})
	c, removed := &cluster{Network: network, t: t}, network.Validators[4]
	c.applyChange(c.signByAll(c.proposeChange(governance.RemoveFirm, removed.Name)))
	c.waitForReport(
		removed,
		"it has left",
		func(r *monitor.Report) bool { return r.FindValidator(removed.Name) == nil },
	)
	require.Error(t, removed.CheckReady(t.Context()))
	_, err := devnettest.RunCommand(t, "safe-to-stop", "--admin", removed.AdminAddress)
	require.ErrorContains(t, err, "a later block may have admitted it")

	profile := network.Members[0].GetProfilePath()
	runCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1.00", "EUR", "--profile", profile)
	showAccount := []string{"account", "show", "firm-000/EUR", "--profile", profile, "--endpoint", removed.APIAddress}
	require.Contains(
		t,
		runCommand(t, append(showAccount, "--endpoint", network.Members[1].APIAddress)...),
		"999999.00 EUR",
	)
	// The command retries until its timeout, and on a busy machine the first refusal may take longer than a short one.
	for timeout := time.Second; timeout <= 16*time.Second; timeout *= 2 {
		_, err = devnettest.RunCommand(t, append(showAccount, "--timeout", timeout.String())...)
		if require.Error(t, err); !strings.Contains(err.Error(), "has not answered") {
			break
		}
	}
	require.ErrorContains(t, err, "no longer in the validator set")
}

func TestValidatorIsNotReadyOnlyWhileThoseThatItDoesNotHearAreAQuorum(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	c, observer := &cluster{Network: network, t: t}, network.Validators[0]
	c.applyToEach((*devnet.Validator).Pause, network.Validators[1:]...)
	c.waitForReport(observer, "it is not ready", func(r *monitor.Report) bool { return !r.Ready })
	require.NoError(t, network.Validators[1].Resume())
	c.waitForReport(observer, "it is ready on the stalled chain", func(r *monitor.Report) bool { return r.Ready })
}
