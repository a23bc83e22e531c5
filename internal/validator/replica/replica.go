// Package replica is a whole validator as a deterministic state machine. It is the driver of the
// components that docs/internals/architecture.md lists: it gives each a view, and carries each one's results to
// the others. Package node runs it on real sockets, disks and clocks, and package sim on simulated ones.
//
// All methods are called from one thread. The caller passes inputs with the Handle methods, Submit
// and the completions of Environment.RunAsync, then calls Advance, and calls Advance again at the
// time that it returns.
package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/ancestry"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/observation"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/pipeline"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/sync/catchup"
	"github.com/wickerline/wickerline/internal/validator/voter"
)

// components are the parts of a validator whose state depends on the tip. A snapshot replaces them all.
type components struct {
	log        *commitlog.Log
	voter      *voter.Voter
	pool       *batches.Pool
	admission  *batches.Admission
	receiver   *batches.Receiver
	router     *relay.Router
	reporter   *batches.Reporter
	pipeline   *pipeline.Pipeline
	selector   *proposers.Selector
	downloader *catchup.Downloader
	snapshots  *catchup.Snapshots
	backfill   *ancestry.Backfill
	// unsent holds the batches that clients have submitted since the last flush. They share their messages.
	unsent component.Broadcast
}

// Replica is one validator.
type Replica struct {
	// LossRecovery tells the host when a restart would undo a loss of the signing log.
	LossRecovery *signinglog.LossRecovery
	// ReadBarrier takes the reads of the present. Each request is an input, so Advance must follow it.
	ReadBarrier *readbarrier.Barrier
	// ForwardedReads carries the reads of a slow site. Each call is an input too.
	ForwardedReads *forwarding.Reads
	// StopRehearsal lasts at most as long as the reservation of ReserveStop.
	StopRehearsal *rehearsal.Rehearsal

	config Config
	host   Environment
	env    *component.Environment

	components
	sharedAdmission atomic.Pointer[batches.Admission] // admission, for other goroutines.

	// The owners of files and connections last as long as the process.
	storage       *commitlog.Storage
	peers         *peers.Table
	server        *catchup.Server
	repair        *catchup.PartRepair
	forwarder     *forwarding.Forwarder
	forwardServer *forwarding.Server
	// throttledPeers are those of the last calls of Environment.SetThrottled.
	throttledPeers map[string]bool
	hadNeededLinks bool // At that time.
	pacer          *forwarding.Pacer
	forks          *fork.Detector
	feed           *observation.Feed
	follower       *observation.Follower // Used only by an observer.

	now          time.Duration // When the current input arrived.
	nextTick     time.Duration
	resumedAt    monotonic.Optional // The end of the last pause.
	announceBy   monotonic.Optional // Set once BeginStop is called.
	stopDeadline monotonic.Optional // Set once the stop is announced.
	stopHeight   uint64             // The tip at that time.
	peerEpochs   []*chain.Epoch     // The last argument of Environment.OnEpochs.
	turns        turnPacer
	counters     Counters
}

// getView returns the view for the next call of a component.
func (r *Replica) getView() component.View {
	view := r.log.GetView(r.now)
	view.IsStopping = r.stopDeadline.IsSet() || r.StopRehearsal.IsAnnounced()
	view.IsSuspended = r.snapshots.IsSuspended() || r.hasForked()
	view.Fence = r.voter.Rejoin.GetFence(view)
	return view
}

func (r *Replica) readClock() {
	previous := r.now
	r.now = r.env.Clock.GetMonotonic()
	if hasAdvanced := r.nextTick > 0; hasAdvanced && r.now > previous+maxPause {
		r.peers.RecordPause(r.now)
		r.resumedAt.Set(r.now)
	}
}

func (r *Replica) hasFailed() bool { return r.env.GetFailure() != nil }

