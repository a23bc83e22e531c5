package component

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addSamples(meter *loadMeter, duration, lateness time.Duration) {
	for end := meter.sampledAt + duration; meter.sampledAt < end; {
		meter.addSample(meter.sampledAt+20*time.Millisecond, lateness)
	}
}

func TestLoadMarginFollowsLateTimers(t *testing.T) {
	meter := new(loadMeter)
	addSamples(meter, 10*time.Second, time.Millisecond)
	require.Zero(t, meter.GetLoadMargin(), "the lateness of an idle machine")

	meter.addSample(meter.sampledAt+100*time.Millisecond, 100*time.Millisecond)
	require.True(t, meter.IsOverloaded(), "one long wait counts at once")
	addSamples(meter, 10*time.Second, time.Millisecond)
	require.Zero(t, meter.GetLoadMargin())

	addSamples(meter, 10*time.Second, 6*time.Millisecond)
	require.True(t, meter.IsOverloaded(), "many short waits count too")
}

func TestPauseRaisesLoadMarginBrieflyAndWithinBounds(t *testing.T) {
	meter := new(loadMeter)
	meter.addSample(time.Hour, time.Hour)
	require.Less(t, meter.GetLoadMargin(), 600*time.Millisecond)
	addSamples(meter, 4*time.Second, time.Millisecond)
	require.False(t, meter.IsOverloaded())
}
