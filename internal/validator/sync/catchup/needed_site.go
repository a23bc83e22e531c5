package catchup

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
)

// The chain stands still while a slow site that the quorum needs downloads the blocks that it has missed. One member
// does so over all links, and the others download from it. See journal/decisions/consensus/needed-slow-site.md.
const (
	// Several connections share a link, so that it is not idle between a response and the next request.
	sourcesPerLink = 3
	// The next member downloads after leaderTerm, or after leaderRoundTrips without a new block.
	leaderTerm, leaderRoundTrips = time.Minute, 8
)

// selectInNeededSite returns the local sources, and for the site's leader also a few on each link. isHeld is as in
// RequestBlocks: the site then lacks only votes, which follow the others' claims of that height.
func selectInNeededSite(
	env *component.Environment, view component.View, table *peers.Table, sources []blocksync.Source, isHeld bool,
) []blocksync.Source {
	mesh := table.Mesh
	roundTrip := mesh.GetNeededRoundTrip()
	stallCount := uint64((view.Now - view.ProgressAt) / (leaderRoundTrips * roundTrip))
	seed := uint64(env.GetWallMs()/leaderTerm.Milliseconds()) + stallCount
	isLeader := mesh.ChooseMember(mesh.GetSite(), seed, component.NoValidator, mesh.IsAlive) == view.Self
	var remoteNames []string
	lag := max(table.GetNetworkHeight(), view.Height) - view.Height
	if isLeader && (stallCount > 0 || lag > env.PipelineDepth || lag > 0 && !isHeld) {
		for _, site := range mesh.ListNeededLinks() {
			members, limit := view.Epoch.GetSiteMembers(site), len(remoteNames)+sourcesPerLink
			for offset := range uint64(len(members)) {
				p := mesh.FindMember(members[(seed+offset)%uint64(len(members))])
				if p != nil && p.Height > view.Height && len(remoteNames) < limit {
					remoteNames = append(remoteNames, p.Name)
				}
			}
		}
	}
	sources = slices.DeleteFunc(sources, func(source blocksync.Source) bool {
		return mesh.IsRemote(table.FindPeer(source.Peer)) && !slices.Contains(remoteNames, source.Peer)
	})
	for index := range sources {
		if slices.Contains(remoteNames, sources[index].Peer) {
			sources[index].RoundTrip = min(roundTrip, 2*peers.SlowRoundTrip) // Otherwise the nearest link gets all requests.
			sources[index].IsSlow = false
		}
	}
	return sources
}
