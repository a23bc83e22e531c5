package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// buildLinks returns the view of site 0 in a network of three sites, from round trips in milliseconds.
func buildLinks(toFirstMs, toSecondMs, betweenMs int) *Links {
	links := newLinks(0, 3)
	links.roundTrips[0][1], links.roundTrips[0][2] = time.Duration(toFirstMs)*time.Millisecond,
		time.Duration(toSecondMs)*time.Millisecond
	links.roundTrips[1][2], links.roundTrips[2][1] = time.Duration(betweenMs)*time.Millisecond,
		time.Duration(betweenMs)*time.Millisecond
	return links
}

func TestRouteUsesATransitSiteOnlyIfItGainsMoreThanThePenalty(t *testing.T) {
	direct, transit := []byte{wire.NoSite, 0, 0}, []byte{wire.NoSite, 0, 1}
	require.Equal(t, transit, buildLinks(160, 280, 70).BuildRoute(true, false))
	require.Equal(t, direct, buildLinks(160, 280, 70).BuildRoute(false, false))
	require.Equal(t, transit, buildLinks(160, 5000, 70).BuildRoute(false, false))
	require.Equal(t, direct, buildLinks(0, 280, 70).BuildRoute(true, false),
		"an unmeasured link is no transit")
}

func TestSlowSiteIsLeftOutOfRoutesAndHandsItsBatchesToTheNearest(t *testing.T) {
	links := buildLinks(100, 5000, 5000)
	require.Equal(t, []byte{wire.NoSite, 0, wire.NoSite}, links.BuildRoute(true, false))
	require.Equal(t, []byte{wire.NoSite, 0, 0}, links.BuildRoute(true, true))
	require.Equal(t, 100*time.Millisecond, findLongestHealthy(links.ListRoundTrips()))
	require.Equal(t, -1, links.FindHandoverSite())
	require.Equal(t, 2, buildLinks(5000, 4000, 100).FindHandoverSite())
}
