package replica

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/blocksync"
)

const (
	// A validator stops relying on its own site for sharingWindow if that gave it fewer than
	// minSharedHeights blocks in the previous window.
	sharingWindow    = 2 * time.Second
	minSharedHeights = 30
	// leaderSlack keeps validators at about the same height from taking the lead from each other.
	leaderSlack = 24
	// heightReportInterval is how often a validator that is far behind tells its site its height.
	heightReportInterval = 150 * time.Millisecond
)

// syncSharing lets a site that is far behind download each block once: the first of its validators at
// the site's highest height asks other sites, and the rest ask each other.
type syncSharing struct {
	windowEnd        time.Duration
	windowHeight     uint64
	isSiteTooSlow    bool
	nextHeightReport time.Duration
}

// preferOwnSite returns only the local sources while another local validator leads the download.
func (r *Replica) preferOwnSite(sources []blocksync.Source) []blocksync.Source {
	active := r.getActive()
	if !r.isFarBehind() || active.self == noValidator {
		r.sharing = syncSharing{}
		return sources
	}
	if r.now >= r.sharing.windowEnd {
		r.sharing.isSiteTooSlow = r.sharing.windowEnd != 0 && !r.sharing.isSiteTooSlow && r.tip.height < r.sharing.windowHeight+minSharedHeights
		r.sharing.windowEnd, r.sharing.windowHeight = r.now+sharingWindow, r.tip.height
	}
	isReportDue := r.now >= r.sharing.nextHeightReport
	if isReportDue {
		r.sharing.nextHeightReport = r.now + heightReportInterval
	}
	var localNames []string
	hasLeader := false
	for _, index := range active.epoch.GetSiteMembers(active.epoch.GetSiteIndex(active.self)) {
		p := r.peers.byName[active.epoch.Validators[index].Name]
		if p == nil {
			continue
		}
		localNames = append(localNames, p.name)
		hasLeader = hasLeader || p.height > r.tip.height+leaderSlack || index < active.self && p.height+leaderSlack >= r.tip.height
		if isReportDue {
			r.router.SendProbe(p.name, r.buildProbe())
		}
	}
	if !hasLeader || r.sharing.isSiteTooSlow {
		return sources
	}
	return slices.DeleteFunc(sources, func(source blocksync.Source) bool { return !slices.Contains(localNames, source.Peer) })
}
