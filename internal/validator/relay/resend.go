package relay

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// resendWindow covers the way to a relay in the farthest site, the detection of its failure, and the way back.
	resendWindow = 800 * time.Millisecond
	// maxRecentSends bounds the sends, and the routes, that are kept for resendWindow.
	maxRecentSends = 4096
	// Batches are sent again on a mere suspicion only within this budget. Overloaded machines are suspected too, and
	// copies of a high load would overload them further. See journal/throughput.md.
	resendBytesPerSecond, resendBurst = 32 << 10, 6 * time.Second
)

// recentSend is a message that validator, which may be this one, was asked to pass on.
type recentSend struct {
	sentAt    time.Duration
	validator int
	message   *wire.Relayed
	choose    func() int
}

// recentRoute is a message that this validator has sent to the other sites as their origin.
type recentRoute struct {
	sentAt  time.Duration
	message wire.Relayed
}

// sendToRelay sends message to the validator that choose returns, and again if that one soon turns out to
// be the wrong one. encoded is the encoding of message, or nil.
func (r *Router) sendToRelay(message *wire.Relayed, encoded []byte, choose func() int) {
	validator := choose()
	if len(r.recentSends) < maxRecentSends {
		r.recentSends = append(r.recentSends, recentSend{r.clock.GetMonotonic(), validator, message, choose})
	}
	r.deliverRequest(validator, message, encoded)
}

func (r *Router) deliverRequest(validator int, message *wire.Relayed, encoded []byte) {
	if validator == noValidator {
		return
	}
	if validator == r.Mesh.self {
		r.performRequest(message)
		return
	}
	class := ClassConsensus
	if batches, isData := message.Content.(*wire.Batches); isData {
		class = ClassData
		if r.Mesh.epoch.GetSiteIndex(validator) != r.Mesh.site {
			r.CrossSiteBatchBytes += uint64(batches.CountBytes())
		}
	}
	if encoded == nil {
		encoded = wire.EncodeMessage(message)
	}
	r.outbox.Enqueue(r.Mesh.epoch.Validators[validator].Name, class, encoded, 0)
}

// resendToNewRelays follows each change of who is available.
func (r *Router) resendToNewRelays() {
	for index := range len(r.recentSends) {
		sent := r.recentSends[index]
		if !r.shouldReconsider(sent) {
			continue
		}
		if validator := sent.choose(); validator != sent.validator && r.tryResend(sent) {
			r.recentSends[index].validator = validator
			r.deliverRequest(validator, sent.message, nil)
		}
	}
}

// tryResend reports whether the budget allows sent to go to another relay.
func (r *Router) tryResend(sent recentSend) bool {
	return sent.validator == noValidator || !r.Mesh.isConnected[sent.validator] || r.tryRepeatOnSuspicion(sent.message)
}

func (r *Router) tryRepeatOnSuspicion(message *wire.Relayed) bool {
	batches, isData := message.Content.(*wire.Batches)
	return !isData ||
		r.batches.resends.tryCharge(r.clock.GetMonotonic(), resendBurst, batches.CountBytes(), resendBytesPerSecond)
}

// shouldReconsider reports whether sent goes again if the choice of its relay has changed. Any relay that
// is alive passes on a proposal or a bundle, but a site's votes must all meet at the same one.
func (r *Router) shouldReconsider(sent recentSend) bool {
	if votes, isVotes := sent.message.Content.(*wire.Votes); isVotes {
		if votes.Height <= r.Mesh.height {
			return false
		}
		if sent.message.Hop != wire.HopCross {
			return true
		}
	}
	return sent.validator == noValidator ||
		sent.validator != r.Mesh.self && (!r.Mesh.isConnected[sent.validator] || r.Mesh.suspected.Has(sent.validator))
}

func (r *Router) rememberRoute(message wire.Relayed) {
	if len(r.recentRoutes) < maxRecentSends {
		r.recentRoutes = append(r.recentRoutes, recentRoute{r.clock.GetMonotonic(), message})
	}
}

// resendOnDetours follows the failure of a link.
func (r *Router) resendOnDetours() {
	for index := range r.recentRoutes {
		message := &r.recentRoutes[index].message
		replacement := r.Mesh.buildRoute(message)
		if detour := r.Mesh.Links.buildDetour(message.Route, replacement); detour != nil &&
			r.tryRepeatOnSuspicion(message) {
			message.Route = replacement
			resent := *message
			resent.Route = detour
			r.forwardMessage(&resent)
		}
	}
}

func (r *Router) forgetOldSends(now time.Duration) {
	for len(r.recentSends) > 0 && r.recentSends[0].sentAt+resendWindow < now {
		r.recentSends[0], r.recentSends = recentSend{}, r.recentSends[1:]
	}
	for len(r.recentRoutes) > 0 && r.recentRoutes[0].sentAt+resendWindow < now {
		r.recentRoutes[0], r.recentRoutes = recentRoute{}, r.recentRoutes[1:]
	}
}
