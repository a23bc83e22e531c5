package catchup

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	defaultSnapshotGap = 10_000
	// A validator with a long history prefers blocks, which leave no gap: a snapshot that only saves time skips at
	// least one block per historyPerGap stored ones.
	historyPerGap = 10
	// progressTimeout is how long a way to catch up may yield nothing before another is tried: a snapshot in place of
	// blocks that peers report as pruned, or other sites in place of the own.
	progressTimeout = 2 * time.Second
	// After stallTimeout without a block, one peer's height is reason to ask for a snapshot. The only honest validator
	// at that height may lack the blocks, or most validators of an old epoch may have left.
	stallTimeout = 10 * time.Second
	// replayCheckInterval is the time between two reads of the block at which the replay has ended.
	replayCheckInterval = time.Second
)

// SnapshotConfig is what Snapshots works on.
type SnapshotConfig struct {
	Genesis  *chain.Genesis
	BlockLog *blocklog.Store
	Ledger   *ledger.Ledger
	Logger   *slog.Logger
	// IsLedgerMissing means that the replay has ended at a pruned, skipped or damaged block.
	IsLedgerMissing bool
	// IsArchive forbids a snapshot that only saves time.
	IsArchive bool
	// IsObserver makes the connected peers stand for all, since an observer has only those of one site.
	IsObserver bool
	// Gap is the number of heights behind its peers from which a validator prefers a snapshot; 0 is the default.
	Gap uint64
	// Resolutions are statesync.Config.Resolutions.
	Resolutions []wire.Resolution
}

// snapshotNeed is the snapshot that a validator looks for. The zero value is none.
type snapshotNeed struct {
	minHeight uint64
	// isFallback means that the need rests on claims that a faulty peer can make alone. Such a snapshot does not
	// interrupt the download of blocks.
	isFallback bool
}

// Snapshots obtains and installs one snapshot when blocks cannot or should not be used.
type Snapshots struct {
	env    *component.Environment
	peers  *peers.Table
	config SnapshotConfig
	// Syncer takes the peers' offers and chunks.
	Syncer *statesync.Syncer
	need   snapshotNeed
	// behindSince is when a peer first claimed a height above the tip, if one does, and prunedSince is when peers first
	// reported the next block as pruned.
	behindSince, prunedSince monotonic.Optional
	// unavailableSince is when isNextBlockUnavailable became true.
	unavailableSince          monotonic.Optional
	nextReport                time.Duration
	isInstalling, isInstalled bool
	isRequired                bool
	// These apply while the ledger is missing.
	nextReplayCheck                   time.Duration
	isCheckingReplay, canResumeReplay bool
}

// NewSnapshots returns a component that needs no snapshot until RunTick finds otherwise.
func NewSnapshots(env *component.Environment, table *peers.Table, config SnapshotConfig) (*Snapshots, error) {
	if config.IsLedgerMissing {
		baseHeight, _ := config.BlockLog.GetRange()
		env.Emit(event.LedgerMissing{Height: config.Ledger.GetHeight(), BaseHeight: baseHeight})
	}
	syncer, err := statesync.NewSyncer(statesync.Config{
		Genesis: config.Genesis, ChainID: env.ChainID, StoredChanges: config.BlockLog.ListEpochChanges(0),
		Ledger: config.Ledger, Verifier: env.Verifier, Logger: config.Logger, Send: env.SendControl,
		Resolutions: config.Resolutions, Name: env.Name,
		RunAsync: func(job func() func()) {
			env.RunAsync(func() func(component.View) {
				completion := job()
				return func(component.View) { completion() }
			})
		},
	})
	return &Snapshots{env: env, peers: table, config: config, Syncer: syncer}, err
}

// IsSuspended returns View.IsSuspended.
func (s *Snapshots) IsSuspended() bool {
	return s.config.IsLedgerMissing || s.isInstalling || s.isRequired
}

// RequireSnapshot suspends the validator until a snapshot has replaced its state.
func (s *Snapshots) RequireSnapshot() { s.isRequired = true }

// RecordPause notes that blocks are not being requested from other sites, so that their absence shows no stall.
func (s *Snapshots) RecordPause() { s.behindSince.Clear() }

