package waketimer

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runWithEachBackend(t *testing.T, test func(t *testing.T, timer *Timer)) {
	for name, openBackend := range map[string]func(func()) backend{
		"system": openSystemBackend, "runtime": openRuntimeBackend,
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Now()
			timer := newTimer(func() time.Duration { return time.Since(start) }, openBackend)
			defer timer.Stop()
			test(t, timer)
		})
	}
}

func waitForSignal(t *testing.T, timer *Timer) {
	select {
	case <-timer.GetSignal():
	case <-time.After(time.Minute):
		require.FailNow(t, "the deadline was not signalled")
	}
}

func TestSignalNeverPrecedesItsDeadline(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, timer *Timer) {
		timer.SetDeadline(math.MaxInt64)
		deadline := timer.getTime() + 5*time.Millisecond
		timer.SetDeadline(deadline)
		waitForSignal(t, timer)
		require.GreaterOrEqual(t, timer.getTime(), deadline)
	})
}

func TestPastDeadlineIsSignalledAtEachSettingUntilItIsReplaced(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, timer *Timer) {
		for range 2 {
			timer.SetDeadline(0)
			require.Len(t, timer.GetSignal(), 1)
		}
		timer.SetDeadline(time.Hour)
		require.Empty(t, timer.GetSignal())
	})
}

// The deadlines are so near that expiries race with the settings.
func TestNoSequenceOfSettingsLosesTheLastDeadline(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, timer *Timer) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			first := timer.getTime() + time.Duration(random.IntN(40_000))
			deadlines := []time.Duration{0, first, first + time.Duration(random.IntN(40_000))}
			for range random.IntN(50) {
				timer.SetDeadline(deadlines[random.IntN(len(deadlines))])
			}
			last := deadlines[random.IntN(len(deadlines))]
			for isReached := false; !isReached; isReached = timer.getTime() >= last {
				timer.SetDeadline(last)
				waitForSignal(t, timer)
			}
		}
	})
}
