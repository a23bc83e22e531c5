package fork

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// ErrAbandonedBranch refuses a certified block of a branch that a resolution has left.
var ErrAbandonedBranch = errors.New("it is on the abandoned branch of a resolved fork")

// Resolver keeps a validator on the kept branch of each resolved fork. Validators tell each other the resolutions that
// they follow, and adopt one that more than a third of stake follows. So a resolution reaches a new member, a restored
// home, and a validator that was down throughout, which stops if it is on the abandoned branch.
type Resolver struct {
	*Log
	env      *component.Environment
	blockLog *store.Store
	peers    map[string]*peerState
	// refusingPeers holds the validators without a session that have sent a frame with their refusal of one.
	refusingPeers map[string]*refusingPeer

	// startHeight is the last height of blockLog when the process started.
	startHeight uint64

	keptBlocks map[uint64]chain.Hash
	// checkedHeights holds the heights of the resolutions that have been compared with the block log.
	checkedHeights map[uint64]bool
	// abandonment is set if the block log has another block than a resolution keeps.
	abandonment *Summary
	// reportedAbandonment is the result of updateReportedAbandonment.
	reportedAbandonment *Summary
	// siteResolution is the result of updateSiteResolution for a site with siteValidatorCount; nil at a validator.
	siteResolution     *wire.Resolution
	siteValidatorCount int
	// unknownBranch is set while the block log lacks the height of the latest resolution or has a gap above it, and no
	// peer has confirmed it.
	unknownBranch *Summary
	// unannouncedHeight replaces unknownBranch at a node that does not vote. That node goes on, but does not announce the
	// resolution of this height, and confirms no peer's tip.
	unannouncedHeight uint64
	// unverifiedHeight is the tip at StartSnapshotWait, and 0 outside that wait.
	unverifiedHeight uint64
	// isAgreed means that more than one third of stake follows the latest resolution, so that every peer can adopt it.
	isAgreed         bool
	nextAnnouncement time.Duration
}

func newResolver(env *component.Environment, log *Log, blockLog *store.Store) *Resolver {
	r := &Resolver{
		Log: log, env: env, blockLog: blockLog, peers: map[string]*peerState{},
		refusingPeers: map[string]*refusingPeer{},
		keptBlocks:    map[uint64]chain.Hash{}, checkedHeights: map[uint64]bool{},
	}
	_, r.startHeight = blockLog.GetRange()
	for _, resolution := range log.resolutions {
		r.keptBlocks[resolution.Height] = resolution.BlockHash
		r.checkedHeights[resolution.Height] = log.isChecked(resolution)
	}
	return r
}

// GetSummary returns the fork that stops the validator, or nil. The caller must not change it.
func (r *Resolver) GetSummary() *Summary {
	if r.abandonment != nil && (r.summary == nil || r.summary.Height >= r.abandonment.Height) {
		return r.abandonment
	}
	return cmp.Or(r.reportedAbandonment, r.summary, r.unknownBranch)
}

// IsStoppedByResolution reports whether the block log is on an abandoned branch, or not confirmed to be on a kept one.
func (r *Resolver) IsStoppedByResolution() bool {
	return r.abandonment != nil || r.unknownBranch != nil || r.mayHaveMissedResolution()
}

// mayHaveMissedResolution reports whether a peer follows a resolution of the recorded fork that is not adopted here.
// After key changes on the kept branch, the local epoch may authenticate too few followers for an adoption. One peer may
// be faulty, so this excludes a process that has stored a block, whose standby may lack the evidence.
func (r *Resolver) mayHaveMissedResolution() bool {
	if _, storedHeight := r.blockLog.GetRange(); r.summary == nil || storedHeight > r.startHeight {
		return false
	}
	isMissed := func(resolution wire.Resolution) bool {
		_, isKnown := r.keptBlocks[resolution.Height]
		return !isKnown && resolution.Height <= r.summary.Height
	}
	for _, state := range r.peers {
		if slices.ContainsFunc(state.resolutions, isMissed) {
			return true
		}
	}
	for _, refusing := range r.refusingPeers {
		if slices.ContainsFunc(refusing.state.resolutions, isMissed) {
			return true
		}
	}
	return false
}

// reportFork logs the fork that stops the validator, if there is one.
func (r *Resolver) reportFork() {
	if summary := r.GetSummary(); summary != nil {
		r.env.Emit(event.ForkDetected{Height: summary.Height, BlockHashes: summary.BlockHashes})
	}
}

