package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// SlowRoundTrip is above any terrestrial round trip. Batches are not pushed over such a path.
	SlowRoundTrip = 800 * time.Millisecond
	// LateRoundTrip stands for a link that may just have failed. Routes prefer any other way to it.
	LateRoundTrip = SlowRoundTrip - time.Millisecond

	// A route through a third site must be shorter than the direct link by the penalty of its path.
	fastestTransitPenalty, directTransitPenalty = 6 * time.Millisecond, 150 * time.Millisecond
)

// Links holds the round trips between sites, and finds routes over them.
type Links struct {
	site       int
	roundTrips [][]time.Duration // 0 if unknown.
}

func newLinks(site, siteCount int) *Links {
	links := &Links{site: site, roundTrips: make([][]time.Duration, siteCount)}
	for index := range links.roundTrips {
		links.roundTrips[index] = make([]time.Duration, siteCount)
	}
	return links
}

// ListRoundTrips returns the direct round trip to each site. The caller must not change the slice.
func (l *Links) ListRoundTrips() []time.Duration { return l.roundTrips[l.site] }

// GetRoundTrip returns the direct round trip to site, or 0 if it is unknown.
func (l *Links) GetRoundTrip(site int) time.Duration { return l.roundTrips[l.site][site] }

// findLongestHealthy returns the longest of roundTrips that stands for no late or slow link, or 0.
func findLongestHealthy(roundTrips []time.Duration) (longest time.Duration) {
	for _, roundTrip := range roundTrips {
		if roundTrip < LateRoundTrip {
			longest = max(longest, roundTrip)
		}
	}
	return longest
}

// CopyRoundTrips returns the matrix of round trips.
func (l *Links) CopyRoundTrips() (matrix [][]time.Duration) {
	for _, row := range l.roundTrips {
		matrix = append(matrix, slices.Clone(row))
	}
	return matrix
}

// BuildRoute returns the parent of each site on the way from the local one: on the fastest route, or else avoiding
// transit sites. Sites beyond SlowRoundTrip are left out unless includeSlow is set.
func (l *Links) BuildRoute(isFastest, includeSlow bool) []byte {
	transitPenalty := directTransitPenalty
	if isFastest {
		transitPenalty = fastestTransitPenalty
	}
	route, costs := l.findShortestPaths(l.site, transitPenalty)
	for site, cost := range costs {
		if cost >= SlowRoundTrip && !includeSlow {
			route[site] = wire.NoSite
		}
	}
	return route
}

// findShortestPaths returns each site's parent and round trip from source. Each transit costs transitPenalty.
func (l *Links) findShortestPaths(source int, transitPenalty time.Duration) (route []byte, costs []time.Duration) {
	costs = slices.Clone(l.roundTrips[source])
	route = slices.Repeat([]byte{byte(source)}, len(costs))
	route[source] = wire.NoSite
	isFinal := make([]bool, len(costs))
	isFinal[source] = true
	for range len(costs) - 1 {
		nearest := -1
		for site, cost := range costs {
			if !isFinal[site] && (nearest < 0 || cost < costs[nearest]) {
				nearest = site
			}
		}
		isFinal[nearest] = true
		if costs[nearest] == 0 || costs[nearest] >= SlowRoundTrip {
			continue
		}
		for site, leg := range l.roundTrips[nearest] {
			if cost := costs[nearest] + leg + transitPenalty; !isFinal[site] && leg > 0 &&
				cost < min(costs[site], SlowRoundTrip) {
				costs[site], route[site] = cost, byte(nearest)
			}
		}
	}
	return route, costs
}

// FindHandoverSite returns the nearest other site if the links to all of them are slow, or else -1.
func (l *Links) FindHandoverSite() int {
	nearest := -1
	for site, roundTrip := range l.roundTrips[l.site] {
		switch {
		case site == l.site:
		case roundTrip < SlowRoundTrip:
			return -1
		case nearest < 0 || roundTrip < l.GetRoundTrip(nearest):
			nearest = site
		}
	}
	return nearest
}

// computeDiameter returns the longest round trip between two sites over their fastest route, unless that is slow.
func (l *Links) computeDiameter() (diameter time.Duration) {
	for source := range l.roundTrips {
		_, costs := l.findShortestPaths(source, fastestTransitPenalty)
		costs[source] = 0
		diameter = max(diameter, findLongestHealthy(costs))
	}
	return diameter
}
