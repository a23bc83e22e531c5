package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/server/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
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
