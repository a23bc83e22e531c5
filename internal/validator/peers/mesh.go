package peers

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// hubTerm is how often a site gets a new hub.
const hubTerm = 500 * time.Millisecond

// Mesh is the failure detector's verdicts by index in the epoch after the tip, with the round trips between sites.
// Other components choose relays from it, and send through it what needs no relay. Only this package changes it.
type Mesh struct {
	env *component.Environment
	// Links holds the measured round trips between the sites.
	Links *Links

	epoch      *chain.Epoch
	self, site int
	members    []*Peer // By index in epoch; nil unless connected.
	// An avoided validator may be alive, but is stopping, not voting, catching up or slow.
	avoided, slow chain.Bitmap
	// unavailable holds the validators that are avoided for another reason than being slow.
	unavailable chain.Bitmap
	// These are the verdict of Throttle. slowLinks holds the other sites that are slow, or all if the own one is.
	slowSites, slowLinks chain.Bitmap
	areSlowSitesNeeded   bool
	// hasNearQuorum means that the sites count as needed for a stall, although the others seem able to commit.
	hasNearQuorum bool
	revision      uint64
}

// GetRevision returns a number that changes whenever a choice of a member may.
func (m *Mesh) GetRevision() uint64 { return m.revision }

// GetSite returns the index of the local site.
func (m *Mesh) GetSite() int { return m.site }

// FindMember returns the connected peer with index, or nil. The index may be component.NoValidator.
func (m *Mesh) FindMember(index int) *Peer {
	if index == component.NoValidator {
		return nil
	}
	return m.members[index]
}

// IsRemote reports whether p is a validator of another site.
func (m *Mesh) IsRemote(p *Peer) bool {
	return p.index != component.NoValidator && m.epoch.GetSiteIndex(p.index) != m.site
}

// IsBehindSlowLink reports whether the direct link to the validator with index is too slow for optional messages.
func (m *Mesh) IsBehindSlowLink(index int) bool {
	return m.Links.GetRoundTrip(m.epoch.GetSiteIndex(index)) >= SlowRoundTrip
}

// GetQuorumRoundTrip returns the direct round trip to the farthest site that a quorum needs, even if its link is slow.
func (m *Mesh) GetQuorumRoundTrip() time.Duration {
	for _, limit := range slices.Sorted(slices.Values(m.Links.ListRoundTrips())) {
		var stake uint64
		for index, validator := range m.epoch.Validators {
			if m.Links.GetRoundTrip(m.epoch.GetSiteIndex(index)) <= limit {
				stake += validator.Stake
			}
		}
		if m.epoch.IsQuorum(stake) {
			return limit
		}
	}
	return 0
}

// IsAlive reports whether the validator with index is this one, or is connected and answers probes.
func (m *Mesh) IsAlive(index int) bool {
	return index == m.self || m.members[index] != nil && !m.members[index].hasFailedProbe
}

// IsPreferred reports whether the validator with index is alive and not avoided.
func (m *Mesh) IsPreferred(index int) bool { return m.IsAlive(index) && !m.avoided.Has(index) }

// IsAvailable is IsPreferred for a role in which the lag of a slow validator costs less than a change.
func (m *Mesh) IsAvailable(index int) bool { return m.IsAlive(index) && !m.unavailable.Has(index) }

// ChooseMember returns the first member of site from the offset seed, other than skipped, that isSuitable. Failing that
// it returns one that is alive, one that is connected, or component.NoValidator.
func (m *Mesh) ChooseMember(site int, seed uint64, skipped int, isSuitable func(index int) bool) int {
	members, fallback := m.epoch.GetSiteMembers(site), component.NoValidator
	if count := uint64(len(members)); len(m.slow) > 0 && count > 0 && m.slow.Has(members[seed%count]) &&
		!isSuitable(members[seed%count]) {
		// A slow member's work is divided among the others. Its successor alone would become slow too.
		if others := slices.DeleteFunc(slices.Clone(members), m.slow.Has); len(others) > 0 {
			seed = uint64(slices.Index(members, others[seed/count%uint64(len(others))]))
		}
	}
	for offset := range uint64(len(members)) {
		switch index := members[(seed+offset)%uint64(len(members))]; {
		case index == skipped || index != m.self && m.members[index] == nil:
		case isSuitable(index):
			return index
		case fallback == component.NoValidator || !m.IsAlive(fallback) && m.IsAlive(index):
			fallback = index
		}
	}
	return fallback
}

// ChoosePreferred returns the first preferred member of site from the offset seed, as ChooseMember does.
func (m *Mesh) ChoosePreferred(site int, seed uint64) int {
	return m.ChooseMember(site, seed, component.NoValidator, m.IsPreferred)
}

// DrawSeed returns a seed that is independent of that for any other site. A choice so uses all connections between two
// sites, and no placement of faulty firms makes it fail in all sites at once.
func DrawSeed(key uint64, site int) uint64 { return rand.NewPCG(key, uint64(site)).Uint64() >> 1 }

// ListHubs returns the hubs of site in this term and in the previous one; either may be component.NoValidator. They
// are the site's first source of missing batches, and exchange reports of holdings with the other sites' hubs.
func (m *Mesh) ListHubs(site int) [2]int {
	term := uint64(m.env.Clock.GetWallTime().UnixNano() / int64(hubTerm))
	current := m.ChoosePreferred(site, DrawSeed(term, site))
	return [2]int{current, m.ChooseMember(site, DrawSeed(term-1, site), current, m.IsPreferred)}
}

// SendToSite sends a consensus message to the other validators of the local site.
func (m *Mesh) SendToSite(message wire.Message) { m.SendToSiteBy(message, 0) }

// SendToSiteBy is SendToSite for a message that may wait for other frames until deadline.
func (m *Mesh) SendToSiteBy(message wire.Message, deadline time.Duration) {
	encoded := wire.EncodeMessage(message)
	for _, index := range m.epoch.GetSiteMembers(m.site) {
		if p := m.members[index]; p != nil {
			m.env.Outbox.Enqueue(p.Name, component.ClassConsensus, encoded, deadline)
		}
	}
}

// SendToAll sends a consensus message directly to every validator.
func (m *Mesh) SendToAll(message wire.Message) {
	m.SendToMatching(message, func(int, int) bool { return true })
}

// SendToMatching sends a consensus message of byteCount bytes to the connected validators that match.
func (m *Mesh) SendToMatching(message wire.Message, matches func(index, byteCount int) bool) {
	encoded := wire.EncodeMessage(message)
	for index, p := range m.members {
		if p != nil && matches(index, len(encoded)) {
			m.env.Outbox.Enqueue(p.Name, component.ClassConsensus, encoded, 0)
		}
	}
}
