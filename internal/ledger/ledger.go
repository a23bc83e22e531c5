// Package ledger executes blocks deterministically: accounts, currencies, governance, and one
// outcome per operation ID. Its files are derived from the block log and written lazily; after a
// restart the caller replays the blocks above the last checkpoint. docs/reference/ledger.md gives the rules.
package ledger

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"math"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	recentHeaderCount           = 16
	defaultSegmentRecords       = 1 << 16
	defaultCheckpointOperations = 1 << 16
	defaultCheckpointBlocks     = 2000
)

// Options configures a Ledger. The zero value of each field is the production default.
type Options struct {
	// Executor runs checkpoints and compactions. Nil runs them inside Commit, which suits offline tools.
	Executor disk.Executor
	// Parallel spreads large blocks and the indexing of a snapshot over several cores. Nil uses the calling thread.
	Parallel chain.ParallelRunner
	Verifier chain.Verifier
	Logger   *slog.Logger
	// ReadGenesisAccounts, if set, replaces Genesis.Accounts. Open calls it only without a checkpoint.
	ReadGenesisAccounts func() ([]chain.GenesisAccount, error)
	// ReadBlock, if set, supplies the blocks from which damaged ID records are rebuilt.
	ReadBlock ReadBlockFunc

	// A checkpoint starts after the work of CheckpointOperations transfers (more in a ledger with many accounts)
	// or CheckpointBlocks blocks. Validators with different StaggerSeed values write at different times.
	CheckpointOperations int
	CheckpointBlocks     int
	StaggerSeed          uint64
	// Salt replaces recordlog.GenerateSalt, for reproducible run files of the ID index.
	Salt uint64
	// ReplacesOutdatedRuns makes Open start a job that rebuilds the runs of the ID index that an earlier release wrote.
	ReplacesOutdatedRuns bool
	// AdmitsEarlierPayments pools and proposes the payments that only an earlier release does. Only tests set it,
	// to produce the blocks that a validator must vote on beside that release.
	AdmitsEarlierPayments bool

	// SegmentRecords, SharedAccountLimit and ReleaseLimit replace consensus constants, so that tests reach them.
	// They must be equal on all validators.
	SegmentRecords     int
	SharedAccountLimit int
	ReleaseLimit       int
}

