// Package flood measures what one firm's flood costs the others, with real processes.
package flood

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/flood"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

var (
	validatorCount  = flag.Int("validators", 12, "validators in BenchmarkFlood")
	topologyName    = flag.String("topology", "reference", "topology in BenchmarkFlood")
	honestRate      = flag.Int("rate", 4000, "transfers per second of the other firms in BenchmarkFlood")
	healthyDuration = flag.Duration("healthy", 30*time.Second, "duration of the phases before and after the flood")
	vote            = flag.String("vote", "", "governance actions that BenchmarkFlood applies first")
	floodDuration   = flag.Duration("flood", 5*time.Minute, "duration of the flood in BenchmarkFlood")
)

// testNetwork has the flooding firm at index 0. No validator has local limits.
type testNetwork struct {
	*devnet.Network
	t       testing.TB
	clients []*client.Client // Of the other firms.
}

func startNetwork(t testing.TB, options devnet.Options) *testNetwork {
	for _, name := range []string{"requests_per_second", "operations_per_second", "waiting_batches"} {
		options.ConfigOverrides = append(options.ConfigOverrides, "api.limits."+name+" = 1000000000")
	}
	options.Accounts = []chain.GenesisAccount{{Account: devnet.GetFirmName(0) + "/other", Currency: "EUR", Balance: 1e12}}
	for index := range options.ValidatorCount {
		account := chain.GenesisAccount{Account: devnet.GetFirmName(index) + "/EUR", Currency: "EUR", Balance: 1e12}
		options.Accounts = append(options.Accounts, account)
	}
	n := &testNetwork{Network: devnettest.Start(t, options), t: t}
	for index := range n.Validators[1:] {
		n.clients = append(n.clients, devnettest.NewClient(t, n.Network, 1+index))
		require.NoError(t, n.clients[index].WaitUntilReady(devnettest.NewContext(t)))
	}
	return n
}

var memo = strings.Repeat("m", 150)

func (n *testNetwork) buildTransfer(firmIndex int, id string) chain.Operation {
	return chain.Operation{
		Kind:        chain.KindTransfer,
		ID:          id,
		CreatedAtMs: time.Now().UnixMilli(),
		Currency:    "EUR",
		Amount:      1,
		Memo:        memo,
		Debit:       devnet.GetFirmName(firmIndex) + "/EUR",
		Credit:      devnet.GetFirmName((firmIndex+1)%len(n.Validators)) + "/EUR",
	}
}

// startFlood starts the flood of the first firm. stop returns the number of operations that its validator took.
func (n *testNetwork) startFlood(kind string) (stop func() int64) {
	f := &flood.Flood{
		Network: n.Network, Firm: n.Members[0], Accounts: [2]chain.GenesisAccount(n.Genesis.Accounts),
		Kind: kind, BatchOperations: 1000,
	}
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(n.t, f.SubmitBatches(ctx)) })
	return func() int64 {
		cancel()
		running.Wait()
		return f.CountAccepted()
	}
}

// phase is what the other firms saw, and how much the last validator's data grew.
type phase struct {
	p50, p99    time.Duration
	growthBytes int64
}

// runPhase plays an open-loop load of the other firms, and requires that every transfer settles.
func (n *testNetwork) runPhase(name string, rate int, duration time.Duration) phase {
	defer n.logStages(name, n.readCounters())
	latencies := make([]time.Duration, int(duration.Seconds())*rate)
	start, startBytes := time.Now(), n.measureDataBytes()
	var results sync.WaitGroup
	results.Add(len(latencies))
	for index := range latencies {
		scheduledAt, firm := start.Add(time.Duration(index)*time.Second/time.Duration(rate)), index%len(n.clients)
		time.Sleep(time.Until(scheduledAt))
		transfer := n.buildTransfer(1+firm, fmt.Sprint(name, index))
		require.NoError(n.t, n.clients[firm].SubmitAsync(transfer, func(receipt *client.Receipt, err error) {
			latencies[index] = time.Since(scheduledAt)
			if assert.NoError(n.t, err) {
				assert.Equal(n.t, chain.OutcomeSettled, receipt.Result.Outcome)
			}
			results.Done()
		}))
	}
	results.Wait()
	var timeline []int64
	for window := range slices.Chunk(latencies, 2*rate) {
		timeline = append(timeline, slices.Sorted(slices.Values(window))[len(window)*99/100].Milliseconds())
	}
	n.t.Logf("%s: p99 in ms per 2 s: %v", name, timeline)
	slices.Sort(latencies)
	return phase{latencies[len(latencies)/2], latencies[len(latencies)*99/100], n.measureDataBytes() - startBytes}
}

func (n *testNetwork) readCounters() map[string]uint64 {
	status, err := n.clients[0].GetNodeStatus(devnettest.NewContext(n.t))
	require.NoError(n.t, err)
	return status.GetCounters()
}

