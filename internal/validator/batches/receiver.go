package batches

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Batches wait until verifyBatchCount have gathered, since a larger signature batch is cheaper per
	// signature, unless a block needs them or verifyDelay has passed.
	verifyBatchCount = 48
	verifyDelay      = 100 * time.Millisecond
	// Beyond these bounds the validator's thread does the work itself, which slows the senders.
	maxUnverifiedBatches = 512
	maxUndecodedBytes    = 4 << 20
	// A frame occupies the thread until its end, so its batches beyond these bounds are dropped. An honest peer's frames
	// are far smaller.
	maxFrameBatches = 4096
	maxFrameBytes   = 2 << 20
	// wastedBytesPerSecond of a peer's batches may be decoded off the thread in vain. Its messages are then decoded on
	// the thread, where the time counts toward its share.
	wastedBytesPerSecond = 2 << 20
)

// Receiver holds peers' batches on their way to the pool. Decoding and verification run off the
// validator's thread unless a block waits for them, so that they delay no vote.
type Receiver struct {
	env  *component.Environment
	pool *Pool

	undecoded      []*receivedMessage
	undecodedBytes int // Includes the messages whose decoding is running.
	isDecoding     bool

	unverified      []unverifiedBatch
	unverifiedSince time.Duration
	// unverifiedIDs also holds the batches whose verification is running.
	unverifiedIDs map[chain.Hash]bool
	isVerifying   bool
	// pulled holds the pulled batches that have joined the pool since the last Advance.
	pulled []*chain.Batch

	frame        frameUsage
	wasteBudgets map[string]component.Budget // By peer.
}

// frameUsage counts the batches of the latest frame, whose messages share their sender and their time.
type frameUsage struct {
	sender                *peers.Peer
	receivedAt            time.Duration
	batchCount, byteCount int
}

// truncateMessage returns the part of message that is within the bounds of its frame.
func (u *frameUsage) truncateMessage(now time.Duration, sender *peers.Peer, message *wire.Batches) *wire.Batches {
	if u.sender != sender || u.receivedAt != now {
		*u = frameUsage{sender: sender, receivedAt: now}
	}
	for index, encoded := range message.Encoded {
		if u.batchCount >= maxFrameBatches || u.byteCount >= maxFrameBytes {
			return &wire.Batches{Encoded: message.Encoded[:index]}
		}
		u.batchCount++
		u.byteCount += len(encoded)
	}
	return message
}

type unverifiedBatch struct {
	*chain.Batch
	sender     *peers.Peer
	isDeferred bool
}

// receivedMessage is a peer's message, and the result of decoding it.
type receivedMessage struct {
	sender  *peers.Peer
	message *wire.Batches
	batches []*chain.Batch
	err     error
}

// decodeBatches keeps the well-formed batches.
func (m *receivedMessage) decodeBatches(env *component.Environment, registry Registry) {
	for _, encoded := range m.message.Encoded {
		switch batch, err := env.DecodeBatch(encoded); {
		case err != nil:
			m.err = err
		case !batch.BindChain(env.ChainID):
			m.err = fmt.Errorf("batch of %s belongs to chain %s", batch.Signer, batch.ChainID)
		default:
			registry.PrepareBatch(batch)
			m.batches = append(m.batches, batch)
		}
	}
}

// NewReceiver returns a receiver that feeds pool.
func NewReceiver(env *component.Environment, pool *Pool) *Receiver {
	return &Receiver{
		env: env, pool: pool, unverifiedIDs: map[chain.Hash]bool{}, wasteBudgets: map[string]component.Budget{},
	}
}

// HandleBatches queues the batches of message.
func (r *Receiver) HandleBatches(view component.View, sender *peers.Peer, message *wire.Batches) {
	if r.pool.peers.IsFarBehind(view) {
		return // These batches will be in the blocks that catch-up downloads.
	}
	received := r.listNewBatches(sender, r.frame.truncateMessage(view.Now, sender, message))
	byteCount, waste := received.message.CountBytes(), r.wasteBudgets[sender.Name]
	if byteCount >= component.StripedBytes && r.undecodedBytes+byteCount <= maxUndecodedBytes &&
		!waste.IsSpent(view.Now, time.Second) {
		r.undecoded = append(r.undecoded, received)
		r.undecodedBytes += byteCount
		return
	}
	received.decodeBatches(r.env, r.pool.registry)
	r.queueUnverified(view, received)
}

