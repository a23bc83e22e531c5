package batches

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMarginFollowsTheMedianWaitUpToTheRoundTrip(t *testing.T) {
	const roundTrip = 280 * time.Millisecond
	var margin arrivalMargin
	for range 100 {
		margin.recordWait(time.Second, roundTrip)
	}
	require.Equal(t, roundTrip, margin.getMargin(roundTrip))
	for range 100 {
		for _, wait := range []time.Duration{time.Second, 0, 0} {
			margin.recordWait(wait, roundTrip)
		}
	}
	require.Equal(t, minArrivalMargin, margin.getMargin(roundTrip))
}
