// Package batches owns the batches that wait for a block. Admission takes them from clients and broadcasts
// them, Receiver takes them from peers and verifies them, Pool holds them for proposals, and Reporter tells peers
// what the pool holds and pulls what it lacks. The work for an input does not grow with the number of pending batches.
package batches

import (
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// Registry tells whose batches may execute, and prepares them for that.
type Registry interface {
	CheckSigner(signer string, key chain.PublicKey) bool
	CheckPending(batch *chain.Batch, pending quota.Cost) error
	BuildPayabilityTest(periodMs int64) func(*chain.Batch) bool
	// PrepareBatch and FindCommittedBatches are safe from any goroutine.
	PrepareBatch(batch *chain.Batch)
	FindCommittedBatches(batches []*chain.Batch) (isCommitted []bool, height uint64)
}

// siteSet has a bit for each of chain.MaxSites site indexes.
type siteSet uint64

func (s siteSet) hasSite(site int) bool { return s>>site&1 != 0 }

// entryState is what this validator knows of a pending batch.
type entryState struct {
	arrivedAt, deferredUntil time.Duration
	// firstReview is the number of reviews before the arrival.
	firstReview int
	// assembly is the latest block that has taken the batch, or nil.
	assembly *Assembly
	// holderSites holds the sites of Pool.epoch in which a hub has reported the batch.
	holderSites siteSet
	// isLocal means that a client has given the batch to this validator.
	isLocal bool
}

type entry = mempool.Entry[entryState]

func (s *entryState) isProposed() bool { return s.assembly != nil && !s.assembly.isClosed }

// BlockLimit describes the blocks while the quorum needs a slow link, and is zero otherwise.
type BlockLimit struct {
	// A block takes no further batch once it has MaxBytes.
	MaxBytes int
	// The heights in flight hold WindowBytes, and each takes Delay.
	WindowBytes int
	Delay       time.Duration
}

// Pool holds the verified batches, and gives each to the proposed blocks that name it.
type Pool struct {
	peers     *peers.Table
	registry  Registry
	mempool   *mempool.Pool[entryState]
	backlog   *mempool.Backlog
	committed committedSet
	reviewer  reviewer

	assemblies []*Assembly
	// closedAssemblies may have batches that are still pending, and due to be reported.
	closedAssemblies []*Assembly
	// missing holds the batches that a peer has reported lately, and that mempool lacks.
	missing map[chain.ShortID]*missingBatch
	cursors map[string]*reportCursors // By signer.
	epoch   *chain.Epoch
	// offeredBefore is the time before which a batch must have arrived here to be offered to the latest proposer.
	offeredBefore time.Duration
	// latestProposer is the index that the header of that proposal names.
	latestProposer int
	marks          map[string]backoff.Period // By signer.
	CreditOptions  mempool.Options
	// IsProposerSoon means that this validator builds one of the next blocks. The pipeline sets it.
	IsProposerSoon bool
	// Limit is set by the pipeline too.
	Limit BlockLimit
	// LocalAnswerAt is when a member of the local site last delivered a batch that a proposed block lacked.
	LocalAnswerAt time.Duration
}

// NewPool returns an empty pool.
func NewPool(table *peers.Table, registry Registry) *Pool {
	pending := mempool.New[entryState]()
	return &Pool{
		peers: table, registry: registry, mempool: pending, backlog: mempool.NewBacklog(&pending.Occupancy),
		missing: map[chain.ShortID]*missingBatch{}, cursors: map[string]*reportCursors{},
		marks: map[string]backoff.Period{},
	}
}

// GetSize returns the number of pending batches and their bytes.
func (p *Pool) GetSize() (batchCount, byteCount int) { return p.mempool.GetSize() }

// IsHighLoad reports whether the rate of commits has reached highLoadRate. Only decided blocks raise that rate, and no
// single firm: its flood or payroll would delay every other firm's batches.
func (p *Pool) IsHighLoad() bool { return p.backlog.Controller.GetSharedRate() >= highLoadRate }

// addBatch inserts a verified batch that is neither pending nor committed, and returns its entry, or nil if the pool is
// full. With isDeferred it stays out of this validator's blocks for arrivalMargin, unless it is confirmed. Under high
// load every batch does, for twice as long.
func (p *Pool) addBatch(view component.View, batch *chain.Batch, isRelayed, isDeferred bool) *entry {
	if p.mempool.Add(batch, p.describeNetwork(view).GetPoolLimits(), isRelayed) != nil {
		return nil
	}
	e := p.mempool.FindEntry(batch.GetShortID())
	e.State = entryState{arrivedAt: view.Now, firstReview: p.reviewer.reviewCount}
	mustReport := len(batch.Encoded) > getFullAllowance(view)
	if reported := p.missing[batch.GetShortID()]; reported != nil {
		e.State.holderSites = reported.holderSites
		mustReport = mustReport || len(reported.asked) > 0
		p.forgetMissing(reported)
	}
	if mustReport {
		p.getCursors(batch.Signer).reportableThrough = e.Sequence
	}
	switch {
	case p.IsHighLoad():
		e.State.deferredUntil = view.Now + min(2*arrivalMargin, p.peers.GetNetworkRoundTrip())
	case isDeferred:
		e.State.deferredUntil = view.Now + min(arrivalMargin, p.peers.GetNetworkRoundTrip())
	}
	return e
}

// removeCommitted removes the batches with ids, which the tip of view holds, those that its time has expired, and
// those that cannot be paid for.
func (p *Pool) removeCommitted(view component.View, ids []chain.Hash) {
	p.committed.addBlock(view, ids)
	p.mempool.Update(ids, view.TimeMs)
	p.backlog.Update(ids, view.TimeMs)
	for _, id := range ids {
		if reported := p.missing[chain.Shorten(id)]; reported != nil {
			p.forgetMissing(reported)
		}
	}
	p.releaseClosedAssemblies()
	p.reviewer.evictUnpayable(view.Now, p.mempool, p.registry)
	if p.epoch != view.Epoch {
		p.epoch = view.Epoch
		p.forgetIndexes()
	}
}

// forgetIndexes drops the indexes of validators and sites, which a new epoch changes.
func (p *Pool) forgetIndexes() {
	for _, signer := range p.mempool.ListSigners() {
		for e := range p.mempool.IterateAfter(signer, 0) {
			e.State.holderSites = 0
		}
	}
	for _, reported := range p.missing {
		reported.holders = nil
		reported.holderSites = 0
		reported.asked = nil
	}
	maps.DeleteFunc(p.cursors, func(signer string, cursors *reportCursors) bool {
		cursors.sentThrough = nil
		return p.mempool.GetSignerBytes(signer) == 0
	})
}

// RunTick forgets the expired marks.
func (p *Pool) RunTick(now time.Duration) {
	maps.DeleteFunc(p.marks, func(_ string, mark backoff.Period) bool { return now > mark.Until+firstMarkDuration })
}

// RecordProposal takes a block that has just arrived, and that proposer claims to have built at proposedAt.
func (p *Pool) RecordProposal(now, proposedAt time.Duration, proposer int) {
	oneWayDelay := p.peers.GetNetworkRoundTrip() / 2
	if offeredBefore := min(proposedAt, now-oneWayDelay) - oneWayDelay - 2*arrivalMargin; offeredBefore > p.offeredBefore {
		p.offeredBefore = offeredBefore
		p.latestProposer = proposer
	}
}

// OpenAssembly returns an empty assembly, which gets each batch that arrives until CloseAssembly.
func (p *Pool) OpenAssembly() *Assembly {
	assembly := &Assembly{pool: p}
	p.assemblies = append(p.assemblies, assembly)
	return assembly
}

// CloseAssembly stops giving batches to assembly.
func (p *Pool) CloseAssembly(assembly *Assembly) {
	if assembly.isClosed {
		return
	}
	assembly.isClosed = true
	p.assemblies = slices.DeleteFunc(p.assemblies, func(other *Assembly) bool { return other == assembly })
	p.closedAssemblies = append(p.closedAssemblies, assembly)
}

// releaseClosedAssemblies is not part of CloseAssembly, which precedes the commit of a decided block.
func (p *Pool) releaseClosedAssemblies() {
	for _, assembly := range p.closedAssemblies {
		assembly.releaseEntries()
	}
	p.closedAssemblies = nil
}

// offerBatch gives batch to the assemblies that lack it, and reports whether one did.
func (p *Pool) offerBatch(now time.Duration, batch *chain.Batch) (wasMissing bool) {
	for _, assembly := range p.assemblies {
		if assembly.addBatch(batch) {
			if wasMissing = true; assembly.LateAt.IsReached(now) {
				p.penalizeSigner(now, batch.Signer)
			}
		}
	}
	return wasMissing
}

// isAdmissible tests a batch that has not committed.
func (p *Pool) isAdmissible(view component.View, batch *chain.Batch) bool {
	return p.mempool.FindEntry(batch.GetShortID()) == nil && batch.DeadlineMs >= view.TimeMs &&
		p.registry.CheckSigner(batch.Signer, batch.Key)
}

// isWithinQuota reports whether a relayed batch may join its signer's pending ones. It allows half as
// much again as the origin does, which may have committed a block more.
func (p *Pool) isWithinQuota(batch *chain.Batch) bool {
	pending := p.mempool.GetSignerCost(batch.Signer)
	for bucket := range pending {
		pending[bucket] = pending[bucket] * 2 / 3
	}
	return p.registry.CheckPending(batch, pending) == nil
}

func (p *Pool) describeNetwork(view component.View) mempool.Network {
	return mempool.Network{
		MaxBlockBytes: view.Epoch.Parameters.MaxBlockBytes, ValidatorCount: len(view.Epoch.Validators),
		MinBlockInterval: time.Duration(view.Epoch.Parameters.MinBlockIntervalMs) * time.Millisecond,
		FeedbackDelay:    p.peers.GetNetworkRoundTrip()/2 + arrivalMargin,
		Options:          p.CreditOptions,
		LinkWindowBytes:  p.Limit.WindowBytes, LinkDelay: p.Limit.Delay,
	}
}
