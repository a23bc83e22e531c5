package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

// resendBytesPerSecond keeps a site that was cut off from sending all that it holds at once.
const resendBytesPerSecond = 256 << 10

// Admission takes batches from this validator's clients, and broadcasts each until a block holds it.
type Admission struct {
	env     *component.Environment
	pool    *Pool
	backlog *mempool.Backlog
	local   []localBatch
	resends component.Budget
}

// localBatch is a pending batch that a client gave to this validator.
type localBatch struct {
	batch       *chain.Batch
	sentAt      time.Duration
	resendCount int
}

// NewAdmission returns an admission queue in front of pool.
func NewAdmission(env *component.Environment, pool *Pool) *Admission {
	return &Admission{env: env, pool: pool, backlog: pool.backlog}
}

// GetSize returns the number of batches that have yet to be broadcast, and their bytes.
func (a *Admission) GetSize() (batchCount, byteCount int) { return a.backlog.GetSize() }

// IsPending reports whether the batch with batchID waits in the backlog or the pool.
func (a *Admission) IsPending(batchID chain.Hash) bool {
	return a.backlog.IsWaiting(batchID) || a.pool.mempool.Get(batchID) != nil
}

// GetCredits returns the credits to advertise, or nil before the first ReleaseBatches. It is safe from any goroutine.
func (a *Admission) GetCredits() *mempool.Credits { return a.backlog.Controller.GetCredits() }

// RecordCommit adapts the credits to the new tip of view, removes its batches from the pool, and calls ResendBatches.
// delay is the time since its proposal, or 0 for a downloaded block.
func (a *Admission) RecordCommit(view component.View, batches []*chain.Batch, delay time.Duration) component.Broadcast {
	a.backlog.Controller.RecordCommit(view.Now, batches, delay, a.pool.describeNetwork(view))
	a.pool.removeCommitted(view, chain.ListBatchIDs(batches))
	return a.ResendBatches(view)
}

// Submit accepts a batch whose chain ID and signature the caller has verified, and broadcasts it as soon
// as its signer has credit. The error is one of package mempool's, or that of Registry.CheckPending.
func (a *Admission) Submit(view component.View, batch *chain.Batch) (component.Broadcast, error) {
	switch {
	case !a.pool.registry.CheckSigner(batch.Signer, batch.Key):
		return component.Broadcast{}, mempool.ErrUnknownKey
	case batch.DeadlineMs < view.TimeMs:
		return component.Broadcast{}, mempool.ErrExpired
	case a.pool.mempool.Get(batch.ID) != nil:
		return component.Broadcast{Repeated: a.trackResubmission(view, batch)}, nil
	case a.backlog.IsWaiting(batch.ID):
		return a.ReleaseBatches(view), nil
	}
	a.pool.registry.PrepareBatch(batch)
	if err := a.pool.registry.CheckPending(batch, a.backlog.GetSignerCost(batch.Signer)); err != nil {
		return component.Broadcast{}, err
	}
	if err := a.backlog.Add(view.Now, batch, a.pool.describeNetwork(view)); err != nil {
		return component.Broadcast{}, err
	}
	return a.ReleaseBatches(view), nil
}

// ReleaseBatches moves the batches whose signers have credit from the backlog to the pool.
func (a *Admission) ReleaseBatches(view component.View) (broadcast component.Broadcast) {
	network := a.pool.describeNetwork(view)
	for batch := a.backlog.Release(view.Now, network); batch != nil; batch = a.backlog.Release(view.Now, network) {
		if a.pool.mempool.Get(batch.ID) != nil {
			broadcast.Repeated = append(broadcast.Repeated, a.trackResubmission(view, batch)...)
		} else if a.pool.isAdmissible(view, batch) && a.pool.addBatch(view, batch, false, true) == nil {
			a.pool.offerBatch(view.Now, batch)
			a.local = append(a.local, localBatch{batch: batch, sentAt: view.Now})
			broadcast.Accepted = append(broadcast.Accepted, batch)
		}
	}
	if waitingCount, _ := a.backlog.GetSize(); waitingCount > 0 {
		a.env.WakeAt(a.backlog.Controller.GetIntervalEnd())
	}
	return broadcast
}

// trackResubmission takes over a batch that another validator accepted first. The client has failed over, so that
// validator may have reached only some sites.
func (a *Admission) trackResubmission(view component.View, batch *chain.Batch) (repeated []*chain.Batch) {
	if slices.ContainsFunc(a.local, func(local localBatch) bool { return local.batch.ID == batch.ID }) {
		return nil
	}
	// A proposed batch is tracked too, since its proposal may lose.
	a.local = append(a.local, localBatch{batch: batch, sentAt: view.Now})
	if !view.IsFull && a.tryResend(view, batch) {
		return []*chain.Batch{batch}
	}
	return nil
}

// tryResend reports whether batch is worth another copy and the budget allows that, and then charges it.
func (a *Admission) tryResend(view component.View, batch *chain.Batch) bool {
	return !a.pool.entries[batch.GetShortID()].isProposed() &&
		a.resends.TryCharge(view.Now, len(batch.Encoded), resendBytesPerSecond)
}

// ResendBatches returns the accepted batches that blocks have passed over. The delay grows
// from one tick to confirmationTimeout, after which a proposer that holds a batch needs no other copy of it.
func (a *Admission) ResendBatches(view component.View) (broadcast component.Broadcast) {
	a.local = slices.DeleteFunc(a.local, func(local localBatch) bool { return a.pool.mempool.Get(local.batch.ID) == nil })
	if a.pool.peers.IsFarBehind(view) {
		return broadcast // The blocks still to be downloaded may hold them.
	}
	for index, local := range a.local {
		delay := backoff.ComputeDelay(component.TickInterval, confirmationTimeout, local.resendCount)
		// In a backlog or an overload the batch is more likely late than lost, and hubs pull one that is lost.
		if _, pendingBytes := a.pool.GetSize(); pendingBytes > view.Epoch.Parameters.MaxBlockBytes {
			delay = confirmationTimeout
		}
		isPassedOver := local.sentAt < a.pool.offeredBefore
		if view.Now >= local.sentAt+delay+a.env.GetLateness() && isPassedOver && a.tryResend(view, local.batch) {
			a.local[index] = localBatch{local.batch, view.Now, local.resendCount + 1}
			broadcast.Repeated = append(broadcast.Repeated, local.batch)
		}
	}
	return broadcast
}