func (o *Options) applyDefaults() {
	if o.Executor == nil {
		o.Executor = func(job func()) { job() }
	}
	if o.Verifier == nil {
		o.Verifier = new(chain.Ed25519Verifier)
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	o.Salt = cmp.Or(o.Salt, recordlog.GenerateSalt())
	o.CheckpointOperations = cmp.Or(o.CheckpointOperations, defaultCheckpointOperations)
	o.CheckpointBlocks = cmp.Or(o.CheckpointBlocks, defaultCheckpointBlocks)
	o.SegmentRecords = cmp.Or(o.SegmentRecords, defaultSegmentRecords)
	o.ReleaseLimit = cmp.Or(o.ReleaseLimit, maxReleasesPerBlock)
	o.SharedAccountLimit = cmp.Or(o.SharedAccountLimit, SharedAccountLimit)
}

// contents is everything that loading a checkpoint or installing a snapshot replaces.
type contents struct {
	state     *state
	headers   []*chain.Header
	names     *nameTable
	balances  balancePages
	indexes   indexSet
	workspace *workspace
}

// Ledger is the replicated state. Commit and StartCheckpoint are called from one thread, the consensus thread, which
// may run Execute as a background job. The other methods are safe from any goroutine and show committed state.
type Ledger struct {
	files   stateFiles
	chainID chain.Hash
	options Options
	// hasUnreadCheckpoint means that Open has returned the state at genesis because of a read error.
	hasUnreadCheckpoint bool

	// mutex guards contents. The consensus thread, which writes contents, reads it without.
	mutex sync.RWMutex
	contents
	recordReader
	buffers      operationBuffers
	replayShares replayShares

	schedule        checkpointSchedule
	isCheckpointing atomic.Bool
	isCompacting    atomic.Bool
	// A background job holds partsMutex while it uses partDirectory, and runsMutex while it compacts.
	// StorePart shares partsMutex, so that the syncs of several parts overlap.
	partsMutex   sync.RWMutex
	runsMutex    sync.Mutex
	downloadRuns downloadRuns
	isClosed     atomic.Bool
	failure      atomic.Pointer[error]
}

// Open returns the ledger at its last checkpoint. Without an intact one it returns the ledger at
// genesis, which the caller advances from the block log or a snapshot. genesis must be valid.
func Open(fs disk.FS, genesis *chain.Genesis, chainID chain.Hash, options Options) (*Ledger, error) {
	options.applyDefaults()
	l := &Ledger{
		files:   stateFiles{fs: fs, chainID: chainID, logger: options.Logger, salt: options.Salt},
		chainID: chainID, options: options, replayShares: replayShares{},
	}
	l.recordReader = recordReader{l.getContents}
	for _, directory := range append([]string{partDirectory}, runDirectories[:]...) {
		if err := fs.MakeDirectory(directory); err != nil {
			return nil, fmt.Errorf("open ledger: %w", err)
		}
	}
	if err := l.downloadRuns.initialize(fs, options); err != nil {
		return nil, fmt.Errorf("open ledger: %w", err)
	}
	loaded, err := l.files.loadCheckpoint(options.ReadBlock)
	if errors.Is(err, idindex.ErrDamaged) {
		options.Logger.Error("ledger checkpoint is damaged; the state will be rebuilt from blocks or a snapshot",
			"error", err)
		// A part is missing if an earlier start has failed to read it.
		l.hasUnreadCheckpoint = disk.IsUnreadable(err) || errors.Is(err, iofs.ErrNotExist)
		loaded, err = nil, nil
	}
	if loaded == nil && err == nil {
		loaded, err = buildGenesis(genesis, options, &l.files)
	}
	if err != nil {
		return nil, fmt.Errorf("open ledger: %w", err)
	}
	l.replaceContents(loaded)
	for _, index := range l.indexes {
		if options.ReplacesOutdatedRuns && index.HasOutdatedRun() {
			options.Executor(func() { replaceOutdatedRuns(l, index) })
		}
	}
	return l, nil
}

func (l *Ledger) replaceContents(loaded *contents) {
	index := newNameIndex(loaded.names.freeze(), l.options.Parallel)
	loaded.state.nameIndex = index
	l.mutex.Lock()
	l.contents = *loaded
	l.mutex.Unlock()
	if loaded.state.accountCount > groupAccounts {
		l.options.Executor(func() { index() })
	}
	l.schedule.startFirstInterval(l.options, l.state)
}

func newContents(accountCount int) *contents {
	names := newNameTable(accountCount)
	c := &contents{names: names, workspace: newWorkspace(names)}
	c.workspace.balances.levels[0] = make([]byte, 0, accountCount*balanceBytes*17/16)
	return c
}

func buildGenesis(genesis *chain.Genesis, options Options, files *stateFiles) (*contents, error) {
	epoch, err := genesis.BuildEpoch()
	err = errors.Join(err, governance.ValidateGenesis(genesis))
	accounts := genesis.Accounts
	if err == nil && options.ReadGenesisAccounts != nil {
		accounts, err = options.ReadGenesisAccounts()
	}
	if err != nil {
		return nil, err
	}
	if len(accounts) > maxAccounts {
		return nil, fmt.Errorf("genesis has %d accounts; the limit is %d", len(accounts), maxAccounts)
	}
	c := newContents(len(accounts))
	c.state = &state{
		supply:   map[string]*big.Int{},
		registry: sealRegistry(registry{governance: governance.NewState(genesis), nextEpoch: epoch}),
	}
	var record []byte
	for slot, account := range accounts {
		record = appendNameRecord(record[:0], account.Account, account.Currency)
		c.state.addAccount(record)
		c.state.addSupply(account.Currency, account.Balance)
		c.names.add(record)
		c.balances.setBalance(slot, account.Balance)
		c.workspace.balances.setBalance(slot, account.Balance)
	}
	c.state.setBalanceRoots(&c.workspace.balances, options.Parallel)
	c.state.computeHash()
	c.indexes, err = files.openIndexes(c.state.logs)
	return c, err
}

// Commit makes execution, a child of the committed state, the committed state. header is its
// certified header, which the block log has synced. Commit does no I/O; it reports an earlier
// failure of a background job. Any error is fatal to the validator.
func (l *Ledger) Commit(execution *Execution, header *chain.Header) error {
	switch failure := l.failure.Load(); {
	case failure != nil:
		return *failure
	case execution.parentHash != l.state.hash || header.Height != execution.state.height:
		return fmt.Errorf("commit block %d at height %d: %w", header.Height, l.state.height, ErrStaleBranch)
	case header.StateHash != execution.StateHash || header.ResultsRoot != execution.Tree.GetRoot():
		return fmt.Errorf(
			"local state diverged at height %d: state hash %s and results root %s; the certified header has %s and %s",
			header.Height, execution.StateHash, execution.Tree.GetRoot(), header.StateHash, header.ResultsRoot)
	}
	l.workspace.commit(execution)
	execution.parent = nil

	l.mutex.Lock()
	for _, record := range execution.openedRecords {
		l.balances.setBalance(l.names.list.getCount(), 0)
		l.names.add(record)
	}
	for _, change := range execution.changes {
		l.balances.setBalance(change.slot, change.after)
	}
	for kind, index := range l.indexes {
		index.Commit(execution.state.logs[kind], execution.tables[kind])
	}
	l.state = execution.state
	l.headers = append(slices.Clone(l.headers[max(0, len(l.headers)+1-recentHeaderCount):]), header)
	l.mutex.Unlock()

	if l.schedule.recordBlock(execution.workCount) && !l.isCheckpointing.Load() {
		l.schedule.startInterval(l.options, l.state)
		l.StartCheckpoint()
	}
	return nil
}

// recordFailure makes every later Commit fail, so that the validator restarts and repairs its files.
func (l *Ledger) recordFailure(action string, err error) {
	if err != nil && !l.isClosed.Load() {
		l.options.Logger.Error("ledger failed", "action", action, "error", err)
		l.failure.CompareAndSwap(nil, new(fmt.Errorf("%s: %w", action, err)))
	}
}

// Close waits for a running background job, cancels the others and closes the files.
func (l *Ledger) Close() error {
	if l.isClosed.Swap(true) {
		return nil
	}
	l.getContents().indexes.interrupt()
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	l.downloadRuns.discardUpTo(math.MaxUint64)
	l.runsMutex.Lock()
	defer l.runsMutex.Unlock()
	return l.indexes.close()
}
