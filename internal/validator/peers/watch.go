package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	// watchInterval separates the heartbeats in a site, and the probes of a link's monitor.
	watchInterval = 40 * time.Millisecond
	// backgroundInterval separates all other probes: of a site, of a silent suspect, and of the whole own site.
	backgroundInterval = 1500 * time.Millisecond
	monitorTermHeights = 64
	// Heartbeats and monitors rest after activeDuration without a block; background probes continue.
	activeDuration = 10 * time.Second
)

func (d *detector) isActive(view component.View) bool {
	return d.self != component.NoValidator && !d.avoided.Has(d.self) && view.Now < view.ProgressAt+activeDuration
}

func (d *detector) advanceLinks(view component.View) {
	for site := range d.links {
		l := &d.links[site]
		if l.state != linkHealthy || l.hasOverdue {
			d.updateLink(view, site)
		}
		interval := backgroundInterval
		switch {
		case l.measured == 0 || l.state != linkHealthy || l.hasOverdue && !d.isMonitor(view, site):
			interval = d.getFailedProbeInterval(site)
		case d.declaredLinks.Has(site):
		case d.isMonitor(view, site):
			interval = watchInterval
		case d.needsSamples:
			interval = component.TickInterval
		}
		l.nextProbe = min(l.nextProbe, view.Now+interval)
		if view.Now >= l.nextProbe {
			l.nextProbe = view.Now + interval
			d.probeSite(view, site)
		}
		if interval == watchInterval { // The others wait for a tick, to save a wake-up.
			d.hasReached(view.Now, l.nextProbe)
		}
	}
}

// isMonitor reports whether this validator watches the link to site. The links of a site have different
// monitors, which change every few seconds so that a faulty one hides a failure only that long.
func (d *detector) isMonitor(view component.View, site int) bool {
	if site == d.site || !d.isActive(view) {
		return false
	}
	spacing := max(1, len(d.epoch.GetSiteMembers(d.site))/len(d.links))
	return d.ChoosePreferred(d.site, uint64(site*spacing)+view.Height/monitorTermHeights) == d.self
}

// findNeighbor returns the next validator of the site's ring in direction 1 or -1, or nil. One that is catching up is
// too busy to tell another's silence from its own, and is neither in the ring nor a monitor.
func (d *detector) findNeighbor(direction int) *Peer {
	members := d.epoch.GetSiteMembers(d.site)
	own := slices.Index(members, d.self) + len(members)
	for distance := 1; distance < len(members); distance++ {
		if index := members[(own+direction*distance)%len(members)]; d.IsPreferred(index) {
			return d.members[index]
		}
	}
	return nil
}

func (d *detector) advanceRing(view component.View) {
	if predecessor := d.findNeighbor(-1); predecessor != d.watched {
		d.watched, d.watchedAt = predecessor, view.Now
	}
	if d.watched == nil {
		return
	}
	if view.Now >= d.nextBeat {
		d.nextBeat = view.Now + watchInterval
		d.env.Outbox.SendHeartbeat(d.findNeighbor(1).Name)
	}
	d.hasReached(view.Now, d.nextBeat)
	silentAt := max(d.watched.heardAt, d.watchedAt) + watchInterval + d.GetMargin()/2
	if p := d.watched; p.check != nil && !p.check.isAnswered && !p.check.isOverdue ||
		!d.hasReached(view.Now, silentAt) {
		return
	}
	if view.Now < d.nextSweep {
		d.checkPeer(view, d.watched)
		return
	}
	d.nextSweep = view.Now + backgroundInterval
	for _, index := range d.epoch.GetSiteMembers(d.site) {
		if p := d.members[index]; p != nil && !p.hasFailedProbe {
			d.checkPeer(view, p)
		}
	}
}
