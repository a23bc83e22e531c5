package latency

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// The transfers are sampled, so the limits in bytes hardly bound a block. Expected: with a third less processor time, the
// chain keeps at least a quarter of its heights.
func TestKnownIssueChainCollapsesWhenProcessorTimeIsShort(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 15*time.Second)
	options.CostFactor = 20
	saturated := runAtDesignRate(t, options)
	options.CostFactor = 30
	overloaded := runAtDesignRate(t, options)
	require.Less(t, 4*overloaded.HeightCount, saturated.HeightCount)
}

// The site's validators answer probes late. Expected: no site counts as slow, since no link is.
func TestKnownIssueSiteOfOverloadedValidatorsIsTakenForSlow(t *testing.T) {
	options := newFaultOptions(t, 8*time.Second, "1000,slow,firm-000,1\n1000,slow,firm-006,1\n")
	require.Positive(t, runOneSeed(t, options).CountEvents(event.SiteStateChanged{}))
}

// Expected: no gap exceeds 5 s, as with seed 1 in TestOversizedBlocksCauseNoStallWhenProcessorTimeIsShort. Seeds 2 to 8
// all exceed 11 s.
func TestKnownIssueOversizedBlocksStallTheChainWhenProcessorTimeIsShort(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 15*time.Second)
	options.CostFactor = 30
	options.Scenario.Seed = 2
	require.Greater(t, runAtDesignRate(t, options).MaxCommitGap, 5*time.Second)
}

// The processors have little time left beyond the load, and a firm's transfers keep their order. Expected: a transfer that
// is submitted 4 s after the outage has its receipt within 30 s.
func TestKnownIssueBacklogDelaysANewTransferWhenProcessorTimeIsShort(t *testing.T) {
	var faults string
	for _, fault := range []string{"1000,kill", "31000,start"} {
		for firm := range 4 {
			faults += fmt.Sprintf("%s,firm-%03d,\n", fault, firm)
		}
	}
	options := newFaultOptions(t, 36*time.Second, faults)
	options.CostFactor = 40
	require.Greater(t, runUnsampled(t, options).Timeline[35].Uncovered.Max, 30*time.Second)
}

// At 35 times their cost, 4,000 transfers a second take the processor time of 140,000. Expected: a p99 of at most 2 s.
func TestKnownIssueLatencyReachesSecondsNearTheHighestRate(t *testing.T) {
	require.Greater(t, runUnsampled(t, newSlowProcessorOptions(t, 35)).Covered.P99, 2*time.Second)
}

// Expected: a p99 of at most 1 s, about twice the healthy one.
func TestKnownIssueFaultyRelaysRaiseLatencyAboveASecond(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 10*time.Second)
	options.Strategy = "steer"
	options.FaultyCount = 7
	require.Greater(t, runAtDesignRate(t, options).Covered.P99, time.Second)
}

// Expected: the blocks after a failed round drain the backlog, so no transfer waits much longer than the longest gap
// between two blocks and one block interval.
func TestKnownIssueLateProposalsLeaveABacklogThatOutlastsEveryStall(t *testing.T) {
	const blockInterval = 2 * time.Second
	result := runLateProposals(t)
	require.Greater(t, result.Uncovered.Max, 3*(result.MaxCommitGap+blockInterval)/2)
}

// The site executes every block that it has missed. Expected: it votes at the chain's height within 10 s of the heal.
func TestKnownIssueLongBypassedSiteCatchesUpSlowly(t *testing.T) {
	options := newFaultOptions(t, 200*time.Second, "1000,rate,eu-west,1\n1000,delay,eu-west,500\n181000,heal,eu-west,\n")
	options.ValidatorCount = 6
	result := runOneSeed(t, options)
	t.Logf("recovery %v", result.MaxRecovery)
	require.Greater(t, result.MaxRecovery, 10*time.Second)
}

// The links pass the first bandwidth probe. Expected: each of the site's two members declares and withdraws once, as at
// 2 Mbit/s.
func TestKnownIssueSiteWithNearlyEnoughBandwidthIsBypassedTwice(t *testing.T) {
	result := runOneSeed(t, newFaultOptions(t, 20*time.Second, "1000,rate,eu-west,5\n16000,heal,eu-west,\n"))
	require.Less(t, result.MaxRecovery, 5*time.Second)
	require.Greater(t, result.CountEvents(event.SlowLinksDeclared{}), 4)
}
