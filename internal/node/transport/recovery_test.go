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

func TestSlowLinkIsProbedLessOftenThanACutOne(t *testing.T) {
	const duration = 30 * time.Second
	countProbes := func(first, later suspect) (probeCount int) {
		schedule, start := probeSchedule{failedCount: impairedProbeCount}, time.Now()
		for elapsed, s := time.Duration(0), first; elapsed < duration; elapsed, s = elapsed+linkCheckInterval, later {
			if schedule.tryProbe([]suspect{s}, start.Add(elapsed)) {
				probeCount++
			}
		}
		return probeCount
	}
	stalled := suspect{health: deliveryStalled}
	require.EqualValues(t, duration/linkCheckInterval, countProbes(stalled, stalled))
	// A deep queue makes every connection of a slow link stall.
	require.EqualValues(t, duration/slowProbeInterval, countProbes(suspect{health: deliveryLagging}, stalled))
	require.EqualValues(t, duration/slowProbeInterval,
		countProbes(suspect{health: deliveryStalled, isReceiving: true}, stalled))
}
