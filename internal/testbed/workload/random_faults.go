package workload

import (
	"math"
	"slices"
	"strings"
)

// Times of the random-faults scenario.
const (
	meanEpisodeGapMs           = 2000
	minEpisodeMs, maxEpisodeMs = 1000, 30_000
	// A validator or site counts as healthy this long after its return.
	rejoinMs, rejoinAfterWipeMs = 5000, 20_000
	// maxDrawsPerEpisode bounds the search for an episode that leaves a healthy quorum.
	maxDrawsPerEpisode = 4
)

// episode is one fault from its onset to its repair.
type episode struct {
	// unhealthy includes the time to rejoin.
	unhealthy Period
	// firms are the indexes of the validators that do not count toward the healthy quorum meanwhile.
	firms  []int
	faults []Fault
}

func (e *episode) add(offsetMs int64, action Action, target string, value float64) {
	e.faults = append(e.faults, Fault{OffsetMs: offsetMs, Action: action, Target: target, Value: value})
}

// sharesTarget reports whether one episode's repair would also end the other.
func (e *episode) sharesTarget(other *episode) bool {
	return slices.ContainsFunc(e.faults, func(fault Fault) bool {
		return slices.ContainsFunc(other.faults, func(second Fault) bool { return second.Target == fault.Target })
	})
}

// addRandomFaults starts episodes at Poisson times, and keeps each one that leaves a healthy quorum.
func (b *faultBuilder) addRandomFaults() {
	const linkEpisodeShare = 0.3
	var episodes []*episode
	drawGapMs := func() int64 { return int64(b.random.ExpFloat64() * meanEpisodeGapMs) }
	for startMs := int64(faultStartMs); startMs+minEpisodeMs <= b.endMs; startMs += drawGapMs() {
		drawEpisode := b.drawValidatorEpisode
		if len(b.network.listSites()) > 1 && b.random.Float64() < linkEpisodeShare {
			drawEpisode = b.drawLinkEpisode
		}
		for range maxDrawsPerEpisode {
			endMs := min(b.endMs, startMs+int64(b.drawLogUniform(minEpisodeMs, maxEpisodeMs)))
			if e := drawEpisode(Period{startMs, endMs}); b.canAddEpisode(episodes, e) {
				episodes, b.faults = append(episodes, e), append(b.faults, e.faults...)
				break
			}
		}
	}
}

// canAddEpisode requires that no element of episodes starts after e, so that the stake is lowest at e's start.
func (b *faultBuilder) canAddEpisode(episodes []*episode, e *episode) bool {
	unhealthyFirms := slices.Clone(e.firms)
	for _, other := range episodes {
		if !other.unhealthy.overlaps(e.unhealthy) {
			continue
		}
		if other.sharesTarget(e) {
			return false
		}
		unhealthyFirms = append(unhealthyFirms, other.firms...)
	}
	return b.network.hasQuorum(func(firm int) bool { return !slices.Contains(unhealthyFirms, firm) })
}

func (b *faultBuilder) drawLogUniform(low, high float64) float64 {
	return math.Round(low * math.Pow(high/low, b.random.Float64()))
}

// drawValidatorEpisode applies one action to a group, at once or one validator after another.
func (b *faultBuilder) drawValidatorEpisode(span Period) *episode {
	e := &episode{unhealthy: Period{span.StartMs, span.EndMs + rejoinMs}, firms: b.drawGroup()}
	actions := []Action{
		ActionKill, ActionKill, ActionStop, ActionStop, ActionPause, ActionPause, ActionPause, ActionWipe,
	}
	action, spreadMs := actions[b.random.IntN(len(actions))], b.random.Int64N(2)*(span.EndMs-span.StartMs)/2
	for index, firm := range e.firms {
		name, delayMs := b.network.Firms[firm], spreadMs*int64(index)/int64(len(e.firms))
		startMs, endMs := span.StartMs+delayMs, span.EndMs-spreadMs+delayMs
		switch action {
		case ActionPause:
			e.add(startMs, ActionPause, name, 0)
			e.add(endMs, ActionResume, name, 0)
		case ActionWipe:
			e.add(startMs, ActionKill, name, 0)
			e.add((startMs+endMs)/2, ActionWipe, name, 0)
			e.add(endMs, ActionStart, name, 0)
			e.unhealthy.EndMs = span.EndMs + rejoinAfterWipeMs
		default:
			e.add(startMs, action, name, 0)
			e.add(endMs, ActionStart, name, 0)
		}
	}
	return e
}

// drawGroup returns one firm, or up to a third: at random, with consecutive names, every n-th, or from one site.
func (b *faultBuilder) drawGroup() (firms []int) {
	const maxStride = 8
	firmCount := len(b.network.Firms)
	size, first := 1+b.random.IntN(max(1, (firmCount-1)/3)), b.random.IntN(firmCount)
	switch kind := b.random.IntN(6); kind {
	case 0, 1:
		firms = []int{first}
	case 2:
		firms = b.random.Perm(firmCount)
	case 3:
		firms = b.listFirmsOfSite(b.network.GetSite(first))
	default:
		stride := 1
		if kind == 5 {
			stride += b.random.IntN(maxStride)
		}
		for offset := 0; offset < firmCount; offset += stride {
			firms = append(firms, (first+offset)%firmCount)
		}
	}
	return firms[:min(size, len(firms))]
}

func (b *faultBuilder) listFirmsOfSite(site string) (firms []int) {
	for firm := range b.network.Firms {
		if b.network.GetSite(firm) == site {
			firms = append(firms, firm)
		}
	}
	return firms
}

// drawLinkEpisode degrades a site or a site pair. One end's validators then count as unhealthy, so that the
// healthy quorum has healthy links between all its members.
func (b *faultBuilder) drawLinkEpisode(span Period) *episode {
	const minFlapMs, maxFlapMs = 500, 5000
	sites := shuffleNames(b.random, b.network.listSites())
	e := &episode{unhealthy: Period{span.StartMs, span.EndMs + rejoinMs}, firms: b.listFirmsOfSite(sites[0])}
	target := sites[0]
	if b.random.IntN(2) == 0 {
		target = strings.Join(slices.Sorted(slices.Values(sites[:2])), ":")
	}
	if b.random.IntN(5) > 0 {
		b.addLinkFault(e, target, span)
		return e
	}
	flapMs := int64(b.drawLogUniform(minFlapMs, maxFlapMs))
	for startMs := span.StartMs; startMs < span.EndMs; startMs += 2 * flapMs {
		b.addLinkFault(e, target, Period{startMs, min(startMs+flapMs, span.EndMs)})
	}
	return e
}

func (b *faultBuilder) addLinkFault(e *episode, target string, span Period) {
	switch b.random.IntN(6) {
	case 0, 1:
		e.add(span.StartMs, ActionCut, target, 0)
	case 2:
		e.add(span.StartMs, ActionLoss, target, b.drawLogUniform(1, 30))
		e.add(span.StartMs, ActionReorder, target, b.drawLogUniform(1, 10))
	case 3:
		e.add(span.StartMs, ActionRate, target, b.drawLogUniform(1, 20))
	case 4:
		e.add(span.StartMs, ActionDelay, target, b.drawLogUniform(100, 1000))
	default:
		e.add(span.StartMs, ActionRate, target, b.drawLogUniform(1, 5))
		e.add(span.StartMs, ActionDelay, target, b.drawLogUniform(200, 800))
	}
	e.add(span.EndMs, ActionHeal, target, 0)
}
