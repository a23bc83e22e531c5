package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
)

func TestOnlyTheEndOfALongDelayFromTheOnsetStartsATrial(t *testing.T) {
	const normalRoundTrip = 100 * time.Millisecond
	// The link is slow from delayStart, and its probes are lost for lossDuration before they measure the delay.
	startsTrial := func(delayStart, lossDuration, delayDuration time.Duration) (hasEnded bool) {
		var probe bandwidthProbe
		d := &detector{links: make([]link, 2)}
		for now := time.Duration(0); now < time.Minute; now += component.TickInterval {
			d.links[1] = link{measured: normalRoundTrip}
			if now >= delayStart && now < delayStart+lossDuration+delayDuration {
				d.links[1].state = linkSlow
				if now >= delayStart+lossDuration {
					d.links[1].measured = SlowRoundTrip
				}
			}
			hasEnded = probe.hasDelayEnded(now, onsetDuration, d) || hasEnded
		}
		return hasEnded
	}
	require.True(t, startsTrial(time.Second, 0, 2*minDelayDuration))
	require.True(t, startsTrial(time.Second, 2*onsetDuration, 2*minDelayDuration), "a delay that is measured late")
	require.False(t, startsTrial(time.Second, 0, minDelayDuration/2), "the queues of the onset")
	require.False(t, startsTrial(time.Second, onsetDuration, minDelayDuration/2), "the losses and queues of the onset")
	require.False(t, startsTrial(2*onsetDuration, 0, 2*minDelayDuration), "a later congestion")
}
