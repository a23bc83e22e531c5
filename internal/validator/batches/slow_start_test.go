package batches

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASuddenBacklogTakesSeveralRoundTrips(t *testing.T) {
	const roundTrip, batchBytes, interval = 280 * time.Millisecond, 200_000, 20 * time.Millisecond
	var estimate slowStart
	now := time.Minute
	require.Greater(t, estimate.addBatch(now, roundTrip, batchBytes), now+2*roundTrip)
	for index := range 1000 {
		now += interval
		if arrivedAt := estimate.addBatch(now, roundTrip, batchBytes); index > 250 {
			require.Less(t, arrivedAt, now+roundTrip, "a steady stream")
		}
	}
	now += time.Minute
	require.Greater(t, estimate.addBatch(now, roundTrip, batchBytes), now+2*roundTrip, "after an idle minute")
}
