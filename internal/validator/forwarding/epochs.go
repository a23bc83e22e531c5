package forwarding

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// findEpoch returns the epoch that header names, or nil. An honest peer may have entered one that this validator lacks.
func (c *commitStore) findEpoch(view component.View, _ *peers.Peer, header *chain.Header) *chain.Epoch {
	if epoch := view.Epochs.GetAt(max(header.Height, view.Height+1)); header.EpochHash == epoch.GetHash() {
		return epoch
	}
	return nil
}
