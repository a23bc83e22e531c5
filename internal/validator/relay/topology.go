package relay

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// termHeights is how long one validator carries the small batches of a site's firms.
	termHeights = 32
	// laneCount carriers share a site's small batches on pathStriped. More would split a bundle into more frames.
	laneCount = 2
)

// topology says which validator has which role. Validators compute that alike while they agree on who is available.
type topology struct {
	mesh *peers.Mesh
	// height is the tip, and epoch that of the next height.
	height     uint64
	epoch      *chain.Epoch
	self, site int
}

func (t *topology) getName(index int) string { return t.epoch.Validators[index].Name }

// adaptRoute changes route so that it has no transit across a needed link. It reaches the sites across such links
// directly if crossesNeededLinks is set, and otherwise not at all.
func (t *topology) adaptRoute(route []byte, crossesNeededLinks bool) []byte {
	for site, parent := range route {
		switch isNeeded := t.mesh.IsLinkNeeded(site); {
		case isNeeded && !crossesNeededLinks:
			route[site] = wire.NoSite
		case isNeeded || parent != wire.NoSite && t.mesh.IsLinkNeeded(int(parent)):
			route[site] = byte(t.site)
		}
	}
	return route
}

// divertNeededLinks makes route cross the needed links from the nearest other site. Both copies of a proposal would
// otherwise share one machine's queue on one link.
func (t *topology) divertNeededLinks(route []byte) {
	nearest := t.site
	for site, parent := range route {
		if int(parent) == t.site && !t.mesh.IsLinkNeeded(site) &&
			(nearest == t.site || t.mesh.Links.GetRoundTrip(site) < t.mesh.Links.GetRoundTrip(nearest)) {
			nearest = site
		}
	}
	for site := range route {
		if t.mesh.IsLinkNeeded(site) {
			route[site] = byte(nearest)
		}
	}
}

// chooseHandoverReceiver returns the validator that broadcasts batch for a site that the quorum needs. The batches are
// spread over all links. On each, a member has one receiver, so the rate of that connection bounds what it sends.
func (t *topology) chooseHandoverReceiver(batch *chain.Batch, path uint8) int {
	sites := t.mesh.ListNeededLinks()
	if len(sites) == 0 {
		return component.NoValidator
	}
	seed := peers.DrawSeed(uint64(batch.GetShortID())+t.height, 0)
	if isSecondPath(path) {
		seed++
	}
	site := sites[seed%uint64(len(sites))]
	members := t.epoch.GetSiteMembers(site)
	connected := slices.DeleteFunc(slices.Clone(members), t.mesh.IsAvoided)
	if len(connected) == 0 {
		connected = members
	}
	return connected[max(slices.Index(t.epoch.GetSiteMembers(t.site), t.self), 0)%len(connected)]
}

// chooseRelay returns the relay of path in site. The relays of one seed are spread evenly around the site.
//
// The further paths avoid nobody. The honest members of a site whose relays drop everything fall behind and are
// avoided, which would leave every path to the faulty ones.
func (t *topology) chooseRelay(site int, seed uint64, path uint8) int {
	first, memberCount := t.mesh.ChoosePreferred(site, seed), len(t.epoch.GetSiteMembers(site))
	switch path {
	case pathFastest, pathStriped:
		return first
	case pathDirect, pathBackup:
		return t.mesh.ChooseMember(site, seed+uint64(memberCount/2), first, t.mesh.IsPreferred)
	}
	return t.mesh.ChooseMember(site, seed+uint64(memberCount*int(path-pathStriped)/4), first, t.mesh.IsAlive)
}

// chooseEntry returns the relay in site of the votes or the proposal of request.
func (t *topology) chooseEntry(site int, request *wire.Relayed) int {
	if votes, isVotes := request.Content.(*wire.Votes); isVotes {
		return t.chooseRelay(site, votes.Height, request.Path)
	}
	// The carrier of the origin site holds its latest batches, which then share the proposal's frame.
	return t.chooseRelay(site, t.getCarrierSeed(site, int(request.OriginSite), t.height), request.Path)
}

func (t *topology) chooseByID(site int, batch *chain.Batch, path uint8) int {
	return t.chooseRelay(site, peers.DrawSeed(uint64(batch.GetShortID()), site), path)
}

// chooseCarrier returns the carrier of batch in site, or on a second path its backup, in the term of height.
func (t *topology) chooseCarrier(site int, batch *chain.Batch, path uint8, height uint64) int {
	if len(batch.Encoded) >= component.StripedBytes {
		return t.chooseByID(site, batch, path)
	}
	var homeSite int
	if signer, isMember := t.epoch.FindValidator(batch.Signer); isMember {
		homeSite = t.epoch.GetSiteIndex(signer)
	}
	seed := t.getCarrierSeed(site, homeSite, height)
	if path >= pathStriped {
		seed += uint64(batch.GetShortID()) % laneCount * uint64(max(1, len(t.epoch.GetSiteMembers(site))/laneCount))
	}
	return t.chooseRelay(site, seed, path)
}

func (t *topology) getCarrierSeed(site, homeSite int, height uint64) uint64 {
	spacing := max(1, len(t.epoch.GetSiteMembers(site))/len(t.epoch.Sites))
	return uint64(homeSite*spacing) + peers.DrawSeed(height/termHeights, site)
}
