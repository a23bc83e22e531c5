package fork

import (
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// An observer's peers may hold less than one third of stake, so it adopts and stores no resolution. It is stopped for as
// long as half of them follow one that abandons a block of its own. While half of its site's validators follow one, it
// ignores the others, and discards evidence of a fork once those followers have confirmed its blocks.

// HandleResolutionsAsObserver compares a validator's list with the block log.
func (r *Resolver) HandleResolutionsAsObserver(view component.View, sender *peers.Peer, message *wire.Resolutions) {
	state := r.getPeerState(sender.Name)
	state.resolutions = message.List
	r.siteValidatorCount = countSiteValidators(view.Epoch, sender.Name)
	r.updateSiteResolution()
	if !sender.TryServe(view.Now, readCostBytes) {
		return
	}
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

// countSiteValidators returns the number of validators of epoch in the site of the one with name, or 0 if it lacks name.
func countSiteValidators(epoch *chain.Epoch, name string) (count int) {
	index, isMember := epoch.FindValidator(name)
	for _, validator := range epoch.Validators {
		if isMember && validator.Site == epoch.Validators[index].Site {
			count++
		}
	}
	return count
}

// updateSiteResolution selects the highest resolution that at least half of the site's validators announce. Those
// without a connection count too, so that a faulty validator gains nothing by connecting first.
func (r *Resolver) updateSiteResolution() {
	r.siteResolution = nil
	for _, name := range slices.Sorted(maps.Keys(r.peers)) {
		for _, resolution := range r.peers[name].resolutions {
			isHigher := r.siteResolution == nil || resolution.Height > r.siteResolution.Height
			if isHigher && 2*len(r.listFollowers(resolution)) >= max(r.siteValidatorCount, len(r.peers)) {
				r.siteResolution = &resolution
			}
		}
	}
}

// lacksSiteResolution reports whether an observer must ignore the validator with name.
func (r *Resolver) lacksSiteResolution(name string) bool {
	return r.siteResolution != nil && !r.getPeerState(name).followsResolution(*r.siteResolution)
}

func (r *Resolver) listFollowers(resolution wire.Resolution) (followers []*peerState) {
	for _, state := range r.peers {
		if state.followsResolution(resolution) {
			followers = append(followers, state)
		}
	}
	return followers
}

// buildEvidenceTip names the local block of the evidence that stopped the observer.
func (r *Resolver) buildEvidenceTip() *wire.Tip {
	local := r.firstEvidence.First
	return &wire.Tip{Height: local.Header.Height, BlockHash: local.Certificate.BlockHash}
}

// HandleTipAsObserver takes a validator's confirmation of a block, and reports whether the observer has discarded its
// evidence. Every follower of siteResolution must confirm buildEvidenceTip. One that is on another branch, or that a new
// fork has stopped, does not.
func (r *Resolver) HandleTipAsObserver(sender *peers.Peer, tip *wire.Tip) bool {
	if r.evidence == nil || r.siteResolution == nil || *tip != *r.buildEvidenceTip() ||
		tip.Height < r.siteResolution.Height {
		return false
	}
	r.getPeerState(sender.Name).confirmedEvidence = r.firstEvidence
	isUnconfirmed := func(state *peerState) bool { return state.confirmedEvidence != r.firstEvidence }
	if slices.ContainsFunc(r.listFollowers(*r.siteResolution), isUnconfirmed) {
		return false
	}
	r.env.RecordFailure(r.retireEvidence(0))
	return true
}
