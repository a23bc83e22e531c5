package catchup

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/monotonic"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// A validator stops relying on its own site for progressTimeout if that gave it fewer than sharedHeights blocks in
// as long. Validators within sharedHeights of each other count as level, so the leader seldom changes.
const sharedHeights = 30

// siteSharing lets a site that is far behind download each block once: the first of its validators at
// the site's highest height asks other sites, and the rest ask each other.
type siteSharing struct {
	windowEnd        monotonic.Optional
	windowHeight     uint64
	isSiteTooSlow    bool
	nextHeightReport time.Duration
}

// preferOwnSite returns only the local sources while another local validator leads the download.
func (s *siteSharing) preferOwnSite(
	view component.View, table *peers.Table, sources []blocksync.Source,
) []blocksync.Source {
	if !table.IsFarBehind(view) || view.Self == component.NoValidator {
		*s = siteSharing{}
		return sources
	}
	if !s.windowEnd.IsSet() || s.windowEnd.IsReached(view.Now) {
		s.isSiteTooSlow = s.windowEnd.IsSet() && !s.isSiteTooSlow && view.Height < s.windowHeight+sharedHeights
		s.windowEnd.Set(view.Now + progressTimeout)
		s.windowHeight = view.Height
	}
	isReportDue := view.Now >= s.nextHeightReport
	if isReportDue {
		s.nextHeightReport = view.Now + planInterval
	}
	var localNames []string
	hasLeader := false
	for _, index := range view.Epoch.GetSiteMembers(view.Epoch.GetSiteIndex(view.Self)) {
		p := table.FindPeer(view.Epoch.Validators[index].Name)
		if p == nil {
			continue
		}
		localNames = append(localNames, p.Name)
		hasLeader = hasLeader || p.Height > view.Height+sharedHeights ||
			index < view.Self && p.Height+sharedHeights >= view.Height
		if isReportDue {
			table.SendProbe(view, p.Name)
		}
	}
	if !hasLeader || s.isSiteTooSlow {
		return sources
	}
	return slices.DeleteFunc(sources, func(source blocksync.Source) bool {
		return !slices.Contains(localNames, source.Peer)
	})
}
