package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

const (
	firstResendDelay = time.Second
	maxResendDelay   = 8 * time.Second

	// minFeedbackDelay covers bundling and verification, on top of the one-way delay.
	minFeedbackDelay = 20 * time.Millisecond
	// highLoadBytes of pending batches are reached at about 35,000 transfers a second, or in a backlog.
	highLoadBytes = 4 << 20
)

type batchState struct {
	// heldUntil keeps batches that travel as bulk data out of this validator's proposals until they have
	// had time to reach everyone. Otherwise one firm's large batch would delay the whole block.
	heldUntil map[chain.ShortID]time.Duration
	// local holds the pending batches that this validator accepted from clients.
	local []localBatch
}

type localBatch struct {
	batch      *chain.Batch
	sentAt     time.Duration
	sentHeight uint64
	delay      time.Duration
}

// Submit accepts a client's batch, whose chain ID and signature the caller has verified, and spreads
// it as soon as the pacer allows. The error is ErrNotReady or one of the mempool's.
func (r *Replica) Submit(batch *chain.Batch) error {
	r.now = r.env.Clock.GetMonotonic()
	switch {
	case !r.IsReady():
		return ErrNotReady
	case !r.ledger.CheckSigner(batch.Signer, batch.Key):
		return mempool.ErrUnknownKey
	case batch.DeadlineMs < r.tip.timeMs:
		return mempool.ErrExpired
	case r.mempool.Get(batch.ID) != nil:
		r.adoptPendingBatch(batch)
		return nil
	}
	if err := r.pacer.Add(batch, r.describeNetwork()); err != nil {
		return err
	}
	r.spreadAcceptedBatches()
	return nil
}

// spreadAcceptedBatches moves batches from the pacer to the mempool and to the other validators.
func (r *Replica) spreadAcceptedBatches() {
	network := r.describeNetwork()
	for batch := r.pacer.Release(r.now, network); batch != nil; batch = r.pacer.Release(r.now, network) {
		if r.mempool.Get(batch.ID) != nil {
			r.adoptPendingBatch(batch)
			continue
		}
		// The pacer's limits are within the mempool's, so Add succeeds.
		if !r.isAdmissible(batch) || r.mempool.Add(batch, network.GetPoolLimits(), false) != nil {
			continue
		}
		r.offerBatch(batch)
		if r.shouldHold(len(batch.Encoded)) {
			r.holdBatch(batch)
		}
		r.trackLocalBatch(batch)
		r.sendLocalBatch(batch)
	}
	if waitingCount, _ := r.pacer.GetSize(); waitingCount > 0 {
		r.wakeAt(r.pacer.GetIntervalEnd())
	}
}

// adoptPendingBatch takes over a batch that another validator accepted first. The client has failed
// over, so that validator may have reached only some sites. Under high load the likelier cause is the
// client's timeout, and only resendLocalBatches spreads the batch again.
func (r *Replica) adoptPendingBatch(batch *chain.Batch) {
	if slices.ContainsFunc(r.batches.local, func(local localBatch) bool { return local.batch.ID == batch.ID }) {
		return
	}
	// A proposed batch is tracked too, since its proposal may lose.
	if r.trackLocalBatch(batch); !r.isLoadHigh() && !r.isProposed(batch.ID) {
		r.sendLocalBatch(batch)
	}
}

func (r *Replica) trackLocalBatch(batch *chain.Batch) {
	r.batches.local = append(r.batches.local, localBatch{batch, r.now, r.tip.height, firstResendDelay})
}

func (r *Replica) sendLocalBatch(batch *chain.Batch) {
	r.router.SendBatch(batch, r.upcoming.includesSelf)
}

func (r *Replica) isLoadHigh() bool {
	_, pendingBytes := r.mempool.GetSize()
	return pendingBytes >= highLoadBytes
}

// shouldHold reports whether the batches of a message of byteCount are held. Under high load all are:
// validators then decode and verify them ahead of the proposal instead of after it.
func (r *Replica) shouldHold(byteCount int) bool {
	return byteCount >= relay.BulkBytes || r.isLoadHigh()
}

func (r *Replica) holdBatch(batch *chain.Batch) {
	r.batches.heldUntil[batch.GetShortID()] = r.now + r.timing.networkRoundTrip
}

func (r *Replica) removeExpiredHolds() {
	maps.DeleteFunc(r.batches.heldUntil, func(_ chain.ShortID, until time.Duration) bool { return until <= r.now })
}

func (r *Replica) isHeld(batch *chain.Batch) bool {
	return r.now < r.batches.heldUntil[batch.GetShortID()]
}

func (r *Replica) describeNetwork() mempool.Network {
	epoch := r.getActive().epoch
	return mempool.Network{MaxBlockBytes: epoch.Parameters.MaxBlockBytes, ValidatorCount: len(epoch.Validators), FeedbackDelay: r.timing.networkRoundTrip/2 + minFeedbackDelay}
}

// resendLocalBatches spreads again the accepted batches that blocks with spare capacity have passed over.
func (r *Replica) resendLocalBatches() {
	r.batches.local = slices.DeleteFunc(r.batches.local, func(local localBatch) bool { return r.mempool.Get(local.batch.ID) == nil })
	if r.isFarBehind() {
		return // The blocks still to be downloaded may hold them.
	}
	for index := range r.batches.local {
		local := &r.batches.local[index]
		delay := local.delay
		if r.tip.isFull {
			delay = maxResendDelay
		}
		if r.now >= local.sentAt+delay && r.tip.height > local.sentHeight && !r.isProposed(local.batch.ID) {
			*local = localBatch{local.batch, r.now, r.tip.height, min(2*local.delay, maxResendDelay)}
			r.router.SendBatch(local.batch, true)
		}
	}
}

// offerBatch gives a verified batch to the candidates that lack it.
func (r *Replica) offerBatch(batch *chain.Batch) {
	for _, state := range r.heights {
		for _, c := range state.candidates {
			c.addBatch(batch)
		}
	}
}

func (r *Replica) isProposed(id chain.Hash) bool {
	return r.hasCandidate(func(c *candidate) bool { return c.batches[id] != nil })
}

func (r *Replica) hasCandidate(matches func(*candidate) bool) bool {
	return slices.ContainsFunc(r.heights, func(state *heightState) bool { return slices.ContainsFunc(state.candidates, matches) })
}
