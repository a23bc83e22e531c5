package commitlog

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

var errEpochMissing = errors.New("blocks/epochs-a and blocks/epochs-b lack an epoch change")

// Options configure storage. The zero value is the default.
type Options struct {
	// IsArchive turns pruning off.
	IsArchive bool
	// BlockRetention keeps blocks for longer than the ID retention period.
	BlockRetention time.Duration
	Store          blocklog.Options
	Ledger         ledger.Options
	PruneHooks     PruneHooks
}

// PruneHooks can delay pruning. Each is optional, and runs in the pruning job, off the consensus thread.
type PruneHooks struct {
	// FindRetentionStart returns the wall time of retention ago, measured on a clock that no time source can adjust.
	FindRetentionStart func(retention time.Duration) (wallMs int64)
	// SaveBlocks copies what must outlast the blocks below belowHeight, and returns the height below which they may
	// now be pruned.
	SaveBlocks func(blockLog *blocklog.Store, belowHeight uint64) uint64
}

// Storage is the files of the decided chain. It lasts as long as the process; a Log lasts until the next snapshot.
type Storage struct {
	// Store and Ledger have read methods that are safe from any goroutine.
	Store  *blocklog.Store
	Ledger *ledger.Ledger

	env     *component.Environment
	fs      disk.FS
	genesis *chain.Genesis
	options Options
	sync    component.LogSync[blocklog.Sequence]
	pruner  pruner
	// syncDurations are those of the latest syncs of the block log.
	syncDurations []time.Duration
}

