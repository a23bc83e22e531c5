package mempool

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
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
	pool *Pool, signer string, count, byteCount int, limits Limits, isRelayed bool,
) (admitted []*chain.Batch) {
	for number := range count {
		if batch := newBatch(signer, number, byteCount); pool.Add(batch, limits, isRelayed) == nil {
			admitted = append(admitted, batch)
		}
	}
	return admitted
}

func isAlwaysEligible(*chain.Batch) bool { return true }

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
	pool, limits := New(), Limits{SignerBytes: 2000, SharedBytes: 10_000}
	admitted := addBatches(pool, "busy", 100, 1000, limits, false)
	require.Len(t, admitted, 10)
	require.ErrorIs(t, pool.Add(newBatch("busy", 100, 1000), limits, false), ErrFull)
	require.NoError(t, pool.Add(admitted[0], limits, false), "a retry of a pending batch is not refused")
	require.Len(t, addBatches(pool, "quiet", 100, 1000, limits, false), 2)
	require.Len(t, addBatches(New(), "busy", 100, 1000, limits, true), 10*relayedLimitFactor)

	pool.Update(chain.ListBatchIDs(admitted[:3]), 0)
	require.NoError(t, pool.Add(newBatch("busy", 100, 1000), limits, false))
}

func TestUpdateRemovesCommittedAndExpiredBatches(t *testing.T) {
	pool := New()
	batches := addBatches(pool, "firm", 3, 200, largeLimits, false)
	committed, expired, pending := batches[0], batches[1], batches[2]
	expired.DeadlineMs--
	pool.Update([]chain.Hash{committed.ID}, defaultDeadlineMs)

	require.Equal(t, []*chain.Batch{pending}, pool.Select(1000, 0, isAlwaysEligible),
		"a batch may execute at its deadline")
	batchCount, byteCount := pool.GetSize()
	require.Equal(t, []int{1, 200}, []int{batchCount, byteCount})
	require.Nil(t, pool.Get(committed.ID))
	require.True(t, pool.IsKnown(committed.GetShortID()))
	require.False(t, pool.IsKnown(expired.GetShortID()))
}

func TestCommittedIDsAreRememberedForOneGenerationAndThenDropped(t *testing.T) {
	pool, first := New(), newBatch("first", 0, 0)
	pool.Update([]chain.Hash{first.ID}, 0)
	for generation, isExpected := range []bool{true, true, false} {
		ids := make([]chain.Hash, committedGenerationSize)
		for index := range ids {
			ids[index] = newBatch(fmt.Sprint(generation, "-"), index, 0).ID
		}
		pool.Update(ids, 0)
		require.Equal(t, isExpected, pool.IsKnown(first.GetShortID()), "generation %d", generation)
	}
}

func TestGetRefusesABatchThatSharesOnlyTheShortID(t *testing.T) {
	pool := New()
	batch := addBatches(pool, "firm", 1, 200, largeLimits, false)[0]
	otherID := batch.ID
	otherID[len(otherID)-1]++
	require.Nil(t, pool.Get(otherID))
	require.Same(t, batch, pool.GetByShortID(chain.Shorten(otherID)))
}

func TestBackloggedSignersGetEqualBytesWhateverTheirBatchSize(t *testing.T) {
	const blockBytes = 600_000
	pool, batchBytes := New(), map[string]int{"small": 200, "medium": 3000, "large": 10_000}
	for signer, byteCount := range batchBytes {
		addBatches(pool, signer, blockBytes/byteCount, byteCount, largeLimits, false)
	}
	selected := pool.Select(blockBytes, 0, isAlwaysEligible)
	for signer := range batchBytes {
		require.InEpsilon(t, blockBytes/3, sumBytes(filterBySigner(selected, signer)), 0.1, signer)
	}
}

func TestSignerWhoseBatchesExceedItsShareOfABlockGetsThatShareOnAverage(t *testing.T) {
	const signerCount, shareBytes = 40, 24 << 10
	pool := New()
	addBatches(pool, "large", 4, 2*shareBytes, largeLimits, true)
	for index := 1; index < signerCount; index++ {
		addBatches(pool, fmt.Sprint("small-", index), 40, 1<<10, largeLimits, true)
	}
	var largeBytes int
	for rotation := range uint64(signerCount) {
		largeBytes += sumBytes(filterBySigner(pool.Select(signerCount*shareBytes, rotation, isAlwaysEligible), "large"))
	}
	require.InEpsilon(t, signerCount*shareBytes, largeBytes, 0.15)
}

func TestLargestBatchIsSelectedWithinOneRotation(t *testing.T) {
	const signerCount = 8
	pool := New()
	for index := range signerCount - 1 {
		addBatches(pool, fmt.Sprint("firm-", index), 1000, 1000, largeLimits, false)
	}
	largest, isSelected := addBatches(pool, "last", 1, chain.MaxBatchBytes, largeLimits, false)[0], false
	for rotation := range uint64(signerCount) {
		isSelected = isSelected ||
			slices.Contains(pool.Select(2*chain.MaxBatchBytes, rotation, isAlwaysEligible), largest)
	}
	require.True(t, isSelected)
}

func TestSelectTakesAMaximalPrefixOfEachSignersEligibleBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool, signers := New(), []string{"a", "b", "c"}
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
		selected := pool.Select(maxBytes, rapid.Uint64().Draw(t, "rotation"), isEligible)

		require.Equal(t, len(eligible) > 0, pool.HasEligible(isEligible))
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
