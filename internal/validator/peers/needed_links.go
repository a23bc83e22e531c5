package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// maxNeededRoundTrip bounds the timeouts that follow a needed link. The round trip of a cut link grows without a bound.
const maxNeededRoundTrip = 3 * time.Second

// HasNeededLinks reports whether IsLinkNeeded holds for any site.
func (m *Mesh) HasNeededLinks() bool { return m.areSlowSitesNeeded }

// IsOwnSiteNeeded reports whether the local site is slow, and the quorum needs it.
func (m *Mesh) IsOwnSiteNeeded() bool { return m.GetSiteState(m.site) == SiteNeeded }

// IsLinkNeeded reports whether the link to site is a slow one that the quorum needs. Such a link carries each vote
// and each byte of a proposed block, and no further copies. See journal/decisions/consensus/needed-slow-site.md.
func (m *Mesh) IsLinkNeeded(site int) bool {
	return site != m.site && (m.IsOwnSiteNeeded() || m.GetSiteState(site) == SiteNeeded)
}

// IsAcrossNeededLink reports whether p, which may be nil, is a validator of a site for which IsLinkNeeded holds.
func (m *Mesh) IsAcrossNeededLink(p *Peer) bool {
	return p != nil && m.IsRemote(p) && m.IsLinkNeeded(m.epoch.GetSiteIndex(p.index))
}

// GetNeededRoundTrip returns the round trip of the needed links, or 0 if there are none. It grows while they deliver
// nothing, so the timeouts that include it wait for a link that drains its queue.
func (m *Mesh) GetNeededRoundTrip() time.Duration {
	if !m.HasNeededLinks() {
		return 0
	}
	longest := SlowRoundTrip
	for _, site := range m.ListNeededLinks() {
		longest = max(longest, m.Links.GetRoundTrip(site))
	}
	return min(longest, maxNeededRoundTrip)
}

// GetAwaitedRoundTrip is GetNeededRoundTrip for timeouts and the size of blocks. It is 0 while the validators on this
// side of the links form a quorum, so a faulty site that simulates slow links prolongs no stall and shrinks no block.
func (m *Mesh) GetAwaitedRoundTrip() time.Duration {
	if m.hasNearQuorum {
		return 0
	}
	return m.GetNeededRoundTrip()
}

// ListNeededLinks returns the sites across needed links, without those whose round trip exceeds both
// maxNeededRoundTrip and twice the shortest. Those links are cut, or still hold a backlog.
func (m *Mesh) ListNeededLinks() (sites []int) {
	shortest := component.Never / 2
	for site := range m.epoch.Sites {
		if m.IsLinkNeeded(site) {
			sites = append(sites, site)
			shortest = min(shortest, max(m.Links.GetRoundTrip(site), maxNeededRoundTrip/2))
		}
	}
	return slices.DeleteFunc(sites, func(site int) bool { return m.Links.GetRoundTrip(site) > 2*shortest })
}

// IsAvoided reports whether the validator with index is disconnected, or should have no role. Unlike IsPreferred it
// ignores the probes, which suspect every validator across a needed link.
func (m *Mesh) IsAvoided(index int) bool { return m.members[index] == nil || m.avoided.Has(index) }

// SendToNear is SendToAll without the validators across needed links.
func (m *Mesh) SendToNear(message wire.Message) {
	m.SendToMatching(message, func(index, _ int) bool { return !m.IsLinkNeeded(m.epoch.GetSiteIndex(index)) })
}