// Advance performs all work that the inputs so far and the clock allow. It returns the monotonic time
// of the next call. After an error the process must exit; nothing further is signed or sent.
func (r *Replica) Advance() (time.Duration, error) {
	if r.hasFailed() {
		return 0, r.env.GetFailure()
	}
	r.readClock()
	r.env.ClearDeadline()
	r.announceStop()
	if r.StopRehearsal.IsRunning() && r.StopRehearsal.Advance(r.getView(), r.pipeline) {
		r.peers.AnnounceState(r.getView())
		r.updateRelays()
	}
	if r.forks.HasWork() {
		r.forks.Advance(r.getView(), r.peers)
	}
	if r.hasForked() {
		return r.advanceForked(), nil
	}
	if r.config.IsObserver {
		return r.advanceObserver(), r.env.GetFailure()
	}
	// Other validators wait for what this one relays, so that leaves before any local work.
	if !r.snapshots.IsSuspended() {
		r.relayReceived(r.receiver.Advance(r.getView()), r.env.Outbox, r.StopRehearsal.IsMuted())
	}
	r.flushNetwork()
	if r.now >= r.nextTick {
		r.runTick()
	}
	r.env.WakeAt(r.nextTick)
	r.peers.Advance(r.getView())
	r.peers.Throttle.Advance(r.getView())
	r.server.Advance(r.getView())
	advanceForwarding(r)
	if r.forwarder.IsDownloadPaused(r.now) {
		r.snapshots.RecordPause()
	} else {
		r.backfill.Advance(r.getView(), r.peers)
		r.snapshots.Advance(r.getView(), r.log.IsIdle() && r.voter.IsIdle())
	}
	if !r.snapshots.IsSuspended() {
		r.turns.hasUrgentInput = r.turns.hasUrgentInput || r.pipeline.NeedsTurn()
		r.turns.runIfDue(r.env, r.now, r.peers.GetRevision(), func() {
			r.voter.Rejoin.Advance(r.getView(), r.peers)
			r.updateSigning()
			r.advanceRemoteSigner()
			for !r.hasStopped() && r.advanceHeights() {
			}
			r.advanceCatchUp()
		})
		if r.receiver.IsDue(r.now) { // For a new proposal, or for this validator's turn.
			r.env.RequestAdvance(r.now)
		}
		r.sendBatches(r.admission.ReleaseBatches(r.getView()))
		r.reporter.Advance(r.getView(), r.pipeline.ListNextProposers)
		if !r.hasStopped() {
			r.ReadBarrier.Advance(r.getView())
		}
	}
	if r.feed.IsAnnouncementDue(r.now, r.log.GetApplied().Height) {
		r.feed.AnnounceHeight(r.getView(), r.IsReady())
	}
	if !r.hasFailed() {
		r.flushNetwork()
	}
	return r.env.GetDeadline(), r.env.GetFailure()
}

func (r *Replica) flushNetwork() {
	r.sendBatches(r.unsent)
	r.unsent = component.Broadcast{}
	r.router.DeliverQuorums(r.pipeline.FindTally)
	r.router.Advance(r.now)
	r.env.WakeAt(r.env.Outbox.Flush(r.now))
}

func (r *Replica) runTick() {
	r.nextTick = r.now + component.TickInterval
	view := r.getView()
	r.peers.RunTick(view)
	r.peers.AnnounceUnreachablePeers(view)
	r.peers.Lags.RunTick(view, r.sampleLag(r.env))
	r.sendBatches(r.admission.ResendBatches(view))
	r.pool.RunTick(r.now)
	r.voter.Rejoin.RepeatRequests(view, r.peers)
	r.forks.ProbeGaps(view, r.peers.ListPeers())
	r.forks.CheckAnnouncedResolutions(view, r.peers)
	r.forks.RepeatTip(view, r.peers.ListPeers(), r.log.GetApplied().Hash)
	r.server.RunTick(r.now)
	r.forwardServer.RunTick(r.now)
	r.repair.RunTick(r.now, r.peers.ListPeers())
	r.snapshots.RunTick(view)
	if epoch := r.snapshots.FindUnsupportedEpoch(); epoch != nil {
		r.env.RecordFailure(commitlog.BuildBinaryTooOldError(epoch))
	}
	r.log.PruneBlocks(view)
}

