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
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// The links of asia-south are slow from neededStart to neededEnd, in seconds.
	neededSite, neededStart, neededEnd = 4, 2, 32
	// equalShare is the rate of one firm if all 24 share 1,400 transfers a second.
	equalShare = 1400 / 24
)

var neededRate = figure[int]{"transfers a second", func(r *sim.LatencyResult) (operationCount int) {
	for _, second := range r.Timeline[neededStart:neededEnd] {
		operationCount += second.OperationCount
	}
	return operationCount / (neededEnd - neededStart)
}}

// newNeededSiteOptions returns a run with real sizes in which the stoppedFirms are down from stopSecond, so that every
// quorum needs a site whose links have linkMbit and 500 ms more delay.
func newNeededSiteOptions(t *testing.T, linkMbit float64, stopSecond int, stoppedFirms ...int) sim.LatencyOptions {
	options := newOptions(t, workload.ScenarioSteady, (neededEnd+12)*time.Second)
	options.Scenario.Rate = 2500
	options.SampleRate = 0
	faults := "offset_ms,action,target,value\n"
	for second := range neededEnd {
		if second == neededStart {
			faults += fmt.Sprintf("%[1]d000,rate,asia-south,%[2]v\n%[1]d000,delay,asia-south,500\n", second, linkMbit)
		}
		if second == stopSecond {
			for _, firm := range stoppedFirms {
				faults += fmt.Sprintf("%d,stop,firm-%03d,\n", second*1000, firm)
			}
		}
	}
	faults += fmt.Sprintf("%d000,heal,asia-south,\n", neededEnd)
	options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
	require.NoError(t, os.WriteFile(options.FaultsPath, []byte(faults), 0o600))
	return options
}

func TestChainThatNeedsASlowSiteUsesItsLinksForBlocksAndSharesThemFairly(t *testing.T) {
	options := newNeededSiteOptions(t, 1, 0, 0, 1, 2, 3, 4, 5)
	var inboundBytes, stripeBytes int
	options.ObserveFrame = func(offset time.Duration, _, toSite int, data []byte) {
		if toSite != neededSite || offset < (neededStart+1)*time.Second || offset >= neededEnd*time.Second {
			return
		}
		inboundBytes += len(data)
		frame, err := wire.DecodeFrame(data)
		require.NoError(t, err)
		for _, message := range frame.Messages {
			if stripe, isStripe := message.(*wire.Stripe); isStripe {
				stripeBytes += len(stripe.Data)
			}
		}
	}
	result := runOneSeed(t, options)
	require.GreaterOrEqual(t, neededRate.getValue(result), 1400)
	require.LessOrEqual(t, result.MaxCommitGap, 8*time.Second)
	require.Greater(t, stripeBytes, inboundBytes*9/10)
	for firm, latency := range result.ByFirm {
		if latency.RowCount <= equalShare*len(result.Timeline) {
			require.LessOrEqual(t, latency.P99, 15*time.Second, "firm %d", firm)
		}
	}
	last := result.Timeline[len(result.Timeline)-1]
	require.Less(t, max(last.Latency.Max, last.Uncovered.Max), time.Second)
}

func TestBlocksFollowTheRateOfANeededSitesLinks(t *testing.T) {
	for linkMbit, leastRate := range map[float64]int{0.5: 500, 10: 2000} {
		t.Run(fmt.Sprint(linkMbit), func(t *testing.T) {
			result := runOneSeed(t, newNeededSiteOptions(t, linkMbit, 0, 0, 1, 2, 3, 4, 5))
			require.GreaterOrEqual(t, neededRate.getValue(result), leastRate)
			require.LessOrEqual(t, result.MaxCommitGap, 8*time.Second)
		})
	}
}

// With five firms down, a quorum needs the slow site, and can do without the two faulty firms' requests to skip.
func TestFaultyFirmsCannotStopTheChainThatNeedsASlowSite(t *testing.T) {
	for _, name := range []string{"false-stripes", "small-blocks"} {
		t.Run(name, func(t *testing.T) {
			options := newNeededSiteOptions(t, 1, 0, 0, 1, 2, 3, 5)
			options.Strategy = name
			options.FaultyCount = 2
			result := runOneSeed(t, options)
			require.GreaterOrEqual(t, neededRate.getValue(result), 700)
			require.LessOrEqual(t, result.MaxCommitGap, 10*time.Second)
		})
	}
}

// Expected: no gap exceeds 8 s. The site must first download the blocks that it missed while it was bypassed.
func TestKnownIssueBypassedSiteStallsTheChainUntilItHasCaughtUp(t *testing.T) {
	options := newNeededSiteOptions(t, 1, neededStart+6, 0, 1, 2, 3, 4, 5)
	result := runOneSeed(t, options)
	require.Greater(t, result.MaxCommitGap, 8*time.Second)
}
