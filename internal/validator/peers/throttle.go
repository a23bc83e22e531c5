package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	// The chain has stopped once a block is stallTimeout later than an empty one would be. A slow site learns of each
	// block over its links, within newsTimeout, or onsetTimeout while they still hold what was sent before the throttle.
	stallTimeout              = chain.IdleBlockIntervalMs*time.Millisecond + time.Second
	newsTimeout, onsetTimeout = 6 * time.Second, 10 * time.Second
	// After a stop the slow sites stay needed for firstNeededPeriod, and four times as long if it repeats.
	firstNeededPeriod, maxNeededPeriod = 5 * time.Second, 2 * time.Minute
	// From a margin of maxOnsetMargin the machines are too busy for late probes to show a failed link.
	maxOnsetMargin = 400 * time.Millisecond
)

// Throttle gives each site its SiteState, and keeps consensus traffic off the links of a bypassed one. Those links
// cannot carry every block, but they can carry the site's own batches and receipts.
//
// A site is slow if it has declared so by SlowLinks, or, seconds sooner, if every route to it has failed. It is bypassed
// for as long as the chain commits without it. See journal/decisions/consensus/slow-site-rule.md.
type Throttle struct {
	table *Table
	// epoch is the one whose sites Mesh.slowSites names.
	epoch *chain.Epoch
	// failedAt holds when every route to each site has last been late or slow.
	failedAt map[string]time.Duration

	slowPeers map[string]bool
	// slowSince is when the first of the slow sites became slow.
	slowSince    time.Duration
	neededPeriod backoff.Period
	// networkProgressAt is when the network's height rose to networkHeight. neededHeight is that height at the time
	// when the own site became needed.
	networkHeight, neededHeight uint64
	networkProgressAt           time.Duration
}

// IsIsolated reports whether the own site is bypassed. It implies that this validator is in the epoch, which may have
// changed since Advance.
func (t *Throttle) IsIsolated() bool {
	mesh := t.table.Mesh
	return mesh.self != component.NoValidator && mesh.GetSiteState(mesh.site) == SiteBypassed
}

// GetSlowPeers returns the names of the validators across the links of a slow site. The caller must not change it.
func (t *Throttle) GetSlowPeers() map[string]bool { return t.slowPeers }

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
		t.networkHeight = t.table.networkHeight
		t.networkProgressAt = view.Now
	}
	failedSites := mesh.Links.listFailedSites()
	for site := range t.table.declaredLinks.IterateIndexes() {
		failedSites.Set(site)
	}
	for site := range failedSites.IterateIndexes() {
		t.failedAt[mesh.epoch.Sites[site]] = view.Now
	}
	for site := range mesh.slowLinks.IterateIndexes() { // The reports of a third site may offer a route for a moment.
		l := &t.table.links[site]
		if l.state != linkHealthy && l.reporter == nil && view.Now < t.failedAt[mesh.epoch.Sites[site]]+component.TickInterval {
			failedSites.Set(site)
		}
	}
	slowSites := t.listSlowSites(view, failedSites)
	if len(slowSites) == 0 {
		t.publishVerdict(nil, nil, false)
		return
	}
	isNeeded := mesh.areSlowSitesNeeded
	if len(mesh.slowSites) == 0 {
		t.slowSince = view.Now
		isBypassProven := t.table.IsFarBehind(view) && view.Now < t.networkProgressAt+newsTimeout
		isNeeded = !isBypassProven && !t.hasQuorumWithout(slowSites, t.isConnected)
		t.neededHeight = max(view.Height, t.networkHeight)
	}
	switch {
	case t.areLinksCut(view.Now, failedSites): // To wait for such a site would only prolong a stall.
		isNeeded = false
	case slowSites.Has(mesh.site):
		isNeeded = t.isOwnSiteNeeded(view, isNeeded)
	default:
		isNeeded = t.areOtherSitesNeeded(view, slowSites, isNeeded)
	}
	t.publishVerdict(slowSites, failedSites, isNeeded)
	mesh.hasNearQuorum = isNeeded && !slowSites.Has(mesh.site) && t.hasVotingQuorumWithout(view, slowSites)
}

// listSlowSites returns failedSites, or the own site if that is all others. They must hold under half of the stake, which
// excludes a partition into halves. In an overload every site finds its links late, and none becomes slow.
func (t *Throttle) listSlowSites(view component.View, failedSites chain.Bitmap) chain.Bitmap {
	mesh := t.table.Mesh
	if len(failedSites) == 0 || mesh.self == component.NoValidator {
		return nil
	}
	slowSites := failedSites
	isPlausible := t.table.GetMargin() < maxOnsetMargin
	if failedSites.CountIndexes() == len(mesh.epoch.Sites)-1 && !t.isMinority(failedSites) {
		slowSites = nil
		slowSites.Set(mesh.site)
		isPlausible = isPlausible && mesh.Links.areOtherSitesConnected() || t.table.IsFarBehind(view)
	}
	if t.table.env.IsOverloaded(view.Now) && !slices.Equal(failedSites, t.table.declaredLinks) {
		isPlausible = false
	}
	if !t.isMinority(slowSites) || !isPlausible && !slices.Equal(slowSites, mesh.slowSites) {
		return nil
	}
	return slowSites
}

// areLinksCut reports whether no frame has come from any of sites for newsTimeout.
func (t *Throttle) areLinksCut(now time.Duration, sites chain.Bitmap) bool {
	for site := range sites.IterateIndexes() {
		if now < t.table.links[site].heardAt+newsTimeout {
			return false
		}
	}
	return true
}

