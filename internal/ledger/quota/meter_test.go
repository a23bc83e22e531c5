package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

type defaultRules struct{ limits Limits }

func (r *defaultRules) GetQuotas(string) *Limits { return &r.limits }

func (r *defaultRules) CountValidators() int { return 120 }

func (r *defaultRules) SharesVolume(string) bool { return r.limits[DiskBudget] == 0 }

func newBudgetRules() *defaultRules {
	rules := &defaultRules{GetDefaults()}
	rules.limits[DiskBudget] = MaxValue
	return rules
}

// stream is one firm's transfers of 250 bytes, in batches of at most 100.
type stream struct {
	perSecond, backlog, wastedPercent int
	// oldRecordCount is that of each repeat.
	oldRecordCount int
}

// runBlocks commits what fits, at 10 blocks a second, and returns the largest backlog of the first stream.
func runBlocks(seconds int, streams ...*stream) (maxBacklog int) {
	rules, usage := newBudgetRules(), Usage{}
	for block := range 10 * seconds {
		meter := usage.BeginBlock(rules, int64(block)*100)
		var chargePenalties []func()
		for index, s := range streams {
			signer := fmt.Sprint("firm-", index)
			for s.backlog += s.perSecond / 10; s.backlog > 0; {
				count := min(s.backlog, 100)
				batch := &chain.Batch{Signer: signer, Operations: transfers[:count], Encoded: encoded[:128+250*count]}
				cost, _ := ComputeCost(batch)
				if meter.Check(signer, cost, count) != nil {
					break
				}
				meter.Charge(signer, cost, count)
				results := settledResults[:count]
				if s.wastedPercent > 0 {
					results = append(repeatedResults[:s.wastedPercent:s.wastedPercent], results[s.wastedPercent:]...)
				}
				chargePenalties = append(chargePenalties, func() {
					meter.ChargeLookups(batch, cost, CountLookups(batch), results, func(int) int { return s.oldRecordCount })
				})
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

	flood = &stream{backlog: offeredCount, wastedPercent: 100, oldRecordCount: 1}
	runBlocks(600, flood)
	require.Less(t, offeredCount-flood.backlog, 600*1600, "old IDs")
}

// Without a budget a block updates every signer, which is the reference for the refill of those that a block skips.
func TestIdleSignersRefillAsIfEveryBlockUpdatedThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	lazyRules := newBudgetRules()
	eagerRules := unsharedRules{&defaultRules{GetDefaults()}}
	protocol := new(chain.GetProtocol(chain.ProtocolV5))
	var lazy, eager Usage
	for timeMs := int64(0); timeMs < 100_000; timeMs += random.Int64N(200) {
		lazyMeter, eagerMeter := lazy.BeginBlock(lazyRules, timeMs), eager.BeginBlock(eagerRules, timeMs)
		for range random.IntN(4) {
			signer := fmt.Sprint("firm-", random.IntN(30))
			cost := Cost{Load: random.Int64N(8 << 20), Volume: random.Int64N(8 << 20), Replay: random.Int64N(100)}
			lazyMeter.Charge(signer, cost, 1)
			eagerMeter.Charge(signer, cost, 1)
		}
		lazy, eager = lazyMeter.Finish(), eagerMeter.Finish()
		require.Equal(t, eager.ListStatuses(eagerRules), lazy.ListStatuses(lazyRules))
		var w codec.Writer
		lazy.EncodeTo(&w, protocol)
		restored, err := codec.Decode(w.Buffer, func(r *codec.Reader) Usage { return ReadUsage(r, protocol) })
		require.NoError(t, err)
		require.Equal(t, lazy.signers.GetHash(), restored.signers.GetHash())
		require.ElementsMatch(t, lazy.replayPayers, restored.replayPayers)
	}
}

type unsharedRules struct{ *defaultRules }

func (unsharedRules) SharesVolume(string) bool { return false }

// BenchmarkBlock meters and hashes a block of ten signers, beside idle ones whose buckets are not full.
func BenchmarkBlock(b *testing.B) {
	protocol := new(chain.GetProtocol(chain.ProtocolV5))
	for name, rules := range map[string]Rules{"budget": newBudgetRules(), "shared": &defaultRules{GetDefaults()}} {
		for _, signerCount := range []int{10, 120, 1000, 4000} {
			b.Run(fmt.Sprint(name, "/signers=", signerCount), func(b *testing.B) {
				var names []string
				meter := Usage{}.BeginBlock(rules, 0)
				for index := range signerCount {
					names = append(names, fmt.Sprint("firm-", index))
					meter.Charge(names[index], Cost{Volume: 1 << 30}, 1)
				}
				usage := meter.Finish()
				for b.Loop() {
					meter := usage.BeginBlock(rules, 50)
					for index := range 10 {
						meter.Charge(names[index*signerCount/10], Cost{Load: 400, Volume: 400}, 1)
					}
					meter.Finish().EncodeSummary(new(codec.Writer), protocol)
				}
			})
		}
	}
}
