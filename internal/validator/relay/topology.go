package relay

import (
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