// listNewBatches returns the part of message that the pool does not hold.
func (r *Receiver) listNewBatches(sender *peers.Peer, message *wire.Batches) *receivedMessage {
	received := &receivedMessage{sender: sender, message: new(wire.Batches)}
	for _, encoded := range message.Encoded {
		if r.pool.mempool.FindEncoded(encoded) == nil {
			received.message.Encoded = append(received.message.Encoded, encoded)
		}
	}
	return received
}

// HasUnverified reports whether decoded batches wait for their verification to start.
func (r *Receiver) HasUnverified() bool { return len(r.unverified) > 0 }

// Advance starts the decoding and the verification that are due. It returns the batches that pulls have brought.
func (r *Receiver) Advance(view component.View) (pulled []*chain.Batch) {
	r.startDecoding()
	r.verifyBatches(view)
	pulled = r.pulled
	r.pulled = nil
	return pulled
}

// startDecoding decodes the queued messages, in one job at a time.
func (r *Receiver) startDecoding() {
	if len(r.undecoded) == 0 || r.isDecoding {
		return
	}
	messages, byteCount := r.undecoded, r.undecodedBytes
	r.undecoded = nil
	r.isDecoding = true
	r.env.RunAsync(func() func(component.View) {
		for _, received := range messages {
			received.decodeBatches(r.env, r.pool.registry)
		}
		return func(view component.View) {
			r.undecodedBytes -= byteCount
			r.isDecoding = false
			for _, received := range messages {
				wastedBytes := received.message.CountBytes() - r.queueUnverified(view, received)
				waste := r.wasteBudgets[received.sender.Name]
				waste.Charge(view.Now, time.Duration(wastedBytes)*time.Second/wastedBytesPerSecond)
				r.wasteBudgets[received.sender.Name] = waste
			}
		}
	})
}

// queueUnverified queues the useful batches for verification, and returns their size.
func (r *Receiver) queueUnverified(view component.View, received *receivedMessage) (usefulBytes int) {
	sender, isDeferred := received.sender, received.message.CountBytes() >= component.StripedBytes
	if received.err != nil {
		sender.RejectMessage(view.Now, received.err)
	}
	for _, batch := range received.batches {
		if r.unverifiedIDs[batch.ID] || !r.shouldVerify(view, sender, batch) {
			continue
		}
		if len(r.unverified) == 0 {
			r.unverifiedSince = view.Now
		}
		r.unverified = append(r.unverified, unverifiedBatch{batch, sender, isDeferred})
		r.unverifiedIDs[batch.ID] = true
		usefulBytes += len(batch.Encoded)
		if len(r.unverified) >= maxUnverifiedBatches {
			r.verifyBatches(view)
		}
	}
	return usefulBytes
}

// shouldVerify reports whether batch is useful and its sender may cause a check.
func (r *Receiver) shouldVerify(view component.View, sender *peers.Peer, batch *chain.Batch) bool {
	return !sender.BatchChecks.IsSpent(view.Now) && r.canPool(view, batch) ||
		!sender.MissingBatchChecks.IsSpent(view.Now) && r.pool.isMissing(batch.ID)
}

// canPool reports whether the pool would take batch if its signature is valid.
func (r *Receiver) canPool(view component.View, batch *chain.Batch) bool {
	return r.pool.isAdmissible(view, batch) && r.pool.isWithinQuota(batch) &&
		r.pool.mempool.HasCapacity(batch.Signer, r.pool.describeNetwork(view).GetPoolLimits(), true)
}

