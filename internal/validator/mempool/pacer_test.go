package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// The pool's target is 400,000 bytes, and a signer's share of it 40,000.
var pacedNetwork = Network{MaxBlockBytes: 100_000, ValidatorCount: 10, FeedbackDelay: 100 * time.Millisecond}

const pacedBatchBytes = 1000

// backloggedOrigin is a validator whose client always has further batches.
type backloggedOrigin struct {
	*Pacer
	signer                       string
	acceptedCount, releasedCount int
}

func newBackloggedOrigin(pool *Pool, signer string) *backloggedOrigin {
	return &backloggedOrigin{Pacer: NewPacer(pool), signer: signer}
}

// releaseAll adds to the pool what the pacer releases at now, and returns it.
func (o *backloggedOrigin) releaseAll(t *testing.T, now time.Duration) (released []*chain.Batch) {
	for {
		for o.Add(newBatch(o.signer, o.acceptedCount, pacedBatchBytes), pacedNetwork) == nil {
			o.acceptedCount++
		}
		batch := o.Release(now, pacedNetwork)
		if batch == nil {
			return released
		}
		require.Equal(t, newBatch(o.signer, o.releasedCount, pacedBatchBytes).ID, batch.ID, "batches leave in arrival order")
		require.NoError(t, o.pool.Add(batch, pacedNetwork.GetPoolLimits(), false))
		released, o.releasedCount = append(released, batch), o.releasedCount+1
	}
}

func TestPacerRefusesBeyondOneBlockButAdmitsAnotherSigner(t *testing.T) {
	pacer := NewPacer(New())
	for number := range 100 {
		require.NoError(t, pacer.Add(newBatch("busy", number, pacedBatchBytes), pacedNetwork))
	}
	require.ErrorIs(t, pacer.Add(newBatch("busy", 100, pacedBatchBytes), pacedNetwork), ErrFull)
	require.NoError(t, pacer.Add(newBatch("quiet", 0, pacedBatchBytes), pacedNetwork))
}

func TestOneOriginDoublesItsRateUntilThePoolReachesItsTarget(t *testing.T) {
	origin := newBackloggedOrigin(New(), "busy")
	var bytesByInterval []int
	for interval := range time.Duration(5) {
		bytesByInterval = append(bytesByInterval, sumBytes(origin.releaseAll(t, time.Second+interval*pacedNetwork.FeedbackDelay)))
	}
	require.Equal(t, []int{40_000, 120_000, 240_000, 0, 0}, bytesByInterval)
}

func TestOriginsThatCannotSeeEachOtherYetSpreadOnlyTheTargetTogether(t *testing.T) {
	spreadBytes := 0
	for index := range pacedNetwork.ValidatorCount {
		spreadBytes += sumBytes(newBackloggedOrigin(New(), fmt.Sprint("firm", index)).releaseAll(t, time.Second))
	}
	require.Equal(t, baseSpreadBlocks*pacedNetwork.MaxBlockBytes, spreadBytes)
}

func TestSignerWithinItsShareOvertakesABacklogAtTheSameOrigin(t *testing.T) {
	pool := New()
	addBatches(pool, "busy", 500, pacedBatchBytes, largeLimits, true)
	origin := newBackloggedOrigin(pool, "busy")
	origin.acceptedCount = 500
	require.Empty(t, origin.releaseAll(t, time.Second))
	batch := newBatch("quiet", 0, pacedBatchBytes)
	require.NoError(t, origin.Add(batch, pacedNetwork))
	require.Same(t, batch, origin.Release(time.Second, pacedNetwork))
}

func TestTargetFollowsTheCommitRateUpToThePoolLimitAndFallsInAStall(t *testing.T) {
	pool, now := New(), time.Second
	origin := newBackloggedOrigin(pool, "busy")
	for range 20 {
		origin.RecordCommit(10 * pacedNetwork.MaxBlockBytes)
		origin.releaseAll(t, now)
		now += pacedNetwork.FeedbackDelay
	}
	require.Equal(t, pacedNetwork.GetPoolLimits().SharedBytes, pool.bytes)

	pool.Update(nil, defaultDeadlineMs+1)
	now += time.Minute
	for range 20 {
		origin.releaseAll(t, now)
		now += pacedNetwork.FeedbackDelay
	}
	require.Equal(t, baseSpreadBlocks*pacedNetwork.MaxBlockBytes, pool.bytes)
}

func TestFullPoolLimitsTheQueueToTheSignersShareAndPendingBytes(t *testing.T) {
	pool := New()
	addBatches(pool, "other", 390, pacedBatchBytes, largeLimits, true)
	addBatches(pool, "busy", 10, pacedBatchBytes, largeLimits, true)
	pacer := NewPacer(pool)
	for number := range 40 + 10 {
		require.NoError(t, pacer.Add(newBatch("busy", 100+number, pacedBatchBytes), pacedNetwork))
	}
	require.ErrorIs(t, pacer.Add(newBatch("busy", 200, pacedBatchBytes), pacedNetwork), ErrFull)
}
