package relay

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// resendWindow covers the way to a relay in the farthest site, the detection of its failure, and the way back.
	resendWindow = 800 * time.Millisecond
	// maxRecentSends bounds the requests that are kept for resendWindow.
	maxRecentSends = 4096
	// Batches are sent again on a mere suspicion only within this budget. Overloaded machines are suspected too, and
	// copies of a high load would overload them further. See journal/decisions/consensus/throughput.md.
	resendBytesPerSecond = 512 << 10
)

// recentSend is a request that relay, which may be this validator, was asked to perform.
type recentSend struct {
	request *wire.Relayed
	// batches is the decoded content of request, or nil for votes and proposals.
	batches    []*chain.Batch
	batchBytes int
	choose     func() int
	sentAt     time.Duration
	relay      int
}

// requestEncoder encodes a request for batches once for all the sites that get it in turn.
type requestEncoder struct {
	request *wire.Relayed
	batches []*chain.Batch
	encoded []byte
}

func (e *requestEncoder) encodeRequest(sent recentSend) []byte {
	if e.request == nil || !slices.Equal(sent.batches, e.batches) || !sent.request.HasSameHeader(e.request) ||
		sent.request.Sequence != e.request.Sequence {
		e.request = sent.request
		e.batches = slices.Clone(sent.batches)
		e.encoded = wire.EncodeMessage(sent.request)
	}
	return e.encoded
}

// sendToRelay sends a request to the validator that its choose returns, and again if that one soon fails.
func (r *Router) sendToRelay(sent recentSend) {
	sent.sentAt = r.env.Clock.GetMonotonic()
	sent.relay = sent.choose()
	isBackup := sent.batches != nil && isSecondPath(sent.request.Path) // Repeating the first copy suffices.
	if !isBackup && len(r.recentSends) < maxRecentSends {
		r.recentSends = append(r.recentSends, sent)
	}
	r.deliverRequest(sent)
}

func (r *Router) deliverRequest(sent recentSend) {
	switch {
	case sent.relay == component.NoValidator:
	case sent.relay == r.self && sent.batches != nil:
		r.carryBatches(*sent.request, sent.batches)
	case sent.relay == r.self:
		r.performRequest(sent.request)
	case sent.batches != nil:
		if r.epoch.GetSiteIndex(sent.relay) != r.site {
			r.env.Outbox.CrossSiteBatchBytes += uint64(sent.batchBytes)
		}
		r.env.Outbox.SendEncoded(r.getName(sent.relay), component.ClassData, r.encoder.encodeRequest(sent))
	case sent.request.Path == pathDirect && r.mesh.IsAcrossNeededLink(r.mesh.FindMember(sent.relay)):
		// A lost packet then delays only one of the two copies, also if they have the same ends.
		r.env.Outbox.SendSeparately(r.getName(sent.relay), sent.request)
	default:
		r.env.Outbox.Send(r.getName(sent.relay), component.ClassConsensus, sent.request)
	}
}

// resendToNewRelays follows each change of who is available.
func (r *Router) resendToNewRelays() {
	for index := range len(r.recentSends) {
		sent := r.recentSends[index]
		if !r.shouldReconsider(sent) {
			continue
		}
		if relay := sent.choose(); relay != sent.relay && r.takeResendBudget(sent) {
			r.recentSends[index].relay = relay
			r.deliverRequest(r.recentSends[index])
		}
	}
}

func (r *Router) takeResendBudget(sent recentSend) bool {
	return sent.batches == nil || r.mesh.FindMember(sent.relay) == nil ||
		r.resendBudget.TryCharge(r.env.Clock.GetMonotonic(), sent.batchBytes, resendBytesPerSecond)
}

// shouldReconsider reports whether sent goes again if the choice of its relay has changed. Any relay that
// is alive passes on a proposal or a bundle, but a site's votes must all meet at the same one.
func (r *Router) shouldReconsider(sent recentSend) bool {
	if r.mesh.IsAcrossNeededLink(r.mesh.FindMember(sent.relay)) {
		return false // Every validator across that link is suspected.
	}
	if votes, isVotes := sent.request.Content.(*wire.Votes); isVotes {
		if votes.Height <= r.height {
			return false
		}
		if sent.request.Hop != wire.HopCross {
			return true
		}
	}
	return sent.relay == component.NoValidator || !r.mesh.IsAlive(sent.relay)
}
