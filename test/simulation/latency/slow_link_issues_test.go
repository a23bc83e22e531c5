package latency

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/sim"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// runShortQueues returns the results of three seeds, with a queue of four packets for each machine on a slow link.
func runShortQueues(t *testing.T, options sim.LatencyOptions) (results []*sim.LatencyResult) {
	options.Topology.MachineQueuePackets = 4
	for seed := range uint64(3) {
		options.Scenario.Seed = seed + 1
		results = append(results, runOneSeed(t, options))
	}
	return results
}

func computeMedian[T cmp.Ordered](results []*sim.LatencyResult, getValue func(*sim.LatencyResult) T) T {
	var values []T
	for _, result := range results {
		values = append(values, getValue(result))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// Expected: no receipt takes over 5 s, in the first episode or in a later one.
func TestKnownIssueEachOnsetOfSlowLinksDelaysReceipts(t *testing.T) {
	const secondOnset = 9
	options := newFaultOptions(t, 18*time.Second, "1000,rate,eu-west,1\n1000,delay,eu-west,500\n7000,heal,eu-west,\n"+
		"9000,rate,eu-west,1\n9000,delay,eu-west,500\n17000,heal,eu-west,\n")
	options.ValidatorCount = 6
	options.SampleRate = 50
	results := runShortQueues(t, options)
	for _, onset := range []int{1, secondOnset} {
		require.Greater(t, computeMedian(results, func(r *sim.LatencyResult) time.Duration {
			return max(r.Timeline[onset].Uncovered.Max, r.Timeline[onset+1].Uncovered.Max)
		}), 5*time.Second, "onset at %d s", onset)
	}
}

// Expected: each validator changes the state of the site once.
func TestKnownIssueVerdictFlapsAtTheOnsetOfALossOfBandwidth(t *testing.T) {
	options := newFaultOptions(t, 10*time.Second, "1000,rate,eu-west,1\n9000,heal,eu-west,\n")
	options.SampleRate = 50
	const expectedChangeCount = 2 * 12 // Each validator also finds the site normal after the heal.
	require.Greater(t, computeMedian(runShortQueues(t, options), func(r *sim.LatencyResult) int {
		return r.CountEvents(event.SiteStateChanged{})
	}), expectedChangeCount)
}

// The links allow about 2,700 transfers a second. Expected: the chain commits at least half of the load of 1,000.
func TestKnownIssueShortQueuesLeaveTheLinksOfANeededSiteIdle(t *testing.T) {
	const onsetSecond, healSecond = 2, 22
	options := newFaultOptions(t, 23*time.Second,
		"0,stop,firm-000,\n2000,rate,asia-south,1\n2000,delay,asia-south,500\n22000,heal,asia-south,\n")
	options.ValidatorCount = 6
	options.SampleRate = 0
	options.Scenario.Rate = 1000
	require.Less(t, computeMedian(runShortQueues(t, options), func(r *sim.LatencyResult) (operationCount int) {
		for _, second := range r.Timeline[onsetSecond:healSecond] {
			operationCount += second.OperationCount
		}
		return operationCount / (healSecond - onsetSecond)
	}), 500)
}

// The site has two machines. Expected: no receipt takes over 5 s once the onset is 12 s past.
func TestKnownIssueShortQueuesDelayTheReceiptsOfABypassedSite(t *testing.T) {
	const checkedSecond = 13
	options := newFaultOptions(t, 26*time.Second, "1000,rate,eu-west,1\n25000,heal,eu-west,\n")
	options.SampleRate = 50
	options.Topology.MachineQueuePackets = 4
	require.Greater(t, runOneSeed(t, options).Timeline[checkedSecond].Uncovered.Max, 5*time.Second)
}
