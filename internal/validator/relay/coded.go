package relay

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// spareProposerCount further proposers get each batch, in case the first that it can reach is early or fails.
const spareProposerCount = 1

// ExpectedProposal predicts who proposes at Height, and when on the local monotonic clock.
type ExpectedProposal struct {
	Height    uint64
	Validator int
	At        time.Duration
}

// SetExpectedProposals gives the proposals that have not arrived yet, lowest height first.
func (r *Router) SetExpectedProposals(proposals []ExpectedProposal) { r.expectedProposals = proposals }

// ListForwardingTargets returns the proposals up to the first that a batch sent now arrives in time for,
// and spareProposerCount more. The earlier ones are included because an idle proposer waits for a batch.
func (r *Router) ListForwardingTargets() []ExpectedProposal {
	proposals, now := r.expectedProposals, r.clock.GetMonotonic()
	if len(proposals) == 0 {
		return nil
	}
	// The first proposal would have arrived by now if it had been sent more than one way ago.
	lateness := max(0, now-r.getOneWayDelay(proposals[0].Validator)-proposals[0].At)
	for index, proposal := range proposals {
		if proposal.At+lateness >= now+r.getOneWayDelay(proposal.Validator) {
			return proposals[:min(index+1+spareProposerCount, len(proposals))]
		}
	}
	return proposals
}

func (r *Router) getOneWayDelay(validator int) time.Duration {
	return r.Links.GetRoundTrip(r.epoch.GetSiteIndex(validator)) / 2
}

// sendToProposers sends a site's bundle straight to the upcoming proposers that are not behind a slow link.
func (r *Router) sendToProposers(bundle *wire.Batches) {
	encoded, isSent := wire.EncodeMessage(bundle), map[int]bool{}
	for _, target := range r.ListForwardingTargets() {
		name := r.epoch.Validators[target.Validator].Name
		if isSent[target.Validator] || !r.connected[name] || 2*r.getOneWayDelay(target.Validator) >= SlowRoundTrip {
			continue
		}
		isSent[target.Validator] = true
		r.outbox.Enqueue(name, ClassData, encoded, 0)
		if r.epoch.GetSiteIndex(target.Validator) != r.site {
			r.CrossSiteBatchBytes += uint64(bundle.CountBytes())
		}
	}
}

// SendShards sends each shard to a different validator in every site, which passes it to the rest of
// that site. Every site so gets the whole set once, over as many connections as there are shards.
func (r *Router) SendShards(shards []*wire.Shard) {
	route := r.Links.buildRoute(fastestTransitPenalty, false)
	getSequence := func(shard *wire.Shard) uint32 { return uint32(shard.Height%(1<<24))*7 + uint32(shard.Index) }
	for _, shard := range shards {
		r.forwardMessage(&wire.Relayed{Hop: wire.HopCross, Path: pathStriped, OriginSite: uint8(r.site), Route: route, Sequence: getSequence(shard), Content: shard})
	}
	for _, shard := range shards {
		r.sendToDistributor(wire.Relayed{Path: pathStriped, OriginSite: uint8(r.site), Sequence: getSequence(shard), Content: shard})
	}
}

// needsBulkLane reports whether message is a shard that would overflow the initial congestion window of
// the consensus connection to validator, together with the set's earlier shards for it.
func (r *Router) needsBulkLane(message *wire.Relayed, validator int) bool {
	const initialWindowBytes = 12 << 10
	shard, isShard := message.Content.(*wire.Shard)
	site := r.epoch.GetSiteIndex(validator)
	return isShard && site != r.site && (shard.Index/len(r.epoch.GetSiteMembers(site))+1)*len(shard.Data) > initialWindowBytes
}

func (r *Router) distributeShard(shard *wire.Shard) {
	encoded := wire.EncodeMessage(shard)
	for _, validator := range r.epoch.GetSiteMembers(r.site) {
		if name := r.epoch.Validators[validator].Name; r.connected[name] {
			r.outbox.Enqueue(name, ClassData, encoded, 0)
		}
	}
}