// RunTick decides whether a snapshot is needed.
func (s *Snapshots) RunTick(view component.View) {
	if s.isInstalling {
		return
	}
	s.recordClaims(view)
	s.need = s.findNeed(view)
	if s.need.minHeight == 0 {
		s.Syncer.Stop()
	} else if view.Now >= s.nextReport {
		s.env.Emit(event.SnapshotNeeded{Height: view.Height, Detail: s.DescribeProgress(view)})
		s.nextReport = view.Now + stallTimeout
	}
}

// FindUnsupportedEpoch returns the latest proven epoch if the validator needs a snapshot, and this binary does not
// implement that epoch's protocol. It returns nil otherwise, during a download, and for a need that one faulty peer can
// cause.
func (s *Snapshots) FindUnsupportedEpoch() *chain.Epoch {
	epoch := s.Syncer.GetLatestEpoch()
	if s.need.minHeight == 0 || s.need.isFallback || s.isInstalling || s.Syncer.GetProgress().Height != 0 ||
		epoch.Parameters.ProtocolVersion <= chain.LatestProtocolVersion {
		return nil
	}
	return epoch
}

func (s *Snapshots) countStoredBlocks() uint64 {
	baseHeight, storedHeight := s.config.BlockLog.GetRange()
	return storedHeight + 1 - baseHeight
}

// recordClaims counts a report of pruning only if more than one third of stake makes it, or no block is stored.
func (s *Snapshots) recordClaims(view component.View) {
	prunedStake := s.peers.SumStake(view.Epoch, func(p *peers.Peer) bool { return p.BaseHeight > view.Height+1 })
	isPruned := view.Epoch.ExceedsOneThird(prunedStake) || prunedStake > 0 && s.countStoredBlocks() == 0
	if s.config.IsObserver && prunedStake > 0 {
		isPruned = isPruned || prunedStake == s.peers.SumStake(view.Epoch, func(*peers.Peer) bool { return true })
	}
	trackCondition(&s.prunedSince, view.Now, isPruned)
	trackCondition(&s.behindSince, view.Now, s.peers.GetClaimedHeight() > view.Height)
	trackCondition(&s.unavailableSince, view.Now, s.isNextBlockUnavailable(view))
}

// isNextBlockUnavailable reports whether a quorum, with this validator, is connected and no peer serves the next block,
// although one claims a height beyond those in flight. A peer's BaseHeight does not show its gaps, but its answers do.
func (s *Snapshots) isNextBlockUnavailable(view component.View) bool {
	if view.Self == component.NoValidator || s.peers.GetClaimedHeight() <= view.Height+s.env.PipelineDepth {
		return false
	}
	nextHeight := view.Height + 1
	mayServe := func(p *peers.Peer) bool {
		return p.BaseHeight <= nextHeight && nextHeight <= p.Height && p.RefusedHeight != nextHeight
	}
	hasSentProbe := func(p *peers.Peer) bool { return p.BaseHeight > 0 }
	stake := s.peers.SumStake(view.Epoch, hasSentProbe) + view.Epoch.Validators[view.Self].Stake
	return view.Epoch.IsQuorum(stake) && !slices.ContainsFunc(s.peers.ListPeers(), mayServe)
}

// trackCondition keeps in since the time from which a condition has been met without interruption.
func trackCondition(since *monotonic.Optional, now time.Duration, isMet bool) {
	if isMet {
		since.SetIfAbsent(now)
	} else {
		since.Clear()
	}
}

// hasLasted reports whether a condition has been met, and the tip has not moved, for timeout.
func hasLasted(view component.View, since monotonic.Optional, timeout time.Duration) bool {
	return since.IsSet() && view.Now >= max(since.GetOr(0), view.ProgressAt)+timeout
}

