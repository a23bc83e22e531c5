// Package batches owns the batches that wait for a block. Admission takes them from clients and broadcasts
// them, Receiver takes them from peers and verifies them, Pool holds them for proposals, and Reporter tells peers
// what the pool holds and pulls what it lacks.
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
	// PrepareBatch is safe from any goroutine.
	PrepareBatch(batch *chain.Batch)
}

// Pool holds the verified batches, and gives each to the proposed blocks that name it.
type Pool struct {
	peers    *peers.Table
	registry Registry
	mempool  *mempool.Pool
	backlog  *mempool.Backlog

	assemblies []*Assembly
	// entries has one element for each batch of mempool, and for each that a peer has reported lately.
	entries map[chain.ShortID]*entry
	epoch   *chain.Epoch
	// offeredBefore is the time before which a batch must have arrived here to be offered to the latest proposer.
	offeredBefore time.Duration
	// latestProposer is the index that the header of that proposal names.
	latestProposer int
	marks          map[string]backoff.Period // By signer.
	nextReviewAt   time.Duration
	CreditOptions  mempool.Options
	// IsProposerSoon means that this validator builds one of the next blocks. The pipeline sets it.
	IsProposerSoon bool
	// LocalAnswerAt is when a member of the local site last delivered a batch that a proposed block lacked.
	LocalAnswerAt time.Duration
}

// NewPool returns an empty pool.
func NewPool(table *peers.Table, registry Registry) *Pool {
	pending := mempool.New()
	return &Pool{
		peers: table, registry: registry, mempool: pending, backlog: mempool.NewBacklog(pending),
		entries: map[chain.ShortID]*entry{}, marks: map[string]backoff.Period{},
	}
}

// GetSize returns the number of pending batches and their bytes.
func (p *Pool) GetSize() (batchCount, byteCount int) { return p.mempool.GetSize() }

// HasEligible reports whether a pending batch is eligible, deferred or not.
func (p *Pool) HasEligible(isEligible func(*chain.Batch) bool) bool {
	return p.mempool.HasEligible(isEligible)
}

// IsHighLoad reports whether the rate of commits has reached highLoadRate. Only decided blocks raise that rate, and no
// single firm: its flood or payroll would delay every other firm's batches.
func (p *Pool) IsHighLoad() bool { return p.backlog.Controller.GetSharedRate() >= highLoadRate }

// addBatch inserts a verified batch. With isDeferred it stays out of this validator's blocks for arrivalMargin, unless
// it is confirmed. Under high load every batch does, for twice as long.
func (p *Pool) addBatch(view component.View, batch *chain.Batch, isRelayed, isDeferred bool) error {
	if err := p.mempool.Add(batch, p.describeNetwork(view).GetPoolLimits(), isRelayed); err != nil {
		return err
	}
	added := &entry{id: batch.GetShortID(), createdAt: view.Now}
	if reported := p.entries[added.id]; reported != nil {
		added.holders = reported.holders
		added.holderSites = reported.holderSites
		added.asked = reported.asked
	}
	switch {
	case p.IsHighLoad():
		added.deferredUntil = view.Now + min(2*arrivalMargin, p.peers.GetNetworkRoundTrip())
	case isDeferred:
		added.deferredUntil = view.Now + min(arrivalMargin, p.peers.GetNetworkRoundTrip())
	}
	p.entries[added.id] = added
	return nil
}

// removeCommitted removes the batches with ids, which the tip of view holds, those that its time has expired, and
// those that cannot be paid for.
func (p *Pool) removeCommitted(view component.View, ids []chain.Hash) {
	p.mempool.Update(ids, view.TimeMs)
	for _, id := range ids {
		delete(p.entries, chain.Shorten(id))
	}
	p.evictUnpayable(view.Now)
	if p.epoch != view.Epoch {
		for _, e := range p.entries {
			e.holders = nil
			e.holderSites = nil
			e.reportedTo = nil
			e.asked = nil
		}
	}
	p.epoch = view.Epoch
}

// RunTick forgets the expired batches and marks.
func (p *Pool) RunTick(now time.Duration) {
	maps.DeleteFunc(p.entries, func(id chain.ShortID, e *entry) bool {
		return e.firstReporter == "" && p.mempool.GetByShortID(id) == nil
	})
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
	assembly.isClosed = true
	p.assemblies = slices.DeleteFunc(p.assemblies, func(other *Assembly) bool { return other == assembly })
}

func (p *Pool) offerBatch(now time.Duration, batch *chain.Batch) {
	for _, assembly := range p.assemblies {
		if assembly.LateAt.IsReached(now) && assembly.isMissing(batch.ID) {
			p.markSigner(now, batch.Signer)
		}
		assembly.addBatch(batch)
	}
}

func (p *Pool) isMissing(id chain.Hash) bool {
	return slices.ContainsFunc(p.assemblies, func(assembly *Assembly) bool { return assembly.isMissing(id) })
}

func (p *Pool) isAdmissible(view component.View, batch *chain.Batch) bool {
	return !p.mempool.IsKnown(batch.GetShortID()) && batch.DeadlineMs >= view.TimeMs &&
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
	}
}