// GetKeptBlocks returns the value of component.View.KeptBlocks.
func (r *Resolver) GetKeptBlocks() map[uint64]chain.Hash { return r.keptBlocks }

// HasResolvedFork returns the value of component.View.HasResolvedFork.
func (r *Resolver) HasResolvedFork() bool { return len(r.resolutions) > 0 || r.legacyHeight > 0 }

// AddPeer records a new connection, and announces the resolutions on it.
func (r *Resolver) AddPeer(name string, acceptsResolutions bool) {
	delete(r.refusingPeers, name)
	r.peers[name] = &peerState{acceptsResolutions: acceptsResolutions}
	r.sendResolutions(name)
}

// ForgetPeer records a lost connection.
func (r *Resolver) ForgetPeer(name string) {
	delete(r.peers, name)
	if r.reportedAbandonment != nil {
		r.updateReportedAbandonment()
	}
	if r.siteResolution != nil {
		r.updateSiteResolution()
	}
}

// getPeerState returns a state that is not kept for a sender without a connection.
func (r *Resolver) getPeerState(name string) *peerState {
	if state := r.findPeerState(name); state != nil {
		return state
	}
	return new(peerState)
}

func (r *Resolver) sumStake(epoch *chain.Epoch, matches func(*peerState) bool) (stake uint64) {
	for _, validator := range epoch.Validators {
		if state := r.findPeerState(validator.Name); state != nil && matches(state) {
			stake += validator.Stake
		}
	}
	return stake
}

func (s *peerState) followsResolution(resolution wire.Resolution) bool {
	return slices.ContainsFunc(s.resolutions, resolution.HasSameBlock)
}

// isFollower reports whether a peer follows the latest resolution, whose kept block descends from all earlier ones.
func (r *Resolver) isFollower(state *peerState) bool {
	return len(r.resolutions) == 0 || state.followsResolution(r.resolutions[len(r.resolutions)-1])
}

// isResolvedHeight reports whether a conflicting block at height may be of an abandoned branch. A validator that was
// down may hold more of that branch than the members knew, so ThroughHeight applies only to a sender that follows the
// resolution, or is unknown (nil).
func (r *Resolver) isResolvedHeight(height uint64, sender *peerState) bool {
	return height <= r.legacyHeight || slices.ContainsFunc(r.resolutions, func(resolution wire.Resolution) bool {
		return height >= resolution.Height &&
			(height <= resolution.ThroughHeight || sender != nil && !r.isFollower(sender))
	})
}

// HasAbandonedVotes reports whether validators may have voted at height on an abandoned branch, which they did up to
// one pipeline above its last certificate.
func (r *Resolver) HasAbandonedVotes(height uint64) bool {
	lowestTip := height - min(height, r.env.PipelineDepth)
	return r.legacyHeight > 0 && lowestTip <= r.legacyHeight ||
		slices.ContainsFunc(r.resolutions, func(resolution wire.Resolution) bool {
			return height >= resolution.Height && lowestTip <= resolution.ThroughHeight
		})
}

// IsResolvedBlock reports whether a resolution explains why commit, which is verified and follows the height of the
// tip, cannot be decided. name is its sender, or "".
func (r *Resolver) IsResolvedBlock(commit chain.Commit, tipHash chain.Hash, name string) bool {
	header := commit.Header
	if header.ParentHash != tipHash {
		return r.isResolvedHeight(header.Height-1, r.peers[name]) || name != "" && r.lacksSiteResolution(name)
	}
	keptHash, isKeptHeight := r.keptBlocks[header.Height]
	return isKeptHeight && keptHash != commit.Certificate.BlockHash
}

// IsDistrusted reports whether the blocks, votes, snapshots and height of a peer may be those of an abandoned branch,
// which has valid certificates. Such a peer is still served, since it may have to catch up before it can adopt the
// resolution.
func (r *Resolver) IsDistrusted(name string, tipHeight uint64) bool {
	if r.lacksSiteResolution(name) {
		return true
	}
	if !r.HasResolvedFork() {
		return false
	}
	state := r.getPeerState(name)
	return state.hasAbandonedBlock || state.acceptsResolutions && !r.isFollower(state) &&
		(r.isAgreed || tipHeight <= r.resolutions[len(r.resolutions)-1].ThroughHeight)
}

