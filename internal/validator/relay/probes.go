package relay

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// SendProbes sends a copy of state to one validator in each site, a different one on each call.
func (r *Router) SendProbes(state wire.Probe) {
	now := r.clock.GetMonotonic()
	r.probeCount++
	for site := range r.epoch.Sites {
		r.Links.updateEstimate(site, now)
	}
	for site := range r.epoch.Sites {
		validator := r.chooseMember(site, r.probeCount+uint64(r.self+1), r.self)
		// A site without a reachable validator gets an unanswered probe, and so counts as slow.
		if state.RequestID = r.Links.startProbe(site, validator, now); validator != noValidator {
			r.SendProbe(r.epoch.Validators[validator].Name, state)
		}
	}
}

// SendProbe sends state to peer with the local site's round trips.
func (r *Router) SendProbe(peer string, state wire.Probe) {
	state.RoundTrips = r.Links.roundTrips[r.site]
	r.outbox.Send(peer, ClassControl, &state)
}

// HandleProbe records a peer's report. It returns the round trip if message answers a probe, or else 0.
func (r *Router) HandleProbe(peer string, message *wire.Probe) time.Duration {
	validator, isMember := r.epoch.FindValidator(peer)
	if !isMember {
		return 0
	}
	site := r.epoch.GetSiteIndex(validator)
	if site != r.site && len(message.RoundTrips) == len(r.epoch.Sites) {
		for target, roundTrip := range message.RoundTrips {
			if roundTrip > 0 {
				r.Links.roundTrips[site][target] = roundTrip
			}
		}
	}
	if message.ReplyID == 0 {
		return 0
	}
	return r.Links.finishProbe(site, validator, message.ReplyID, r.clock.GetMonotonic())
}
