// Package forwarding gets receipts for the clients of a site whose links are too slow to carry every block. Forwarder
// sends their batches to validators of other sites, and Server there returns each batch's results and the commit of
// its block. See journal/decisions/consensus/crawling-site.md.
package forwarding

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Credits are what a validator advertises to its clients while it forwards.
var Credits = mempool.NewForwardingCredits(creditBytes, batchGap, expectedLatency)

const (
	// creditBytes covers the bytes that a site's slow links carry until a result returns.
	creditBytes = 1 << 20
	// batchGap saves the bytes of signatures and Merkle paths, and keeps a busy firm's batches at a few packets.
	batchGap        = 60 * time.Millisecond
	expectedLatency = 5 * time.Second

	maxPendingBytes = 8 * creditBytes
	maxSignerBytes  = 2 * creditBytes
	// The validator tells its site every noticeInterval that it has pending batches. A notice counts for noticeLifetime.
	noticeInterval = time.Second
	noticeLifetime = 3 * time.Second
	// Batches that were submitted within onsetPeriod before forwarding starts are forwarded too, up to creditBytes.
	onsetPeriod = 10 * time.Second
)

// LocalPool holds the batches that the validator has admitted itself.
type LocalPool interface {
	IsPending(batchID chain.Hash) bool
}

// Config connects a Forwarder to the calls that wait for its batches.
type Config struct {
	// OnResults gets verified results, and OnExpired a batch that will get none. Neither may block.
	OnResults func(commit chain.Commit, results []wire.BatchResult)
	OnExpired func(batchID chain.Hash)
}

// pendingBatch is a client's batch without a result.
type pendingBatch struct {
	*chain.Batch
	// request is nil while the batch is queued.
	request *request
	// receivers are the peers that it has been sent to, and that have not answered.
	receivers    []string
	attemptCount int
	queuedAt     time.Duration
	// origin is the neighbor that has delegated it, or "". It then goes to no further neighbor.
	origin  string
	isEnded bool
}

type recentBatch struct {
	*chain.Batch
	submittedAt time.Duration
}

// Forwarder takes the clients' batches from when this site's links fail until the validator has caught up.
type Forwarder struct {
	env    *component.Environment
	peers  *peers.Table
	config Config

	activation activation
	// recent holds the batches of the last onsetPeriod that went to the local pool.
	recent      []recentBatch
	recentBytes int

	pending      map[chain.Hash]*pendingBatch
	pendingBytes int
	signerBytes  map[string]int
	sender       *sender
	// waitingSince is the time of the last result, or of the batch that ended a time without pending ones.
	waitingSince time.Duration
	nextNotice   time.Duration
	commits      commitStore
	// answers wait for their commits.
	answers []*answer
	// siteForwardedAt is when this validator or a neighbor last had pending batches.
	siteForwardedAt monotonic.Optional
}

// NewForwarder returns an inactive forwarder. rotation makes validators start with different peers.
func NewForwarder(pacer *Pacer, config Config, rotation int) *Forwarder {
	s := newSender(pacer, rotation)
	return &Forwarder{
		env: pacer.env, peers: pacer.peers, config: config,
		pending: map[chain.Hash]*pendingBatch{}, signerBytes: map[string]int{},
		sender: s, commits: newCommitStore(s),
	}
}

// IsDownloadPaused reports whether blocks and snapshots must leave this site's slow links to its clients.
func (f *Forwarder) IsDownloadPaused(now time.Duration) bool {
	return f.peers.Throttle.IsIsolated() && f.isSiteForwarding(now)
}

func (f *Forwarder) isSiteForwarding(now time.Duration) bool {
	return now < f.siteForwardedAt.GetOr(-noticeLifetime)+noticeLifetime
}

// RecordLocalBatch takes a client's batch that has gone to the local pool.
func (f *Forwarder) RecordLocalBatch(now time.Duration, batch *chain.Batch) {
	f.recent = append(f.recent, recentBatch{batch, now})
	f.recentBytes += len(batch.Encoded)
	f.trimRecent(now)
}

func (f *Forwarder) trimRecent(now time.Duration) {
	for len(f.recent) > 0 && (f.recentBytes > creditBytes || now > f.recent[0].submittedAt+onsetPeriod) {
		f.recentBytes -= len(f.recent[0].Encoded)
		f.recent[0] = recentBatch{}
		f.recent = f.recent[1:]
	}
}