// verifyBatches checks the signatures of the queued batches if that is due.
func (r *Receiver) verifyBatches(view component.View) {
	if len(r.unverified) == 0 {
		return
	}
	isUrgent := len(r.unverified) >= maxUnverifiedBatches ||
		r.pool.IsProposerSoon && slices.ContainsFunc(r.unverified, func(b unverifiedBatch) bool { return !b.isDeferred }) ||
		slices.ContainsFunc(r.pool.assemblies, (*Assembly).isWaitingForBatches)
	if !isUrgent && (r.isVerifying ||
		len(r.unverified) < verifyBatchCount && !r.env.HasReached(view.Now, r.unverifiedSince+verifyDelay)) {
		return
	}
	batches, checks := r.unverified, listChecks(r.unverified)
	r.unverified = nil
	if isUrgent {
		r.admitBatches(view, batches, r.env.Verifier.VerifyEach(checks))
		return
	}
	r.isVerifying = true
	r.env.RunAsync(func() func(component.View) {
		validity := r.env.Verifier.VerifyEach(checks)
		return func(view component.View) {
			r.isVerifying = false
			r.admitBatches(view, batches, validity)
		}
	})
}

func (r *Receiver) admitBatches(view component.View, batches []unverifiedBatch, validity []bool) {
	for index, batch := range batches {
		delete(r.unverifiedIDs, batch.ID)
		if !validity[index] {
			r.rejectBatch(view.Now, batch)
			continue
		}
		e := r.pool.entries[batch.GetShortID()]
		isPulled := e != nil && e.source == batch.sender
		if isPulled {
			r.pulled = append(r.pulled, batch.Batch)
		}
		if isPulled || r.pool.isMissing(batch.ID) {
			batch.sender.RecordAnswer(view.Now)
			if !r.pool.peers.Mesh.IsRemote(batch.sender) {
				r.pool.LocalAnswerAt = view.Now
			}
		}
		if r.canPool(view, batch.Batch) { // A full pool drops the batch; its origin sends it again.
			_ = r.pool.addBatch(view, batch.Batch, true, batch.isDeferred)
		}
		r.pool.offerBatch(view.Now, batch.Batch)
	}
}

// rejectBatch also charges for the valid batches that the failure made be checked singly.
func (r *Receiver) rejectBatch(now time.Duration, batch unverifiedBatch) {
	batch.sender.BatchChecks.ChargeChecks(now, verifyBatchCount)
	if r.pool.isMissing(batch.ID) {
		batch.sender.MissingBatchChecks.ChargeChecks(now, verifyBatchCount)
	}
	batch.sender.RejectMessage(now, fmt.Errorf("batch of %s has an invalid signature", batch.Signer))
}

// SelectRelayable verifies the batches of message at once, and returns those that the pool then holds. No honest
// validator passes on an invalid batch, so the next hop can blame the peer that sends one. isAwaited means that a
// proposal has preceded one of them. The budgets and the quotas are tested again after each verifyBatchCount checks.
func (r *Receiver) SelectRelayable(
	view component.View, sender *peers.Peer, message *wire.Batches,
) (relayable []*chain.Batch, isAwaited bool) {
	message = r.frame.truncateMessage(view.Now, sender, message)
	received := r.listNewBatches(sender, message)
	if received.decodeBatches(r.env, r.pool.registry); received.err != nil {
		sender.RejectMessage(view.Now, received.err)
	}
	var unverified []unverifiedBatch
	isListed, isDeferred := map[chain.Hash]bool{}, message.CountBytes() >= component.StripedBytes
	for index, batch := range received.batches {
		if !isListed[batch.ID] && r.shouldVerify(view, sender, batch) {
			unverified = append(unverified, unverifiedBatch{batch, sender, isDeferred})
			isListed[batch.ID] = true
			isAwaited = isAwaited || r.pool.isMissing(batch.ID)
		}
		if len(unverified) == verifyBatchCount || len(unverified) > 0 && index == len(received.batches)-1 {
			r.admitBatches(view, unverified, r.env.Verifier.VerifyEach(listChecks(unverified)))
			unverified = nil
		}
	}
	for _, encoded := range message.Encoded {
		if batch := r.pool.mempool.FindEncoded(encoded); batch != nil {
			relayable = append(relayable, batch)
		}
	}
	return relayable, isAwaited
}

func listChecks(batches []unverifiedBatch) []chain.SignatureCheck {
	checks := make([]chain.SignatureCheck, len(batches))
	for index, batch := range batches {
		checks[index] = batch.GetSignatureCheck()
	}
	return checks
}
