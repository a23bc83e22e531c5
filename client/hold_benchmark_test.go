package client_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

var benchmarkTopology = flag.String("topology", "none", "network of BenchmarkHoldAndAccept: none, reference or a file")

// acceptHolds accepts every hold in firm's favour as soon as its stream shows it, until ctx ends.
func acceptHolds(ctx context.Context, b *testing.B, c *client.Client, firm string, onAccepted func(holdID string)) {
	after := client.Cursor{Height: c.GetVerifiedHeight()}
	err := c.StreamEntries(ctx, firm, after, func(block *client.CommittedBlock, entries []client.Entry) error {
		for _, entry := range entries {
			if entry.Kind != client.KindHold || entry.Cursor.Side != client.SideCredit {
				continue
			}
			accept, err := client.NewAccept(block.BuildReceipt(entry.Cursor.Index).Operation)
			if assert.NoError(b, err) {
				assert.NoError(b, c.SubmitAsync(accept, func(receipt *client.Receipt, err error) {
					assert.True(b, err == nil && receipt.Result.Outcome == client.OutcomeSettled, err)
					onAccepted(entry.ID)
				}))
			}
		}
		return nil
	})
	assert.ErrorIs(b, err, context.Canceled)
}

// BenchmarkHoldAndAccept sends, in turn, a transfer and a hold between random firms of 12, at 200 per second.
// A transfer ends at the payer's receipt, and a hold at the payee's receipt of its accept.
func BenchmarkHoldAndAccept(b *testing.B) {
	const firmCount, interval = 12, 5 * time.Millisecond
	topology, err := wan.LoadTopology(*benchmarkTopology)
	require.NoError(b, err)
	network := devnettest.Start(b, devnet.Options{ValidatorCount: firmCount, Topology: topology})
	var outstanding, payees sync.WaitGroup
	var mutex sync.Mutex
	startTimes, latenciesMs := map[string]time.Time{}, map[client.Kind][]float64{}
	recordLatency := func(kind client.Kind, id string) {
		mutex.Lock()
		defer mutex.Unlock()
		latenciesMs[kind] = append(latenciesMs[kind], time.Since(startTimes[id]).Seconds()*1000)
		outstanding.Done()
	}
	ctx, cancel := context.WithCancel(b.Context())
	var clients []*client.Client
	for index, member := range network.Members {
		c := devnettest.NewClient(b, network, index)
		require.NoError(b, c.WaitUntilReady(ctx))
		clients = append(clients, c)
		payees.Go(
			func() { acceptHolds(ctx, b, c, member.Name, func(id string) { recordLatency(client.KindHold, id) }) },
		)
	}
	for b.Loop() {
		payer := rand.IntN(firmCount)
		payee := (payer + 1 + rand.IntN(firmCount-1)) % firmCount
		debit, credit := network.Members[payer].Name+"/EUR", network.Members[payee].Name+"/EUR"
		for _, operation := range []client.Operation{
			client.NewTransfer(debit, credit, 1, "EUR"), client.NewHold(debit, credit, 1, "EUR", time.Hour),
		} {
			time.Sleep(interval)
			operation.Memo = "invoice 17"
			outstanding.Add(1)
			mutex.Lock()
			startTimes[operation.ID] = time.Now()
			mutex.Unlock()
			require.NoError(b, clients[payer].SubmitAsync(operation, func(_ *client.Receipt, err error) {
				if !assert.NoError(b, err) || operation.Kind == client.KindTransfer {
					recordLatency(operation.Kind, operation.ID)
				}
			}))
		}
	}
	outstanding.Wait()
	cancel()
	payees.Wait()
	for kind, values := range latenciesMs {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], kind.String()+"-p50-ms")
		b.ReportMetric(values[len(values)*99/100], kind.String()+"-p99-ms")
	}
}
