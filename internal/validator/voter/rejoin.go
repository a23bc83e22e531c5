package voter

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/rejoin"
)

type phase uint8

const (
	// phaseAsking: too few peers have answered. The key signs nothing.
	phaseAsking phase = iota
	// phaseFenced: the key signs above the height fence, and below it from each height's round fence.
	phaseFenced
	// phaseResumed: as phaseFenced, but a stall has made the key sign from its log at heights of protocol 1.
	phaseResumed
	// phaseDuplicate: another process signs with this key. This one never signs again.
	phaseDuplicate
)

// Rejoin says where this process may sign. Package rejoin has the rules and their proof.
type Rejoin struct {
	env    *component.Environment
	keys   []chain.PublicKey
	remote *remoteSession // nil without a remote signer.
	signer *signinglog.Signer
	sync   *component.LogSync[signinglog.Sequence]
	// waivedHeight is the height through which the operator has accepted forgotten votes.
	waivedHeight uint64

	attempt     *rejoin.Attempt
	nextNonce   uint64
	nextRequest time.Duration
	// answeredAt is when each peer last answered a request of checkPeerLog with a log that is not restored.
	answeredAt map[string]time.Duration

	phase phase
	fence uint64 // The height fence; 0 until enough peers have answered.
	// foundFence is the height fence for the whole pipeline depth, from which fence follows as epochs become known.
	foundFence uint64
	// firstRounds holds the round fences of consecutive heights in flight, from roundFenceHeight.
	roundFenceHeight uint64
	firstRounds      []int32
	// readyHeight is the highest block that may have had a certificate at the start. Clients get answers once it is
	// applied.
	readyHeight uint64
	// catchUpHeight is the network's height when this validator was last far behind it. Clients wait for it too, since
	// catch-up decides many blocks before the first of them is applied.
	catchUpHeight uint64
	// passedHeight is the highest height at which the key had passed a round when the validator rejoined.
	passedHeight uint64
	// isChainBounded means that the answers have shown a height to have had no certificate, which sets readyHeight.
	isChainBounded bool
	// cleanSequence, until it is synced, is the sequence number of the record that ended the lost state.
	cleanSequence signinglog.Sequence
	futureVotes   []futureVote
}

// StartAttempt stops signing and asks the peers anew.
func (r *Rejoin) StartAttempt() {
	r.attempt = rejoin.NewAttempt(r.env.Name, r.nextNonce)
	r.nextNonce++
	r.answeredAt = map[string]time.Duration{}
	r.phase, r.fence, r.nextRequest = phaseAsking, 0, 0
	r.firstRounds = nil
	r.isChainBounded = false
	if r.signer.IsLost() {
		r.env.Emit(event.SigningLogLost{Reason: r.signer.GetLossReason()})
	}
}

func (r *Rejoin) hasRejoined() bool { return r.phase >= phaseFenced }

// CanAnswerClients reports whether the validator has established that it has caught up with its peers.
func (r *Rejoin) CanAnswerClients(view component.View) bool {
	return r.HasCaughtUpOnce(view) && view.AppliedHeight >= r.catchUpHeight
}

// HasCaughtUpOnce reports whether the validator has applied every block that may have had a certificate at its start.
func (r *Rejoin) HasCaughtUpOnce(view component.View) bool {
	return r.isChainBounded && view.AppliedHeight >= r.readyHeight && !r.lacksDecidedBlocks(view)
}

// lacksDecidedBlocks reports whether the restart record or the remote signer names a block above the applied height,
// whatever the peers answer.
func (r *Rejoin) lacksDecidedBlocks(view component.View) bool {
	return view.AppliedHeight < r.env.GetIncarnation().GetKeptHeight() || r.remote.mayBeAhead(view.AppliedHeight)
}

// IsStalledWithPeers reports whether the signing log is intact, and the chain has stalled at the applied height as far
// as more than one third of stake knows. That suffices for the answers that do not age.
func (r *Rejoin) IsStalledWithPeers(view component.View, table *peers.Table) bool {
	if r.signer.IsLost() || view.Self == component.NoValidator || view.Now < view.ProgressAt+logCheckStallAge ||
		table.GetNetworkHeight() > view.AppliedHeight || r.lacksDecidedBlocks(view) {
		return false
	}
	stake := table.SumStake(view.Epoch, func(p *peers.Peer) bool { return p.Height == view.AppliedHeight })
	return view.Epoch.ExceedsOneThird(stake + view.Epoch.Validators[view.Self].Stake)
}

