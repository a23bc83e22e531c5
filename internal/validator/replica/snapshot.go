package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/statesync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	defaultSnapshotGap = 10_000
	// A snapshot that only saves time discards at most historyPerGap blocks per block that it skips.
	historyPerGap = 10
	// prunedTimeout is how long catch-up may make no progress, while peers report the next block as
	// pruned, before a snapshot is requested.
	prunedTimeout = 2 * time.Second
	// After singleClaimTimeout without a block, one peer's height is reason to ask for a snapshot: most
	// validators of an old epoch may have left.
	singleClaimTimeout   = 5 * time.Second
	snapshotPollInterval = 10 * time.Millisecond
	snapshotLogInterval  = 5 * time.Second
	// offerCostBytes is what an offer counts in a peer's budget.
	offerCostBytes = 4 << 20
)

// snapshotState serves snapshots, and obtains one when blocks cannot or should not be used.
type snapshotState struct {
	server *statesync.Server
	syncer *statesync.Syncer // Nil until first needed.
	// minHeight is the lowest height of a useful snapshot; 0 if none is needed.
	minHeight uint64
	// prunedSince is when peers first reported the block after the tip as pruned; 0 if they do not.
	prunedSince time.Duration
	nextLog     time.Duration
	// isLedgerMissing means that the ledger is below the block log's base: its checkpoint was damaged,
	// or a crash interrupted an installation.
	isLedgerMissing bool
	isInstalling    bool
}

// isSuspended reports that the ledger is unusable, so the validator takes no part in consensus.
func (r *Replica) isSuspended() bool { return r.snapshots.isLedgerMissing || r.snapshots.isInstalling }

func (r *Replica) openSnapshots() {
	r.snapshots.server = statesync.NewServer(r.ledger, r.store, r.log)
	baseHeight, _ := r.store.GetRange()
	if r.snapshots.isLedgerMissing = r.ledger.GetHeight()+1 < baseHeight; r.snapshots.isLedgerMissing {
		r.log.Warn("ledger is behind the oldest stored block; a snapshot is needed", "height", r.ledger.GetHeight(), "base_height", baseHeight)
	}
}

// handleSnapshotMessage reports whether message needs no further handling. A suspended validator
// ignores everything but probes and snapshots.
func (r *Replica) handleSnapshotMessage(sender *peer, message wire.Message) (isHandled bool) {
	switch message := message.(type) {
	case *wire.SnapshotRequest:
		if !r.isSuspended() && r.chargeBudget(sender, offerCostBytes) {
			r.sendAnswer(sender.name, r.snapshots.server.AnswerSnapshotRequest(r.now, sender.name, message))
		}
	case *wire.PartRequest:
		if r.chargeBudget(sender, int(min(max(message.Length, 16<<10), statesync.ChunkBytes))) {
			r.sendAnswer(sender.name, r.snapshots.server.AnswerPartRequest(r.now, sender.name, message))
		}
	case *wire.SnapshotOffer:
		if r.snapshots.syncer != nil {
			r.snapshots.syncer.HandleOffer(r.now, sender.name, message)
			r.updateEpochs()
		}
	case *wire.PartChunk:
		if r.snapshots.syncer != nil {
			r.snapshots.syncer.HandleChunk(r.now, sender.name, message)
		}
	case *wire.Probe:
		return false
	default:
		return r.isSuspended()
	}
	return true
}

// sendAnswer builds a message off the replica's thread and sends it on the bulk connection.
func (r *Replica) sendAnswer(peerName string, buildMessage func() wire.Message) {
	r.outbox.FrameCounts[relay.ClassData]++
	appliedHeight := r.applied.height
	r.runInBackground(func() { r.env.Network.Send(peerName, true, wire.EncodeFrame(appliedHeight, buildMessage())) })
}

// updateSnapshotNeed runs on each tick.
func (r *Replica) updateSnapshotNeed() {
	r.snapshots.server.ExpireLeases(r.now)
	if r.snapshots.isInstalling {
		return
	}
	r.snapshots.minHeight = r.findSnapshotHeight()
	if r.snapshots.minHeight == 0 {
		if r.snapshots.syncer != nil {
			r.snapshots.syncer.Stop()
		}
		return
	}
	if r.now >= r.snapshots.nextLog {
		r.snapshots.nextLog = r.now + snapshotLogInterval
		r.log.Info("snapshot needed", "height", r.tip.height, "detail", r.describeSnapshot())
	}
}

// findSnapshotHeight decides whether to obtain a snapshot. Installing one discards the stored blocks,
// so no faulty peer can cause that alone: the gap is proved by the snapshot's certificate, and
// pruning counts only if more than one third of stake reports it.
func (r *Replica) findSnapshotHeight() uint64 {
	baseHeight, storedHeight := r.store.GetRange()
	blockCount := storedHeight + 1 - baseHeight
	if r.snapshots.isLedgerMissing && (!r.options.Archive || blockCount == 0) {
		// In a stall this validator may be one block ahead of every peer; it then replays that block.
		return max(baseHeight, storedHeight) - 1
	}
	prunedStake := r.sumPeerStake(func(p *peer) bool { return p.baseHeight > r.tip.height+1 })
	if isPruned := r.getActive().epoch.ExceedsOneThird(prunedStake) || prunedStake > 0 && blockCount == 0; !isPruned {
		r.snapshots.prunedSince = 0
	} else if r.snapshots.prunedSince == 0 {
		r.snapshots.prunedSince = r.now
	}
	gap := max(cmp.Or(r.options.SnapshotGap, defaultSnapshotGap), blockCount/historyPerGap)
	peerHeight := r.peers.networkHeight
	if r.now >= r.progressAt+singleClaimTimeout {
		peerHeight = r.peers.claimedHeight
	}
	switch {
	case r.options.Archive:
		r.reportArchiveGap()
	case r.isNextBlockPruned():
		return r.tip.height + 1
	case peerHeight >= r.tip.height+gap, r.getSnapshotProgress().Height > r.tip.height+gap/2:
		// Half of the gap suffices, since catch-up continues until an offer arrives.
		return r.tip.height + gap/2 + 1
	}
	return 0
}

