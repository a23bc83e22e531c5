package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

const (
	firstResendDelay = time.Second
	maxResendDelay   = 8 * time.Second
)

// Admission takes batches from this validator's clients, and spreads each until a block holds it.
type Admission struct {
	env   *component.Environment
	pool  *Pool
	pacer *mempool.Pacer
	local []localBatch
}

// localBatch is a pending batch that a client gave to this validator.
type localBatch struct {
	batch      *chain.Batch
	sentAt     time.Duration
	sentHeight uint64
	delay      time.Duration
}

// NewAdmission returns an admission queue in front of pool.
func NewAdmission(env *component.Environment, pool *Pool) *Admission {
	return &Admission{env: env, pool: pool, pacer: mempool.NewPacer(pool.mempool)}
}

// GetSize returns the number of batches that have yet to be spread, and their bytes.
func (a *Admission) GetSize() (batchCount, byteCount int) { return a.pacer.GetSize() }

// RecordCommit takes the batch bytes of a decided block.
func (a *Admission) RecordCommit(byteCount int) { a.pacer.RecordCommit(byteCount) }

// Submit accepts a batch whose chain ID and signature the caller has verified, and spreads it as soon
// as the pacer allows. The error is one of package mempool's, or that of Registry.CheckPending.
func (a *Admission) Submit(view component.View, batch *chain.Batch) error {
	switch {
	case !a.pool.registry.CheckSigner(batch.Signer, batch.Key):
		return mempool.ErrUnknownKey
	case batch.DeadlineMs < view.TimeMs:
		return mempool.ErrExpired
	case a.pool.mempool.Get(batch.ID) != nil:
		a.trackResubmission(view, batch)
		return nil
	}
	if err := a.pool.registry.CheckPending(batch, a.pacer.GetSignerCost(batch.Signer)); err != nil {
		return err
	}
	if err := a.pacer.Add(batch, a.pool.describeNetwork(view)); err != nil {
		return err
	}
	a.SpreadBatches(view)
	return nil
}

// SpreadBatches moves batches from the pacer to the pool and to the other validators.
func (a *Admission) SpreadBatches(view component.View) {
	network := a.pool.describeNetwork(view)
	for batch := a.pacer.Release(view.Now, network); batch != nil; batch = a.pacer.Release(view.Now, network) {
		if a.pool.mempool.Get(batch.ID) != nil {
			a.trackResubmission(view, batch)
			continue
		}
		// The pacer's limits are within the mempool's, so Add succeeds.
		if !a.pool.isAdmissible(view, batch) || a.pool.mempool.Add(batch, network.GetPoolLimits(), false) != nil {
			continue
		}
		a.pool.offerBatch(view.Now, batch)
		if a.pool.shouldDefer(len(batch.Encoded)) {
			a.pool.deferBatch(view.Now, batch)
		}
		a.trackBatch(view, batch)
		a.env.Router.SendBatch(batch, a.pool.IsProposerSoon)
	}
	if waitingCount, _ := a.pacer.GetSize(); waitingCount > 0 {
		a.env.WakeAt(a.pacer.GetIntervalEnd())
	}
}

// trackResubmission takes over a batch that another validator accepted first. The client has failed
// over, so that validator may have reached only some sites. Under high load the likelier cause is the
// client's timeout, and only ResendBatches spreads the batch again.
func (a *Admission) trackResubmission(view component.View, batch *chain.Batch) {
	if slices.ContainsFunc(a.local, func(local localBatch) bool { return local.batch.ID == batch.ID }) {
		return
	}
	a.trackBatch(view, batch) // A proposed batch too, since its proposal may lose.
	if !a.pool.isLoadHigh() && !a.env.IsOverloaded() && !a.pool.isProposed(batch.ID) {
		a.env.Router.SendBatch(batch, a.pool.IsProposerSoon)
	}
}

func (a *Admission) trackBatch(view component.View, batch *chain.Batch) {
	a.local = append(a.local, localBatch{batch, view.Now, view.Height, firstResendDelay})
}

// ResendBatches spreads again the accepted batches that blocks with spare capacity have passed over.
func (a *Admission) ResendBatches(view component.View) {
	a.local = slices.DeleteFunc(a.local, func(local localBatch) bool { return a.pool.mempool.Get(local.batch.ID) == nil })
	if a.pool.peers.IsFarBehind(view) {
		return // The blocks still to be downloaded may hold them.
	}
	for index := range a.local {
		local := &a.local[index]
		delay := local.delay
		if view.IsFull {
			delay = maxResendDelay
		}
		// A block that was built before the batch could arrive has not passed it over, however late it was decided.
		isPassedOver := view.Height > local.sentHeight && view.ProposedAt >= local.sentAt+firstResendDelay/3
		if view.Now >= local.sentAt+delay+4*a.env.GetLoadMargin() && isPassedOver && !a.pool.isProposed(local.batch.ID) {
			*local = localBatch{local.batch, view.Now, view.Height, min(2*local.delay, maxResendDelay)}
			if !a.pool.isLoadHigh() {
				a.pool.peers.RecordMiss(view, relay.MissBatch)
			}
			a.env.Router.SendBatch(local.batch, true)
		}
	}
}
