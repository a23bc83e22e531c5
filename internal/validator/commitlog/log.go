// Package commitlog owns the decided chain: the tip, the epochs, the durability of the block log, the
// ledger's committed state, and pruning.
//
// A block is decided once its certificate is known. It is applied, which makes it visible to clients,
// once the block log has synced that certificate.
package commitlog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	// recentHeaderCount covers the headers that the schedules of all heights in flight depend on.
	recentHeaderCount = 16
	// maxUnappliedBlocks bounds the downloaded blocks that wait for the disk, and so the blocks per sync. A chain commits
	// small blocks faster, so only maxBacklogBlocks applies while their batches have less than smallUnappliedBytes.
	maxUnappliedBlocks  = 16
	smallUnappliedBytes = 4 << 20
	// maxBacklogBlocks bounds all blocks that wait for the disk, and so the memory that a hung sync costs.
	maxBacklogBlocks = 64
	// previousEpochHeights is how long the previous epoch's validators remain peers.
	previousEpochHeights = 20
	// maxProposalAge bounds the effect of a wrong clock on the estimate of when a block was proposed.
	maxProposalAge = 400 * time.Millisecond
)

// ErrBinaryTooOld ends a validator that does not implement the active protocol version.
var ErrBinaryTooOld = errors.New("binary is too old")

// BlockReference is what a child needs to know of its parent.
type BlockReference struct {
	Height uint64
	Hash   chain.Hash
	TimeMs int64
	// ProposedAt estimates, on the local monotonic clock, when the block was proposed.
	ProposedAt time.Duration
	Execution  *ledger.Execution // nil for the ledger's state at start.
	IsFull     bool              // The block may have had no capacity for a pending batch.
}

// EstimateProposalTime converts the time of a block that arrives at now to the monotonic clock.
func EstimateProposalTime(env *component.Environment, now time.Duration, blockTimeMs int64) time.Duration {
	return now - min(max(env.Clock.GetWallTime().Sub(time.UnixMilli(blockTimeMs)), 0), maxProposalAge)
}

// Decision is an executed child of the tip with its certificate.
type Decision struct {
	BlockReference
	Block      *chain.Block
	Commit     chain.VerifiedCommit
	BatchBytes int
	// Delay is the time since the proposal. It is 0 for a downloaded block.
	Delay time.Duration
}

type unappliedBlock struct {
	reference  BlockReference
	block      *chain.CommittedBlock
	sequence   blocklog.Sequence
	decidedAt  time.Duration
	batchBytes int
}

// Log is the decided chain.
type Log struct {
	*Storage

	tip, applied BlockReference
	tipSequence  blocklog.Sequence
	progressAt   time.Duration
	unapplied    []unappliedBlock
	headers      []*chain.Header
	epochs       *chain.EpochHistory
	// nextEpoch is the epoch of the height after the tip, and self this firm's index in it.
	nextEpoch *chain.Epoch
	self      int
	// storedBlocks holds the undecided blocks that the block log held at New.
	storedBlocks []*chain.Block
	isExecuting  bool
	// ExecutionTimes holds the speed of the recent calls of StartExecution.
	ExecutionTimes ExecutionTimes
}

// GetView returns the fields of the view that describe the chain.
func (l *Log) GetView(now time.Duration) component.View {
	return component.View{
		Now: now, Height: l.tip.Height, TimeMs: l.tip.TimeMs, IsFull: l.tip.IsFull, ProgressAt: l.progressAt,
		TipSequence: l.tipSequence, SyncedSequence: l.sync.Synced, AppliedHeight: l.applied.Height,
		Epoch: l.nextEpoch, Self: l.self, Epochs: l.epochs,
	}
}

// GetTip returns the last decided block.
func (l *Log) GetTip() BlockReference { return l.tip }

