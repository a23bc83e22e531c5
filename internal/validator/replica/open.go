package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

// Open recovers a validator from its disk. It signs nothing and is not ready until it has rejoined.
func Open(config Config, env Environment) (*Replica, error) {
	nameHash := crc32.ChecksumIEEE([]byte(config.Name))
	r := &Replica{
		config: config, options: config.Options, env: env, log: env.Logger, depth: uint64(config.Genesis.PipelineDepth),
		mempool: mempool.New(), outbox: relay.NewOutbox(env.Network), syncer: blocksync.New(int(nameHash >> 16)),
	}
	r.env.RunAsync = func(job func() func()) {
		env.RunAsync(func() func() {
			completion := job()
			if completion == nil {
				return nil
			}
			return func() {
				r.now = env.Clock.GetMonotonic()
				if completion(); r.failure == nil {
					r.handleSynced()
				}
			}
		})
	}
	r.pacer = mempool.NewPacer(r.mempool)
	r.router = relay.NewRouter(config.Name, env.Clock, r.outbox)
	r.batches.heldUntil, r.relayed.unverifiedIDs = map[chain.ShortID]time.Duration{}, map[chain.Hash]bool{}
	r.peers.byName, r.peers.allowances = map[string]*peer{}, map[string]*allowance{}
	if err := r.openStorage(uint64(nameHash)); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.openSnapshots()
	if err := r.replayBlocks(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.now = env.Clock.GetMonotonic()
	r.startRejoin()
	if err := r.resumeFromLedger(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Replica) openStorage(staggerSeed uint64) (err error) {
	signerOptions, storeOptions, ledgerOptions := r.options.Signer, r.options.Store, r.options.Ledger
	signerOptions.Logger, storeOptions.Logger, ledgerOptions.Logger = r.log, r.log, r.log
	ledgerOptions.Verifier, ledgerOptions.StaggerSeed = r.env.Verifier, staggerSeed
	ledgerOptions.Executor = r.runInBackground
	if r.signer, err = signer.Open(r.env.Disk, r.config.ChainID, signerOptions); err != nil {
		return fmt.Errorf("open signing log: %w", err)
	}
	if r.rejoin.waivedHeight, err = waiver.ReadWaivedHeight(r.env.Disk, int(r.depth)); err != nil {
		return err
	}
	if r.ledger, err = ledger.Open(r.env.Disk, r.config.Genesis, r.config.ChainID, ledgerOptions); err != nil {
		return fmt.Errorf("open ledger: %w", err)
	}
	storeOptions.VerifyFromHeight = r.ledger.GetHeight() + 1
	if r.store, err = store.Open(r.env.Disk, r.config.ChainID, storeOptions); err != nil {
		return fmt.Errorf("open block log: %w", err)
	}
	return r.repairBlockLog()
}

// repairBlockLog handles a block log that has lost synced records. The validator may then lack a block
// that it precommitted, or report too low a height, so it rejoins as one whose signing log is lost.
func (r *Replica) repairBlockLog() error {
	_, storedHeight := r.store.GetRange()
	ledgerHeight := r.ledger.GetHeight()
	if !r.store.WasDamaged() && storedHeight >= max(ledgerHeight, r.signer.GetFloor()) {
		return nil
	}
	r.signer.MarkLost(fmt.Sprintf("the block log is damaged above height %d", storedHeight))
	synced, err := r.signer.Sync()
	if err != nil {
		return fmt.Errorf("sync signing log: %w", err)
	}
	r.signingLog.synced = synced
	if storedHeight < ledgerHeight {
		if err := r.store.Reset(ledgerHeight, nil); err != nil {
			return fmt.Errorf("reset block log to height %d: %w", ledgerHeight, err)
		}
	}
	return r.store.ClearDamage()
}

func (r *Replica) runInBackground(job func()) {
	r.env.RunAsync(func() func() {
		job()
		return nil
	})
}

// replayBlocks applies the committed blocks above the ledger's checkpoint.
func (r *Replica) replayBlocks() error {
	_, storedHeight := r.store.GetRange()
	for height := r.ledger.GetHeight() + 1; height <= storedHeight && !r.snapshots.isLedgerMissing; height++ {
		block, err := r.store.ReadBlock(height)
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		execution, err := r.executeBlock(nil, block.Block)
		if err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
		if err := checkExecution(block.Header, execution); err != nil {
			return newDivergenceError(height, err)
		}
		if err := r.ledger.Commit(execution, block.Header); err != nil {
			return fmt.Errorf("replay block %d: %w", height, err)
		}
	}
	return nil
}

// resumeFromLedger starts consensus at the height after the ledger's, which equals the block log's.
func (r *Replica) resumeFromLedger() error {
	genesisEpoch, err := r.config.Genesis.BuildEpoch()
	if err != nil {
		return err
	}
	r.chainState = chainState{
		epochs: chain.NewEpochHistory(r.config.ChainID, genesisEpoch), headers: r.ledger.GetRecentHeaders(),
		tip:          blockReference{hash: r.config.ChainID, timeMs: r.config.Genesis.Time.UnixMilli()},
		storedBlocks: r.store.ListUncommitted(),
	}
	for _, change := range r.store.ListEpochChanges(0) {
		r.epochs.AppendTrusted(change.Epoch)
	}
	if len(r.headers) > 0 {
		header := r.headers[len(r.headers)-1]
		r.tip = blockReference{height: header.Height, hash: header.ComputeHash(), timeMs: header.TimeMs}
	}
	r.tip.proposedAt = r.estimateProposalTime(r.tip.timeMs)
	r.applied, r.outbox.SenderHeight, r.progressAt = r.tip, r.tip.height, r.now
	r.heights, r.upcoming.key = nil, upcomingKey{}
	r.moveWindow(0)
	return r.failure
}

// Close releases the storage. No job of Environment.RunAsync may still be running.
func (r *Replica) Close() (err error) {
	if r.ledger != nil {
		err = r.ledger.Close()
	}
	if r.store != nil {
		err = errors.Join(err, r.store.Close())
	}
	if r.signer != nil {
		err = errors.Join(err, r.signer.Close())
	}
	return err
}
