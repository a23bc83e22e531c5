package peers

// SiteState says whether a site's links carry the chain, and what the chain does if they do not.
type SiteState uint8

// The states of a site.
const (
	// SiteNormal has links that carry the chain.
	SiteNormal SiteState = iota
	// SiteBypassed is slow, and the other sites commit without it. Its links are throttled, and its validators forward.
	SiteBypassed
	// SiteNeeded is slow, and the other sites have no quorum without it. Its links are not throttled.
	SiteNeeded
)

func (s SiteState) String() string { return [...]string{"normal", "bypassed", "needed"}[s] }

// GetSiteState returns the state of the site with that index in the epoch after the tip. It may be the local site.
func (m *Mesh) GetSiteState(site int) SiteState {
	switch {
	case !m.slowSites.Has(site):
		return SiteNormal
	case m.areSlowSitesNeeded:
		return SiteNeeded
	}
	return SiteBypassed
}