// ReadTipCommit returns the tip's header and certificate.
func (l *Log) ReadTipCommit() (chain.Commit, error) {
	if len(l.unapplied) > 0 {
		block := l.unapplied[len(l.unapplied)-1].block
		return chain.Commit{Header: block.Header, Certificate: block.Certificate}, nil
	}
	certificate, err := l.Store.ReadCertificate(l.tip.Height)
	if err != nil {
		return chain.Commit{}, err
	}
	return chain.Commit{Header: l.headers[len(l.headers)-1], Certificate: certificate}, nil
}

// GetApplied returns the last block that clients may see.
func (l *Log) GetApplied() BlockReference { return l.applied }

// ListRecentHeaders returns the headers that end at the tip. The caller must not change the slice.
func (l *Log) ListRecentHeaders() []*chain.Header { return l.headers }

// FindStoredBlock returns an undecided block that the block log held at New, or nil.
func (l *Log) FindStoredBlock(height uint64, hash chain.Hash) *chain.Block {
	for _, block := range l.storedBlocks {
		if block.Header.Height == height && block.Header.ComputeHash() == hash {
			return block
		}
	}
	return nil
}

// SaveBlock starts to make an undecided block durable, and returns the sequence number that covers it.
func (l *Log) SaveBlock(block *chain.Block) blocklog.Sequence {
	sequence := l.Store.AppendBlock(block)
	l.sync.RequestSync(sequence)
	return sequence
}

// IsIdle reports whether neither a sync of the block log nor an execution is running.
func (l *Log) IsIdle() bool { return !l.sync.IsRunning && !l.isExecuting }

// HasCapacity reports whether catch-up may append another block.
func (l *Log) HasCapacity() bool {
	byteCount := 0
	for _, block := range l.unapplied {
		byteCount += block.batchBytes
	}
	return l.isVersionSupported() && !l.isExecuting && !l.IsBacklogFull() &&
		(len(l.unapplied) < maxUnappliedBlocks || byteCount < smallUnappliedBytes)
}

// IsBacklogFull reports whether so many decided blocks wait for the disk that no further one may be executed.
func (l *Log) IsBacklogFull() bool { return len(l.unapplied) >= maxBacklogBlocks }

// checkCommit refuses a decision unless nextEpoch has certified its block as the tip's child.
func (l *Log) checkCommit(decision *Decision) error {
	switch header := decision.Commit.GetHeader(); {
	case header == nil || decision.Commit.GetCertificate().BlockHash != decision.Block.Header.ComputeHash():
		return fmt.Errorf("block %d has no verified certificate", decision.Height)
	case header.Height != l.tip.Height+1 || header.ParentHash != l.tip.Hash:
		return fmt.Errorf("block %d does not extend the tip at height %d", header.Height, l.tip.Height)
	case header.EpochHash != l.nextEpoch.GetHash():
		return fmt.Errorf("block %d is not certified by epoch %d", header.Height, l.nextEpoch.Number)
	}
	return nil
}

// AppendDecision makes a block the tip, and starts to make its certificate durable. After an error nothing has changed.
func (l *Log) AppendDecision(now time.Duration, decision *Decision) error {
	if err := l.checkCommit(decision); err != nil {
		return err
	}
	execution := decision.Execution
	if err := blocklog.RaiseFormatVersion(l.Store, execution.NextEpoch, false); err != nil {
		return err
	}
	block := &chain.CommittedBlock{
		Block: decision.Block, Certificate: decision.Commit.GetCertificate(),
		Results: execution.Results, Tree: execution.Tree,
	}
	sequence := l.Store.AppendCommit(block, l.recordEpoch(execution.NextEpoch))
	l.sync.RequestSync(sequence)
	l.unapplied = append(l.unapplied, unappliedBlock{decision.BlockReference, block, sequence, now, decision.BatchBytes})
	l.headers = recent.Append(l.headers, block.Header, recentHeaderCount)
	l.storedBlocks = slices.DeleteFunc(l.storedBlocks, func(stored *chain.Block) bool {
		return stored.Header.Height <= decision.Height
	})
	l.setTip(now, decision.BlockReference, sequence)
	l.env.Emit(event.BlockDecided{Height: decision.Height, BatchBytes: decision.BatchBytes})
	return nil
}

