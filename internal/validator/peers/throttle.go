package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

const (
	// maxCommitGap without a decision lifts the throttle of a connected validator. A second gap within repeatedGapPeriod
	// keeps it lifted for liftDuration, since the chain may need the slow site for each block.
	maxCommitGap      = 1500 * time.Millisecond
	repeatedGapPeriod = 10 * time.Second
	liftDuration      = 20 * time.Second
	// isolatedProgressTimeout is the time in which an isolated validator learns over its slow links that the chain has
	// advanced without it.
	isolatedProgressTimeout = 5 * time.Second
	// onsetDuration replaces that at first, while the links still hold what was sent before the throttle.
	onsetDuration = 10 * time.Second
	// From a margin of maxOnsetMargin the machines are too busy for late probes to show a failed link.
	maxOnsetMargin = 400 * time.Millisecond
)

// Throttle keeps consensus traffic off the links of a site that has only slow ones, for as long as the chain commits
// without that site. Those links cannot carry every block, but they can carry the site's own batches and receipts.
// See journal/decisions/consensus/crawling-site.md.
type Throttle struct {
	table *Table
	// epoch is the one whose sites Mesh.throttledSites names.
	epoch *chain.Epoch
	// failedSites are those to which every route is late or slow.
	failedSites chain.Bitmap
	isIsolated  bool
	// failedAt holds when each site was last among failedSites.
	failedAt map[string]time.Duration

	// lastGapStart is the decision after which the last commit gap began.
	lastGapStart monotonic.Optional
	liftedUntil  time.Duration
	// onsetAt is when this site last became isolated, but not within liftDuration of the previous time.
	onsetAt monotonic.Optional
	// networkProgressAt is when the network's height rose to networkHeight.
	networkHeight     uint64
	networkProgressAt time.Duration
}

// IsIsolated reports whether every route from this site has failed, and the other sites hold a quorum. It implies
// that this validator is in the epoch, which may have changed since Advance.
func (t *Throttle) IsIsolated() bool {
	return t.isIsolated && t.table.Mesh.self != component.NoValidator
}

// IsThrottlingOwnSite reports whether this validator is isolated, and sends no consensus traffic to other sites.
func (t *Throttle) IsThrottlingOwnSite() bool { return t.isIsolated && len(t.table.throttledSites) > 0 }

// HasFailedWithin reports whether every route to the site of p has failed at some time in the last period.
func (t *Throttle) HasFailedWithin(view component.View, p *Peer, period time.Duration) bool {
	index, isMember := view.Epoch.FindValidator(p.Name)
	if !isMember {
		return false
	}
	failedAt, hasFailed := t.failedAt[view.Epoch.Validators[index].Site]
	return hasFailed && view.Now < failedAt+period
}

// Advance follows Table.Advance.
func (t *Throttle) Advance(view component.View) {
	mesh := t.table.Mesh
	if t.table.networkHeight > t.networkHeight {
		t.networkHeight, t.networkProgressAt = t.table.networkHeight, view.Now
	}
	t.failedSites = mesh.Links.listFailedSites()
	for site := range t.failedSites.IterateIndexes() {
		t.failedAt[mesh.epoch.Sites[site]] = view.Now
	}
	wasIsolated := t.isIsolated
	t.isIsolated = len(t.failedSites) > 0 && t.failedSites.CountIndexes() == len(mesh.epoch.Sites)-1 &&
		mesh.self != component.NoValidator && t.hasQuorum(func(index int) bool {
		// Sessions time out in a deep queue, and few open again while the links are slow.
		return (wasIsolated || mesh.members[index] != nil) && mesh.epoch.GetSiteIndex(index) != mesh.site
	})
	if t.isIsolated && !wasIsolated && view.Now >= t.onsetAt.GetOr(-liftDuration)+liftDuration {
		t.onsetAt.Set(view.Now)
	}
	if len(t.failedSites) > 0 && t.isChainIndependent(view) {
		t.setThrottledSites(t.failedSites)
	} else {
		t.setThrottledSites(nil)
	}
	t.updateSiteStates()
}

