package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/mempool"
	"github.com/wickerline/wickerline/internal/relay"
	"github.com/wickerline/wickerline/internal/wire"
)

const (
	// Relayed batches wait until verifyBatchCount have gathered, since a larger signature batch is
	// cheaper per signature, unless a block needs them or verifyDelay has passed.
	verifyBatchCount     = 48
	verifyDelay          = 100 * time.Millisecond
	maxUnverifiedBatches = 512

	firstResendDelay = time.Second
	maxResendDelay   = 8 * time.Second

	// The mempool holds backlogBlocks blocks for signers above their fair share of one block.
	backlogBlocks = 5
)

type batchState struct {
	unverified      []unverifiedBatch
	unverifiedIDs   map[chain.Hash]bool
	unverifiedSince time.Duration
	// heldUntil keeps batches that travel as bulk data out of this validator's proposals until they have
	// had time to reach everyone. Otherwise one firm's large batch would delay the whole block.
	heldUntil map[chain.ShortID]time.Duration
	// local holds the pending batches that this validator accepted from clients.
	local            []localBatch
	isProposerSoon   bool
	wasLastBlockFull bool
}

type unverifiedBatch struct {
	*chain.Batch
	sender *peer
	isBulk bool
}

type localBatch struct {
	batch      *chain.Batch
	sentAt     time.Duration
	sentHeight uint64
	delay      time.Duration
}

// Submit accepts a client's batch, whose chain ID and signature the caller has verified, and spreads
// it. The error is ErrNotReady or one of the mempool's.
func (r *Replica) Submit(batch *chain.Batch) error {
	r.now = r.env.Clock.GetMonotonic()
	switch {
	case !r.IsReady():
		return ErrNotReady
	case !r.ledger.CheckSigner(batch.Signer, batch.Key):
		return mempool.ErrUnknownKey
	case batch.DeadlineMs < r.tip.timeMs:
		return mempool.ErrExpired
	case r.mempool.Get(batch.ID) != nil && (r.isProposed(batch.ID) || slices.ContainsFunc(r.local, func(local localBatch) bool { return local.batch.ID == batch.ID })):
		return nil
	}
	// A batch that another validator accepted first is spread again: the client has failed over, so
	// that validator may have reached only some sites.
	if err := r.mempool.Add(batch, r.getMempoolLimits(), false); err != nil {
		return err
	}
	r.offerBatch(batch)
	if len(batch.Encoded) >= relay.BulkBytes {
		r.holdBatch(batch)
	}
	r.local = append(r.local, localBatch{batch, r.now, r.tip.height, firstResendDelay})
	r.router.SendBatch(batch, r.isProposerSoon)
	r.trackForwardedBatch(batch)
	return nil
}

func (r *Replica) holdBatch(batch *chain.Batch) {
	r.heldUntil[batch.GetShortID()] = r.now + r.networkRoundTrip
}

func (r *Replica) isHeld(batch *chain.Batch) bool { return r.now < r.heldUntil[batch.GetShortID()] }

func (r *Replica) getMempoolLimits() mempool.Limits {
	epoch := r.getActive().epoch
	return mempool.Limits{SignerBytes: epoch.Parameters.MaxBlockBytes / len(epoch.Validators), SharedBytes: backlogBlocks * epoch.Parameters.MaxBlockBytes}
}

// resendLocalBatches spreads again the accepted batches that blocks with spare room have passed over.
func (r *Replica) resendLocalBatches() {
	r.local = slices.DeleteFunc(r.local, func(local localBatch) bool { return r.mempool.Get(local.batch.ID) == nil })
	for index := range r.local {
		local := &r.local[index]
		delay := local.delay
		if r.wasLastBlockFull {
			delay = maxResendDelay
		}
		if r.now >= local.sentAt+delay && r.tip.height > local.sentHeight && !r.isProposed(local.batch.ID) {
			*local = localBatch{local.batch, r.now, r.tip.height, min(2*local.delay, maxResendDelay)}
			r.router.SendBatch(local.batch, true)
		}
	}
}

// handleBatches queues the useful batches for verification. A relay forwards what it has not checked,
// so one bad batch does not discard the others.
func (r *Replica) handleBatches(sender *peer, message *wire.Batches) (lastError error) {
	if r.isFarBehind() {
		return nil // These batches will be in the blocks that catch-up downloads.
	}
	isBulk := message.CountBytes() >= relay.BulkBytes
	for _, encoded := range message.Encoded {
		// The copy keeps one pending batch from retaining its whole frame.
		batch, err := chain.DecodeBatch(bytes.Clone(encoded))
		switch {
		case err != nil:
			lastError = err
		case batch.ChainID != r.config.ChainID:
			lastError = fmt.Errorf("batch of %s belongs to chain %s", batch.Signer, batch.ChainID)
		case r.unverifiedIDs[batch.ID]:
		case r.shouldVerifyBatch(sender, batch):
			if len(r.unverified) == 0 {
				r.unverifiedSince, r.unverifiedIDs = r.now, map[chain.Hash]bool{}
			}
			r.unverified, r.unverifiedIDs[batch.ID] = append(r.unverified, unverifiedBatch{batch, sender, isBulk}), true
			if len(r.unverified) >= maxUnverifiedBatches {
				r.verifyBatches()
			}
		}
	}
	return lastError
}

func (r *Replica) isAdmissible(batch *chain.Batch) bool {
	return !r.mempool.IsKnown(batch.GetShortID()) && batch.DeadlineMs >= r.tip.timeMs && r.ledger.CheckSigner(batch.Signer, batch.Key)
}

// verifyBatches checks the signatures of relayed batches and passes the valid ones on.
func (r *Replica) verifyBatches() {
	if len(r.unverified) == 0 || len(r.unverified) < verifyBatchCount && !r.isProposerSoon &&
		!r.hasCandidate((*candidate).isWaitingForBatches) && !r.hasReached(r.unverifiedSince+verifyDelay) {
		return
	}
	batches, checks := r.unverified, make([]chain.SignatureCheck, len(r.unverified))
	r.unverified, r.unverifiedIDs = nil, nil
	for index, batch := range batches {
		checks[index] = batch.GetSignatureCheck()
	}
	limits := r.getMempoolLimits()
	for index, isValid := range r.env.Verifier.VerifyEach(checks) {
		batch := batches[index]
		if !isValid {
			r.chargeInvalidBatch(batch.sender, batch.Batch)
			r.rejectMessage(batch.sender, fmt.Errorf("batch of %s has an invalid signature", batch.Signer))
			continue
		}
		r.offerBatch(batch.Batch)
		// A full pool drops the batch; its origin sends it again.
		if r.isAdmissible(batch.Batch) && r.mempool.Add(batch.Batch, limits, true) == nil && batch.isBulk {
			r.holdBatch(batch.Batch)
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
