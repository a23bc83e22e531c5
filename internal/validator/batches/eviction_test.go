package batches

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// signCancel returns a batch of one cancel, with a deadline in a year.
func (f *fixture) signCancel(t *testing.T, id string) *chain.Batch {
	const yearMs = 365 * 86_400_000
	name := ledgertest.GetFirmName(1)
	cancel := chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: f.View.TimeMs}
	batch, err := chain.SignBatch(
		f.Env.ChainID, name, ledgertest.GetPaymentKey(name), f.View.TimeMs+yearMs, []chain.Operation{cancel})
	require.NoError(t, err)
	return batch
}

// buildCancelBatches returns count batches like that of signCancel, with distinct invalid signatures.
func (f *fixture) buildCancelBatches(t *testing.T, count int) []*chain.Batch {
	template := f.signCancel(t, "id")
	batches := make([]*chain.Batch, count)
	for index := range batches {
		suffix := fmt.Sprintf("%016d", index)
		prefix := string(template.Encoded[:len(template.Encoded)-len(suffix)])
		var err error
		batches[index], err = chain.DecodeBatch([]byte(prefix + suffix))
		require.NoError(t, err)
	}
	return batches
}

// countPayableCancels returns how many batches of one cancel a full bucket pays for once the load is used up.
func countPayableCancels() int {
	limits := quota.GetDefaults()
	return int(limits.GetBurst(quota.Cancels) / quota.Cost{quota.Cancels: 1}.ConvertToCancels()[quota.Cancels])
}

func (f *fixture) runReviews(count int) {
	for range count {
		f.View.Now += reviewInterval
		f.admission.RecordCommit(f.View, nil, 0)
	}
}

func TestPendingCancelsCountAtTheirHighestCost(t *testing.T) {
	f := newFixture(t)
	for _, batch := range f.buildCancelBatches(t, 2*countPayableCancels()) {
		if f.pool.isWithinQuota(batch) {
			require.NotNil(t, f.pool.addBatch(f.View, batch, true, false))
		}
	}
	require.InDelta(t, countPayableCancels()*3/2, f.countPooled(), 2)
}

func TestPoolEvictsWhatItsSignerCannotPayForSoon(t *testing.T) {
	f := newFixture(t)
	batches := f.buildCancelBatches(t, countPayableCancels()+1000)
	for _, batch := range batches {
		require.NotNil(t, f.pool.addBatch(f.View, batch, true, false))
	}
	f.runReviews(minReviewCount)
	require.Equal(t, len(batches), f.countPooled())
	f.runReviews(1 + len(batches)/testsPerInterval)
	require.InDelta(t, countPayableCancels()+maxUnpayableBatches, f.countPooled(), 2)
	require.NotNil(t, f.pool.mempool.Get(batches[0].ID), "the oldest stay")
}

func TestNoBatchStaysUntilADistantDeadline(t *testing.T) {
	f := newFixture(t)
	require.NotNil(t, f.pool.addBatch(f.View, f.buildCancelBatches(t, 1)[0], true, false))
	f.View.Now += 10 * maxReviewCount * reviewInterval
	f.runReviews(maxReviewCount)
	require.Equal(t, 1, f.countPooled(), "a stall does not count")
	f.runReviews(1)
	require.Zero(t, f.countPooled())
}

func TestEpochChangeForgetsWhichIndexesWereAsked(t *testing.T) {
	f := newFixture(t)
	f.runReviews(1)
	batch := f.SignBatch(1, "transfer")
	f.receiveReport(1, batch)
	e := f.pool.missing[batch.GetShortID()]
	e.asked.Set(2)
	var err error
	f.View.Epoch, err = f.Genesis.BuildEpoch()
	require.NoError(t, err)
	f.runReviews(1)
	require.Empty(t, e.asked)
}
