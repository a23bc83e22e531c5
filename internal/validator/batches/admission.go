package batches

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

const (
	// resendBytesPerSecond keeps a site that was cut off from sending all that it holds at once.
	resendBytesPerSecond = 256 << 10
	// The delay of a resend reaches confirmationTimeout at the last level.
	resendLevelCount = 6
	// While blocks are limited, the batches of a signer with over queuedSignerBytes wait for their turn, and skip two
	// resends.
	queuedSignerBytes = 24 << 10
)

// Admission takes batches from this validator's clients, and broadcasts each until a block holds it.
type Admission struct {
	env     *component.Environment
	pool    *Pool
	backlog *mempool.Backlog
	// local holds, at each index, the batches that have been resent as often, in the order in which they were sent.
	local   [resendLevelCount][]localBatch
	resends component.Budget
}

// localBatch names a batch that a client gave to this validator. It may have left the pool since.
type localBatch struct {
	id       chain.ShortID
	sequence uint64
	sentAt   time.Duration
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

// Submit accepts a batch whose chain ID and signature the caller has verified, and broadcasts it as soon as its signer
// has credit. It ignores one that has committed. The error is one of package mempool's, or that of
// Registry.CheckPending.
func (a *Admission) Submit(view component.View, batch PreparedBatch) (component.Broadcast, error) {
	switch {
	case !a.pool.registry.CheckSigner(batch.Signer, batch.Key):
		return component.Broadcast{}, mempool.ErrUnknownKey
	case batch.DeadlineMs < view.TimeMs:
		return component.Broadcast{}, mempool.ErrExpired
	case a.pool.mempool.Get(batch.ID) != nil:
		return component.Broadcast{Repeated: a.trackResubmission(view, batch.Batch)}, nil
	case a.backlog.IsWaiting(batch.ID) || a.pool.isCommitted(view, batch):
		return a.ReleaseBatches(view), nil
	}
	if err := a.pool.registry.CheckPending(batch.Batch, a.backlog.GetSignerCost(batch.Signer)); err != nil {
		return component.Broadcast{}, err
	}
	if err := a.backlog.Add(view.Now, batch.Batch, a.pool.describeNetwork(view)); err != nil {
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
		} else if a.pool.isAdmissible(view, batch) {
			if e := a.pool.addBatch(view, batch, false, true); e != nil {
				a.pool.offerBatch(view.Now, batch)
				a.trackEntry(view.Now, e, 0)
				broadcast.Accepted = append(broadcast.Accepted, batch)
			}
		}
	}
	if waitingCount, _ := a.backlog.GetSize(); waitingCount > 0 {
		a.env.WakeAt(a.backlog.Controller.GetIntervalEnd())
	}
	return broadcast
}

func (a *Admission) trackEntry(now time.Duration, e *entry, level int) {
	e.State.isLocal = true
	a.local[level] = append(a.local[level], localBatch{id: e.ShortID, sequence: e.Sequence, sentAt: now})
}

// trackResubmission takes over a pending batch that another validator accepted first. The client has failed over, so
// that validator may have reached only some sites.
func (a *Admission) trackResubmission(view component.View, batch *chain.Batch) (repeated []*chain.Batch) {
	e := a.pool.mempool.FindEntry(batch.GetShortID())
	if e.State.isLocal {
		return nil
	}
	a.trackEntry(view.Now, e, 0) // A proposed batch is tracked too, since its proposal may lose.
	if !view.IsFull && !e.State.isProposed() && a.tryChargeResend(view, batch) {
		return []*chain.Batch{batch}
	}
	return nil
}

func (a *Admission) tryChargeResend(view component.View, batch *chain.Batch) bool {
	bytesPerSecond := resendBytesPerSecond
	if mesh := a.pool.peers.Mesh; mesh.IsOwnSiteNeeded() { // The members share an eighth of one validator's budget.
		bytesPerSecond /= 8 * len(view.Epoch.GetSiteMembers(mesh.GetSite()))
	}
	return a.resends.TryCharge(view.Now, len(batch.Encoded), bytesPerSecond)
}

// ResendBatches returns the accepted batches that blocks have passed over. The delay grows
// from one tick to confirmationTimeout, after which a proposer that holds a batch needs no other copy of it.
func (a *Admission) ResendBatches(view component.View) (broadcast component.Broadcast) {
	if a.pool.peers.IsFarBehind(view) {
		return broadcast // The blocks still to be downloaded may hold them.
	}
	_, pendingBytes := a.pool.GetSize()
	for level := range a.local {
		delay := backoff.ComputeDelay(component.TickInterval, confirmationTimeout, level)
		// In a backlog or an overload the batch is more likely late than lost, and hubs pull one that is lost.
		if pendingBytes > view.Epoch.Parameters.MaxBlockBytes {
			delay = confirmationTimeout
		}
		if a.pool.Limit.MaxBytes > 0 { // Blocks pass over batches for lack of space, and return after a round trip.
			delay = a.pool.Limit.Delay << min(level, 1)
		}
		broadcast.Repeated = append(broadcast.Repeated, a.resendLevel(view, level, delay+a.env.GetLateness())...)
	}
	return broadcast
}

// resendLevel returns the batches of a level that were sent at least delay ago, as far as the budget allows.
func (a *Admission) resendLevel(view component.View, level int, delay time.Duration) (repeated []*chain.Batch) {
	now := view.Now
	for ; len(a.local[level]) > 0; a.local[level] = a.local[level][1:] {
		local := a.local[level][0]
		switch e := a.pool.mempool.FindEntry(local.id); {
		case e == nil || e.Sequence != local.sequence:
		case now < local.sentAt+delay || local.sentAt >= a.pool.offeredBefore:
			return repeated
		case e.State.isProposed():
			a.trackEntry(now, e, level)
		case level < 2 && a.pool.Limit.MaxBytes > 0 && a.pool.mempool.GetSignerBytes(e.Batch.Signer) > queuedSignerBytes:
			a.trackEntry(now, e, level+1)
		case a.tryChargeResend(view, e.Batch):
			a.trackEntry(now, e, min(level+1, resendLevelCount-1))
			repeated = append(repeated, e.Batch)
		default:
			return repeated
		}
	}
	return repeated
}
