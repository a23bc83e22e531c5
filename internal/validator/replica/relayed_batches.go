package replica

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Relayed batches wait until verifyBatchCount have gathered, since a larger signature batch is
	// cheaper per signature, unless a block needs them or verifyDelay has passed.
	verifyBatchCount = 48
	verifyDelay      = 100 * time.Millisecond
	// Beyond these bounds the replica's thread does the work itself, which slows the senders.
	maxUnverifiedBatches = 512
	maxUndecodedBytes    = 4 << 20
)

// relayedBatchState holds peers' batches on their way to the mempool. Decoding and verification run off
// the replica's thread unless a block waits for them, so that they delay no vote.
type relayedBatchState struct {
	undecoded      []*receivedBatches
	undecodedBytes int // Includes the messages whose decoding is running.
	isDecoding     bool

	unverified      []unverifiedBatch
	unverifiedSince time.Duration
	// unverifiedIDs also holds the batches whose verification is running.
	unverifiedIDs map[chain.Hash]bool
	isVerifying   bool
}

type unverifiedBatch struct {
	*chain.Batch
	sender *peer
	isHeld bool
}

// receivedBatches is a peer's message, and the result of decoding it.
type receivedBatches struct {
	sender  *peer
	message *wire.Batches
	batches []*chain.Batch
	err     error
}

func (r *Replica) handleBatches(sender *peer, message *wire.Batches) {
	if r.isFarBehind() {
		return // These batches will be in the blocks that catch-up downloads.
	}
	received := &receivedBatches{sender: sender, message: message}
	if byteCount := message.CountBytes(); byteCount >= relay.StripedBytes && r.relayed.undecodedBytes+byteCount <= maxUndecodedBytes {
		r.relayed.undecoded, r.relayed.undecodedBytes = append(r.relayed.undecoded, received), r.relayed.undecodedBytes+byteCount
		return
	}
	received.decodeBatches(r.config.ChainID)
	r.queueUnverified(received)
}

// startDecoding decodes the queued messages, in one job at a time.
func (r *Replica) startDecoding() {
	if len(r.relayed.undecoded) == 0 || r.relayed.isDecoding {
		return
	}
	messages, byteCount, chainID := r.relayed.undecoded, r.relayed.undecodedBytes, r.config.ChainID
	r.relayed.undecoded, r.relayed.isDecoding = nil, true
	r.env.RunAsync(func() func() {
		for _, received := range messages {
			received.decodeBatches(chainID)
		}
		return func() {
			r.now, r.relayed.undecodedBytes, r.relayed.isDecoding = r.env.Clock.GetMonotonic(), r.relayed.undecodedBytes-byteCount, false
			for _, received := range messages {
				r.queueUnverified(received)
			}
		}
	})
}

// decodeBatches keeps the well-formed batches. A relay forwards what it has not checked, so one bad
// batch does not discard the others.
func (b *receivedBatches) decodeBatches(chainID chain.Hash) {
	for _, encoded := range b.message.Encoded {
		// The copy keeps one pending batch from retaining its whole frame.
		switch batch, err := chain.DecodeBatch(bytes.Clone(encoded)); {
		case err != nil:
			b.err = err
		case batch.ChainID != chainID:
			b.err = fmt.Errorf("batch of %s belongs to chain %s", batch.Signer, batch.ChainID)
		default:
			b.batches = append(b.batches, batch)
		}
	}
}

// queueUnverified queues the useful batches for verification.
func (r *Replica) queueUnverified(received *receivedBatches) {
	sender, isHeld := received.sender, r.shouldHold(received.message.CountBytes())
	if received.err != nil {
		r.rejectMessage(sender, received.err)
	}
	for _, batch := range received.batches {
		if r.relayed.unverifiedIDs[batch.ID] || !r.shouldVerifyBatch(sender, batch) {
			continue
		}
		if len(r.relayed.unverified) == 0 {
			r.relayed.unverifiedSince = r.now
		}
		r.relayed.unverified, r.relayed.unverifiedIDs[batch.ID] = append(r.relayed.unverified, unverifiedBatch{batch, sender, isHeld}), true
		if len(r.relayed.unverified) >= maxUnverifiedBatches {
			r.verifyBatches()
		}
	}
}

func (r *Replica) isAdmissible(batch *chain.Batch) bool {
	return !r.mempool.IsKnown(batch.GetShortID()) && batch.DeadlineMs >= r.tip.timeMs && r.ledger.CheckSigner(batch.Signer, batch.Key)
}

// verifyBatches checks the signatures of the queued batches if that is due.
func (r *Replica) verifyBatches() {
	if len(r.relayed.unverified) == 0 {
		return
	}
	isUrgent := len(r.relayed.unverified) >= maxUnverifiedBatches ||
		r.upcoming.includesSelf && slices.ContainsFunc(r.relayed.unverified, func(batch unverifiedBatch) bool { return !batch.isHeld }) ||
		r.hasCandidate((*candidate).isWaitingForBatches)
	if !isUrgent && (r.relayed.isVerifying || len(r.relayed.unverified) < verifyBatchCount && !r.hasReached(r.relayed.unverifiedSince+verifyDelay)) {
		return
	}
	batches, checks, verifier := r.relayed.unverified, make([]chain.SignatureCheck, len(r.relayed.unverified)), r.env.Verifier
	r.relayed.unverified = nil
	for index, batch := range batches {
		checks[index] = batch.GetSignatureCheck()
	}
	if isUrgent {
		r.admitBatches(batches, verifier.VerifyEach(checks))
		return
	}
	r.relayed.isVerifying = true
	r.env.RunAsync(func() func() {
		validity := verifier.VerifyEach(checks)
		return func() {
			r.now, r.relayed.isVerifying = r.env.Clock.GetMonotonic(), false
			r.admitBatches(batches, validity)
		}
	})
}

func (r *Replica) admitBatches(batches []unverifiedBatch, validity []bool) {
	limits := r.describeNetwork().GetPoolLimits()
	for index, batch := range batches {
		delete(r.relayed.unverifiedIDs, batch.ID)
		if !validity[index] {
			r.chargeInvalidBatch(batch.sender, batch.Batch)
			r.rejectMessage(batch.sender, fmt.Errorf("batch of %s has an invalid signature", batch.Signer))
			continue
		}
		r.offerBatch(batch.Batch)
		// A full pool drops the batch; its origin sends it again.
		if r.isAdmissible(batch.Batch) && r.mempool.Add(batch.Batch, limits, true) == nil && batch.isHeld {
			r.holdBatch(batch.Batch)
		}
	}
}
