package batches

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestOneSignerCannotCauseHighLoad(t *testing.T) {
	for signers, isHighLoad := range map[string]bool{"aaaa": false, "baaca": false, "abab": true, "aabcd": true} {
		f := newFixture(t)
		var batches []*chain.Batch
		for _, signer := range signers {
			batches = append(batches, &chain.Batch{Signer: string(signer), Encoded: make([]byte, highLoadRate/3)})
		}
		f.admission.RecordCommit(f.View, batches, 0)
		require.Equal(t, isHighLoad, f.pool.IsHighLoad(), signers)
	}
}

func TestOnlyFullBlocksThatWaitUnderHighLoadRaiseTheLeastAgeOfABatch(t *testing.T) {
	f := newFixture(t)
	decideBlocks := func(isFull bool, batchWait time.Duration) time.Duration {
		f.View.IsFull = isFull
		for range 200 {
			f.pool.AdaptMinAge(f.View, batchWait)
		}
		return f.pool.GetMinAge()
	}
	require.Zero(t, decideBlocks(true, time.Second), "one firm's flood")
	encoded := make([]byte, highLoadRate)
	f.admission.RecordCommit(f.View, []*chain.Batch{{Signer: "a", Encoded: encoded}, {Signer: "b", Encoded: encoded}}, 0)
	require.Zero(t, decideBlocks(false, time.Second))
	require.Zero(t, decideBlocks(true, toleratedBatchWait))
	require.Equal(t, maxMinAge, decideBlocks(true, time.Second))

	f.poolBatches(f.SignBatch(1, "transfer"))
	require.Zero(t, f.countSelected())
	f.View.Now += maxMinAge
	require.Equal(t, 1, f.countSelected())
	require.Zero(t, decideBlocks(false, 0))
}
