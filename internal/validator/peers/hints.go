package peers

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A hint that turns out wrong costs its sender wrongHintCost. With the debt of more than one, its hints are ignored.
const wrongHintCost = 20 * time.Second

// HandleSuspicion suspects what sender reports of its own site, and starts to check that.
func (d *detector) HandleSuspicion(view component.View, sender *Peer, hint *wire.Suspicion) {
	if hint.EpochNumber != d.epoch.Number || sender.index == component.NoValidator ||
		d.avoided.Has(sender.index) || sender.hintDebtUntil > view.Now+wrongHintCost {
		return
	}
	senderSite := d.epoch.GetSiteIndex(sender.index)
	for _, index := range d.epoch.GetSiteMembers(senderSite) {
		if p := d.members[index]; p != nil && hint.Validators.Has(index) && !p.hasFailedProbe {
			d.suspectPeer(p, view.Now, sender)
			d.checkPeer(view, p)
		}
	}
	for site := range d.links {
		switch l := &d.links[site]; {
		case !hint.Sites.Has(site) || site == senderSite:
		case senderSite != d.site:
			d.Links.roundTrips[senderSite][site] = LateRoundTrip
		case l.state == linkHealthy:
			l.reporter = sender
			l.reportedAt = view.Now
			l.nextProbe = view.Now + component.TickInterval
			for range sampleCount {
				d.probeSite(view, site)
			}
			d.updateLink(view, site)
		}
	}
}

func (d *detector) sendHint() {
	hint := d.hint
	d.hint = wire.Suspicion{}
	if len(hint.Validators)+len(hint.Sites) == 0 || d.self == component.NoValidator || d.avoided.Has(d.self) ||
		!d.epoch.Parameters.GetProtocol().HasFaultMessages {
		return
	}
	hint.EpochNumber = d.epoch.Number
	for index, p := range d.members {
		if p != nil && !p.hasFailedProbe && !d.isThrottled(p) && !hint.Sites.Has(d.epoch.GetSiteIndex(index)) {
			d.env.SendControl(p.Name, &hint)
		}
	}
}
