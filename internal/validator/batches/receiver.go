package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Batches wait until verifyBatchCount have gathered, since a larger group of signatures is cheaper per signature,
	// unless a block or a relay needs them or verifyDelay has passed.
	verifyBatchCount = 48
	verifyDelay      = 100 * time.Millisecond
	// Under high load, all batches wait gatherDelay, so that they share verifications and frames.
	gatherDelay = 4 * time.Millisecond
	// A peer's queue takes messages up to reservedQueueBytes, and up to maxQueueBytes while all queues together hold
	// less than sharedQueueBytes. Fetches and pulls replace what is dropped.
	reservedQueueBytes, maxQueueBytes, sharedQueueBytes = 2 << 20, 16 << 20, 64 << 20

	// Decoding and verifying a batch costs about batchWork, operationWork for each operation and byteWork for each byte.
	batchWork, operationWork, byteWork = 8 * time.Microsecond, time.Microsecond, 2 * time.Nanosecond
	// One verification has up to maxPeerWork of each peer, and maxWork in all.
	maxPeerWork, maxWork = 8 * time.Millisecond, 24 * time.Millisecond
	// A further job starts, up to maxJobCount, once batches have been due for extraJobDelay. One job alone idles while its
	// result waits for the validator's thread, and cannot use a second core.
	maxJobCount, extraJobDelay = 2, 10 * time.Millisecond
	// Up to maxInlineWork runs on the validator's thread, since a background job would cost as much again.
	maxInlineWork = 300 * time.Microsecond
	// The lookup of a committed batch may read the disk. Its sender then has no inline work for replayPenalty.
	replayPenalty = 10 * time.Second
	// A peer may waste one part in wasteShareDivisor of a core. Its share of a verification is divided by
	// wastefulShareDivisor from a debt of wasteWarning, and beyond wasteBurst its queue waits.
	wasteShareDivisor, wastefulShareDivisor = 4, 32
	wasteWarning, wasteBurst                = 100 * time.Millisecond, 2 * time.Second
)

func estimateWork(encoded []byte) time.Duration {
	operationCount := chain.PeekOperationCount(encoded)
	return batchWork + time.Duration(operationCount)*operationWork + time.Duration(len(encoded))*byteWork
}

// peerQueue holds the batches of one peer that wait for their verification. It outlasts connections.
type peerQueue struct {
	messages []*queuedMessage
	// heldBytes includes the messages whose verification is running.
	heldBytes  int
	waste      component.Budget
	inlineFrom time.Duration
}

// queuedMessage is a peer's message, or a part of one.
type queuedMessage struct {
	sender  *peers.Peer
	queue   *peerQueue
	encoded [][]byte
	// request is nil unless the sender asks this validator to pass the batches on.
	request    *wire.Relayed
	isDeferred bool
	heldBytes  int

	// unknown is the part of encoded that the pool lacked at the start of the verification.
	unknown    [][]byte
	wastedWork time.Duration
	err        error
}

// RelayRequest is a request of Sender, with those of its batches that the pool holds. No honest validator passes on an
// invalid batch, so the next hop can blame the peer that sends one.
type RelayRequest struct {
	Sender  string
	Request *wire.Relayed
	Batches []*chain.Batch
}

// Received is what verified batches require of the relays.
type Received struct {
	Requests []RelayRequest
	// Pulled holds the answers to this validator's pulls.
	Pulled []*chain.Batch
	// IsAwaited means that a proposal has preceded a batch in Requests.
	IsAwaited bool
}

// Receiver holds peers' batches on their way to the pool. A background job decodes and verifies a fair
// share of each peer's queue, so that no vote waits for that. See journal/decisions/consensus/batches-off-the-event-loop.md.
type Receiver struct {
	env  *component.Environment
	pool *Pool

	queues map[string]*peerQueue
	// waiting holds the queues that have messages, in the order of their next turn.
	waiting                []*peerQueue
	queuedCount, heldBytes int
	// frameBytes is the size of the current frame, until a queued message accounts for it.
	frameBytes int
	dueAt      monotonic.Optional
	// hasProposable means that a queued batch could enter a block on its arrival.
	hasProposable bool
	// running holds the verifications in the order of their start, in which their batches enter the pool.
	running  []*verification
	received Received
}

// NewReceiver returns a receiver that feeds pool.
func NewReceiver(env *component.Environment, pool *Pool) *Receiver {
	return &Receiver{env: env, pool: pool, queues: map[string]*peerQueue{}}
}

// GetHeldBytes returns the size of the batches that wait for their verification, or are in it.
func (r *Receiver) GetHeldBytes() int { return r.heldBytes }

// BeginFrame precedes the messages of a frame of byteCount bytes. One queued batch keeps all of them in memory.
func (r *Receiver) BeginFrame(byteCount int) { r.frameBytes = byteCount }