func (l *Log) setTip(now time.Duration, tip BlockReference, sequence blocklog.Sequence) {
	l.tip, l.tipSequence, l.progressAt = tip, sequence, now
	l.nextEpoch = l.epochs.GetAt(tip.Height + 1)
	l.self = component.FindIndex(l.nextEpoch, l.env.Name)
}

// recordEpoch returns epoch if it is new, and otherwise nil.
func (l *Log) recordEpoch(epoch *chain.Epoch) *chain.Epoch {
	if epoch.Number == l.epochs.GetLatest().Number {
		return nil
	}
	l.epochs.AppendTrusted(epoch)
	l.env.Emit(event.EpochScheduled{Epoch: epoch})
	return epoch
}

// ApplyNextBlock commits the oldest decided block to the ledger if its certificate is durable and
// the ledger is idle, and returns it. Otherwise it returns nil.
func (l *Log) ApplyNextBlock() *chain.CommittedBlock {
	if len(l.unapplied) == 0 || l.unapplied[0].sequence > l.sync.Synced || l.isExecuting {
		return nil
	}
	next := l.unapplied[0]
	if err := l.Ledger.Commit(next.reference.Execution, next.block.Header); err != nil {
		l.env.RecordFailure(fmt.Errorf("apply block %d: %w", next.reference.Height, err))
		return nil
	}
	l.unapplied = slices.Delete(l.unapplied, 0, 1)
	l.setApplied(next.reference)
	l.env.Emit(event.BlockApplied{CommittedBlock: next.block})
	return next.block
}

func (l *Log) setApplied(applied BlockReference) {
	l.applied, l.env.Outbox.SenderHeight = applied, applied.Height
}

func (l *Log) isVersionSupported() bool {
	return l.nextEpoch.Parameters.ProtocolVersion <= chain.LatestProtocolVersion
}

// unsupportedDrainPeriod is how long a validator still serves its peers after the last block that it understands. If
// all exited at once, one that lacks that block's certificate would wait for it forever.
const unsupportedDrainPeriod = 5 * time.Second

// stopIfUnsupported ends the validator once the last block that it understands is applied, and was decided by decidedBy.
func (l *Log) stopIfUnsupported(decidedBy time.Duration) {
	if !l.isVersionSupported() && len(l.unapplied) == 0 && l.progressAt <= decidedBy {
		l.env.RecordFailure(BuildBinaryTooOldError(l.nextEpoch))
	}
}

// BuildBinaryTooOldError returns the ErrBinaryTooOld for the protocol of epoch.
func BuildBinaryTooOldError(epoch *chain.Epoch) error {
	return fmt.Errorf("%w: protocol version %d is active from height %d, and this binary implements "+
		"up to version %d; upgrade wickerline and start it again",
		ErrBinaryTooOld, epoch.Parameters.ProtocolVersion, epoch.StartHeight, chain.LatestProtocolVersion)
}

// ListPeerEpochs returns the epochs whose validators are peers, the current one first: those of the
// heights in flight, the previous one, which may still need the blocks that end it, and the latest known
// one. offered is the latest epoch that a snapshot offer has proved, or nil.
func (l *Log) ListPeerEpochs(offered *chain.Epoch) []*chain.Epoch {
	var epochs []*chain.Epoch
	for offset := range l.env.PipelineDepth {
		epochs = append(epochs, l.epochs.GetAt(l.tip.Height+1+offset))
	}
	epochs = slices.Compact(epochs)
	lastNumber, latest := epochs[len(epochs)-1].Number, l.epochs.GetLatest()
	if l.nextEpoch.Number > 0 && l.tip.Height < l.nextEpoch.StartHeight+previousEpochHeights {
		epochs = append(epochs, l.epochs.GetAt(l.nextEpoch.StartHeight-1))
	}
	if offered != nil && offered.Number > latest.Number {
		latest = offered
	}
	if latest.Number > lastNumber {
		epochs = append(epochs, latest)
	}
	return epochs
}