func (t *Throttle) updateSiteStates() {
	mesh := t.table.Mesh
	if mesh.siteStates = nil; len(t.failedSites) == 0 {
		return
	}
	slowSites := t.failedSites
	if t.failedSites.CountIndexes() == len(mesh.epoch.Sites)-1 {
		slowSites = nil
		slowSites.Set(mesh.site)
	}
	state := SiteNeeded
	if t.hasQuorum(func(index int) bool {
		return (index == mesh.self || mesh.members[index] != nil) && !slowSites.Has(mesh.epoch.GetSiteIndex(index))
	}) {
		state = SiteBypassed
	}
	mesh.siteStates = make([]SiteState, len(mesh.epoch.Sites))
	for site := range slowSites.IterateIndexes() {
		mesh.siteStates[site] = state
	}
}

// isChainIndependent reports whether the chain commits without the failed links. An isolated validator takes that from
// the heights of more than a third of stake, so faulty members cannot keep it throttled in a stall.
func (t *Throttle) isChainIndependent(view component.View) bool {
	if t.isIsolated {
		// In an overload every site finds all its links late, and the chain needs them all.
		isAtOnset := view.Now < t.onsetAt.GetOr(0)+onsetDuration && t.table.GetMargin() < maxOnsetMargin &&
			t.table.Links.areOtherSitesConnected()
		return isAtOnset || t.table.IsFarBehind(view) && view.Now < t.networkProgressAt+isolatedProgressTimeout
	}
	isInGap := view.Now >= view.ProgressAt+maxCommitGap
	if lastStart, hasGap := t.lastGapStart.Get(); isInGap && (!hasGap || lastStart != view.ProgressAt) {
		if hasGap && view.ProgressAt < lastStart+repeatedGapPeriod {
			t.liftedUntil = view.Now + liftDuration
		}
		t.lastGapStart.Set(view.ProgressAt)
	}
	mesh := t.table.Mesh
	return !isInGap && view.Now >= t.liftedUntil && t.hasQuorum(func(index int) bool {
		return mesh.IsAlive(index) && !t.failedSites.Has(mesh.epoch.GetSiteIndex(index))
	})
}

func (t *Throttle) hasQuorum(isCounted func(index int) bool) bool {
	var stake uint64
	for index, validator := range t.table.epoch.Validators {
		if isCounted(index) {
			stake += validator.Stake
		}
	}
	return t.table.epoch.IsQuorum(stake)
}

func (t *Throttle) setThrottledSites(sites chain.Bitmap) {
	mesh := t.table.Mesh
	if slices.Equal(mesh.throttledSites, sites) && t.epoch == mesh.epoch {
		return
	}
	mesh.throttledSites, t.epoch = sites, mesh.epoch
	mesh.env.Outbox.ThrottledPeers = map[string]bool{}
	for site := range sites.IterateIndexes() {
		for _, index := range mesh.epoch.GetSiteMembers(site) {
			mesh.env.Outbox.ThrottledPeers[mesh.epoch.Validators[index].Name] = true
		}
	}
}

// listFailedSites returns the sites to which every route is late or slow.
func (l *Links) listFailedSites() (failed chain.Bitmap) {
	if slices.Max(l.ListRoundTrips()) < LateRoundTrip {
		return nil
	}
	_, costs := l.findShortestPaths(l.site, fastestTransitPenalty)
	for site, cost := range costs {
		if site != l.site && cost >= LateRoundTrip {
			failed.Set(site)
		}
	}
	return failed
}

// areOtherSitesConnected reports whether most links between the other sites work, by their members' claims.
func (l *Links) areOtherSitesConnected() bool {
	var linkCount, failedCount int
	for source, row := range l.roundTrips {
		for target, roundTrip := range row {
			if source != l.site && target != l.site && source != target {
				linkCount++
				if roundTrip >= LateRoundTrip {
					failedCount++
				}
			}
		}
	}
	return 2*failedCount <= linkCount
}

// isThrottled reports whether p is behind a throttled link.
func (m *Mesh) isThrottled(p *Peer) bool { return m.env.Outbox.ThrottledPeers[p.Name] }

// getFailedProbeInterval returns the time between this validator's probes of the failed link to site. The probes of a
// large site would take a fifth of a throttled link.
func (m *Mesh) getFailedProbeInterval(site int) time.Duration {
	const membersPerTick = 5
	if !m.throttledSites.Has(site) || m.Links.GetRoundTrip(site) < SlowRoundTrip {
		return component.TickInterval
	}
	tickCount := max(1, len(m.epoch.GetSiteMembers(m.site))/membersPerTick)
	return min(time.Duration(tickCount)*component.TickInterval, backgroundInterval)
}