// logStages logs where one validator's time has gone since the counters had the values of previous.
func (n *testNetwork) logStages(phaseName string, previous map[string]uint64) {
	current := n.readCounters()
	heightCount := current["heights_decided"] - previous["heights_decided"]
	var means []string
	for _, name := range []string{
		"proposal_micros", "execution_micros", "precommit_micros", "decision_micros", "block_sync_micros",
		"signing_sync_micros", "rounds_decided", "batches_fetched", "consensus_frames",
	} {
		means = append(means, fmt.Sprintf("%s %.2f", name, float64(current[name]-previous[name])/float64(heightCount)))
	}
	n.t.Logf("%s: per height, of %d: %s", phaseName, heightCount, strings.Join(means, ", "))
}

func (n *testNetwork) measureDataBytes() (byteCount int64) {
	directory, err := n.Validators[len(n.Validators)-1].GetDataDirectory()
	require.NoError(n.t, err)
	// The validator may remove a file during the walk.
	require.NoError(n.t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}

// applyVote has every firm sign the actions, through the commands that an operator uses.
func (n *testNetwork) applyVote(actions ...string) {
	path := filepath.Join(n.t.TempDir(), "change.json")
	signing := []string{"sign", path}
	for _, validator := range n.Validators {
		signing = append(signing, "--key", filepath.Join(validator.Directory, "keys", "consensus.key"))
	}
	for _, arguments := range [][]string{
		append([]string{"propose", "--genesis", n.GetGenesisPath(), "--output", path}, actions...),
		signing,
		{"submit", "--profile", n.Validators[0].GetProfilePath(), path},
	} {
		_, err := devnettest.RunCommand(n.t, append([]string{"governance"}, arguments...)...)
		require.NoError(n.t, err)
	}
}

func TestFloodStaysWithinItsQuotaWhileOthersSettle(t *testing.T) {
	const burstBytes, bytesPerSecond, rate, duration = 8 << 20, 64 << 10, 100, 4 * time.Second
	n := startNetwork(t, devnet.Options{ValidatorCount: 4})
	flooder := n.Validators[0].Name
	n.applyVote("set_quota", flooder, "volume_burst", fmt.Sprint(burstBytes),
		"set_quota", flooder, "volume_per_second", fmt.Sprint(bytesPerSecond))
	start, stop := time.Now(), n.startFlood("rejected")
	flooded := n.runPhase("flooded", rate, duration)
	require.Eventually(t, func() bool {
		diagnosis, _ := devnettest.RunCommand(t, "diagnose", "--admin", n.Validators[1].AdminAddress)
		return strings.Contains(diagnosis, flooder+" has used") && strings.Contains(diagnosis, "quota volume")
	}, devnettest.Timeout, 100*time.Millisecond)
	acceptedCount := stop()
	boundBytes := burstBytes + int64(time.Since(start).Seconds()*bytesPerSecond)
	require.Positive(t, acceptedCount)
	require.Less(t, flooded.growthBytes, boundBytes)
}

// BenchmarkFlood compares the other firms' latency during a flood with that before and after it.
// journal/decisions/storage/sizing.md has the command.
func BenchmarkFlood(b *testing.B) {
	topology, err := wan.LoadTopology(*topologyName)
	require.NoError(b, err)
	for _, kind := range []string{"settled", "rejected", "refused", "repeated"} {
		b.Run(kind, func(b *testing.B) {
			n := startNetwork(b, devnet.Options{ValidatorCount: *validatorCount, Topology: topology})
			if *vote != "" {
				n.applyVote(strings.Fields(*vote)...)
			}
			n.runPhase("warm-up", *honestRate, 5*time.Second)
			before := n.runPhase("before", *honestRate, *healthyDuration)
			stop := n.startFlood(kind)
			flooded := n.runPhase("flooded", *honestRate, *floodDuration)
			acceptedCount := stop()
			require.Positive(b, acceptedCount)
			time.Sleep(2 * time.Second)
			after := n.runPhase("after", *honestRate, *healthyDuration)

			limits, seconds := quota.GetDefaults(), floodDuration.Seconds()
			healthyGrowth := float64(before.growthBytes) * seconds / healthyDuration.Seconds()
			b.ReportMetric(0, "ns/op")
			for unit, latency := range map[string]time.Duration{
				"before-p50-ms": before.p50, "before-p99-ms": before.p99, "after-p99-ms": after.p99,
				"flooded-p50-ms": flooded.p50, "flooded-p99-ms": flooded.p99,
			} {
				b.ReportMetric(latency.Seconds()*1e3, unit)
			}
			b.ReportMetric(float64(acceptedCount)/seconds, "flood-operations/s")
			b.ReportMetric((float64(flooded.growthBytes)-healthyGrowth)/1e6, "flood-MB")
			b.ReportMetric(
				(float64(limits.GetBurst(quota.Volume))+seconds*float64(limits.GetRate(quota.Volume)))/1e6,
				"bound-MB",
			)
		})
	}
}
