package peers

import "github.com/wickerline/wickerline/internal/validator/component"

// NewDetachedPeer returns a peer with its own rate limits that belongs to no Table, and so has no part in consensus.
func NewDetachedPeer(env *component.Environment, name string) *Peer {
	return &Peer{Name: name, RateLimits: &RateLimits{env: env, peerName: name}, index: component.NoValidator}
}

// RefreshClaims recomputes the heights that the peers claim. An observer calls it in place of Advance and RunTick.
func (t *Table) RefreshClaims(view component.View) { t.updateSummary(view) }
