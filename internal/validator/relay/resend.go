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

// sendHistory holds what this validator has sent within resendWindow, oldest first.
type sendHistory struct {
	recentSends  []recentSend
	recentRoutes []recentRoute
}

// sendToRelay sends message to the validator that choose returns, and again if that one soon turns out to
// be the wrong one. encoded is the encoding of message, or nil.
func (r *Router) sendToRelay(message *wire.Relayed, encoded []byte, choose func() int) {
	validator := choose()
	if len(r.history.recentSends) < maxRecentSends {
		r.history.recentSends = append(r.history.recentSends, recentSend{r.clock.GetMonotonic(), validator, message, choose})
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
	for index := range len(r.history.recentSends) {
		sent := r.history.recentSends[index]
		if !r.Mesh.shouldReconsider(sent) {
			continue
		}
		if validator := sent.choose(); validator != sent.validator && r.tryResend(sent) {
			r.history.recentSends[index].validator = validator
			r.deliverRequest(validator, sent.message, nil)
		}
	}
}

// tryResend reports whether the budget allows sent to go to another relay.
func (r *Router) tryResend(sent recentSend) bool {
	return sent.validator == noValidator || !r.Mesh.isConnected[sent.validator] || r.batches.tryRepeatOnSuspicion(r.clock.GetMonotonic(), sent.message)
}

func (s *batchState) tryRepeatOnSuspicion(now time.Duration, message *wire.Relayed) bool {
	batches, isData := message.Content.(*wire.Batches)
	return !isData ||
		s.resends.tryCharge(now, resendBurst, batches.CountBytes(), resendBytesPerSecond)
}

// shouldReconsider reports whether sent goes again if the choice of its relay has changed. Any relay that
// is alive passes on a proposal or a bundle, but a site's votes must all meet at the same one.
func (m *Mesh) shouldReconsider(sent recentSend) bool {
	if votes, isVotes := sent.message.Content.(*wire.Votes); isVotes {
		if votes.Height <= m.height {
			return false
		}
		if sent.message.Hop != wire.HopCross {
			return true
		}
	}
	return sent.validator == noValidator ||
		sent.validator != m.self && (!m.isConnected[sent.validator] || m.suspected.Has(sent.validator))
}

func (h *sendHistory) rememberRoute(now time.Duration, message wire.Relayed) {
	if len(h.recentRoutes) < maxRecentSends {
		h.recentRoutes = append(h.recentRoutes, recentRoute{now, message})
	}
}

// resendOnDetours follows the failure of a link.
func (r *Router) resendOnDetours() {
	for index := range r.history.recentRoutes {
		message := &r.history.recentRoutes[index].message
		replacement := r.Mesh.buildRoute(message)
		if detour := r.Mesh.Links.buildDetour(message.Route, replacement); detour != nil &&
			r.batches.tryRepeatOnSuspicion(r.clock.GetMonotonic(), message) {
			message.Route = replacement
			resent := *message
			resent.Route = detour
			r.forwardMessage(&resent)
		}
	}
}

func (h *sendHistory) forgetOldSends(now time.Duration) {
	for len(h.recentSends) > 0 && h.recentSends[0].sentAt+resendWindow < now {
		h.recentSends[0], h.recentSends = recentSend{}, h.recentSends[1:]
	}
	for len(h.recentRoutes) > 0 && h.recentRoutes[0].sentAt+resendWindow < now {
		h.recentRoutes[0], h.recentRoutes = recentRoute{}, h.recentRoutes[1:]
	}
}
