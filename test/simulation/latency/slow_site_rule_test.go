package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// newFaultOptions returns a run of 12 validators at the design rate. faults are the rows of faults.csv.
func newFaultOptions(t *testing.T, duration time.Duration, faults string) sim.LatencyOptions {
	options := newOptions(t, workload.ScenarioSteady, duration)
	options.ValidatorCount = 12
	options.Scenario.Rate = designRate
	options.SampleRate = 200
	options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
	require.NoError(t, os.WriteFile(options.FaultsPath, []byte("offset_ms,action,target,value\n"+faults), 0o600))
	return options
}

func TestCrawlingSiteGetsItsReceiptsAtABlockIntervalOfTwoSeconds(t *testing.T) {
	options := newCrawlOptions(t, 60*time.Second, "")
	options.ValidatorCount = 12
	options.Scenario.Rate = 2000
	options.MinBlockInterval = 2 * time.Second
	require.Less(t, runOneSeed(t, options).Uncovered.P50, 3*time.Second)
}

func TestSiteWithUnequalLinksThatLoseOnlyBandwidthGetsItsReceipts(t *testing.T) {
	options := newFaultOptions(t, 34*time.Second, "1000,rate,na-east,0.5\n1000,rate,na-east:na-west,4\n31000,heal,na-east,\n")
	options.ValidatorCount = 6
	require.Less(t, runOneSeed(t, options).Uncovered.P50, 3*time.Second)
}

func TestSiteThatLosesOnlyBandwidthIsBypassedOnceAndUntilTheHeal(t *testing.T) {
	for _, rateMbit := range []float64{0.5, 1, 2} {
		t.Run(fmt.Sprint(rateMbit, " Mbit"), func(t *testing.T) {
			const memberCount = 2
			faults := fmt.Sprintf("1000,rate,eu-west,%v\n16000,heal,eu-west,\n", rateMbit)
			result := runOneSeed(t, newFaultOptions(t, 20*time.Second, faults))
			require.Equal(t, 2*memberCount, result.CountEvents(event.SlowLinksDeclared{}))
			require.Less(t, result.MaxRecovery, 5*time.Second)
		})
	}
}

// Such links pass the first bandwidth probe, and may carry the chain by download.
func TestSiteWithNearlyEnoughBandwidthGetsItsReceiptsBetweenTrials(t *testing.T) {
	for _, rateMbit := range []int{5, 10} {
		t.Run(fmt.Sprint(rateMbit, " Mbit"), func(t *testing.T) {
			faults := fmt.Sprintf("1000,rate,eu-west,%v\n26000,heal,eu-west,\n", rateMbit)
			result := runOneSeed(t, newFaultOptions(t, 30*time.Second, faults))
			const maxDeclarationCount = 8 // Each of two members declares and withdraws twice.
			require.LessOrEqual(t, result.CountEvents(event.SlowLinksDeclared{}), maxDeclarationCount)
			require.Less(t, result.Uncovered.P99, 5*time.Second)
			require.Less(t, result.MaxRecovery, 10*time.Second)
		})
	}
}

func TestNoValidatorDeclaresSlowLinksForAnotherFault(t *testing.T) {
	faultsByName := map[string]string{
		"partition": "1000,cut,eu-west,\n9000,heal,eu-west,\n",
		"restart":   "1000,kill,firm-002,\n1000,kill,firm-008,\n9000,start,firm-002,\n9000,start,firm-008,\n",
		"pause":     "1000,pause,firm-002,\n1000,pause,firm-008,\n9000,resume,firm-002,\n9000,resume,firm-008,\n",
		"overload":  "1000,slow,firm-002,2\n1000,slow,firm-008,2\n9000,slow,firm-002,100\n9000,slow,firm-008,100\n",
		"one link":  "1000,rate,eu-west:na-east,1\n9000,heal,eu-west:na-east,\n",
	}
	for name, faults := range faultsByName {
		t.Run(name, func(t *testing.T) {
			result := runOneSeed(t, newFaultOptions(t, 14*time.Second, faults))
			require.Zero(t, result.CountEvents(event.SlowLinksDeclared{}))
		})
	}
}

func TestFalseDeclarationsBypassNoSiteWithAnHonestMember(t *testing.T) {
	// Seed 2 places the three faulty validators in one site of four.
	for faultyCount, seed := range map[int]uint64{3: 2, 7: 1} {
		t.Run(fmt.Sprint(faultyCount, " faulty"), func(t *testing.T) {
			options := newOptions(t, workload.ScenarioSteady, 6*time.Second)
			options.Strategy = "false-slow-links"
			options.FaultyCount = faultyCount
			options.Scenario.Seed = seed
			require.Zero(t, runOneSeed(t, options).CountEvents(event.SiteStateChanged{}))
		})
	}
}