// HandleBatches queues the batches of message. request is nil, or the message that holds it.
func (r *Receiver) HandleBatches(
	view component.View, sender *peers.Peer, message *wire.Batches, request *wire.Relayed,
) {
	// Far behind, the batches will be in the blocks that catch-up downloads.
	if len(message.Encoded) == 0 || request == nil && r.pool.peers.IsFarBehind(view) ||
		sender.BatchChecks.IsSpent(view.Now) {
		return
	}
	queue := r.queues[sender.Name]
	if queue == nil {
		queue = new(peerQueue)
		r.queues[sender.Name] = queue
	}
	if queue.heldBytes >= maxQueueBytes || queue.heldBytes >= reservedQueueBytes && r.heldBytes >= sharedQueueBytes {
		return
	}
	byteCount := message.CountBytes()
	queued := &queuedMessage{
		sender: sender, queue: queue, encoded: message.Encoded, isDeferred: byteCount >= component.StripedBytes,
		heldBytes: max(byteCount, r.frameBytes),
	}
	if request != nil {
		queued.request = new(*request)
		queued.request.Content = new(wire.Batches) // The relays keep requests, and must not keep the frame.
	}
	if queue.messages = append(queue.messages, queued); len(queue.messages) == 1 {
		r.waiting = append(r.waiting, queue)
	}
	queue.heldBytes += queued.heldBytes
	r.heldBytes += queued.heldBytes
	r.frameBytes = 0
	r.queuedCount += len(message.Encoded)
	r.scheduleMessage(view.Now, queued)
}

func (r *Receiver) scheduleMessage(now time.Duration, message *queuedMessage) {
	dueAt, isHighLoad := now, r.pool.IsHighLoad()
	if isHighLoad {
		dueAt += gatherDelay
	} else if message.request == nil && !message.isDeferred && r.queuedCount < verifyBatchCount {
		dueAt += verifyDelay
	}
	r.dueAt.Set(min(dueAt, r.dueAt.GetOr(dueAt)))
	r.hasProposable = r.hasProposable || !message.isDeferred && !isHighLoad
}

// Advance starts the verification that is due, and returns the results of those that have ended.
func (r *Receiver) Advance(view component.View) Received {
	if r.IsDue(view.Now) {
		r.startVerification(view)
	}
	received := r.received
	r.received = Received{}
	return received
}

// IsDue reports whether Advance would start a verification. Otherwise it sets the timer for the next one.
func (r *Receiver) IsDue(now time.Duration) bool {
	dueAt, isSet := r.dueAt.Get()
	if !isSet || len(r.running) == maxJobCount {
		return false
	} else if len(r.running) > 0 {
		return r.env.HasReached(now, dueAt+extraJobDelay)
	}
	isNeeded := r.hasProposable && r.pool.IsProposerSoon ||
		slices.ContainsFunc(r.pool.assemblies, (*Assembly).isWaitingForBatches)
	return isNeeded && slices.ContainsFunc(r.waiting, func(q *peerQueue) bool { return !q.isThrottled(now) }) ||
		r.env.HasReached(now, dueAt)
}

func (q *peerQueue) isThrottled(now time.Duration) bool { return q.waste.IsSpent(now, wasteBurst) }

func (r *Receiver) startVerification(view component.View) {
	v := r.takeMessages(view.Now)
	if len(v.messages) == 0 {
		return
	}
	isInline := v.work <= maxInlineWork && len(r.running) == 0 &&
		!slices.ContainsFunc(v.messages, func(m *queuedMessage) bool {
			return len(m.unknown) > 0 && view.Now < m.queue.inlineFrom
		})
	if isInline {
		v.verifyBatches(r.env, r.pool.registry)
		r.finishVerification(view, v)
		return
	}
	r.running = append(r.running, v)
	r.env.RunAsync(func() func(component.View) {
		v.verifyBatches(r.env, r.pool.registry)
		return func(view component.View) {
			for v.isDone = true; len(r.running) > 0 && r.running[0].isDone; r.running = slices.Delete(r.running, 0, 1) {
				r.finishVerification(view, r.running[0])
			}
			if r.IsDue(view.Now) {
				r.startVerification(view)
			}
		}
	})
}