func (r *Replica) isNextBlockPruned() bool {
	return r.snapshots.prunedSince != 0 && r.now >= max(r.snapshots.prunedSince, r.progressAt)+prunedTimeout
}

const archiveGapDetail = "the next block is pruned, and storage.archive forbids a snapshot, which would discard the stored blocks: " +
	"wait for an archive peer, or copy the blocks directory elsewhere and import a snapshot file"

func (r *Replica) hasArchiveGap() bool {
	return r.options.Archive && r.snapshots.minHeight == 0 && (r.snapshots.isLedgerMissing || r.isNextBlockPruned())
}

func (r *Replica) reportArchiveGap() {
	if r.hasArchiveGap() && r.now >= r.snapshots.nextLog {
		r.snapshots.nextLog = r.now + snapshotLogInterval
		r.log.Error("archive cannot catch up", "height", r.tip.height, "detail", archiveGapDetail)
	}
}

// advanceSnapshot drives the download, and starts the installation once the disk is idle.
func (r *Replica) advanceSnapshot() {
	if r.snapshots.minHeight == 0 || r.snapshots.isInstalling || r.snapshots.syncer == nil && !r.createSnapshotSyncer() {
		return
	}
	if r.isDownloadingSnapshot() {
		r.wakeAt(r.now + snapshotPollInterval)
	}
	offer, err := r.snapshots.syncer.Advance(r.now, max(r.snapshots.minHeight, r.tip.height+1), r.listSyncSources())
	if err != nil {
		r.fail(fmt.Errorf("download snapshot: %w", err))
	}
	if offer == nil || r.blockLog.isRunning {
		return
	}
	r.snapshots.isInstalling, r.signing.unsigned, r.signing.unsent = true, nil, nil
	r.log.Info("snapshot installation started", "height", offer.GetHeight())
	r.env.RunAsync(func() func() {
		err := offer.Install(r.ledger, r.store)
		return func() { r.finishInstallation(err) }
	})
}

func (r *Replica) createSnapshotSyncer() (isCreated bool) {
	syncer, err := statesync.NewSyncer(statesync.Config{
		Genesis: r.config.Genesis, ChainID: r.config.ChainID, StoredChanges: r.store.ListEpochChanges(0), Ledger: r.ledger,
		Verifier: r.env.Verifier, Logger: r.log, Send: r.sendControl, RunAsync: r.env.RunAsync,
	})
	if err != nil {
		r.fail(err)
		return false
	}
	r.snapshots.syncer = syncer
	return true
}

func (r *Replica) finishInstallation(err error) {
	if err != nil {
		r.fail(fmt.Errorf("install snapshot: %w", err))
		return
	}
	r.now = r.env.Clock.GetMonotonic()
	r.snapshots.syncer.Stop()
	r.snapshots.isInstalling, r.snapshots.isLedgerMissing, r.snapshots.minHeight, r.snapshots.prunedSince = false, false, 0, 0
	r.syncer = blocksync.New(int(r.config.BootNonce >> 48))
	if err = r.replayBlocks(); err == nil {
		err = r.resumeFromLedger()
	}
	if err != nil {
		r.fail(err)
		return
	}
	r.mempool.Update(nil, r.tip.timeMs)
	r.counters.SnapshotsInstalled++
	r.announceSigningState()
	r.log.Info("snapshot installed", "height", r.tip.height)
}

// addSnapshotEpoch admits the validators of the latest known epoch while a snapshot is needed.
func (r *Replica) addSnapshotEpoch(epochs []*chain.Epoch) []*chain.Epoch {
	latest := r.epochs.GetLatest()
	if r.snapshots.syncer != nil && r.snapshots.syncer.GetLatestEpoch().Number > latest.Number {
		latest = r.snapshots.syncer.GetLatestEpoch()
	}
	if latest.Number > r.heights[len(r.heights)-1].epoch.Number {
		return append(epochs, latest)
	}
	return epochs
}

// isDownloadingSnapshot also pauses catch-up, whose blocks would use up the peers' budgets for nothing.
func (r *Replica) isDownloadingSnapshot() bool { return r.getSnapshotProgress().Height != 0 }

func (r *Replica) getSnapshotProgress() statesync.Progress {
	if r.snapshots.syncer == nil {
		return statesync.Progress{}
	}
	return r.snapshots.syncer.GetProgress()
}

// describeSnapshot returns the progress toward a snapshot, or nothing if none is needed.
func (r *Replica) describeSnapshot() string {
	progress := r.getSnapshotProgress()
	switch {
	case r.snapshots.isInstalling:
		return fmt.Sprintf("installing the snapshot of height %d", progress.Height)
	case progress.Height != 0:
		return "downloading the " + progress.String()
	case r.hasArchiveGap():
		return archiveGapDetail
	case r.snapshots.isLedgerMissing || r.snapshots.minHeight != 0:
		return "asking peers for a snapshot"
	}
	return ""
}
