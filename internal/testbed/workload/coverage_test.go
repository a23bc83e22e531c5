package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func TestCoverageFollowsTheLinksOfASiteAndNotTheFirmsValidator(t *testing.T) {
	const firmInEuWest, firmInNaEast = "firm-002", "firm-000"
	for name, expected := range map[string]struct{ isTargetCovered, isOtherCovered bool }{
		"site-outage": {false, true}, "crawl-site": {false, true}, "partition": {false, false},
		"crawl-link": {true, true}, "lossy": {true, true}, "freeze": {true, true}, "patch-day": {true, true},
	} {
		w := generateWorkload(t, Scenario{Name: name, Rate: 1, Site: "eu-west"})
		coverage, repairMs := ComputeCoverage(buildNetwork(t, 120), w.Faults), w.Faults[len(w.Faults)-1].OffsetMs
		for _, offsetMs := range []int64{faultStartMs - inFlightMs, repairMs + recoveryMs - 1} {
			require.Equal(t, expected.isTargetCovered, coverage.IsCovered(firmInEuWest, offsetMs), name)
			require.Equal(t, expected.isOtherCovered, coverage.IsCovered(firmInNaEast, offsetMs), name)
		}
		require.True(t, coverage.IsCovered(firmInEuWest, faultStartMs-inFlightMs-1), name)
		require.True(t, coverage.IsCovered(firmInEuWest, repairMs+recoveryMs), name)
	}
}

func TestCoverageCountsOnlyRunningStake(t *testing.T) {
	network := Network{Firms: []string{"a", "b", "c", "d"}, Stakes: []uint64{3, 1, 1, 1}}
	require.True(t, ComputeCoverage(network, []Fault{{5000, ActionKill, "b", 0}}).IsCovered("b", 6000))
	require.False(t, ComputeCoverage(network, []Fault{{5000, ActionPause, "a", 0}}).IsCovered("b", 6000))
}

// hasConnectedQuorum reports whether some set of sites with healthy links between all of them has a running quorum.
func hasConnectedQuorum(network Network, links *wan.LinkState, states faultSequence) bool {
	siteCount := len(network.Topology.Sites)
	for set := 1<<siteCount - 1; set > 0; set-- {
		isConnected := true
		for pair := 0; pair < siteCount*siteCount && isConnected; pair++ {
			first, second := pair/siteCount, pair%siteCount
			isConnected = (set>>first)&(set>>second)&1 == 0 || links.IsHealthy(first, second)
		}
		if isConnected && network.hasQuorum(func(firm int) bool {
			return set>>(firm%siteCount)&1 == 1 && states.isRunning(network.Firms[firm])
		}) {
			return true
		}
	}
	return false
}

func TestRandomFaultsUseEveryActionAndKeepAConnectedQuorum(t *testing.T) {
	var actions []Action
	for seed := range uint64(12) {
		network := buildNetwork(t, []int{120, 24, 7}[seed%3])
		w, err := Generate(Scenario{Name: ScenarioRandomFaults, Seed: seed, Rate: 1, AccountCount: 240}, network)
		require.NoError(t, err)
		links, states := wan.NewLinkState(network.Topology), make(faultSequence)
		for _, fault := range w.Faults {
			if actions = append(actions, fault.Action); fault.Action.IsLinkAction() {
				require.NoError(t, links.ApplyChange(fault.BuildLinkChange()))
			}
			require.NoError(t, states.apply(fault))
			require.True(t, hasConnectedQuorum(network, links, states), "seed %d at %d ms", seed, fault.OffsetMs)
			require.LessOrEqual(t, fault.OffsetMs, int64(130_000))
		}
		require.False(t, slices.ContainsFunc(network.Firms, func(firm string) bool { return !states.isRunning(firm) }))
	}
	require.Subset(t, actions, []Action{
		ActionKill, ActionStop, ActionPause, ActionWipe, ActionRate, ActionDelay, ActionLoss, ActionCut,
	})
}
