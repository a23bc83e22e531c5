package commitlog

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// Options configure storage. The zero value is the default.
type Options struct {
	// IsArchive turns pruning off.
	IsArchive bool
	// BlockRetention keeps blocks for longer than the ID retention period.
	BlockRetention time.Duration
	Store          store.Options
	Ledger         ledger.Options
}

// Open opens the ledger's checkpoint and the block log. Call FindLoss and then Resume.
func Open(env *component.Environment, fs disk.FS, genesis *chain.Genesis, options Options) (*Log, error) {
	options.Ledger.Verifier, options.Ledger.Executor = env.Verifier, env.RunInBackground
	state, err := ledger.Open(fs, genesis, env.ChainID, options.Ledger)
	if err != nil {
		return nil, fmt.Errorf("open ledger: %w", err)
	}
	options.Store.VerifyFromHeight = state.GetHeight() + 1
	blockLog, err := store.Open(fs, env.ChainID, options.Store)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open block log: %w", err), state.Close())
	}
	if blockLog.WasDamaged() {
		env.Emit(event.BlockLogDamaged{})
	}
	return &Log{
		Store: blockLog, Ledger: state, env: env, genesis: genesis,
		sync: component.LogSync[store.Sequence]{
			Environment: env, Name: "block log", Sync: blockLog.Sync,
			BuildEvent: func(duration time.Duration) event.Event { return event.BlockLogSynced{Duration: duration} },
		},
		pruner: pruner{isDisabled: options.IsArchive, blockRetention: options.BlockRetention},
	}, nil
}

// FindLoss describes the synced records that the block log has lost, or returns "". The validator had
// applied minHeight. After a loss it may lack a block that it precommitted, or report too low a height,
// so the caller marks the signing log lost, durably, and then calls RepairLoss.
func (l *Log) FindLoss(minHeight uint64) string {
	_, storedHeight := l.Store.GetRange()
	if !l.Store.WasDamaged() && storedHeight >= max(l.Ledger.GetHeight(), minHeight) {
		return ""
	}
	return fmt.Sprintf("the block log is damaged above height %d", storedHeight)
}

// RepairLoss makes the block log usable again after a loss.
func (l *Log) RepairLoss() error {
	_, storedHeight := l.Store.GetRange()
	if ledgerHeight := l.Ledger.GetHeight(); storedHeight < ledgerHeight {
		if err := l.Store.Reset(ledgerHeight, nil); err != nil {
			return fmt.Errorf("reset block log to height %d: %w", ledgerHeight, err)
		}
	}
	return l.Store.ClearDamage()
}

// ReplayBlocks applies the stored blocks above the ledger's checkpoint. It applies none if the first is pruned.
func (l *Log) ReplayBlocks() error {
	if err := l.loadEpochs(); err != nil {
		return err
	}
	baseHeight, storedHeight := l.Store.GetRange()
	for height := l.Ledger.GetHeight() + 1; height >= baseHeight && height <= storedHeight; height++ {
		if err := l.replayBlock(height); err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
	}
	return nil
}

func (l *Log) replayBlock(height uint64) error {
	block, err := l.Store.ReadBlock(height)
	if err != nil {
		return err
	}
	epoch := l.epochs.GetAt(height)
	if epoch.GetHash() != block.Header.EpochHash {
		return fmt.Errorf("block log lacks its epoch %s", block.Header.EpochHash)
	}
	execution, err := l.Ledger.Execute(nil, ledger.NewInput(block.Block, epoch))
	if err != nil {
		return err
	}
	if err := CheckExecution(block.Header, execution); err != nil {
		return NewDivergenceError(height, err)
	}
	return l.Ledger.Commit(execution, block.Header)
}

func (l *Log) loadEpochs() (err error) {
	l.epochs, err = l.Store.BuildEpochHistory(l.genesis)
	return err
}

// ResumeFromLedger makes the ledger's last block the tip, at start and after a snapshot is installed.
func (l *Log) ResumeFromLedger(now time.Duration) error {
	if err := l.loadEpochs(); err != nil {
		return err
	}
	l.headers, l.storedBlocks, l.unapplied = l.Ledger.GetRecentHeaders(), l.Store.ListUncommitted(), nil
	tip := BlockReference{Hash: l.env.ChainID, TimeMs: l.genesis.Time.UnixMilli()}
	if len(l.headers) > 0 {
		header := l.headers[len(l.headers)-1]
		tip = BlockReference{Height: header.Height, Hash: header.ComputeHash(), TimeMs: header.TimeMs}
	}
	tip.ProposedAt = EstimateProposalTime(l.env, now, tip.TimeMs)
	l.setTip(now, tip, 0)
	l.setApplied(tip)
	return l.env.GetFailure()
}

// Close releases the storage. No background job may still be running.
func (l *Log) Close() error { return errors.Join(l.Ledger.Close(), l.Store.Close()) }
