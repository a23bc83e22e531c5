package replica

import (
	"log/slog"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Options affect speed and storage, never which blocks are valid. The zero value is the default.
type Options struct {
	// ProposeTimeout fixes the propose timeout of round 0 instead of deriving it from measured delay.
	ProposeTimeout time.Duration
	// BlockPace fixes the least interval between proposals instead of deriving it from measured delay.
	BlockPace time.Duration
	Credit    mempool.Options
	// LogVotes logs each own vote and proposal as it leaves, for audits.
	LogVotes bool
	// Archive keeps every block and takes no snapshot to save time. It is off because the block log
	// then grows without bound; it suits a firm that serves old receipts. See journal/decisions/storage/snapshots.md.
	Archive bool
	// BlockRetention keeps blocks for longer than the ID retention period.
	BlockRetention time.Duration
	PruneHooks     commitlog.PruneHooks
	// SnapshotGap is the number of heights behind its peers from which a validator prefers a snapshot.
	SnapshotGap uint64

	Relay  relay.Options
	Store  blocklog.Options
	Signer signinglog.Options
	Ledger ledger.Options
}

// Config identifies a validator.
type Config struct {
	Name    string
	Genesis *chain.Genesis
	ChainID chain.Hash
	// Keys are the firm's consensus keys. The epoch of each height selects the one that signs.
	Keys []chain.SigningKey
	// RemoteSigner, if not nil, replaces Keys.
	RemoteSigner component.RemoteSigner
	// IsObserver makes the replica follow the chain by catch-up alone.
	IsObserver bool
	// Resolutions are those that release 0.3.0 has written to the configuration file.
	Resolutions []wire.Resolution
	// BootNonce is random and differs on every start.
	BootNonce uint64
	Options   Options
}

// Environment is everything outside the state machine.
type Environment struct {
	Clock    component.Clock
	Network  component.Network
	Disk     disk.FS
	Verifier chain.Verifier
	Logger   *slog.Logger
	// RunAsync runs job off the replica's thread, and then the completion that job returns, if not
	// nil, on it.
	RunAsync func(job func() (completion func()))
	// OnCommit is called for each block, in order, once it is synced and applied. It must not block.
	OnCommit func(*chain.CommittedBlock)
	// OnForwardedResults and OnForwardExpired end the waits for batches that a validator of another site has submitted.
	OnForwardedResults func(commit chain.Commit, results []wire.BatchResult)
	OnForwardExpired   func(batchID chain.Hash)
	// SetThrottled says whether the link to a peer is throttled. The start of that may discard the frames for the peer.
	SetThrottled func(peer string, isThrottled bool)
	// SetSelfPaced says whether the link to a peer is a needed one, on which the validator controls congestion itself.
	SetSelfPaced func(peer string, isSelfPaced bool)
	// ResetSession disconnects a peer, which discards the frames from it too. It connects again.
	ResetSession func(peer string)
	// OnEpochs names the current epoch, then the adjacent ones whose validators are also peers.
	OnEpochs func(epochs ...*chain.Epoch)
	// GetPeerProtocol, if not nil, returns the peer protocol of a connected peer. The default is wire.PeerProtocol.
	GetPeerProtocol func(name string) uint32
	// IsValidatorPeer, if not nil, reports whether a connected peer was admitted as a validator, not as an observer. The
	// host ends a connection when that changes. The default is true.
	IsValidatorPeer func(name string) bool
	// DecodeBatch, if not nil, replaces chain.DecodeBatchCopy, so that the replicas of one thread can share batches.
	DecodeBatch func(encoded []byte) (*chain.Batch, error)
	// ChargePeer, if not nil, takes the thread time that a message of the peer with name has cost outside HandleFrame.
	ChargePeer func(name string, cost time.Duration)
	// OnEvent, if not nil, is called for each event of a component. It must not block.
	OnEvent func(event.Event)
}
