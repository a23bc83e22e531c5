package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

// ErrNotReady refuses a submission while the validator rejoins, catches up, is cut off or shuts down.
var ErrNotReady = errors.New("validator is not ready")

// maxPause is the longest time without a turn, several ticks, after which a validator's readiness still holds.
const maxPause = 2 * time.Second

// rejoinPeriod is the time in which a validator that has returned catches up and is seen to vote.
const rejoinPeriod = 5 * time.Second

// Counters are totals since the process started.
type Counters = event.Counters

// Status is a snapshot of a validator's state.
type Status struct {
	Name string
	// Ready means that the validator has established that it has caught up with its peers, and is neither cut off nor
	// stopping.
	Ready bool
	// ExpiresAt is the monotonic time through which Ready holds without another turn. See ApplyExpiry.
	ExpiresAt time.Duration
	// IsCutOff means that it would be ready, but the chain can commit without its knowledge. Its blocks are
	// valid, and its state may be stale.
	IsCutOff bool
	// IsBypassed means that the other sites commit without this one, whose links are slow, and that it forwards batches.
	IsBypassed bool
	// IsDiskBehind means that others have applied a block that has waited for seconds for this validator's disk.
	IsDiskBehind bool
	// HasCaughtUpOnce means that the validator has caught up since its start. It is false on an observer.
	HasCaughtUpOnce bool
	// AcceptsBatches is true while Ready is, and also while a network that is slow as a whole makes its reads stale.
	AcceptsBatches bool
	// IsSlow means that the validator has declared that it lags its site.
	IsSlow bool
	// IsStalled means that it has reached its peers in a stall, but that the next block may have a certificate which none
	// of them holds. Its blocks are valid, as with IsCutOff.
	IsStalled bool
	// Signing means that the validator votes, with a signing log that is not lost on disk. Otherwise
	// SigningDetail says why not and what to do.
	Signing       bool
	SigningDetail string
	// IsSigningLogLost means that the log may lack ballots that the key has signed.
	IsSigningLogLost bool
	// HasFoundDuplicate means that another process has voted with the key, so this one signs nothing until a restart.
	HasFoundDuplicate bool
	// HasRemoteSigner means that the keys are in another process. SignerFailure is why it does not sign, or "".
	HasRemoteSigner bool
	SignerFailure   string
	// SigningDelay is the least that each of the latest ballots has waited for the remote signer or the disk.
	SigningDelay time.Duration
	// BlockSyncDelay is the least that each of the latest syncs of the block log has taken.
	BlockSyncDelay time.Duration
	// IsObserver means that the node has no stake. Staleness is why it is not ready.
	IsObserver bool
	Staleness  string
	// ObserverCount is the number of observers that are connected to this validator.
	ObserverCount int
	// IsRemoved means that the firm is not in Epoch, and was in an earlier one.
	IsRemoved     bool
	StopRehearsal rehearsal.Status
	// Fork, if not nil, has stopped the validator.
	Fork *fork.Summary
	// UnconfirmedHeight is the height through which the stored blocks may be of an abandoned branch, or 0.
	UnconfirmedHeight uint64

	Height      uint64 // The last committed block that is synced and applied.
	BlockHash   chain.Hash
	BlockTimeMs int64
	// NetworkHeight is the highest height that peers with more than one third of stake report.
	NetworkHeight uint64
	// KeptHeight is chain.Incarnation.GetKeptHeight.
	KeptHeight uint64

	// UpcomingEpochs are the known epochs that start above Height, in ascending order.
	UpcomingEpochs []*chain.Epoch

	// The remaining consensus fields describe the lowest undecided height.
	Epoch         *chain.Epoch
	Round         int32
	Step          chain.Step
	Proposer      int
	HasProposal   bool
	Prevoters     chain.Bitmap
	Precommitters chain.Bitmap
	// HasJustResumed means that a pause of this process has ended within rejoinPeriod.
	HasJustResumed bool
	// Absent holds the validators whose votes have not arrived in recent heights.
	Absent chain.Bitmap

	// Peers has one element per validator of Epoch.
	Peers []PeerStatus
	// SiteRoundTrips[a][b] is the round trip that site a measures to site b; 0 if unknown.
	SiteRoundTrips [][]time.Duration

	MempoolBatches int
	MempoolBytes   int
	Counters       Counters
	Estimates      Estimates
	// Traffic is no snapshot: it keeps counting, and is safe from any goroutine.
	Traffic *component.Traffic
}

// ApplyExpiry withdraws the readiness if it has expired at now, as in a process that was paused or is overloaded.
func (s *Status) ApplyExpiry(now time.Duration) {
	s.AcceptsBatches = s.AcceptsBatches && now <= s.ExpiresAt
	s.HasJustResumed = s.HasJustResumed || !s.IsObserver && now > s.ExpiresAt
	if !s.Ready || now <= s.ExpiresAt {
		return
	}
	s.Ready = false
	if s.IsObserver {
		s.Staleness = "its latest block or announcement is too old"
	} else {
		s.IsCutOff = true
	}
}