// advanceHeights gives each height one turn, lowest first, and reports whether to repeat.
func (r *Replica) advanceHeights() (hasChanged bool) {
	view := r.getView()
	r.router.DeliverQuorums(r.pipeline.FindTally) // A decision ends the tally.
	for height := view.Height + 1; height <= view.Height+r.env.PipelineDepth; height++ {
		if view.Epochs.GetAt(height).Parameters.ProtocolVersion > chain.LatestProtocolVersion {
			break
		}
		step := r.pipeline.AdvanceHeight(view, height)
		if step.Conflict != nil {
			r.recordConflict(*step.Conflict)
			return false
		}
		r.voter.QueueMessages(step.Unsigned)
		for _, vote := range step.OwnVotes {
			r.voter.Rejoin.CheckOwnVote(view, vote)
		}
		if step.Decision != nil {
			r.peers.Participation.RecordVoters(view, height, r.router.ListVoters(height))
			r.appendDecision(step.Decision)
			return true
		}
		if len(step.OwnVotes) > 0 { // After a decision the voter has a height that the pipeline lacks, until moveWindow.
			r.updateSigning()
		}
		hasChanged = hasChanged || step.HasChanged
		r.sendOwnMessages()
	}
	turn := r.pipeline.FinishTurn(view)
	r.router.HandleTurn(turn)
	return hasChanged
}

// advanceCatchUp decides downloaded blocks and requests further ones.
func (r *Replica) advanceCatchUp() {
	r.downloader.CheckBlocks(r.getView())
	for range catchup.BlocksPerTurn {
		if r.hasStopped() || !r.log.HasCapacity() {
			return
		}
		downloaded := r.downloader.TakeBlock(r.getView())
		if downloaded == nil {
			break
		}
		if r.forks.IsResolvedBlock(downloaded.Block.Header, r.log.GetTip().Hash) {
			r.downloader.RejectBlock(r.now, downloaded, fork.ErrAbandonedBranch)
			break
		}
		if downloaded.Block.Header.ParentHash == r.log.GetTip().Hash { // A vote of another branch is part of a fork.
			r.voter.CheckOwnSignature(r.getView(), nil, downloaded.Commit.GetCertificate())
		}
		r.updateSigning()
		switch step := r.pipeline.DecideCertified(r.getView(), downloaded.Block, downloaded.Commit); {
		case step.Decision != nil:
			r.appendDecision(step.Decision)
		case step.Conflict != nil:
			r.recordConflict(*step.Conflict)
		}
	}
	if !r.snapshots.ReplacesBlocks() {
		isLocalOnly := r.forwarder.IsDownloadPaused(r.now) || r.peers.SlowLinks.IsAtOnset(r.now)
		r.downloader.RequestBlocks(r.getView(), r.pipeline.HasLikelyWinner(), isLocalOnly,
			r.feed.ListKeptSources(r.getView())...)
	}
}

func (r *Replica) appendDecision(decision *commitlog.Decision) {
	if err := r.log.AppendDecision(r.now, decision); err != nil {
		r.env.RecordFailure(err)
		return
	}
	broadcast := r.admission.RecordCommit(r.getView(), decision.Block.Batches, decision.Delay)
	r.StopRehearsal.RecordDecision(r.now, decision.Delay)
	r.downloader.RecordDecision(decision.Height, decision.BatchBytes)
	r.moveWindow()
	r.sendBatches(broadcast)
}

// moveWindow tells the components of a new tip.
func (r *Replica) moveWindow() {
	view := r.getView()
	futureMessages := r.pipeline.MoveWindow(view, r.voter.MoveWindow(view))
	r.updatePeerEpochs()
	r.peers.Participation.UpdateEpoch(view)
	r.updateRelays()
	r.voter.Rejoin.Advance(view, r.peers)
	r.updateSigning()
	for _, message := range futureMessages {
		startedAt := r.env.Clock.GetMonotonic()
		if err := r.handleConsensusMessage(message.Sender, message.DecodeMessage(), message.ArrivalMs); err != nil {
			message.Sender.RejectMessage(r.now, err)
		}
		if r.host.ChargePeer != nil {
			r.host.ChargePeer(message.Sender.Name, r.env.Clock.GetMonotonic()-startedAt)
		}
	}
}

func (r *Replica) updatePeerEpochs() {
	if epochs := r.log.ListPeerEpochs(r.snapshots.Syncer.GetLatestEpoch()); !slices.Equal(epochs, r.peerEpochs) {
		r.peerEpochs = epochs
		r.host.OnEpochs(epochs...)
	}
}

