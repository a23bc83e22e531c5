package relay

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// directDuration is how long a validator exchanges votes and proposals directly after the relays have failed it.
const directDuration = 8 * time.Second

// directExchange bypasses the relays between one validator and all others. No fixed number of paths suffices for the
// only honest member of a site, or where every honest vote is needed. A request concerns only its sender, so a faulty
// validator obtains copies for itself alone.
type directExchange struct {
	// endTimes holds, by name, the time at which the exchange with a validator ends. This validator's own entry
	// covers all others.
	endTimes map[string]time.Duration
	budget   component.Budget
}

// startDirectExchange asks every validator for direct copies, and sends them this validator's. It renews an exchange
// only in the second half of its duration.
func (r *Router) startDirectExchange() {
	if r.direct.endTimes[r.env.Name] <= r.env.Clock.GetMonotonic()+directDuration/2 {
		r.env.Emit(event.DirectExchangeStarted{Height: r.height + 1})
		r.HandleDirectRequest(r.env.Name)
		r.mesh.SendToAll(new(wire.DirectRequest))
	}
}

// HandleDirectRequest starts the direct exchange with peer.
func (r *Router) HandleDirectRequest(peer string) {
	r.direct.endTimes[peer] = r.env.Clock.GetMonotonic() + directDuration
}

// sendDirectCopies sends this validator's own vote or proposal to its partners in a direct exchange.
func (r *Router) sendDirectCopies(message wire.Message) {
	endTimes, now := r.direct.endTimes, r.env.Clock.GetMonotonic()
	if len(endTimes) == 0 {
		return
	}
	r.mesh.SendToMatching(message, func(index, byteCount int) bool {
		return now < max(endTimes[r.env.Name], endTimes[r.getName(index)]) && !r.mesh.IsBehindSlowLink(index) &&
			!r.mesh.IsLinkNeeded(r.epoch.GetSiteIndex(index)) &&
			r.direct.budget.TryCharge(now, byteCount, consensusBytesPerSecond)
	})
}
