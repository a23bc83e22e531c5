// Package replica is a whole validator as a deterministic state machine: consensus over several
// heights, dissemination, catch-up and rejoin, on top of the block log, the signing log and the
// ledger. Package node runs it on real sockets, disks and clocks, and package sim on simulated ones.
//
// All methods are called from one thread. The caller passes inputs with the Handle methods, Submit
// and the completions of Environment.RunAsync, then calls Advance, and calls Advance again at the
// time that it returns.
package replica

import (
	"log/slog"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

// tickInterval is the period of probes and of other work that is not urgent.
const tickInterval = 300 * time.Millisecond

// Options affect speed and storage, never which blocks are valid. The zero value is the default.
type Options struct {
	// ProposeTimeout fixes the propose timeout of round 0 instead of deriving it from measured delay.
	ProposeTimeout time.Duration
	// BlockPace fixes the least interval between proposals instead of deriving it from measured delay.
	BlockPace time.Duration
	// LogVotes logs each own vote and proposal as it leaves, for audits.
	LogVotes bool
	// Archive keeps every block and never skips blocks by a snapshot. It is off because the block log
	// then grows without bound; it suits a firm that serves old receipts. See journal/snapshots.md.
	Archive bool
	// BlockRetention keeps blocks for longer than the ID retention period.
	BlockRetention time.Duration
	// SnapshotGap is the number of heights behind its peers from which a validator prefers a snapshot.
	SnapshotGap uint64

	Store  store.Options
	Signer signer.Options
	Ledger ledger.Options
}

// Config identifies a validator.
type Config struct {
	Name    string
	Genesis *chain.Genesis
	ChainID chain.Hash
	// Keys are the firm's consensus keys. The epoch of each height selects the one that signs.
	Keys []chain.SigningKey
	// BootNonce is random and differs on every start.
	BootNonce uint64
	Options   Options
}

// Environment is everything outside the state machine.
type Environment struct {
	Clock    relay.Clock
	Network  relay.Network
	Disk     disk.FS
	Verifier chain.Verifier
	Logger   *slog.Logger
	// RunAsync runs job off the replica's thread, and then the completion that job returns, if not
	// nil, on it.
	RunAsync func(job func() (completion func()))
	// OnCommit is called for each block, in order, once it is synced and applied. It must not block.
	OnCommit func(*chain.CommittedBlock)
	// OnEpochs names the current epoch, then the neighbouring ones whose validators are also peers.
	OnEpochs func(epochs ...*chain.Epoch)
}

// Replica is one validator.
type Replica struct {
	config  Config
	options Options
	env     Environment
	log     *slog.Logger
	depth   uint64 // Genesis.PipelineDepth.
	now     time.Duration
	// nextWake is the earliest deadline seen during the current Advance.
	nextWake time.Duration
	nextTick time.Duration
	// failure ends the replica: a failed sync, a diverged ledger or an unsupported protocol version.
	failure error

	store   *store.Store
	signer  *signer.Signer
	ledger  *ledger.Ledger
	mempool *mempool.Pool
	pacer   *mempool.Pacer
	outbox  *relay.Outbox
	router  *relay.Router
	syncer  *blocksync.Syncer

	signingLog logSync[signer.Position]
	blockLog   logSync[store.Position]

	// chainState is embedded because every file reads it.
	chainState
	// heights holds the heights in flight, from tip.height+1.
	heights []*heightState

	// Each of these belongs to the file that declares its type.
	peers         peerTable
	participation participation
	upcoming      upcomingProposers
	batches       batchState
	relayed       relayedBatchState
	signing       signingQueues
	rejoin        rejoinState
	catchUp       syncState
	sharing       syncSharing
	downloads     downloadChecks
	snapshots     snapshotState
	pruning       pruneState
	timing        timing

	deferred     []deferredMessage
	evidence     []chain.Evidence // Verified and not yet on chain.
	stopDeadline time.Duration    // Nonzero once BeginStop is called.
	counters     Counters
}

// Advance performs all work that the inputs so far and the clock allow. It returns the monotonic time
// of the next call. After an error the process must exit; nothing further is signed or sent.
func (r *Replica) Advance() (time.Duration, error) {
	if r.failure != nil {
		return 0, r.failure
	}
	r.now, r.nextWake = r.env.Clock.GetMonotonic(), relay.Never
	// Other validators wait for what this one relays, so that leaves before any local work.
	r.flushNetwork()
	if r.now >= r.nextTick {
		r.runTick()
	}
	r.wakeAt(r.nextTick)
	if r.advanceSnapshot(); r.isSuspended() && r.failure == nil {
		r.flushNetwork()
		return r.nextWake, nil
	}
	r.advanceRejoin()
	r.applyRejoinChanges()
	r.startDecoding()
	r.verifyBatches()
	for r.failure == nil && r.advanceHeights() {
	}
	r.advanceSync()
	r.spreadAcceptedBatches()
	if r.failure == nil {
		r.flushNetwork()
	}
	return r.nextWake, r.failure
}

func (r *Replica) runTick() {
	r.nextTick = r.now + tickInterval
	r.router.SendProbes(r.buildProbe())
	r.updatePeerSummary()
	r.updateNetworkRoundTrip()
	r.resendLocalBatches()
	r.removeExpiredHolds()
	r.requestRejoinAnswers()
	r.updateSnapshotNeed()
	r.pruneBlocks()
}

func (r *Replica) flushNetwork() {
	r.wakeAt(r.router.Flush())
	r.wakeAt(r.outbox.Flush(r.now))
}

func (r *Replica) wakeAt(deadline time.Duration) { r.nextWake = min(r.nextWake, deadline) }

// hasReached reports whether deadline has passed, and otherwise schedules an Advance for it.
func (r *Replica) hasReached(deadline time.Duration) bool {
	if r.now < deadline {
		r.wakeAt(deadline)
	}
	return r.now >= deadline
}

func (r *Replica) fail(err error) {
	if r.failure == nil {
		r.failure = err
	}
}

func (r *Replica) getWallMs() int64 { return r.env.Clock.GetWallTime().UnixMilli() }

// GetStore returns the block log, whose read methods are safe from any goroutine.
func (r *Replica) GetStore() *store.Store { return r.store }

// GetLedger returns the ledger, whose read methods are safe from any goroutine.
func (r *Replica) GetLedger() *ledger.Ledger { return r.ledger }
