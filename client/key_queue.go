package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

type queuedOperation struct {
	operation Operation
	caller
}

// keyQueue holds operations until the client has read their recipients' keys or the epoch, and sends them in order.
type keyQueue struct {
	client *Client
	// isDraining is set, under mutex, while the goroutine of drainQueue runs.
	isDraining atomic.Bool

	mutex   sync.Mutex
	waiting []queuedOperation
	drained chan struct{} // Closed when drainQueue ends.
}

// encryptAndEnqueue passes an operation to the submitter. While one operation waits for the members'
// keys, later ones wait behind it, to keep the caller's order. An operation whose recipient or original is unknown
// waits apart: it is most likely to fail, and would delay all others by a read.
func (c *Client) encryptAndEnqueue(operation Operation, waiter caller) error {
	if c.key == nil {
		return errors.New("client configuration has no Key, so it cannot submit")
	}
	if err := c.config.validateOperation(&operation); err != nil {
		return err
	}
	queue := &c.keyQueue
	if !queue.isDraining.Load() {
		switch isDone, err := c.tryPrepare(&operation, waiter.receivedAt); {
		case err != nil:
			return err
		case isDone:
			return c.resolver.submitEncrypted(operation, waiter)
		case c.encryptor.getDirectory(time.Now()) != nil && operation.Approvals == "" &&
			!c.protocol.needsEpoch(&operation, time.Now()) && !c.aliases.needsDeclaration(&operation, time.Now()):
			queue = &c.unknownRecipientQueue
		}
	}
	operation.Details = operation.Details.Clone() // The caller may change its own before they are encrypted.
	return queue.enqueue(queuedOperation{operation, waiter})
}

// tryPrepare checks and encrypts a valid operation. It uses no network, and reports false if it needs
// fetchPrerequisites first.
func (c *Client) tryPrepare(operation *Operation, receivedAt time.Time) (isDone bool, err error) {
	if c.protocol.needsEpoch(operation, receivedAt) {
		return false, nil
	}
	if err := c.protocol.checkOperation(operation); err != nil {
		return true, err
	}
	deadline := receivedAt.Add(c.config.Verifier.GetClockLag() + c.config.Timeout + c.config.BatchLifetime)
	if err := c.config.checkIDReuse(c.config.Signer, operation, deadline); err != nil {
		return true, err
	}
	if !c.aliases.addAlias(operation, receivedAt) {
		return false, nil
	}
	return c.encryptor.tryPrepare(operation, receivedAt)
}

func (q *keyQueue) fetchPrerequisites(ctx context.Context, operation *Operation, receivedAt time.Time) error {
	c := q.client
	if c.protocol.needsEpoch(operation, receivedAt) {
		return c.protocol.fetchEpoch(ctx)
	}
	if c.aliases.needsDeclaration(operation, receivedAt) {
		return c.aliases.fetchDeclaration(ctx)
	}
	return c.encryptor.fetchPrerequisites(ctx, operation)
}

func (q *keyQueue) enqueue(next queuedOperation) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.client.ctx.Err() != nil:
		return ErrClosed
	case len(q.waiting) >= q.client.config.MaxPending:
		return ErrQueueFull
	case !q.isDraining.Swap(true):
		q.drained = make(chan struct{})
		go q.drainQueue()
	}
	q.waiting = append(q.waiting, next)
	return nil
}

// waitForCapacity returns at once unless the queue is full, and then once it is empty.
func (q *keyQueue) waitForCapacity(ctx context.Context) error {
	q.mutex.Lock()
	drained, isFull := q.drained, len(q.waiting) >= q.client.config.MaxPending
	q.mutex.Unlock()
	if !isFull {
		return nil
	}
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeNext removes the oldest operation, or ends the draining if there is none.
func (q *keyQueue) takeNext() (next queuedOperation, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.waiting = nil
		q.isDraining.Store(false)
		close(q.drained)
		return next, false
	}
	next, q.waiting[0], q.waiting = q.waiting[0], queuedOperation{}, q.waiting[1:]
	return next, true
}

func (q *keyQueue) drainQueue() {
	for next, found := q.takeNext(); found; next, found = q.takeNext() {
		if err := q.forwardOperation(next); err != nil {
			next.onResult(nil, err)
		}
	}
}

// tryForward reports false if next was not prepared. It has then tried to fetch the prerequisites.
func (q *keyQueue) tryForward(ctx context.Context, next *queuedOperation) (isDone bool, err error) {
	c := q.client
	isDone, err = c.tryPrepare(&next.operation, next.receivedAt)
	if errors.Is(err, ErrKeyCannotSign) {
		err = exemptConsumedID(ctx, c, &next.operation, err)
	}
	if isDone && err == nil {
		err = c.resolver.submitEncrypted(next.operation, next.caller)
	} else if !isDone {
		err = q.fetchPrerequisites(ctx, &next.operation, next.receivedAt)
	}
	return isDone, err
}

// forwardOperation retries until the operation's timeout. That ends with a *PendingError, because an
// earlier attempt with the same ID may have been sent.
func (q *keyQueue) forwardOperation(next queuedOperation) error {
	c := q.client
	ctx, cancel := context.WithDeadline(c.ctx, next.receivedAt.Add(c.config.Timeout))
	defer cancel()
	var cause error
	for failureCount := 0; ctx.Err() == nil; {
		isDone, err := q.tryForward(ctx, &next)
		switch {
		case errors.Is(err, ErrClosed):
			return c.newPendingError(&next.operation, err)
		case errors.Is(err, ErrProtocolV1), errors.Is(err, ErrUnpublishedMemo), isDone && !errors.Is(err, ErrQueueFull):
			return err
		case err != nil && ctx.Err() == nil:
			cause, failureCount = err, failureCount+1
			waitForDelay(ctx, computeRetryDelay(failureCount))
		}
	}
	if c.ctx.Err() != nil {
		return c.newPendingError(&next.operation, ErrClosed)
	}
	return c.newPendingError(&next.operation, errors.Join(ctx.Err(), cause))
}