// ListFollowed returns the latest resolutions whose kept branch this validator is on.
func (r *Resolver) ListFollowed() []wire.Resolution {
	summary := r.GetSummary()
	followed := slices.DeleteFunc(slices.Clone(r.resolutions), func(resolution wire.Resolution) bool {
		return !r.checkedHeights[resolution.Height] || resolution.Height == r.unannouncedHeight ||
			summary != nil && summary.Height <= resolution.Height ||
			r.unknownBranch != nil && r.unknownBranch.Height <= resolution.Height // summary may be higher evidence.
	})
	return followed[max(0, len(followed)-wire.MaxResolutions):]
}

func (r *Resolver) sendResolutions(name string) {
	state := r.getPeerState(name)
	if !state.acceptsResolutions || len(r.resolutions) == 0 && state.confirmation.Height == 0 {
		return
	}
	list := r.ListFollowed()
	if state.confirmation.Height > 0 && r.GetSummary() == nil {
		list = append(list[max(0, len(list)-wire.MaxResolutions+1):], state.confirmation)
	}
	r.env.SendControl(name, &wire.Resolutions{List: list})
}

// confirmResolution tells sender that this validator is on the kept branch of resolution, which it has not adopted. If
// at most a third of stake has recorded resolution, sender has no other peer to catch up from.
func (r *Resolver) confirmResolution(view component.View, sender *peers.Peer, resolution wire.Resolution) {
	state := r.getPeerState(sender.Name)
	if _, isKnown := r.keptBlocks[resolution.Height]; isKnown || state.confirmation.HasSameBlock(resolution) ||
		resolution.Height > view.AppliedHeight || !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	// The command of an earlier release has compared the block, which may be pruned since.
	certificate, err := r.blockLog.ReadCertificate(resolution.Height)
	isLinked := err == nil && !store.HasGapAbove(r.blockLog, resolution.Height)
	if (err != nil || certificate.BlockHash == resolution.BlockHash) && (isLinked || resolution.Height <= r.legacyHeight) {
		state.confirmation = wire.Resolution{Height: resolution.Height, BlockHash: resolution.BlockHash}
		r.sendResolutions(sender.Name)
	}
}

// isConfirmation reports whether resolution comes from confirmResolution. It counts toward no agreement or adoption.
func isConfirmation(resolution wire.Resolution) bool { return resolution.ThroughHeight == 0 }

func (s *peerState) hasRecordedResolution(resolution wire.Resolution) bool {
	return slices.ContainsFunc(s.resolutions, func(listed wire.Resolution) bool {
		return listed.HasSameBlock(resolution) && !isConfirmation(listed)
	})
}

func (r *Resolver) advanceResolutions(view component.View, table *peers.Table) {
	if len(r.resolutions) == 0 {
		return
	}
	if r.CheckBranch(view); view.Now < r.nextAnnouncement {
		return
	}
	if r.unknownBranch != nil { // Backfill may have closed the gap.
		r.checkedHeights[r.unknownBranch.Height] = false
	}
	if r.unannouncedHeight > 0 { // The node may also have become a validator.
		r.checkedHeights[r.unannouncedHeight] = false
	}
	r.CheckBranch(view)
	r.nextAnnouncement = view.Now + broadcastInterval
	r.updateAgreement(view)
	for _, p := range table.ListPeers() {
		r.sendResolutions(p.Name)
	}
}

func (r *Resolver) updateAgreement(view component.View) {
	stake := r.sumStake(view.Epoch, func(state *peerState) bool {
		return len(r.resolutions) == 0 || state.hasRecordedResolution(r.resolutions[len(r.resolutions)-1])
	})
	if view.Self != component.NoValidator {
		stake += view.Epoch.Validators[view.Self].Stake
	}
	r.isAgreed = view.Epoch.ExceedsOneThird(stake)
}

// CheckBranch compares each new resolution with the block log. Blocks that are decided later are checked by
// View.KeptBlocks. If the block is pruned, or a gap separates it from the ledger, a validator waits for confirmBranch,
// and a node that does not vote goes on.
func (r *Resolver) CheckBranch(view component.View) {
	if r.unverifiedHeight > 0 {
		return
	}
	for index, resolution := range r.resolutions {
		if r.checkedHeights[resolution.Height] {
			continue
		}
		_, storedHeight := r.blockLog.GetRange()
		hasGap := store.HasGapAbove(r.blockLog, resolution.Height)
		certificate, err := r.blockLog.ReadCertificate(resolution.Height)
		switch {
		case err == nil && certificate.BlockHash != resolution.BlockHash:
			if r.abandonment == nil {
				r.abandonment = newAbandonment(resolution, certificate.BlockHash)
				r.unknownBranch = nil
				r.unannouncedHeight = 0
				r.reportFork()
			}
		case err == nil && !hasGap || max(view.Height, storedHeight) < resolution.Height:
			r.recordKeptBranch(view, resolution)
		case view.AppliedHeight < resolution.Height:
			continue // The block is on its way to the disk.
		case index == len(r.resolutions)-1 && view.Self != component.NoValidator:
			r.unannouncedHeight = 0
			r.unknownBranch = newUnknownBranch(resolution.Height, resolution.BlockHash)
		case index == len(r.resolutions)-1:
			r.unannouncedHeight = resolution.Height
		}
		r.checkedHeights[resolution.Height] = true
		r.nextAnnouncement = view.Now
	}
}