// OpenStorage opens the ledger's checkpoint and the block log. Call FindLoss and then New.
func OpenStorage(env *component.Environment, fs disk.FS, genesis *chain.Genesis, options Options) (*Storage, error) {
	options.Ledger.Verifier = env.Verifier
	options.Ledger.Executor = env.RunInBackground
	s := &Storage{env: env, fs: fs, genesis: genesis, options: options}
	s.sync = component.LogSync[blocklog.Sequence]{
		Environment: env, Name: "block log", Sync: func() (blocklog.Sequence, error) { return s.Store.Sync() },
		BuildEvent: func(duration time.Duration) event.Event {
			s.syncDurations = recent.Append(s.syncDurations, duration, syncSampleCount)
			return event.BlockLogSynced{Duration: duration}
		},
	}
	height, err := ledger.ResumeInstallation(fs, env.ChainID, func(header *chain.Header) (bool, error) {
		return blocklog.HasSkippedTo(fs, header)
	})
	if err != nil {
		return nil, fmt.Errorf("resume the installation of a snapshot: %w", err)
	}
	if height != 0 {
		env.Emit(event.InstallationResumed{Height: height})
	}
	if err := s.openFiles(); err != nil {
		return nil, err
	}
	if _, storedHeight := s.Store.GetRange(); storedHeight >= s.Ledger.GetHeight() && !s.hasLedgerEpoch() {
		// A replay from genesis or a snapshot supplies the lost changes.
		if err := s.Store.Epochs.SetLost(true); err != nil {
			return nil, errors.Join(err, s.Close())
		}
		if err := s.discardCheckpoint(); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Storage) openFiles() error {
	blockLog, err := blocklog.Open(s.fs, s.env.ChainID, s.options.Store)
	if err != nil {
		return fmt.Errorf("open block log: %w", err)
	}
	s.options.Ledger.ReadBlock = func(height uint64) (*chain.CommittedBlock, error) {
		stored, err := blockLog.ReadStored(height) // The cache is for recent blocks.
		if err != nil {
			return nil, err
		}
		return stored.Decode()
	}
	state, err := ledger.Open(s.fs, s.genesis, s.env.ChainID, s.options.Ledger)
	if err != nil {
		return errors.Join(fmt.Errorf("open ledger: %w", err), blockLog.Close())
	}
	if blockLog.WasDamaged() {
		s.env.Emit(event.BlockLogDamaged{})
		if err := blocklog.RecoverLastCommits(blockLog, s.genesis, s.env.Verifier); err != nil {
			return errors.Join(fmt.Errorf("recover the last commits: %w", err), state.Close(), blockLog.Close())
		}
	}
	if state.GetHeight() == 0 && ledger.HasCheckpoint(s.fs) {
		blockLog.DamagedFiles.Add(1)
	}
	s.Store = blockLog
	s.Ledger = state
	return nil
}

// FindLoss describes the synced records that the block log has lost, or returns "". The validator had
// applied minHeight. After a loss it may lack a block that it precommitted, or report too low a height,
// so the caller marks the signing log lost, durably, and then calls RepairLoss. FindLoss resets
// Store.Retained.ExplainsLoss if commits are missing that no unreadable file can hold.
func (s *Storage) FindLoss(minHeight uint64) string {
	_, storedHeight := s.Store.GetRange()
	lacksCommits := storedHeight < max(s.Ledger.GetHeight(), minHeight)
	if !s.Store.WasDamaged() && !lacksCommits {
		return ""
	}
	if lacksCommits && !s.Store.Retained.MayHoldCommits {
		s.Store.Retained.ExplainsLoss = false
	}
	return fmt.Sprintf("the block log is damaged above height %d", storedHeight)
}

// RepairLoss makes the block log usable again after a loss.
func (s *Storage) RepairLoss() error {
	_, storedHeight := s.Store.GetRange()
	var err error
	switch ledgerHeight := s.Ledger.GetHeight(); {
	case storedHeight >= ledgerHeight:
	case s.hasLedgerEpoch():
		err = s.Store.SkipTo(blocklog.Skip{Height: ledgerHeight})
	default:
		// Peers supply epoch changes only with the blocks or the snapshot that a lower ledger needs.
		err = s.discardCheckpoint()
	}
	if err != nil {
		return err
	}
	return s.Store.ClearDamage()
}

// hasLedgerEpoch reports whether the block log has every epoch change that the ledger has passed.
func (s *Storage) hasLedgerEpoch() bool {
	return s.Store.GetLatestEpochNumber() >= s.Ledger.GetNextEpoch().Number
}

// syncMountainRange makes the hashes of the ledger's blocks durable, as far as they are known.
func (s *Storage) syncMountainRange() error {
	state := s.Ledger.GetAncestry()
	return s.Store.MountainRange.Sync(state.Range, state.Headers)
}

func (s *Storage) discardCheckpoint() error {
	if err := errors.Join(s.Close(), ledger.RemoveCheckpoint(s.fs)); err != nil {
		return fmt.Errorf("remove a checkpoint whose epoch the block log lacks: %w", err)
	}
	return s.openFiles()
}

// New applies the stored blocks above the ledger's height, until one is unavailable, and returns the chain that
// ends at the ledger's last block. No sync of storage may be running.
func New(storage *Storage) (*Log, error) {
	epochs, err := storage.Store.BuildEpochHistory(storage.genesis)
	if err != nil {
		return nil, err
	}
	if err := storage.syncMountainRange(); err != nil { // After a snapshot, only the ledger has its peaks.
		return nil, err
	}
	l := &Log{Storage: storage, epochs: epochs, storedBlocks: storage.Store.ListUncommitted()}
	if err := l.replayBlocks(); err != nil {
		return nil, err
	}
	l.headers = l.Ledger.GetRecentHeaders()
	tip := BlockReference{Hash: l.env.ChainID, TimeMs: l.genesis.Time.UnixMilli()}
	if len(l.headers) > 0 {
		header := l.headers[len(l.headers)-1]
		tip = BlockReference{Height: header.Height, Hash: header.ComputeHash(), TimeMs: header.TimeMs}
	}
	now := l.env.Clock.GetMonotonic()
	tip.ProposedAt = EstimateProposalTime(l.env, now, tip.TimeMs)
	l.setTip(now, tip, 0)
	l.stopIfUnsupported(now)
	l.setApplied(tip)
	return l, l.env.GetFailure()
}

func (l *Log) replayBlocks() error {
	baseHeight, storedHeight := l.Store.GetRange()
	for height := l.Ledger.GetHeight() + 1; height >= baseHeight && height <= storedHeight; height++ {
		if err := l.replayBlock(height); errors.Is(err, blocklog.ErrSkipped) || errors.Is(err, blocklog.ErrDamaged) {
			break
		} else if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
	}
	if !l.hasLedgerEpoch() {
		return fmt.Errorf("%w: the ledger is at epoch %d", errEpochMissing, l.Ledger.GetNextEpoch().Number)
	}
	if l.Ledger.GetHeight() < storedHeight {
		return nil
	}
	return l.Store.Epochs.SetLost(false)
}

func (l *Log) replayBlock(height uint64) error {
	block, err := l.Store.ReadBlock(height)
	if err != nil {
		return err
	}
	epoch := l.epochs.GetAt(height)
	if epoch.GetHash() != block.Header.EpochHash {
		return fmt.Errorf("%w: the block is of epoch %s", errEpochMissing, block.Header.EpochHash)
	}
	execution, err := l.Ledger.Execute(nil, ledger.NewInput(block.Block, epoch))
	if err != nil {
		return err
	}
	execution = execution.SelectResults(block.Block)
	if err := CheckExecution(block.Header, execution); err != nil {
		return NewDivergenceError(height, err)
	}
	if next := execution.NextEpoch; next.Number > l.epochs.GetLatest().Number { // Its change was lost.
		if err := l.Store.Epochs.AppendChanges([]chain.EpochChange{{Commit: block.GetCommit(), Epoch: next}}); err != nil {
			return err
		}
		l.epochs.AppendTrusted(next)
	}
	return l.Ledger.Commit(execution, block.Header)
}

// Close releases the storage. No background job may still be running.
func (s *Storage) Close() error { return errors.Join(s.Ledger.Close(), s.Store.Close()) }
