package relay

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// This file is all that the relays do for peers of peer protocol 1, which know no carriers.

// isLegacy reports whether the validator with index is such a peer. As a backup it would distribute every copy.
func (r *Router) isLegacy(index int) bool {
	p := r.mesh.FindMember(index)
	return p != nil && p.IsLegacy
}

// isLegacyNeighbor reports whether the validator with index is a peer of the local site that chooses relays by other
// rules. Its requests are served as if this validator were the carrier: once per batch, within the carrier's budget.
func (r *Router) isLegacyNeighbor(index int) bool {
	return r.isLegacy(index) && r.epoch.GetSiteIndex(index) == r.site
}

// adaptRequest returns the form of a request for batches that carrier accepts. A legacy neighbor accepts a route only
// from another site, so this validator forwards along the route in its stead.
func (r *Router) adaptRequest(carrier int, request wire.Relayed, batches []*chain.Batch) wire.Relayed {
	if request.Hop == wire.HopCross && r.isLegacyNeighbor(carrier) {
		r.forwardBatches(request, batches)
		request.Hop = wire.HopDistribute
	}
	return request
}
