package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

type defaultRules struct{ limits Limits }

func (r *defaultRules) GetQuotas(string) *Limits { return &r.limits }

func (r *defaultRules) CountValidators() int { return 120 }

func (r *defaultRules) SharesVolume(string) bool { return true }

// stream is one firm's transfers of 250 bytes, in batches of at most 100.
type stream struct {
	perSecond, backlog, wastedPercent int
}

// runBlocks commits what fits, at 10 blocks a second, and returns the largest backlog of the first stream.
func runBlocks(seconds int, streams ...*stream) (maxBacklog int) {
	rules, usage := &defaultRules{GetDefaults()}, Usage{}
	for block := range 10 * seconds {
		meter := usage.BeginBlock(rules, int64(block)*100)
		var chargePenalties []func()
		for index, s := range streams {
			signer := fmt.Sprint("firm-", index)
			for s.backlog += s.perSecond / 10; s.backlog > 0; {
				count := min(s.backlog, 100)
				cost, _ := ComputeCost(&chain.Batch{Operations: transfers[:count], Encoded: encoded[:128+250*count]})
				if meter.Check(signer, cost, count) != nil {
					break
				}
				meter.Charge(signer, cost, count)
				results := settledResults[:count]
				if s.wastedPercent > 0 {
					results = append(repeatedResults[:s.wastedPercent:s.wastedPercent], results[s.wastedPercent:]...)
				}
				chargePenalties = append(chargePenalties, func() { meter.ChargePenalty(signer, cost, results) })
				s.backlog -= count
			}
		}
		for _, chargePenalty := range chargePenalties {
			chargePenalty()
		}
		usage, maxBacklog = meter.Finish(), max(maxBacklog, streams[0].backlog)
	}
	return maxBacklog
}

var (
	encoded         = make([]byte, chain.MaxBatchBytes)
	transfers       = slices.Repeat([]chain.Operation{{Kind: chain.KindTransfer}}, 100)
	settledResults  = slices.Repeat([]chain.Result{{Outcome: chain.OutcomeSettled}}, 100)
	repeatedResults = slices.Repeat(
		[]chain.Result{{Outcome: chain.OutcomeSettled, Original: chain.Position{Height: 1}}},
		100,
	)
)

func TestDefaultsDoNotDelayHonestTraffic(t *testing.T) {
	require.Zero(t, runBlocks(10, &stream{perSecond: 8000}, &stream{perSecond: 8000}), "a burst")
	require.Zero(t, runBlocks(3*3600, &stream{perSecond: 1000, wastedPercent: 2}), "the busiest firm's mean")
	streams := []*stream{{perSecond: 40_000, wastedPercent: 2}}
	for range 8 {
		streams = append(streams, &stream{perSecond: 20_000})
	}
	require.Zero(t, runBlocks(300, streams...), "a fifth of 200,000 transfers a second")

	backlog := &stream{backlog: 120 * 800}
	runBlocks(2, backlog, &stream{backlog: 120 * 1600}, &stream{backlog: 120 * 1600})
	require.Zero(t, backlog.backlog, "the backlog of a partition")
	payroll := &stream{backlog: 1_000_000}
	runBlocks(33, payroll)
	require.Zero(t, payroll.backlog)
	repeatedPayroll := &stream{backlog: 1_000_000, wastedPercent: 100}
	runBlocks(80, repeatedPayroll)
	require.Zero(t, repeatedPayroll.backlog)
}

func TestDefaultsLimitOneFirmInAQuietNetwork(t *testing.T) {
	const offeredCount = 100_000_000
	flood := &stream{backlog: offeredCount}
	runBlocks(60, flood, &stream{perSecond: 4000})
	require.Less(t, offeredCount-flood.backlog, 60*35_000)

	flood = &stream{backlog: offeredCount, wastedPercent: 100}
	runBlocks(600, flood)
	require.Less(t, (offeredCount-flood.backlog)*250, 512<<20)
}