// Submit queues a batch whose signer and signature the caller has verified. The error is one of package mempool's.
func (f *Forwarder) Submit(view component.View, batch *chain.Batch) error {
	return f.addBatch(view, batch, "")
}

func (f *Forwarder) addBatch(view component.View, batch *chain.Batch, origin string) error {
	byteCount := len(batch.Encoded)
	switch {
	case f.pending[batch.ID] != nil:
		return nil
	case batch.DeadlineMs < view.TimeMs:
		return mempool.ErrExpired
	case f.pendingBytes+byteCount > maxPendingBytes || f.signerBytes[batch.Signer]+byteCount > maxSignerBytes:
		return mempool.ErrFull
	case len(f.pending) == 0:
		f.waitingSince = view.Now
	}
	added := &pendingBatch{Batch: batch, origin: origin, queuedAt: view.Now}
	f.pending[batch.ID] = added
	f.pendingBytes += byteCount
	f.signerBytes[batch.Signer] += byteCount
	f.sender.queueBatch(added)
	return nil
}

func (f *Forwarder) endBatch(ended *pendingBatch) {
	ended.isEnded = true
	delete(f.pending, ended.ID)
	f.pendingBytes -= len(ended.Encoded)
	if f.signerBytes[ended.Signer] -= len(ended.Encoded); f.signerBytes[ended.Signer] == 0 {
		delete(f.signerBytes, ended.Signer)
	}
	f.sender.releaseBatch(ended)
}

// Advance starts or ends forwarding, and sends the requests that are due. isReady means that the local pool
// accepts batches, and matters only if IsNeeded. The result is the batches that the local pool must take over.
func (f *Forwarder) Advance(view component.View, isReady bool, pool LocalPool) (returned []*chain.Batch) {
	f.trimRecent(view.Now)
	f.updateActivation(view, isReady, pool)
	if f.IsActive() && len(f.pending) > 0 {
		f.sendNotice(view)
	}
	if f.activation.wasIsolated && f.isSiteForwarding(view.Now) {
		f.commits.prefetchCommits(view)
	} else if !f.IsNeeded() {
		clear(f.commits.byHeight)
		clear(f.commits.indirect)
		f.commits.prefetches = nil
	}
	f.commits.epochs.pollChange(view, f.IsActive() && !f.isSiteForwarding(view.Now))
	f.requestOverdueCommits(view)
	if len(f.pending) == 0 {
		return nil
	}
	f.sender.expireRequests(view)
	if f.IsActive() {
		f.sender.sendRequests(view, f.signerBytes, f.expireBatch)
		return nil
	}
	for _, queued := range f.sender.takeQueue() {
		f.endBatch(queued)
		returned = append(returned, queued.Batch)
	}
	return returned
}

func (f *Forwarder) expireBatch(expired *pendingBatch) {
	f.endBatch(expired)
	f.config.OnExpired(expired.ID)
}

func (f *Forwarder) takeRecentBatches(view component.View, pool LocalPool) {
	for _, batch := range f.recent {
		if pool.IsPending(batch.ID) {
			_ = f.Submit(view, batch.Batch) // After an error the batch still waits in the local pool.
		}
	}
	f.recent, f.recentBytes = nil, 0
}

func (f *Forwarder) sendNotice(view component.View) {
	f.siteForwardedAt.Set(view.Now)
	if view.Now < f.nextNotice {
		return
	}
	f.nextNotice = view.Now + noticeInterval
	f.commits.sendToNeighbors(view, new(wire.Forward), wire.ForwardPeerProtocol)
}

// ForgetPeer repeats the requests to a peer that has disconnected.
func (f *Forwarder) ForgetPeer(now time.Duration, name string) { f.sender.failPeer(now, name) }

// HandleNotice takes a wire.Forward without batches.
func (f *Forwarder) HandleNotice(now time.Duration, sender *peers.Peer) {
	if !f.peers.Mesh.IsRemote(sender) {
		f.siteForwardedAt.Set(now)
	}
}

// RecordBlock ends the batches of an applied block, whose results the clients get from the local block log.
func (f *Forwarder) RecordBlock(block *chain.CommittedBlock) {
	if len(f.pending) == 0 {
		return
	}
	for _, batch := range block.Batches {
		if committed := f.pending[batch.ID]; committed != nil {
			f.endBatch(committed)
		}
	}
}