// CanServeBoundedReads reports whether a validator that is not ready may serve a read whose bound its state meets.
// During its first catch-up it may not: that state can be older than one that it has served before a loss of its disk.
func (s *Status) CanServeBoundedReads() bool {
	return (s.IsCutOff || s.IsRemoved || s.IsStalled || s.IsDiskBehind && s.HasCaughtUpOnce) && s.Fork == nil
}

// PeerStatus is what a validator knows of one peer.
type PeerStatus struct {
	Connected bool
	// HasFence means that the peer knows where it may sign, which below its fence is only in later rounds.
	HasFence bool
	// HasIntactLog means that the peer had no fence in a stall, and has just answered a rejoin request.
	HasIntactLog bool
	// IsSilent means that the peer is connected but does not answer.
	IsSilent bool
	// HasJustReturned means that the peer has connected or ended a silence within rejoinPeriod.
	HasJustReturned bool
	// Signing means that the peer has applied the block at its fence and is not stopping.
	Signing bool
	// HasReservedStop means that its operator has asked whether it is safe to stop, and may do so now.
	HasReservedStop bool
	// IsStopUnacknowledged means that it has answered no active stop reservation of this validator.
	IsStopUnacknowledged bool
	// LacksUptime means that it has connected, crashed or been silent too recently for a stop to rely on it.
	LacksUptime bool
	// IsSlow means that its answer to the active reservation reports a slow disk or signer.
	IsSlow bool
	// UnreachablePeers holds the indexes of the validators that it has last reported as unreachable.
	UnreachablePeers chain.Bitmap
	Height           uint64
	// ClockOffset is the peer's clock minus the local clock, from the last probe.
	ClockOffset time.Duration
}

// GetStore returns the block log, whose read methods are safe from any goroutine.
func (r *Replica) GetStore() *blocklog.Store { return r.storage.Store }

// GetLedger returns the ledger, whose read methods are safe from any goroutine.
func (r *Replica) GetLedger() *ledger.Ledger { return r.storage.Ledger }

// IsReady returns Status.Ready.
func (r *Replica) IsReady() bool {
	if r.config.IsObserver {
		return r.isObserverCurrent()
	}
	view := r.getView()
	return r.hasCaughtUp(view) && !r.isCutOff(view, r.peers) && !r.isDiskBehind(view, r.peers)
}

// AcceptsBatches returns Status.AcceptsBatches. If slow consensus refused batches, every client would fail over, and
// send its batches again to validators that are as slow.
func AcceptsBatches(r *Replica) bool {
	view := r.getView()
	return !r.config.IsObserver && r.hasCaughtUp(view) &&
		(r.peers.Mesh.IsOwnSiteNeeded() || !r.isCutOff(view, r.peers)) &&
		(!r.isDiskBehind(view, r.peers) || !r.log.IsDiskOverdue(view.Now))
}

// IsSlow returns Status.IsSlow.
func IsSlow(r *Replica) bool { return r.peers.Lags.IsSelfSlow() }

func (c *components) isCutOff(view component.View, table *peers.Table) bool {
	return table.IsCutOff(view) || table.IsIsolated(view) && c.voter.Rejoin.HasPrecommittedBlock(view.Height+1)
}

// isDiskBehind returns Status.IsDiskBehind. If every disk is slow, the validator is as current as the others.
func (c *components) isDiskBehind(view component.View, table *peers.Table) bool {
	return c.log.IsApplyOverdue(view.Now) && table.GetClaimedHeight() > view.AppliedHeight
}

func (r *Replica) hasCaughtUp(view component.View) bool {
	return r.voter.Rejoin.CanAnswerClients(view) && !r.peers.IsFarBehind(view) && !view.IsSuspended &&
		!r.stopDeadline.IsSet() && !r.hasFailed() && !r.forks.IsBranchDisputed(view, r.peers)
}

func isRemoved(view component.View, name string) bool {
	for epoch := view.Epoch; view.Self == component.NoValidator && epoch.Number > 0; {
		epoch = view.Epochs.GetAt(epoch.StartHeight - 1)
		if _, isMember := epoch.FindValidator(name); isMember {
			return true
		}
	}
	return false
}

// listEpochsAbove returns the epochs after the first one that start above height, in ascending order.
func listEpochsAbove(view component.View, height uint64) (epochs []*chain.Epoch) {
	epoch := view.Epochs.GetAt(view.Height + chain.MaxPipelineDepth)
	for epoch.Number > 0 && epoch.StartHeight > height {
		epochs = append(epochs, epoch)
		epoch = view.Epochs.GetAt(epoch.StartHeight - 1)
	}
	slices.Reverse(epochs)
	return epochs
}

