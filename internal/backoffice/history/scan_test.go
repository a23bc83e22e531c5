package history

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

type paymentCollector []*Received

func (*paymentCollector) NeedsPayment(*client.Entry) bool { return true }

func (c *paymentCollector) VisitPayment(payment *Received) bool {
	*c = append(*c, payment)
	return true
}

// removeScanKeys leaves the index as an earlier release writes it.
func removeScanKeys(t *testing.T, index *Index) {
	pending := index.startChanges()
	for _, prefix := range []byte{prefixLongHold, prefixOpaqueOfPayer} {
		require.NoError(t, pending.rewriteKeys(prefix, func(key, _ []byte) error {
			pending.batch.Delete(key)
			return nil
		}))
	}
	pending.state.HasScanKeys = false
	require.NoError(t, pending.commit())
}

func TestOpenHoldsMatchAModelWithAndWithoutScanKeys(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		type modelHold struct {
			client.Operation
			openedAtMs, endMs int64
		}
		f, random := startFixture(t), rand.New(rand.NewPCG(1, 1))
		drawDuration := func() time.Duration {
			return time.Duration(1000+random.Int64N(1<<(10+random.IntN(22)))) * time.Millisecond
		}
		var holds []*modelHold
		var timesMs []int64
		for amount := range int64(150) {
			hold := client.NewHold(otherAccount, mainAccount, amount+1, "EUR", drawDuration())
			hold.EncryptedDetails = undecryptableDetails
			timeMs := f.commit(1, hold)
			holds = append(holds, &modelHold{hold, timeMs, hold.ExpiresAtMs})
			timesMs = append(timesMs, timeMs, timeMs+1, hold.ExpiresAtMs, hold.ExpiresAtMs+1)
			for _, startMs := range holdLevelStartsMs[1:] {
				timesMs = append(timesMs, hold.ExpiresAtMs-startMs, hold.ExpiresAtMs-startMs+1)
			}
			time.Sleep(drawDuration() / 100)
			if answered := holds[random.IntN(len(holds))]; answered.endMs > time.Now().UnixMilli()+10 {
				reject, err := client.NewReject(answered.Operation)
				require.NoError(t, err)
				answered.endMs = f.commit(0, reject)
				timesMs = append(timesMs, answered.endMs, answered.endMs+1)
			}
		}
		index := f.openIndex()
		f.catchUp(index)
		checkIndex := func() {
			for _, endMs := range timesMs {
				if endMs <= holds[0].openedAtMs || endMs > index.GetState().TimeMs {
					continue
				}
				var expected, actual []int64
				for _, hold := range holds {
					if hold.openedAtMs < endMs && endMs <= hold.endMs {
						expected = append(expected, hold.Amount)
					}
				}
				statement, err := index.BuildStatement(t.Context(), mainAccount, Period{FromMs: endMs - 1, ToMs: endMs})
				require.NoError(t, err)
				require.NoError(t, statement.ReadOpenHolds(func(hold *Entry) error {
					actual = append(actual, hold.HeldAmount)
					return nil
				}))
				require.Equal(t, expected, slices.Sorted(slices.Values(actual)), endMs)
				require.Len(t, expected, statement.IncomingHolds.Count)
			}
			var payments paymentCollector
			require.NoError(t, index.ReadOpaquePayments(t.Context(), otherAccount, 0, &payments))
			require.Len(t, payments, len(holds))
		}
		checkIndex()
		removeScanKeys(t, index)
		checkIndex()
		f.CommitBlock()
		f.catchUp(index)
		require.True(t, index.GetState().HasScanKeys)
		checkIndex()
	})
}

func TestStatementReadsNoHoldFromLongAfterItsPeriod(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		endMs := f.commit(1, client.NewHold(otherAccount, mainAccount, 1, "EUR", 29*24*time.Hour)) + 1
		time.Sleep(2 * time.Hour)
		index := f.openIndex()
		countReads := func(laterHoldCount int) int {
			holds := make([]client.Operation, laterHoldCount)
			for offset := range holds {
				holds[offset] = client.NewHold(otherAccount, mainAccount, 1, "EUR", []time.Duration{time.Minute, time.Hour}[offset%2])
			}
			f.commit(1, holds...)
			f.catchUp(index)
			storage := &countingStorage{Storage: index.file}
			var err error
			index.tree, err = btree.Open(storage)
			require.NoError(t, err)
			statement, err := index.BuildStatement(t.Context(), mainAccount, Period{ToMs: endMs})
			require.NoError(t, err)
			require.Equal(t, 1, statement.IncomingHolds.Count)
			return storage.readCount
		}
		baseline := countReads(200)
		require.Less(t, countReads(2000), 2*baseline)
	})
}

// It measures the heap of the process, so it does not run in parallel.
func TestStatementKeepsNoHoldAndNoLockAndEndsWithItsContext(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const holdCount = 100
		f, holds := startFixture(t), make([]client.Operation, holdCount)
		details := &chain.Details{Elements: slices.Repeat([]chain.Element{{Name: "a"}}, 3000)}
		payer := apitest.NewClient(t, f.GetClientConfig(1))
		for offset := range holds {
			holds[offset] = client.NewHold(otherAccount, mainAccount, 1, "EUR", time.Hour)
			holds[offset].Details = details
			var err error
			holds[offset], err = payer.EncryptDetails(t.Context(), holds[offset])
			require.NoError(t, err)
			f.commit(1, holds[offset])
		}
		index := f.openIndex()
		f.catchUp(index)
		measureHeap := func() int {
			var statistics runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&statistics)
			return int(statistics.HeapAlloc)
		}
		initialBytes, readCount := measureHeap(), 0
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		statement, err := index.BuildStatement(ctx, mainAccount, Period{})
		require.NoError(t, err)
		require.ErrorIs(t, statement.ReadOpenHolds(func(hold *Entry) error {
			if readCount++; readCount == holdCount-10 {
				require.Less(t, measureHeap()-initialBytes, holdCount/4*EstimateMemory(&hold.Entry))
				f.commit(1, client.NewHold(otherAccount, mainAccount, 1, "EUR", time.Hour))
				f.catchUp(index) // It would deadlock if the scan had the mutex.
				cancel()
			}
			return nil
		}), context.Canceled)
		require.Equal(t, holdCount-10, readCount)
	})
}

// The holds have expired before the period ends, so the statement lists none. Expected: they add no reads.
func TestKnownIssueStatementReadsEveryHoldOfItsPeriod(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		index := f.openIndex()
		countReads := func(holdCount int) int {
			holds := make([]client.Operation, holdCount)
			for offset := range holds {
				holds[offset] = client.NewHold(otherAccount, mainAccount, 1, "EUR", time.Minute)
			}
			f.commit(1, holds...)
			time.Sleep(time.Hour)
			f.CommitBlock()
			f.CommitBlock()
			f.catchUp(index)
			storage := &countingStorage{Storage: index.file}
			var err error
			index.tree, err = btree.Open(storage)
			require.NoError(t, err)
			statement, err := index.BuildStatement(t.Context(), mainAccount, Period{})
			require.NoError(t, err)
			require.Zero(t, statement.IncomingHolds.Count)
			return storage.readCount
		}
		baseline := countReads(200)
		require.Greater(t, countReads(2000), 2*baseline)
	})
}
