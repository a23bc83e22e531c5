package importer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/client"
)

// volumeRetryInterval is short beside the client's timeout, so that its queue does not run empty.
const volumeRetryInterval = time.Second

// VolumeQueue submits the operations of a file. Unless its context has a deadline, an operation that the client refuses
// for the member's volume waits here, and is submitted again in the file's order. Its caller bounds their number.
type VolumeQueue struct {
	ctx    context.Context
	payer  *client.Client
	onWait func(error)

	mutex        sync.Mutex
	lastSequence int
	// waiting is in order of sequence. isDraining is set while the goroutine of drainQueue runs.
	waiting    []*QueuedOperation
	isDraining bool
	hasWaited  bool
}

// QueuedOperation is an element of a VolumeQueue. Exactly one call of OnResult or OnUnsent ends it.
type QueuedOperation struct {
	// Build is called for each attempt, since the checks and the expiry of an operation age while it waits.
	Build func() (client.Operation, error)
	// LastBlockTimeMs is that of client.SubmitAsyncUntil.
	LastBlockTimeMs int64
	// OnResult is the callback of client.SubmitAsync. OnUnsent takes an error if the client has queued no attempt.
	OnResult func(*client.Receipt, error)
	OnUnsent func(error)

	sequence int
	// pendingErr has ended the last attempt that the client queued.
	pendingErr error
}

// NewVolumeQueue returns a queue that submits until ctx ends. onWait, unless nil, gets the cause of its first wait.
func NewVolumeQueue(ctx context.Context, payer *client.Client, onWait func(error)) *VolumeQueue {
	return &VolumeQueue{ctx: ctx, payer: payer, onWait: onWait}
}

// SubmitOperation blocks only while the client has MaxPending operations.
func (q *VolumeQueue) SubmitOperation(next *QueuedOperation) {
	q.mutex.Lock()
	q.lastSequence++
	next.sequence = q.lastSequence
	mustWait := q.isDraining
	if mustWait {
		q.waiting = append(q.waiting, next)
	}
	q.mutex.Unlock()
	if !mustWait {
		q.trySubmit(next)
	}
}

// submitAndWait is client.Submit through the queue.
func (q *VolumeQueue) submitAndWait(
	ctx context.Context, lastBlockTimeMs int64, build func() (client.Operation, error),
) (*client.Receipt, error) {
	var receipt *client.Receipt
	done := make(chan error, 1)
	q.SubmitOperation(&QueuedOperation{
		Build: build, LastBlockTimeMs: lastBlockTimeMs, OnUnsent: func(err error) { done <- err },
		OnResult: func(result *client.Receipt, err error) {
			receipt = result
			done <- err
		},
	})
	select {
	case err := <-done:
		return receipt, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// trySubmit reports false if next waits again.
func (q *VolumeQueue) trySubmit(next *QueuedOperation) bool {
	onResult := func(receipt *client.Receipt, err error) {
		if q.canWait(err) {
			next.pendingErr = err
			q.insertWaiting(next, err)
		} else {
			next.OnResult(receipt, err)
		}
	}
	switch err := q.submitAttempt(next, onResult); {
	case err == nil:
	case q.canWait(err):
		q.insertWaiting(next, err)
		return false
	case next.pendingErr != nil:
		next.OnResult(nil, errors.Join(err, next.pendingErr))
	default:
		next.OnUnsent(err)
	}
	return true
}

func (q *VolumeQueue) submitAttempt(next *QueuedOperation, onResult func(*client.Receipt, error)) error {
	deadline, _ := q.ctx.Deadline()
	for q.ctx.Err() == nil {
		operation, err := next.Build()
		if err == nil {
			err = client.SubmitAsyncUntil(q.payer, next.LastBlockTimeMs, deadline, operation, onResult)
		}
		if !errors.Is(err, client.ErrQueueFull) {
			return err
		}
		_ = q.payer.WaitForCapacity(q.ctx) // It fails only if the context has ended.
	}
	return q.ctx.Err()
}

func (q *VolumeQueue) canWait(err error) bool {
	_, isAtVolume := errors.AsType[*client.VolumeError](err)
	_, hasDeadline := q.ctx.Deadline()
	return isAtVolume && !hasDeadline
}

func (q *VolumeQueue) insertWaiting(next *QueuedOperation, cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(q.waiting, next, func(a, b *QueuedOperation) int { return a.sequence - b.sequence })
	q.waiting = slices.Insert(q.waiting, index, next)
	if !q.hasWaited && q.onWait != nil {
		refused, _ := errors.AsType[*client.VolumeError](cause)
		q.onWait(refused.Refusal)
	}
	q.hasWaited = true
	if !q.isDraining {
		q.isDraining = true
		go q.drainQueue()
	}
}

// takeNext removes the first waiting operation, or ends the draining and returns nil.
func (q *VolumeQueue) takeNext() *QueuedOperation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.isDraining = false
		return nil
	}
	next := q.waiting[0]
	q.waiting[0] = nil
	q.waiting = q.waiting[1:]
	return next
}

func (q *VolumeQueue) drainQueue() {
	for isRefused := true; ; {
		if isRefused {
			select {
			case <-time.After(volumeRetryInterval):
			case <-q.ctx.Done():
			}
		}
		next := q.takeNext()
		if next == nil {
			return
		}
		isRefused = !q.trySubmit(next)
	}
}
