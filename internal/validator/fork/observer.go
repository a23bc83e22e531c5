package fork

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// An observer's peers may hold less than one third of stake, so it adopts and stores no resolution. It is stopped for as
// long as half of them follow one that abandons a block of its own.

// HandleResolutionsAsObserver compares a validator's list with the block log.
func (r *Resolver) HandleResolutionsAsObserver(view component.View, sender *peers.Peer, message *wire.Resolutions) {
	if !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	state := r.getPeerState(sender.Name)
	state.resolutions = message.List
	state.abandonment = nil
	for _, resolution := range message.List {
		certificate, err := r.blockLog.ReadCertificate(resolution.Height)
		if err == nil && certificate.BlockHash != resolution.BlockHash {
			state.abandonment = newAbandonment(resolution, certificate.BlockHash)
			break
		}
	}
	r.updateReportedAbandonment()
}

func newAbandonment(resolution wire.Resolution, localBlock chain.Hash) *Summary {
	return &Summary{
		Height: resolution.Height, BlockHashes: [2]chain.Hash{resolution.BlockHash, localBlock},
		LocalBlock: localBlock, IsAbandoned: true,
	}
}

func (r *Resolver) updateReportedAbandonment() {
	var lowest *Summary
	var reporterCount int
	for _, state := range r.peers {
		if state.abandonment != nil {
			reporterCount++
			if lowest == nil || state.abandonment.Height < lowest.Height {
				lowest = state.abandonment
			}
		}
	}
	if 2*reporterCount < len(r.peers) {
		lowest = nil
	}
	isNew := r.reportedAbandonment == nil && lowest != nil
	r.reportedAbandonment = lowest
	if isNew {
		r.reportFork()
	}
}
