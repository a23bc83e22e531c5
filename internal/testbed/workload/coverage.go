package workload

import (
	"math"
	"slices"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// inFlightMs is how long before a site loses its quorum a row may still be waiting for its receipt.
const inFlightMs = 3000

// Coverage says which rows the latency targets cover: those of a firm whose site has healthy links to running
// validators with a quorum. A site's rows are uncovered from inFlightMs before it loses those links until
// recoveryMs after it has them again.
type Coverage struct {
	sitesByFirm   map[string]string
	outagesBySite map[string][]Period
}

// Period is the offsets from StartMs to EndMs, without EndMs.
type Period struct{ StartMs, EndMs int64 }

// Contains reports whether offsetMs is in the period.
func (p Period) Contains(offsetMs int64) bool { return offsetMs >= p.StartMs && offsetMs < p.EndMs }

func (p Period) overlaps(other Period) bool {
	return p.StartMs < other.EndMs && other.StartMs < p.EndMs
}

// ComputeCoverage returns the coverage under faults, which are valid for network and sorted by offset.
func ComputeCoverage(network Network, faults []Fault) *Coverage {
	c := &Coverage{sitesByFirm: make(map[string]string), outagesBySite: make(map[string][]Period)}
	for firm, name := range network.Firms {
		c.sitesByFirm[name], c.outagesBySite[network.GetSite(firm)] = network.GetSite(firm), nil
	}
	for offset, name := range network.Participants {
		c.sitesByFirm[name] = network.GetSite(offset % len(network.Firms))
	}
	links, states := wan.NewLinkState(network.Topology), make(faultSequence)
	hasHealthyLink := func(first, second string) bool {
		source, destination := slices.Index(network.listSites(), first), slices.Index(network.listSites(), second)
		return min(source, destination) < 0 || links.IsHealthy(source, destination)
	}
	for index, fault := range faults {
		if fault.Action.IsLinkAction() {
			_ = links.ApplyChange(fault.BuildLinkChange())
		} else {
			_ = states.apply(fault)
		}
		if index+1 < len(faults) && faults[index+1].OffsetMs == fault.OffsetMs {
			continue
		}
		for site := range c.outagesBySite {
			c.recordState(site, fault.OffsetMs, network.hasQuorum(func(firm int) bool {
				return states.isRunning(network.Firms[firm]) && hasHealthyLink(site, network.GetSite(firm))
			}))
		}
	}
	return c
}

// recordState opens or closes an outage of site.
func (c *Coverage) recordState(site string, offsetMs int64, hasQuorum bool) {
	outages := c.outagesBySite[site]
	isOpen := len(outages) > 0 && outages[len(outages)-1].EndMs == math.MaxInt64
	if isOpen && hasQuorum {
		outages[len(outages)-1].EndMs = offsetMs + recoveryMs
	} else if !isOpen && !hasQuorum {
		c.outagesBySite[site] = append(outages, Period{offsetMs - inFlightMs, math.MaxInt64})
	}
}

// IsCovered reports whether the targets cover a row of firm that is scheduled at offsetMs.
func (c *Coverage) IsCovered(firm string, offsetMs int64) bool {
	outages := c.outagesBySite[c.sitesByFirm[firm]]
	return !slices.ContainsFunc(outages, func(outage Period) bool { return outage.Contains(offsetMs) })
}

// GetPercentile returns the nearest-rank percentile of sorted, which is not empty. perMille is from 1 to 1000.
func GetPercentile[T any](sorted []T, perMille int) T {
	return sorted[(len(sorted)*perMille+999)/1000-1]
}