// takeMessages removes a share of each queue in turn, up to maxWork.
func (r *Receiver) takeMessages(now time.Duration) *verification {
	v := &verification{forgers: map[*peerQueue]bool{}}
	var totalWork time.Duration
	for turnCount := len(r.waiting); turnCount > 0 && totalWork < maxWork; turnCount-- {
		queue, share := r.waiting[0], maxPeerWork
		if queue.isThrottled(now) {
			share = 0
		} else if queue.waste.IsSpent(now, wasteWarning) {
			share /= wastefulShareDivisor
		}
		for share > 0 && len(queue.messages) > 0 {
			message := queue.takeMessage(share)
			share -= message.wastedWork
			totalWork += message.wastedWork
			r.queuedCount -= len(message.encoded)
			r.addMessage(now, v, message)
		}
		if r.waiting = r.waiting[1:]; len(queue.messages) > 0 {
			r.waiting = append(r.waiting, queue)
		}
	}
	switch {
	case len(r.waiting) == 0:
		r.dueAt.Clear()
		r.hasProposable = false
	case len(v.messages) == 0: // Every queue is throttled.
		r.dueAt.Set(now + verifyDelay)
	default:
		r.dueAt.Set(min(now, r.dueAt.GetOr(now)))
	}
	return v
}

// takeMessage removes the first message, or as much of it as reaches maxWork. All of its work counts as wasted so far.
func (q *peerQueue) takeMessage(maxWork time.Duration) *queuedMessage {
	first := q.messages[0]
	var work time.Duration
	for index, encoded := range first.encoded {
		if work >= maxWork {
			part := *first
			part.encoded = first.encoded[:index]
			part.heldBytes = 0
			part.wastedWork = work
			first.encoded = first.encoded[index:]
			return &part
		}
		work += estimateWork(encoded)
	}
	q.messages[0] = nil
	q.messages = q.messages[1:]
	first.wastedWork = work
	return first
}

func (r *Receiver) addMessage(now time.Duration, v *verification, message *queuedMessage) {
	v.messages = append(v.messages, message)
	if message.sender.BatchChecks.IsSpent(now) {
		return
	}
	for _, encoded := range message.encoded {
		if r.pool.mempool.FindEncoded(encoded) == nil {
			message.unknown = append(message.unknown, encoded)
			v.batchCount++
			v.work += estimateWork(encoded)
		}
	}
}

func (r *Receiver) finishVerification(view component.View, v *verification) {
	for index, batch := range v.valid {
		if message := v.validSources[index]; r.admitBatch(view, message, batch) {
			message.wastedWork -= estimateWork(batch.Encoded)
		}
	}
	for _, message := range v.messages {
		queue := message.queue
		queue.heldBytes -= message.heldBytes
		r.heldBytes -= message.heldBytes
		queue.waste.Charge(view.Now, wasteShareDivisor*message.wastedWork)
		if v.forgers[queue] { // The failure has made a whole group be checked singly.
			delete(v.forgers, queue)
			message.sender.BatchChecks.ChargeChecks(view.Now, 2*verifyGroupSize)
		}
		if message.err != nil {
			message.sender.RejectMessage(view.Now, message.err)
		}
		if message.request != nil {
			r.recordRequest(message)
		}
	}
}

// admitBatch gives a verified batch to the pool and the proposed blocks, and reports whether either has taken it.
func (r *Receiver) admitBatch(view component.View, message *queuedMessage, batch PreparedBatch) (isUseful bool) {
	pool, sender := r.pool, message.sender
	reported := pool.missing[batch.GetShortID()]
	isPulled := reported != nil && reported.source == sender
	if pool.isCommitted(view, batch) {
		if !pool.committed.Has(batch.GetShortID()) {
			message.queue.inlineFrom = view.Now + replayPenalty
		}
	} else if pool.isAdmissible(view, batch.Batch) && pool.isWithinQuota(batch.Batch) {
		// A full pool drops the batch; its origin sends it again.
		isUseful = pool.addBatch(view, batch.Batch, true, message.isDeferred) != nil
	}
	wasMissing := pool.offerBatch(view.Now, batch.Batch)
	if isPulled && isUseful {
		r.received.Pulled = append(r.received.Pulled, batch.Batch)
	}
	if isPulled || wasMissing {
		if sender.RecordAnswer(view.Now); !pool.peers.Mesh.IsRemote(sender) {
			pool.LocalAnswerAt = view.Now
		}
	}
	r.received.IsAwaited = r.received.IsAwaited || wasMissing && message.request != nil
	return isUseful || wasMissing
}

// recordRequest joins message to the previous request if only their batches differ, so that they are passed on together.
func (r *Receiver) recordRequest(message *queuedMessage) {
	requests := r.received.Requests
	if len(requests) == 0 || requests[len(requests)-1].Sender != message.sender.Name ||
		!requests[len(requests)-1].Request.HasSameHeader(message.request) {
		requests = append(requests, RelayRequest{Sender: message.sender.Name, Request: message.request})
	}
	last := &requests[len(requests)-1]
	for _, encoded := range message.encoded {
		if batch := r.pool.mempool.FindEncoded(encoded); batch != nil {
			last.Batches = append(last.Batches, batch)
		}
	}
	if len(last.Batches) > 0 {
		r.received.Requests = requests
	}
}