func (t *Throttle) isMinority(sites chain.Bitmap) bool {
	return 2*t.sumStakeWithout(sites, func(int) bool { return true }) > t.table.epoch.GetTotalStake()
}

// isOwnSiteNeeded takes the chain's progress from the heights of more than a third of stake, so faulty members cannot
// keep the site throttled in a stall. Its lost connections show nothing, since sessions end on slow links.
func (t *Throttle) isOwnSiteNeeded(view component.View, wasNeeded bool) bool {
	if wasNeeded {
		// The claims of a stopped chain still rise by the heights in flight, and a needed site lags by as many.
		slack := 2 * t.table.env.PipelineDepth
		return t.networkHeight <= max(t.neededHeight, view.Height)+slack
	}
	t.neededHeight = max(view.Height, t.networkHeight)
	progressAt := max(t.networkProgressAt, view.ProgressAt)
	if t.networkHeight > view.Height { // The own tip then rises by the download, in a stall too.
		progressAt = t.networkProgressAt
	}
	return view.Now >= max(progressAt+newsTimeout, t.slowSince+onsetTimeout)
}

// areOtherSitesNeeded keeps slowSites needed until the others are a quorum of the votes for the tip.
func (t *Throttle) areOtherSitesNeeded(view component.View, slowSites chain.Bitmap, wasNeeded bool) bool {
	if wasNeeded {
		return view.Now < t.neededPeriod.Until || view.Now >= view.ProgressAt+stallTimeout ||
			!t.hasVotingQuorumWithout(view, slowSites)
	}
	if view.Now >= view.ProgressAt+stallTimeout {
		t.neededPeriod.Start(view.Now, firstNeededPeriod, maxNeededPeriod, maxNeededPeriod)
		return true
	}
	// A hint alone does not count, or a false one would lift the throttle.
	return !t.hasQuorumWithout(slowSites, func(index int) bool {
		return t.isConnected(index) && (index == t.table.self || !t.table.members[index].IsSilent(view))
	})
}

// hasVotingQuorumWithout reports whether the validators outside sites that are alive and have voted for the tip form a
// quorum.
func (t *Throttle) hasVotingQuorumWithout(view component.View, sites chain.Bitmap) bool {
	return t.hasQuorumWithout(sites, func(index int) bool {
		return t.table.IsAlive(index) && t.table.Participation.hasVotedAtTip(view, index)
	})
}

func (t *Throttle) isConnected(index int) bool {
	return index == t.table.self || t.table.members[index] != nil
}

// hasQuorumWithout reports whether the validators outside sites for which isCounted is true form a quorum.
func (t *Throttle) hasQuorumWithout(sites chain.Bitmap, isCounted func(index int) bool) bool {
	return t.table.epoch.IsQuorum(t.sumStakeWithout(sites, isCounted))
}

func (t *Throttle) sumStakeWithout(sites chain.Bitmap, isCounted func(index int) bool) (stake uint64) {
	epoch := t.table.epoch
	for index, validator := range epoch.Validators {
		if !sites.Has(epoch.GetSiteIndex(index)) && isCounted(index) {
			stake += validator.Stake
		}
	}
	return stake
}

// publishVerdict gives the mesh slowSites, and slowLinks, which are the sites that this one reaches over their links.
func (t *Throttle) publishVerdict(slowSites, slowLinks chain.Bitmap, isNeeded bool) {
	mesh := t.table.Mesh
	if t.epoch == mesh.epoch && mesh.areSlowSitesNeeded == isNeeded && slices.Equal(mesh.slowSites, slowSites) &&
		slices.Equal(mesh.slowLinks, slowLinks) {
		return
	}
	previous := *mesh
	t.epoch = mesh.epoch
	mesh.slowSites = slowSites
	mesh.slowLinks = slowLinks
	mesh.areSlowSitesNeeded = isNeeded
	t.slowPeers = map[string]bool{}
	for index, validator := range mesh.epoch.Validators {
		if slowLinks.Has(mesh.epoch.GetSiteIndex(index)) {
			t.slowPeers[validator.Name] = true
		}
	}
	if mesh.env.Outbox.ThrottledPeers = nil; !isNeeded {
		mesh.env.Outbox.ThrottledPeers = t.slowPeers
	}
	for site, name := range mesh.epoch.Sites {
		if state := mesh.GetSiteState(site); state != previous.GetSiteState(site) {
			mesh.env.Emit(event.SiteStateChanged{Site: name, State: state.String()})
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

// isThrottled reports whether p is behind a link of a slow site, which carries no probe that is only for p.
func (m *Mesh) isThrottled(p *Peer) bool {
	return p.index != component.NoValidator && m.slowLinks.Has(m.epoch.GetSiteIndex(p.index))
}

// getFailedProbeInterval returns the time between this validator's probes of the failed link to site. The probes of a
// large site would take a fifth of a throttled link.
func (m *Mesh) getFailedProbeInterval(site int) time.Duration {
	const membersPerTick = 5
	if !m.slowLinks.Has(site) || m.Links.GetRoundTrip(site) < SlowRoundTrip {
		return component.TickInterval
	}
	tickCount := max(1, len(m.epoch.GetSiteMembers(m.site))/membersPerTick)
	return min(time.Duration(tickCount)*component.TickInterval, backgroundInterval)
}
