package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
)

func TestOnlyTheEndOfALongDelayFromTheOnsetStartsATrial(t *testing.T) {
	const normalRoundTrip = 100 * time.Millisecond
	startsTrial := func(delayStart, delayDuration time.Duration) (hasEnded bool) {
		var probe bandwidthProbe
		d := &detector{links: make([]link, 2)}
		for now := time.Duration(0); now < time.Minute; now += component.TickInterval {
			d.links[1].measured = normalRoundTrip
			if now >= delayStart && now < delayStart+delayDuration {
				d.links[1].measured = SlowRoundTrip
			}
			hasEnded = probe.hasDelayEnded(now, onsetDuration, d) || hasEnded
		}
		return hasEnded
	}
	require.True(t, startsTrial(time.Second, 2*minDelayDuration))
	require.False(t, startsTrial(time.Second, minDelayDuration/2), "the queues of the onset")
	require.False(t, startsTrial(2*onsetDuration, 2*minDelayDuration), "a later congestion")
}