func (r *Replica) updateRelays() {
	r.peers.UpdateRelays(r.getView(), r.pipeline.GetExcluded())
	r.router.SetTip(r.getView())
}

// updateSigning shows the voter ownVotes, which may be by its key. It then starts or stops signing at each height as
// the fences allow, and tells the peers of a new fence.
func (r *Replica) updateSigning(ownVotes ...chain.Vote) {
	for _, vote := range ownVotes {
		r.voter.Rejoin.CheckOwnVote(r.getView(), vote)
	}
	view := r.getView()
	for _, change := range r.voter.UpdateSigning(view) {
		r.voter.RepeatVotes(r.pipeline.ApplySigningChange(change))
	}
	r.peers.AnnounceChanges(view)
}

func (c *components) sendBatches(broadcast component.Broadcast) {
	broadcast.IsHighLoad = c.pool.IsHighLoad()
	c.router.SendBatches(broadcast)
}

func (c *components) relayReceived(received batches.Received, outbox *component.Outbox, isMuted bool) {
	if !isMuted {
		for _, request := range received.Requests {
			c.router.HandleBatches(request.Sender, request.Request, request.Batches)
		}
		c.router.DistributePulled(received.Pulled)
	}
	if received.IsAwaited {
		outbox.ExpediteAll()
	}
}

func (r *Replica) sendOwnMessages() {
	if r.StopRehearsal.IsMuted() {
		return // They stay queued, and leave at once if the rehearsal fails.
	}
	for _, message := range r.voter.ReleaseMessages(r.getView()) {
		if r.pipeline.WithdrawProposal(message) {
			continue
		}
		r.pipeline.SendOwnMessage(r.now, message)
		r.router.SendOwnMessage(message)
	}
}

// runAsync is component.Environment.RunAsync.
func (r *Replica) runAsync(job func() func(component.View)) {
	r.host.RunAsync(func() func() {
		completion := job()
		if completion == nil {
			return nil
		}
		return func() {
			r.readClock()
			r.turns.hasUrgentInput = true
			completion(r.getView())
			r.handleJobResults()
		}
	})
}

// handleJobResults acts on what a sync or an installation may have made durable.
func (r *Replica) handleJobResults() {
	if r.snapshots.IsRebuildDue() && !r.hasFailed() {
		r.env.RecordFailure(r.resumeFromSnapshot())
	}
	if r.hasStopped() || r.snapshots.IsSuspended() {
		return
	}
	r.voter.Rejoin.ReportCleanLog()
	for block := r.log.ApplyNextBlock(); block != nil; block = r.log.ApplyNextBlock() {
		r.voter.Rejoin.PruneLog(block.Header.Height)
		r.host.OnCommit(block)
		r.forwarder.RecordBlock(block)
		r.forwardServer.AnswerWaiters(r.getView(), block)
	}
	if r.config.RemoteSigner != nil {
		r.updateSigning() // A new session may have brought locks, which the next vote must respect.
	}
	r.sendOwnMessages()
}

// emitEvent is component.Environment.Emit.
func (r *Replica) emitEvent(reported event.Event) {
	r.counters.CountEvent(reported)
	if _, isVote := reported.(event.VoteSent); !isVote || r.config.Options.LogVotes {
		event.Log(r.host.Logger, reported)
	}
	if r.host.OnEvent != nil {
		r.host.OnEvent(reported)
	}
}

func (r *Replica) advanceRemoteSigner() {
	if r.env.RemoteSigner == nil {
		return
	}
	view, snapshot := r.getView(), r.snapshots.Syncer.GetProgress()
	r.voter.UpdateFailoverTimer(view, voter.BlockAvailability{
		LacksLockedBlock: r.pipeline.LacksLockedBlock(), SnapshotBytes: snapshot.StoredBytes,
		IsListingParts: r.snapshots.Syncer.IsListingParts(),
		NetworkHeight:  r.peers.GetNetworkHeight(),
		HasSource:      snapshot.Height > 0 || r.peers.GetClaimedHeight() > view.Height,
		HasHonestSource: func(height uint64) bool {
			stake := r.peers.SumStake(view.Epoch, func(p *peers.Peer) bool { return p.Height >= height })
			return view.Epoch.ExceedsOneThird(stake)
		},
	})
	r.voter.AdvanceRemoteSigner(view)
}
