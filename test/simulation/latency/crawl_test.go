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
)

var (
	uncoveredP99 = figure[time.Duration]{"p99 of the slow site", func(r *sim.LatencyResult) time.Duration {
		return r.Uncovered.P99
	}}
	recovery = figure[time.Duration]{"recovery", func(r *sim.LatencyResult) time.Duration { return r.MaxRecovery }}
)

// newCrawlOptions returns a run in which the links of eu-west are slow from offset 1 s for crawlDuration. laterFaults
// are further rows of faults.csv between those times.
func newCrawlOptions(t *testing.T, crawlDuration time.Duration, laterFaults string) sim.LatencyOptions {
	options := newOptions(t, workload.ScenarioSteady, crawlDuration+4*time.Second)
	options.FaultsPath = filepath.Join(t.TempDir(), "faults.csv")
	faults := fmt.Sprintf("offset_ms,action,target,value\n1000,rate,eu-west,1\n1000,delay,eu-west,500\n%s%d,heal,eu-west,\n",
		laterFaults, 1000+crawlDuration.Milliseconds())
	require.NoError(t, os.WriteFile(options.FaultsPath, []byte(faults), 0o600))
	return options
}

func TestCrawlingSiteGetsItsReceiptsWithinFiveSeconds(t *testing.T) {
	options := newCrawlOptions(t, 12*time.Second, "")
	options.Scenario.Rate = 2000
	s := runSweep(t, options)
	uncoveredP99.assertAtMost(s, 5*time.Second, 7*time.Second)
	p99.assertAtMost(s, 900*time.Millisecond, 1200*time.Millisecond)
	recovery.assertAtMost(s, 5*time.Second, 10*time.Second)
}

// The cut of a second site makes every quorum need the slow one.
func TestChainContinuesIfItComesToNeedTheCrawlingSite(t *testing.T) {
	options := newCrawlOptions(t, 40*time.Second, "4000,cut,asia-east,\n41000,heal,asia-east,\n")
	options.Scenario.Rate = 100
	commitGap.assertAtMost(runSweep(t, options), 20*time.Second, 25*time.Second)
}
