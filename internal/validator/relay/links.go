package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// SlowRoundTrip is above any terrestrial round trip. Batches are not pushed over such a path.
	SlowRoundTrip = 800 * time.Millisecond
	// probeSampleCount probes go to different validators, so one slow validator or one lost packet
	// does not make a link look slow.
	probeSampleCount = 3
	// maxProbes bounds the probes remembered per site; a reply to an older one is ignored.
	maxProbes = 16
)

type probe struct {
	id        uint32
	peer      int
	sentAt    time.Duration
	roundTrip time.Duration // 0 until answered.
}

// Links estimates the round trips between sites from probes and from other sites' reports.
type Links struct {
	site        int
	probes      [][]probe // By site, oldest first.
	lastProbeID uint32
	roundTrips  [][]time.Duration // 0 if unknown.
}

func newLinks(site, siteCount int) *Links {
	links := &Links{site: site, probes: make([][]probe, siteCount), roundTrips: make([][]time.Duration, siteCount)}
	for index := range links.roundTrips {
		links.roundTrips[index] = make([]time.Duration, siteCount)
	}
	return links
}

func (l *Links) startProbe(site, peer int, now time.Duration) uint32 {
	l.lastProbeID = max(l.lastProbeID+1, 1)
	probes := append(l.probes[site], probe{id: l.lastProbeID, peer: peer, sentAt: now})
	l.probes[site] = probes[max(0, len(probes)-maxProbes):]
	return l.lastProbeID
}

func (l *Links) finishProbe(site, peer int, id uint32, now time.Duration) (roundTrip time.Duration) {
	for index := range l.probes[site] {
		if sent := &l.probes[site][index]; sent.id == id && sent.peer == peer && sent.roundTrip == 0 {
			sent.roundTrip = max(now-sent.sentAt, 1)
			roundTrip = sent.roundTrip
		}
	}
	l.updateEstimate(site, now)
	return roundTrip
}

// updateEstimate takes the minimum of the latest samples. An unanswered probe is a sample once it is
// overdue, with its age as a lower bound.
func (l *Links) updateEstimate(site int, now time.Duration) {
	previous, estimate, sampleCount := l.roundTrips[l.site][site], Never, 0
	for _, sent := range slices.Backward(l.probes[site]) {
		sample := sent.roundTrip
		if sample == 0 {
			if sample = now - sent.sentAt; sample <= previous || previous == 0 && sample <= SlowRoundTrip {
				continue
			}
		}
		estimate = min(estimate, sample)
		if sampleCount++; sampleCount == probeSampleCount {
			break
		}
	}
	if sampleCount > 0 {
		l.roundTrips[l.site][site] = estimate
	}
}

// GetRoundTrip returns the direct round trip to site, or 0 if it is unknown.
func (l *Links) GetRoundTrip(site int) time.Duration { return l.roundTrips[l.site][site] }

// GetLongestRoundTrip returns the longest direct round trip to a site that is not slow.
func (l *Links) GetLongestRoundTrip() (longest time.Duration) {
	for _, roundTrip := range l.roundTrips[l.site] {
		if roundTrip < SlowRoundTrip {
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

// buildRoute returns the shortest-path tree from the local site, in which each transit costs
// transitPenalty. Sites beyond SlowRoundTrip are left out unless includeSlow is set.
func (l *Links) buildRoute(transitPenalty time.Duration, includeSlow bool) []byte {
	costs := slices.Clone(l.roundTrips[l.site])
	route, isFinal := make([]byte, len(costs)), make([]bool, len(costs))
	for site := range route {
		route[site] = byte(l.site)
	}
	route[l.site], isFinal[l.site] = wire.NoSite, true
	for range len(costs) - 1 {
		nearest := -1
		for site, cost := range costs {
			if !isFinal[site] && (nearest < 0 || cost < costs[nearest]) {
				nearest = site
			}
		}
		isFinal[nearest] = true
		if costs[nearest] >= SlowRoundTrip && !includeSlow {
			route[nearest] = wire.NoSite
		}
		if costs[nearest] == 0 || costs[nearest] >= SlowRoundTrip {
			continue
		}
		for site, leg := range l.roundTrips[nearest] {
			if cost := costs[nearest] + leg + transitPenalty; !isFinal[site] && leg > 0 && cost < min(costs[site], SlowRoundTrip) {
				costs[site], route[site] = cost, byte(nearest)
			}
		}
	}
	return route
}

// findAdoptingSite returns the nearest other site if the links to all of them are slow, or else -1.
func (l *Links) findAdoptingSite() int {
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

// ComputeShortestRoundTrips returns the round trips between all sites over their fastest routes. An
// unknown one is taken from the opposite direction, or else is 0.
func (l *Links) ComputeShortestRoundTrips() [][]time.Duration {
	matrix := l.CopyRoundTrips()
	for source, row := range matrix {
		for target := range row {
			row[target] = cmp.Or(row[target], l.roundTrips[target][source])
		}
		row[source] = 0
	}
	for transit := range matrix {
		for _, row := range matrix {
			for target, leg := range matrix[transit] {
				if row[transit] > 0 && leg > 0 {
					row[target] = min(row[target], row[transit]+leg+fastestTransitPenalty)
				}
			}
		}
	}
	return matrix
}
