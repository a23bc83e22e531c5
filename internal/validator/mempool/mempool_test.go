package mempool

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
)

type (
	testPool  = Pool[struct{}]
	testEntry = Entry[struct{}]
)

var largeLimits = Limits{SignerBytes: 1 << 30, SharedBytes: 1 << 30}

const defaultDeadlineMs = 1000

func newBatch(signer string, number, byteCount int) *chain.Batch {
	return &chain.Batch{
		Signer: signer, ID: chain.ComputeHash(signer, fmt.Append(nil, number)), DeadlineMs: defaultDeadlineMs,
		Encoded: make([]byte, byteCount),
	}
}

// addBatches adds up to count batches of signer and returns those that the pool admitted.
func addBatches(
	pool *testPool, signer string, count, byteCount int, limits Limits, isRelayed bool,
) (admitted []*chain.Batch) {
	for number := range count {
		if batch := newBatch(signer, number, byteCount); pool.Add(batch, limits, isRelayed) == nil {
			admitted = append(admitted, batch)
		}
	}
	return admitted
}

func isAlwaysEligible(*chain.Batch) bool { return true }

func selectBatches(pool *testPool, maxBytes int, rotation uint64, isEligible func(*chain.Batch) bool) []*chain.Batch {
	isEntryEligible := func(e *testEntry) bool { return isEligible(e.Batch) }
	return pool.Select(Shares{MaxBytes: maxBytes, Rotation: rotation}, isEntryEligible, isEntryEligible)
}

func sumBytes(batches []*chain.Batch) (byteCount int) {
	for _, batch := range batches {
		byteCount += len(batch.Encoded)
	}
	return byteCount
}

func filterBySigner(batches []*chain.Batch, signer string) []*chain.Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(batch *chain.Batch) bool { return batch.Signer != signer })
}

func TestFullPoolStillAdmitsEachSignersShare(t *testing.T) {
	pool, limits := New[struct{}](), Limits{SignerBytes: 2000, SharedBytes: 10_000}
	admitted := addBatches(pool, "busy", 100, 1000, limits, false)
	require.Len(t, admitted, 10)
	require.ErrorIs(t, pool.Add(newBatch("busy", 100, 1000), limits, false), ErrFull)
	require.NoError(t, pool.Add(admitted[0], limits, false), "a retry of a pending batch is not refused")
	require.Len(t, addBatches(pool, "quiet", 100, 1000, limits, false), 2)
	require.Len(t, addBatches(New[struct{}](), "busy", 100, 1000, limits, true), 10*relayedLimitFactor)

	pool.Update(chain.ListBatchIDs(admitted[:3]), 0)
	require.NoError(t, pool.Add(newBatch("busy", 100, 1000), limits, false))
}

func TestUpdateRemovesCommittedAndExpiredBatches(t *testing.T) {
	pool := New[struct{}]()
	committed, pending, expired := newBatch("firm", 0, 200), newBatch("firm", 1, 200), newBatch("firm", 2, 200)
	expired.DeadlineMs--
	for _, batch := range []*chain.Batch{committed, pending, expired} {
		require.NoError(t, pool.Add(batch, largeLimits, false))
	}
	pool.Update([]chain.Hash{committed.ID}, defaultDeadlineMs)

	require.Equal(t, []*chain.Batch{pending}, selectBatches(pool, 1000, 0, isAlwaysEligible),
		"a batch may execute at its deadline")
	batchCount, byteCount := pool.GetSize()
	require.Equal(t, []int{1, 200}, []int{batchCount, byteCount})
	require.Nil(t, pool.Get(committed.ID))
	require.Nil(t, pool.Get(expired.ID))
}

func TestGetRefusesABatchThatSharesOnlyTheShortID(t *testing.T) {
	pool := New[struct{}]()
	batch := addBatches(pool, "firm", 1, 200, largeLimits, false)[0]
	otherID := batch.ID
	otherID[len(otherID)-1]++
	require.Nil(t, pool.Get(otherID))
	require.Same(t, batch, pool.FindEntry(chain.Shorten(otherID)).Batch)
}

