package batches

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

const withholderName, smallBatchBytes = "withholder", relay.BulkBytes - 1

func buildSizedBatch(byteCount int) *chain.Batch {
	batch := &chain.Batch{Encoded: make([]byte, byteCount)}
	batch.Signer = withholderName
	return batch
}

// fetchForBlock records a block that has lacked byteCount bytes of the withholder, and then advances the clock.
func (f *fixture) fetchForBlock(byteCount int, pause time.Duration) {
	f.pool.withholders.recordFetch(f.View.Now, buildSizedBatch(byteCount), f.pool.OpenAssembly())
	f.View.Now += pause
}

// fillBlock offers 100 batches of byteCount bytes, and returns how many the block holds and how many are broadcast.
func (f *fixture) fillBlock(byteCount int) (addedCount, broadcastCount int) {
	guard := f.pool.NewWithholdingGuard(f.View.Now)
	for range 100 {
		if guard.TryAdd(buildSizedBatch(byteCount), func() bool { return true }) {
			addedCount++
		}
	}
	return addedCount, len(guard.ToBroadcast)
}

func TestOneIncidentMarksASignerButKeepsNoBatchOut(t *testing.T) {
	f := newFixture(t)
	for range fetchesPerMark {
		f.fetchForBlock(largeFetchBytes, minLargeFetchGap/(fetchesPerMark+1))
	}
	addedCount, broadcastCount := f.fillBlock(smallBatchBytes)
	require.Equal(t, 100, addedCount)
	require.Equal(t, maxRebroadcastBytes/smallBatchBytes, broadcastCount)
}

func TestTwoLargeFetchesRestrictASignerToWhatTheProposerBroadcasts(t *testing.T) {
	f := newFixture(t)
	for _, duration := range []time.Duration{firstMarkDuration, 4 * firstMarkDuration} {
		f.fetchForBlock(largeFetchBytes, minLargeFetchGap)
		f.fetchForBlock(largeFetchBytes, duration-1)
		addedCount, broadcastCount := f.fillBlock(smallBatchBytes)
		require.Equal(t, maxRebroadcastBytes/smallBatchBytes, addedCount)
		require.Equal(t, addedCount, broadcastCount)
		addedCount, _ = f.fillBlock(relay.BulkBytes)
		require.Zero(t, addedCount)

		f.View.Now++
		addedCount, _ = f.fillBlock(relay.BulkBytes)
		require.Equal(t, 100, addedCount)
	}
}