// findNeed decides whether to obtain a snapshot. No faulty peer alone can interrupt the download of blocks:
// the snapshot's certificate proves a lag, and recordClaims requires an honest report of pruning.
func (s *Snapshots) findNeed(view component.View) snapshotNeed {
	blockCount := s.countStoredBlocks()
	if s.config.IsLedgerMissing {
		// In a stall this validator may be ahead of every peer by the heights in flight; it then replays those blocks.
		_, storedHeight := s.config.BlockLog.GetRange()
		return snapshotNeed{minHeight: max(view.Height+1, storedHeight-min(blockCount, s.env.PipelineDepth))}
	}
	gap := max(cmp.Or(s.config.Gap, defaultSnapshotGap), blockCount/historyPerGap)
	peerHeight := s.peers.GetNetworkHeight()
	if s.config.IsObserver {
		peerHeight = s.peers.GetClaimedHeight()
	}
	switch {
	case s.isRequired, hasLasted(view, s.prunedSince, progressTimeout):
		return snapshotNeed{minHeight: view.Height + 1}
	case s.config.IsArchive:
	case s.Syncer.GetProgress().Height > view.Height+gap/2, peerHeight >= view.Height+gap:
		// Half of the gap suffices, since catch-up continues until an offer arrives.
		return snapshotNeed{minHeight: view.Height + gap/2 + 1}
	}
	if hasLasted(view, s.behindSince, stallTimeout) {
		return snapshotNeed{minHeight: view.Height + 1, isFallback: true}
	}
	if hasLasted(view, s.unavailableSince, progressTimeout) {
		return snapshotNeed{minHeight: view.Height + s.env.PipelineDepth + 1, isFallback: true}
	}
	return snapshotNeed{}
}

// Advance drives the download. It starts the installation once the download is complete and isIdle, which means that
// no job writes to the block log or signs.
func (s *Snapshots) Advance(view component.View, isIdle bool) {
	if s.need.minHeight == 0 || s.isInstalling {
		return
	}
	if s.config.IsLedgerMissing && isIdle && !s.isCheckingReplay && view.Now >= s.nextReplayCheck {
		s.checkReplay(view.Height + 1)
	}
	s.env.RecordFailure(s.Syncer.TrustChanges(s.config.BlockLog.ListEpochChanges(0)))
	offer, err := s.Syncer.Advance(view.Now, max(s.need.minHeight, view.Height+1), listSources(view, s.peers))
	if err != nil {
		s.env.RecordFailure(fmt.Errorf("download snapshot: %w", err))
	}
	if next, isSet := s.Syncer.GetNextRequestTime().Get(); isSet {
		s.env.WakeAt(next)
	}
	if offer == nil || !isIdle {
		return
	}
	s.isInstalling = true
	s.env.Emit(event.SnapshotInstalling{Height: offer.GetHeight()})
	s.env.RunAsync(func() func(component.View) {
		err := offer.Install(s.config.Ledger, s.config.BlockLog)
		return func(component.View) {
			if err != nil {
				s.env.RecordFailure(fmt.Errorf("install snapshot: %w", err))
			}
			s.isInstalled = err == nil
		}
	})
}

// checkReplay reads the block at which the replay has ended. Repair or backfill may have supplied it, while no peer
// has a snapshot. A suspended validator that is idle stays so, except for the jobs of the download.
func (s *Snapshots) checkReplay(height uint64) {
	s.isCheckingReplay = true
	s.env.RunAsync(func() func(component.View) {
		_, err := s.config.BlockLog.ReadStored(height)
		return func(view component.View) {
			s.isCheckingReplay, s.nextReplayCheck = false, view.Now+replayCheckInterval
			s.canResumeReplay = err == nil && !s.isInstalling && s.Syncer.IsIdle()
		}
	})
}

// IsRebuildDue reports whether a snapshot has replaced the ledger, or the replay can continue. The driver must then
// build all components anew.
func (s *Snapshots) IsRebuildDue() bool { return s.isInstalled || s.canResumeReplay }

// IsInstalled reports whether a snapshot has replaced the ledger.
func (s *Snapshots) IsInstalled() bool { return s.isInstalled }

// ReplacesBlocks reports whether parts are being downloaded instead of blocks, which would use up the peers' budgets
// for nothing.
func (s *Snapshots) ReplacesBlocks() bool {
	return s.Syncer.GetProgress().Height != 0 && !s.need.isFallback
}

// DescribeProgress returns the progress toward a snapshot, or "" if none is needed.
func (s *Snapshots) DescribeProgress(component.View) string {
	progress := s.Syncer.GetProgress()
	switch {
	case s.isInstalling:
		return fmt.Sprintf("installing the snapshot of height %d", progress.Height)
	case progress.Height != 0:
		return "downloading the " + progress.String()
	case s.config.IsLedgerMissing:
		return "asking peers for a snapshot, since the stored blocks cannot rebuild the ledger; if no peer has one, " +
			"follow the runbook for damaged data"
	case s.need.minHeight != 0:
		return "asking peers for a snapshot"
	}
	return ""
}
