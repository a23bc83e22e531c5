package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Expected: the command ends after --timeout. Each of its calls is delayed by less than that, and their sum by more.
func TestKnownIssueTimeoutAppliesToEachCallOfACommand(t *testing.T) {
	const timeout, callDelay = 6 * time.Second, 1500 * time.Millisecond
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	proxy := startMethodProxy(t, network, "GetBlock", func() bool {
		time.Sleep(callDelay)
		return true
	})
	arguments := append(buildPaymentArguments("transfer", "slow"), "--endpoint", proxy, "--timeout", timeout.String())
	start := time.Now()
	requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), arguments...)
	require.Greater(t, time.Since(start), timeout)
}
