package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// Each call of the command is delayed by less than --timeout, and their sum by more.
func TestTimeoutAppliesToTheSumOfACommandsCalls(t *testing.T) {
	const timeout, callDelay = 5 * time.Second, 1500 * time.Millisecond
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	proxy := startMethodProxy(t, network, "GetBlock", func() bool {
		time.Sleep(callDelay)
		return true
	})
	profile := network.Members[0].GetProfilePath()
	arguments := append(buildPaymentArguments("transfer", "slow"), "--endpoint", proxy, "--timeout", timeout.String())
	_, err := devnettest.RunCommand(t, append(arguments, "--profile", profile)...)
	require.ErrorContains(t, err, "nothing was sent")
	requireOutcome(t, "pending", exit.Pending, profile, "status", "slow")
}
