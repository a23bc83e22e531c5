// Package largestate compares receipt latency on an empty ledger and on a large one, with real processes.
package largestate

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

var (
	accountCount = flag.Int("accounts", 100_000, "accounts of the large ledger")
	idCount      = flag.Int("ids", 1_000_000, "remembered IDs of the large ledger")
)

const (
	validatorCount = 2
	transferRate   = 4000
	phaseDuration  = 10 * time.Second
)

type ledgerUnderTest struct {
	clients      []*client.Client
	accountCount int
	nextID       int
}

func getAccountName(index int) string {
	return fmt.Sprintf("firm-%03d/A%d", index%validatorCount, index)
}

func startLedger(b *testing.B, accountCount int) *ledgerUnderTest {
	options := devnet.Options{ValidatorCount: validatorCount, Parameters: chain.GetDefaultParameters()}
	options.Parameters.MinBlockIntervalMs = 100
	for index := range accountCount {
		options.Accounts = append(options.Accounts, chain.GenesisAccount{
			Account: getAccountName(index), Currency: "EUR", Balance: 1e9,
		})
	}
	network, l := devnettest.Create(b, options), &ledgerUnderTest{accountCount: accountCount}
	require.NoError(b, network.StartAll(b.Context()))
	for index := range validatorCount {
		l.clients = append(l.clients, devnettest.NewClient(b, network, index))
	}
	return l
}

// consumeIDs settles count transfers, so that the ledger remembers their IDs.
func (l *ledgerUnderTest) consumeIDs(b *testing.B, count int) {
	var senders, results sync.WaitGroup
	onResult := func(_ *client.Receipt, err error) {
		assert.NoError(b, err)
		results.Done()
	}
	results.Add(count / validatorCount * validatorCount)
	for firm, sender := range l.clients {
		senders.Go(func() {
			for index := range count / validatorCount {
				operation := chain.Operation{
					Kind: chain.KindTransfer, ID: "c" + strconv.FormatInt(int64(index), 36),
					CreatedAtMs: time.Now().UnixMilli(),
					Debit:       getAccountName(firm), Credit: getAccountName(firm + 1), Currency: "EUR", Amount: 1,
				}
				for errors.Is(sender.SubmitAsync(operation, onResult), client.ErrQueueFull) {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	senders.Wait()
	results.Wait()
}

// measurePhase plays an open-loop load over uniformly chosen accounts and returns the latencies.
func (l *ledgerUnderTest) measurePhase(b *testing.B) []time.Duration {
	latencies, start := make([]time.Duration, int(phaseDuration.Seconds())*transferRate), time.Now()
	var results sync.WaitGroup
	results.Add(len(latencies))
	for index := range latencies {
		scheduledAt := start.Add(time.Duration(index) * time.Second / transferRate)
		time.Sleep(time.Until(scheduledAt))
		debit := rand.IntN(l.accountCount)
		l.nextID++
		require.NoError(b, l.clients[debit%validatorCount].SubmitAsync(chain.Operation{
			Kind: chain.KindTransfer, ID: "t" + strconv.Itoa(l.nextID), CreatedAtMs: scheduledAt.UnixMilli(),
			Currency: "EUR", Amount: 1,
			Debit:  getAccountName(debit),
			Credit: getAccountName((debit + 1 + rand.IntN(l.accountCount-1)) % l.accountCount),
		}, func(receipt *client.Receipt, err error) {
			latencies[index] = time.Since(scheduledAt)
			if assert.NoError(b, err) {
				assert.Equal(b, chain.OutcomeSettled, receipt.Result.Outcome)
			}
			results.Done()
		}))
	}
	results.Wait()
	return latencies
}

func computeP99Ms(latencies []time.Duration) float64 {
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Seconds() * 1000
}

// BenchmarkLargeState alternates phases between the two ledgers.
func BenchmarkLargeState(b *testing.B) {
	empty, large := startLedger(b, 1000), startLedger(b, *accountCount)
	large.consumeIDs(b, *idCount)
	var emptyLatencies, largeLatencies []time.Duration
	for b.Loop() {
		emptyPhase, largePhase := empty.measurePhase(b), large.measurePhase(b)
		b.Logf("p99: empty %.1f ms, large %.1f ms", computeP99Ms(emptyPhase), computeP99Ms(largePhase))
		emptyLatencies, largeLatencies = append(emptyLatencies, emptyPhase...), append(largeLatencies, largePhase...)
	}
	b.ReportMetric(computeP99Ms(emptyLatencies), "empty-p99-ms")
	b.ReportMetric(computeP99Ms(largeLatencies), "large-p99-ms")
}