// GetFence returns the height through which this validator signs nothing in round 0.
func (r *Rejoin) GetFence(view component.View) uint64 {
	switch {
	case r.remote.mayBeAhead(view.AppliedHeight): // Frames name the applied height.
		return component.StandbyFence
	case view.IsSuspended || r.phase == phaseDuplicate || !r.remote.coversHeight(view.Height+1) || r.remote.isFailing():
	case r.hasResumedV1(view.Epoch):
		return r.signer.GetFloor()
	case r.fence != 0:
		return max(r.fence, r.signer.GetFloor())
	}
	return component.InfiniteFence
}

// findFirstRound returns the round from which the key may sign at a height in flight.
func (r *Rejoin) findFirstRound(view component.View, height uint64) (round int32, isAllowed bool) {
	switch {
	case view.IsSuspended || r.phase == phaseDuplicate || height <= r.signer.GetFloor():
		return 0, false
	case !r.remote.coversHeight(height) || height <= r.env.GetIncarnation().GetKeptHeight():
		return 0, false
	case height > view.Height+rejoin.GetSigningDepth(view.Epochs.GetAt(height), r.env.PipelineDepth):
		return 0, false
	case r.isAboveFences(height, 0) || r.hasResumedV1(view.Epochs.GetAt(height)):
		return 0, true
	}
	return r.findRoundFence(height)
}

func (r *Rejoin) findRoundFence(height uint64) (firstRound int32, found bool) {
	if height < r.roundFenceHeight || height-r.roundFenceHeight >= uint64(len(r.firstRounds)) {
		return 0, false
	}
	return r.firstRounds[height-r.roundFenceHeight], true
}

// isAboveFences reports whether the key cannot have signed at height and round before this start.
func (r *Rejoin) isAboveFences(height uint64, round int32) bool {
	firstRound, hasRoundFence := r.findRoundFence(height)
	return r.fence != 0 && height > r.fence || hasRoundFence && round >= firstRound
}

func (r *Rejoin) isCollectingAnswers(view component.View) bool {
	return r.phase != phaseDuplicate && (r.fence == 0 || r.fence > view.Height)
}

// getLogState counts a restored log as lost under protocol 1, which has no round fence.
func (r *Rejoin) getLogState(view component.View) rejoin.LogState {
	switch {
	case r.signer.IsRestored() && view.Epoch.Parameters.GetProtocol().HasRoundFence:
		return rejoin.LogRestored
	case r.signer.IsLost():
		return rejoin.LogLost
	}
	return rejoin.LogIntact
}

// isWaived reports whether the key signs although it may have forgotten votes at undecided heights. A waiver by release
// 0.4.0 has only waivedHeight.
func (r *Rejoin) isWaived(view component.View) bool {
	return signinglog.IsWaived(r.signer) || view.Height < r.waivedHeight
}

func (r *Rejoin) buildChain(view component.View) rejoin.Chain {
	chainView := rejoin.Chain{Now: view.Now, Height: view.Height, ProgressAt: view.ProgressAt, Log: r.getLogState(view)}
	chainView.IsWaived = r.isWaived(view)
	for offset := range r.env.PipelineDepth {
		chainView.Epochs = append(chainView.Epochs, view.Epochs.GetAt(view.Height+1+offset))
	}
	chainView.FollowingEpoch = view.Epochs.GetAt(view.Height + 1 + r.env.PipelineDepth)
	return chainView
}

// Advance derives the fences and the phase from the answers so far.
func (r *Rejoin) Advance(view component.View, table *peers.Table) {
	r.checkFutureVotes(view)
	// The validator counts itself toward a quorum, so it must first know how far its key has signed.
	if r.isCollectingAnswers(view) && r.remote.coversHeight(view.Height+1) {
		r.updateFences(view, table)
	}
	r.boundChain(view, table)
	// The network's height falls if its peers disconnect or their branch is abandoned.
	if networkHeight := table.GetNetworkHeight(); table.IsFarBehind(view) || networkHeight < r.catchUpHeight {
		r.catchUpHeight = networkHeight
	}
}

func (r *Rejoin) updateFences(view component.View, table *peers.Table) {
	chainView := r.buildChain(view)
	if r.fence == 0 {
		if fence, found := r.attempt.FindFence(chainView); found {
			r.foundFence = fence
			r.setFence(rejoin.LowerFence(chainView, fence))
			r.enterPhase(view, phaseFenced)
			r.env.Emit(event.Rejoined{Height: view.Height, Fence: r.fence})
		}
	} else if fence := rejoin.LowerFence(chainView, r.foundFence); fence < r.fence && !r.signer.IsLost() {
		r.fence = fence
	}
	if view.Epoch.Parameters.GetProtocol().HasRoundFence {
		r.updateRoundFence(view, chainView)
	} else {
		r.resumeIfStalledV1(view, chainView, table)
	}
}