// GetStatus returns a snapshot that shares no mutable state with the replica, except for Traffic.
func (r *Replica) GetStatus() Status {
	view, applied, progress := r.getView(), r.log.GetApplied(), r.pipeline.GetProgress()
	status := Status{
		Name: r.config.Name, Ready: r.IsReady(), Signing: r.voter.IsSigningDurably() && !view.IsSuspended,
		IsSigningLogLost: r.voter.IsLogLost(), Fork: fork.AddGapStatus(r.forks.DescribeFork(), r.storage.Store),
		Height: applied.Height, BlockHash: applied.Hash, BlockTimeMs: applied.TimeMs,
		NetworkHeight: r.peers.GetNetworkHeight(),
		Epoch:         view.Epoch, Round: progress.Round, Step: progress.Step, Proposer: progress.Proposer,
		HasProposal: progress.HasProposal, Prevoters: progress.Prevoters, Precommitters: progress.Precommitters,
		Peers: make([]PeerStatus, len(view.Epoch.Validators)), SiteRoundTrips: r.peers.Mesh.Links.CopyRoundTrips(),
		Counters: r.counters, Estimates: r.getEstimates(view, r.env, r.peers),
		HasRemoteSigner: r.config.RemoteSigner != nil, SignerFailure: r.voter.DescribeSignerFailure(),
	}
	status.StopRehearsal = r.StopRehearsal.GetStatus()
	status.IsRemoved = isRemoved(view, r.config.Name)
	if status.Fork != nil {
		status.SigningDetail = status.Fork.String()
	} else if !status.Signing {
		status.SigningDetail = cmp.Or(r.snapshots.DescribeProgress(view), r.voter.DescribeSigning(view))
	}
	status.UnconfirmedHeight = r.forks.GetUnconfirmedHeight()
	status.KeptHeight = r.env.GetIncarnation().GetKeptHeight()
	status.HasFoundDuplicate = r.voter.Rejoin.HasFoundDuplicate()
	status.UpcomingEpochs = listEpochsAbove(view, applied.Height)
	status.SigningDelay = r.voter.GetSigningDelay()
	status.BlockSyncDelay = r.log.GetSyncDelay()
	status.IsCutOff = !status.Ready && r.hasCaughtUp(view) && r.isCutOff(view, r.peers)
	status.IsBypassed = r.forwarder.IsActive() && r.peers.Throttle.IsIsolated()
	status.IsDiskBehind = r.isDiskBehind(view, r.peers)
	status.HasCaughtUpOnce = !r.config.IsObserver && r.voter.Rejoin.HasCaughtUpOnce(view) && !view.IsSuspended
	status.AcceptsBatches = AcceptsBatches(r)
	status.IsSlow = IsSlow(r)
	status.IsStalled = !status.Ready && !r.config.IsObserver && !view.IsSuspended && !view.IsStopping && !r.hasFailed() &&
		r.voter.Rejoin.IsStalledWithPeers(view, r.peers) && !r.forks.IsBranchDisputed(view, r.peers)
	status.ExpiresAt = r.now + maxPause
	status.HasJustResumed = r.resumedAt.IsSet() && !r.resumedAt.IsReached(r.now-rejoinPeriod)
	for index, validator := range view.Epoch.Validators {
		if p := r.peers.FindPeer(validator.Name); p != nil {
			status.Peers[index] = PeerStatus{
				Connected: true, Signing: p.FenceHeight <= p.Height && !p.IsStopping, Height: p.Height,
				ClockOffset: p.ClockOffset, IsSilent: p.IsSilent(view),
				HasFence:     p.FenceHeight < component.StandbyFence && !p.IsStopping,
				HasIntactLog: r.voter.Rejoin.HasIntactLog(view, p.Name),
			}
			status.Peers[index].HasJustReturned = p.HasJustReturned(view, rejoinPeriod)
			status.Peers[index].addStopState(view, r.peers, p)
		}
		if r.peers.Participation.IsAbsent(view, index) {
			status.Absent.Set(index)
		}
	}
	pooledCount, pooledBytes := r.pool.GetSize()
	waitingCount, waitingBytes := r.admission.GetSize()
	status.MempoolBatches, status.MempoolBytes = pooledCount+waitingCount, pooledBytes+waitingBytes
	status.Traffic = &r.env.Outbox.Traffic
	frameCounts := r.env.Outbox.FrameCounts
	status.Counters.ConsensusFrames = frameCounts[component.ClassConsensus]
	status.Counters.DataFrames = frameCounts[component.ClassData]
	status.Counters.ControlFrames = frameCounts[component.ClassControl]
	status.Counters.CrossSiteBatchBytes = r.env.Outbox.CrossSiteBatchBytes
	if status.ObserverCount = r.feed.CountObservers(); r.config.IsObserver {
		r.addObserverStatus(&status)
	}
	return status
}
