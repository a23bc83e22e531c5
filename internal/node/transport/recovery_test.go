package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeliveryHealthFollowsAcknowledgements(t *testing.T) {
	const roundTrip, bytesPerCheck = 250 * time.Millisecond, 1000
	for name, testCase := range map[string]struct {
		acknowledgedPerCheck uint64
		isWaitingForLink     bool
		expected             deliveryHealth
	}{
		"busy":            {bytesPerCheck, true, deliveryHealthy},
		"crawling":        {bytesPerCheck / 20, true, deliveryLagging},
		"cut":             {0, true, deliveryStalled},
		"paused receiver": {0, false, deliveryHealthy},
	} {
		tracker, start := new(deliveryTracker), time.Now()
		state := deliveryState{isWaitingForLink: testCase.isWaitingForLink, isBackedOff: true, minRoundTrip: roundTrip}
		for elapsed := time.Duration(0); elapsed < 5*time.Second; elapsed += linkCheckInterval {
			state.writtenBytes += bytesPerCheck
			expected := testCase.expected
			if elapsed < minStallTime+2*roundTrip {
				expected = deliveryHealthy
			}
			require.Equal(t, expected, tracker.updateHealth(state, start.Add(elapsed)), "%s after %s", name, elapsed)
			state.acknowledgedBytes += testCase.acknowledgedPerCheck
		}
	}
}