// enterPhase raises the phase to at least next, in which the key may sign.
func (r *Rejoin) enterPhase(view component.View, next phase) {
	if !r.hasRejoined() {
		r.passedHeight = r.findHighestPassedHeight(view)
	}
	r.phase = max(r.phase, next)
}

// awaitsChainBound reports whether further answers may let the validator answer clients sooner.
func (r *Rejoin) awaitsChainBound(view component.View) bool {
	return !r.isChainBounded || view.Height < r.readyHeight
}

// boundChain looks for a height that had no certificate at the start. A fence does not show one: the heights in flight
// may have certificates that the responders lack, and a quorum of the next epoch may have continued without them.
// Clients get answers from the block below it, which a single validator may have decided and shown to a client.
func (r *Rejoin) boundChain(view component.View, table *peers.Table) {
	if !r.awaitsChainBound(view) || !r.remote.coversHeight(view.Height+1) {
		return
	}
	chainView := r.buildChain(view)
	if r.hasRejoined() {
		if height, found := r.attempt.FindUnpassedHeight(chainView, r.passedHeight); found {
			r.setChainBound(height - 1)
			return
		}
	}
	isCaughtUpWith := func(name string) bool {
		p := table.FindPeer(name)
		hasSentProbe := p != nil && p.BaseHeight > 0
		return hasSentProbe && p.FenceHeight != component.StandbyFence && p.Height <= view.Height
	}
	if !r.HasPrecommittedBlock(view.Height+1) && r.attempt.CanServeReads(chainView, isCaughtUpWith) {
		r.setChainBound(view.Height)
		r.env.Emit(event.ReadsServedInStall{Height: view.Height})
	}
}

// setChainBound records that no block above height had a certificate at the start.
func (r *Rejoin) setChainBound(height uint64) {
	if !r.isChainBounded || height < r.readyHeight {
		r.readyHeight = height
	}
	r.isChainBounded = true
}

// HasPrecommittedBlock reports whether a certificate at height may include a vote in the signing log.
func (r *Rejoin) HasPrecommittedBlock(height uint64) bool {
	return slices.ContainsFunc(r.signer.ListVotes(height), func(vote chain.Vote) bool {
		return vote.Step == chain.StepPrecommit && !vote.BlockHash.IsZero()
	})
}

func (r *Rejoin) updateRoundFence(view component.View, chainView rejoin.Chain) {
	firstRounds := r.attempt.ListFirstRounds(chainView)
	if len(firstRounds) > 0 {
		r.enterPhase(view, phaseFenced)
		if previous, found := r.findRoundFence(view.Height + 1); !found || previous != firstRounds[0] {
			r.env.Emit(event.RoundFenceSet{Height: view.Height + 1, FirstRound: firstRounds[0]})
		}
	}
	r.roundFenceHeight = view.Height + 1
	r.firstRounds = firstRounds
}

func (r *Rejoin) setFence(fence uint64) {
	r.fence = fence
	if r.signer.IsLost() {
		r.sync.RequestSync(r.signer.SetFence(fence))
		r.fence = r.signer.GetFence()
	}
}

// PruneLog drops the records through appliedHeight. It keeps every record until the answers that could
// contradict the log are in.
func (r *Rejoin) PruneLog(appliedHeight uint64) {
	if !r.hasRejoined() {
		return
	}
	r.signer.EndWaiver(r.fence, appliedHeight)
	wasLost := r.signer.IsLost()
	if sequence := r.signer.Prune(appliedHeight); wasLost && !r.signer.IsLost() {
		// The next vote may be far off, and until a sync a restart would find the log lost again.
		r.cleanSequence = sequence
		r.sync.RequestSync(sequence)
	}
}

// ReportCleanLog emits event.SigningLogClean once the end of the lost state is synced.
func (r *Rejoin) ReportCleanLog() {
	if r.cleanSequence != 0 && r.cleanSequence <= r.sync.Synced && !r.signer.IsLost() {
		r.cleanSequence = 0
		r.env.Emit(event.SigningLogClean{Fence: r.signer.GetFence()})
	}
}

func (r *Rejoin) isLogClean() bool { return r.cleanSequence == 0 && !r.signer.IsLost() }