func newUnknownBranch(height uint64, keptBlock chain.Hash) *Summary {
	return &Summary{Height: height, BlockHashes: [2]chain.Hash{keptBlock}, IsBranchUnknown: true}
}

func (r *Resolver) recordKeptBranch(view component.View, resolution wire.Resolution) {
	if r.unknownBranch != nil && r.unknownBranch.Height <= resolution.Height {
		r.unknownBranch = nil
	}
	if r.unannouncedHeight <= resolution.Height {
		r.unannouncedHeight = 0
	}
	r.nextAnnouncement = view.Now
	r.env.RecordFailure(r.saveConfirmation(resolution))
}

// confirmBranch takes a peer's tip that is also a local block. From a follower, and above every gap, it ends
// unknownBranch; should that peer be faulty, the honest ones become witnesses. To a peer or an observer that may wait for
// it, a follower returns the tip.
func (r *Resolver) confirmBranch(view component.View, sender *peers.Peer, tip *wire.Tip) {
	if len(r.resolutions) == 0 {
		return
	}
	latest, state := r.resolutions[len(r.resolutions)-1], r.getPeerState(sender.Name)
	acceptsTip := sender.Protocol >= wire.ResolutionsPeerProtocol
	isUnconfirmed := r.unknownBranch != nil || r.unannouncedHeight > 0
	switch {
	case tip.Height < latest.Height:
	case r.isFollower(state) && isUnconfirmed && !store.HasGapAbove(r.blockLog, tip.Height):
		r.recordKeptBranch(view, latest)
	case !r.isFollower(state) && acceptsTip && r.checkedHeights[latest.Height] && !isUnconfirmed && r.GetSummary() == nil:
		r.env.SendControl(sender.Name, tip)
	}
}

// HandleResolutions records a peer's list, and returns the resolutions that this validator has adopted from it. It never
// replaces a resolution at the same height, which only an operator can correct.
func (r *Resolver) HandleResolutions(
	view component.View, sender *peers.Peer, message *wire.Resolutions,
) (adopted []wire.Resolution) {
	r.expireRefusals(view.Now)
	r.getPeerState(sender.Name).resolutions = message.List
	if !sender.TryServe(view.Now, peers.RequestCostBytes) {
		return nil
	}
	recorded := slices.DeleteFunc(slices.Clone(message.List), isConfirmation)
	for _, resolution := range recorded {
		isFollowing := func(state *peerState) bool { // A faulty sender alone must not raise ThroughHeight.
			return slices.ContainsFunc(state.resolutions, func(listed wire.Resolution) bool {
				return listed.HasSameBlock(resolution) && listed.ThroughHeight >= resolution.ThroughHeight
			})
		}
		if keptHash, isKnown := r.keptBlocks[resolution.Height]; isKnown && keptHash != resolution.BlockHash {
			sender.RejectMessage(view.Now, fmt.Errorf("the peer keeps block %s at height %d, and this validator block %s; "+
				"one of them must run resolve-fork again", resolution.BlockHash, resolution.Height, keptHash))
		} else if !isKnown && view.Epoch.ExceedsOneThird(r.sumStake(view.Epoch, isFollowing)) {
			r.adoptResolution(view, resolution)
			adopted = append(adopted, resolution)
		}
	}
	if len(recorded) > 0 {
		r.confirmResolution(view, sender, recorded[len(recorded)-1])
	}
	r.updateAgreement(view)
	return adopted
}

func (r *Resolver) adoptResolution(view component.View, resolution wire.Resolution) {
	r.env.RecordFailure(r.addResolution(resolution))
	r.keptBlocks[resolution.Height] = resolution.BlockHash
	for _, state := range r.peers {
		state.isWitness = false
	}
	for _, refusing := range r.refusingPeers {
		refusing.state.isWitness = false
	}
	r.CheckBranch(view)
}
