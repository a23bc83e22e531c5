package latency

import (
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

// Expected: the blocks after a failed round drain the backlog, so no transfer waits much longer than the longest gap
// between two blocks and one block interval.
func TestKnownIssueLateProposalsLeaveABacklogThatOutlastsEveryStall(t *testing.T) {
	const blockInterval = 2 * time.Second
	result := runLateProposals(t)
	require.Greater(t, result.Uncovered.Max, 3*(result.MaxCommitGap+blockInterval)/2)
}

// Expected: only one of the substitutes for a silent proposer proposes, so that no round fails.
func TestKnownIssueTwoSubstitutesOfASilentProposerFailARound(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 5*time.Second)
	options.Scenario.Seed, options.Strategy, options.FaultyCount = 123, "abstain", 1
	require.Positive(t, runOneSeed(t, options).FailedRoundCount)
}

// The site executes every block that it has missed. Expected: it votes at the chain's height within 10 s of the heal.
func TestKnownIssueLongBypassedSiteCatchesUpSlowly(t *testing.T) {
	options := newFaultOptions(t, 200*time.Second, "1000,rate,eu-west,1\n1000,delay,eu-west,500\n181000,heal,eu-west,\n")
	options.ValidatorCount = 6
	result := runOneSeed(t, options)
	t.Logf("recovery %v", result.MaxRecovery)
	require.Greater(t, result.MaxRecovery, 10*time.Second)
}
