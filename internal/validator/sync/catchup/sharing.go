package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
)

const (
	// Validators within sharedHeights of each other count as level, so the leader seldom changes. A site that gives
	// fewer blocks in a window of progressTimeout is too slow.
	sharedHeights = 30
	// maxWindowCount windows in a row use the same sources before the others are measured again.
	maxWindowCount = 5
	// If more than neighborCount local peers are behind too, a follower asks only that many of the members that precede
	// it. Otherwise all would fetch each block through the leader's one network interface.
	neighborCount = 3
)

// siteSharing lets a site that is far behind download each block once: the first of its validators at
// the site's highest height asks other sites, and the rest ask each other.
//
// The leader's height is only its claim, and it may pass blocks on slowly. So a follower measures its progress with its
// own site and with all peers, in separate windows, and prefers the faster.
type siteSharing struct {
	windowEnd    monotonic.Optional
	windowHeight uint64
	// usesAllPeers has held for windowCount complete windows.
	usesAllPeers bool
	windowCount  int
	// otherProgress is the heights gained in the last window before usesAllPeers changed.
	otherProgress uint64
	// hasMeasuredSite means that a window with the own site has ended.
	hasMeasuredSite  bool
	nextHeightReport time.Duration
}

// endWindow chooses the sources of the next window. lag is the distance to the network's height, and isSiteAhead means
// that a local peer claims a block above height.
func (s *siteSharing) endWindow(height, lag uint64, isSiteAhead bool) {
	progress := height - min(height, s.windowHeight)
	s.windowCount++
	shouldSwitch := progress < s.otherProgress || s.windowCount >= maxWindowCount
	if s.usesAllPeers {
		shouldSwitch = shouldSwitch && isSiteAhead
	} else {
		shouldSwitch = progress < sharedHeights || shouldSwitch && progress < lag
	}
	if shouldSwitch {
		s.usesAllPeers = !s.usesAllPeers
		s.windowCount = 0
		s.otherProgress = progress
		// When links have just healed, the leader may get no block in the first window. That says nothing of its rate.
		if !s.hasMeasuredSite && !isSiteAhead {
			s.otherProgress = math.MaxUint64
		}
	}
	s.hasMeasuredSite = true
}

// preferOwnSite returns only the local sources while another local validator leads the download.
func (s *siteSharing) preferOwnSite(
	view component.View, table *peers.Table, sources []blocksync.Source,
) []blocksync.Source {
	if !table.IsFarBehind(view) || view.Self == component.NoValidator {
		*s = siteSharing{}
		return sources
	}
	isReportDue := view.Now >= s.nextHeightReport
	if isReportDue {
		s.nextHeightReport = view.Now + planInterval
	}
	var localNames []string
	var hasLeader, isSiteAhead bool
	var precedingCount, behindCount int
	for _, index := range view.Epoch.GetSiteMembers(view.Epoch.GetSiteIndex(view.Self)) {
		p := table.FindPeer(view.Epoch.Validators[index].Name)
		if p == nil {
			continue
		}
		localNames = append(localNames, p.Name)
		hasLeader = hasLeader || p.Height > view.Height+sharedHeights ||
			index < view.Self && p.Height+sharedHeights >= view.Height
		isSiteAhead = isSiteAhead || p.Height > view.Height
		if index < view.Self {
			precedingCount++
		}
		if p.Height+sharedHeights < table.GetNetworkHeight() {
			behindCount++
		}
		if isReportDue {
			table.SendProbe(view, p.Name)
		}
	}
	if !s.windowEnd.IsSet() || s.windowEnd.IsReached(view.Now) {
		if s.windowEnd.IsSet() {
			s.endWindow(view.Height, table.GetNetworkHeight()-view.Height, isSiteAhead)
		} else {
			s.otherProgress = math.MaxUint64 // All peers have not been measured.
		}
		s.windowEnd.Set(view.Now + progressTimeout)
		s.windowHeight = view.Height
	}
	if !hasLeader || s.usesAllPeers {
		return sources
	}
	if behindCount > neighborCount {
		localNames = slices.Concat(localNames[precedingCount:], localNames[:precedingCount])[len(localNames)-neighborCount:]
	}
	return slices.DeleteFunc(sources, func(source blocksync.Source) bool {
		return !slices.Contains(localNames, source.Peer)
	})
}