func TestBackloggedSignersGetEqualBytesWhateverTheirBatchSize(t *testing.T) {
	const blockBytes = 600_000
	pool, batchBytes := New[struct{}](), map[string]int{"small": 200, "medium": 3000, "large": 10_000}
	for signer, byteCount := range batchBytes {
		addBatches(pool, signer, blockBytes/byteCount, byteCount, largeLimits, false)
	}
	selected := selectBatches(pool, blockBytes, 0, isAlwaysEligible)
	for signer := range batchBytes {
		require.InEpsilon(t, blockBytes/3, sumBytes(filterBySigner(selected, signer)), 0.1, signer)
	}
}

func TestSignerWhoseBatchesExceedItsShareOfABlockGetsThatShareOnAverage(t *testing.T) {
	const signerCount, shareBytes = 40, 24 << 10
	pool := New[struct{}]()
	addBatches(pool, "large", 4, 2*shareBytes, largeLimits, true)
	for index := 1; index < signerCount; index++ {
		addBatches(pool, fmt.Sprint("small-", index), 40, 1<<10, largeLimits, true)
	}
	var largeBytes int
	for rotation := range uint64(signerCount) {
		largeBytes += sumBytes(filterBySigner(selectBatches(pool, signerCount*shareBytes, rotation, isAlwaysEligible), "large"))
	}
	require.InEpsilon(t, signerCount*shareBytes, largeBytes, 0.15)
}

func TestLargestBatchIsSelectedWithinOneRotation(t *testing.T) {
	const signerCount = 8
	pool := New[struct{}]()
	for index := range signerCount - 1 {
		addBatches(pool, fmt.Sprint("firm-", index), 1000, 1000, largeLimits, false)
	}
	largest, isSelected := addBatches(pool, "last", 1, chain.MaxBatchBytes, largeLimits, false)[0], false
	for rotation := range uint64(signerCount) {
		isSelected = isSelected ||
			slices.Contains(selectBatches(pool, 2*chain.MaxBatchBytes, rotation, isAlwaysEligible), largest)
	}
	require.True(t, isSelected)
}

func TestSelectTakesAMaximalPrefixOfEachSignersEligibleBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool, signers := New[struct{}](), []string{"a", "b", "c"}
		var eligible []*chain.Batch
		for number := range rapid.IntRange(0, 40).Draw(t, "batchCount") {
			batch := newBatch(rapid.SampledFrom(signers).Draw(t, "signer"), number,
				rapid.IntRange(chain.MinBatchBytes, 20_000).Draw(t, "byteCount"))
			require.NoError(t, pool.Add(batch, largeLimits, false))
			if rapid.Bool().Draw(t, "isEligible") {
				eligible = append(eligible, batch)
			}
		}
		isEligible := func(batch *chain.Batch) bool { return slices.Contains(eligible, batch) }
		maxBytes := rapid.IntRange(0, 100_000).Draw(t, "maxBytes")
		selected := selectBatches(pool, maxBytes, rapid.Uint64().Draw(t, "rotation"), isEligible)

		require.LessOrEqual(t, sumBytes(selected), maxBytes)
		for _, signer := range signers {
			queue, taken := filterBySigner(eligible, signer), filterBySigner(selected, signer)
			require.Equal(t, chain.ListBatchIDs(queue[:len(taken)]), chain.ListBatchIDs(taken))
			if len(taken) < len(queue) {
				require.Greater(t, sumBytes(selected)+len(queue[len(taken)].Encoded), maxBytes)
			}
		}
	})
}

func TestPoolAgreesWithAListOfItsBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool, signers := New[struct{}](), []string{"a", "b", "c"}
		var expected []*chain.Batch
		for number := range rapid.IntRange(1, 200).Draw(t, "stepCount") {
			if len(expected) == 0 || rapid.IntRange(0, 2).Draw(t, "action") > 0 {
				batch := newBatch(rapid.SampledFrom(signers).Draw(t, "signer"), number, chain.MinBatchBytes+number)
				batch.DeadlineMs = rapid.Int64Range(0, 100).Draw(t, "deadlineMs")
				require.NoError(t, pool.Add(batch, largeLimits, false))
				expected = append(expected, batch)
			} else {
				committed := rapid.SampledFrom(expected).Draw(t, "committed")
				timeMs := rapid.Int64Range(0, 30).Draw(t, "timeMs")
				pool.Update([]chain.Hash{committed.ID}, timeMs)
				expected = slices.DeleteFunc(expected, func(b *chain.Batch) bool { return b == committed || b.DeadlineMs < timeMs })
			}
			for _, signer := range signers {
				var actual []*chain.Batch
				for e := range pool.IterateAfter(signer, 0) {
					actual = append(actual, e.Batch)
				}
				require.True(t, slices.Equal(filterBySigner(expected, signer), actual))
				require.Equal(t, sumBytes(actual), pool.GetSignerBytes(signer))
				require.Equal(t, len(actual) > 0, slices.Contains(pool.ListSigners(), signer))
			}
		}
	})
}

func TestRefusedBacklogCostsBoundedWorkAndHidesNeitherACancelNorANewBatch(t *testing.T) {
	const backlogCount = 10_000
	pool := New[struct{}]()
	cancel, newest := newBatch("firm", -1, 200), newBatch("firm", -2, 200)
	cancel.Operations = []chain.Operation{{Kind: chain.KindCancel}}
	addBatches(pool, "firm", backlogCount/2, 200, largeLimits, false)
	require.NoError(t, pool.Add(cancel, largeLimits, false))
	addBatches(pool, "firm", backlogCount, 200, largeLimits, false)
	require.NoError(t, pool.Add(newest, largeLimits, false))
	testCount := 0
	canPay := func(e *testEntry) bool {
		testCount++
		return e.Batch == cancel || e.Batch == newest
	}
	selected := pool.Select(Shares{MaxBytes: 1 << 20}, func(*testEntry) bool { return true }, canPay)
	require.Equal(t, []*chain.Batch{cancel, newest}, selected)
	require.Equal(t, 2*maxRefusalCount+1, testCount)

	require.True(t, pool.HasEligible(canPay))
	pool.Update([]chain.Hash{newest.ID}, 0)
	testCount = 0
	pool.HasEligible(canPay)
	require.Equal(t, 2*probeSlotCount, testCount)
}

func TestCommitPurgesTheBacklogOfTheOrigin(t *testing.T) {
	backlog := NewBacklog(&New[struct{}]().Occupancy)
	committed, waiting := newBatch("firm", 0, 200), newBatch("firm", 1, 200)
	require.NoError(t, backlog.Add(0, committed, testNetwork))
	require.NoError(t, backlog.Add(0, waiting, testNetwork))
	backlog.Update([]chain.Hash{committed.ID}, 0)
	require.Same(t, waiting, backlog.Release(0, testNetwork))
	require.Nil(t, backlog.Release(0, testNetwork))
}

func TestSmallBlockServesTheSignersThatItsAncestorsHaveNot(t *testing.T) {
	pool, limits := New[struct{}](), Limits{SharedBytes: 1 << 20}
	for _, signer := range []string{"first", "second", "third"} {
		addBatches(pool, signer, 10, 12_000, limits, false)
	}
	isEligible := func(*testEntry) bool { return true }
	for rotation := range uint64(3) {
		// The target is below the size of any batch.
		selected := pool.Select(Shares{
			MaxBytes: 1 << 20, TargetBytes: 5000, Rotation: rotation,
			UsedBytes: map[string]int{"first": 24_000, "third": 24_000},
		}, isEligible, isEligible)
		require.Len(t, selected, 1)
		require.Equal(t, "second", selected[0].Signer)
	}
}
