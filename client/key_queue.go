package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

type queuedOperation struct {
	operation  Operation
	onResult   resultCallback
	receivedAt time.Time
}

// keyQueue passes operations through the encryptor to the submitter. While one waits for its
// recipient's key, later ones wait behind it, so that they are sent in the caller's order.
type keyQueue struct {
	client *Client
	// isDraining is set, under mutex, while the goroutine of drainQueue runs.
	isDraining atomic.Bool

	mutex   sync.Mutex
	waiting []queuedOperation
	drained chan struct{} // Closed when drainQueue ends.
}

func (q *keyQueue) enqueue(operation Operation, onResult resultCallback) error {
	now := time.Now()
	if !q.isDraining.Load() {
		if isDone, err := q.client.encryptor.tryEncrypt(&operation, now); err != nil {
			return err
		} else if isDone {
			return q.client.submitEncrypted(operation, onResult)
		}
	}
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
	q.waiting = append(q.waiting, queuedOperation{operation, onResult, now})
	return nil
}

// waitUntilDrained returns once the operations that were waiting have left the queue.
func (q *keyQueue) waitUntilDrained(ctx context.Context) error {
	if !q.isDraining.Load() {
		return nil
	}
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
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

// forwardOperation retries until the operation's timeout. That ends with a *PendingError, because an
// earlier attempt with the same ID may have been sent.
func (q *keyQueue) forwardOperation(next queuedOperation) error {
	c := q.client
	ctx, cancel := context.WithDeadline(c.ctx, next.receivedAt.Add(c.config.Timeout))
	defer cancel()
	var cause error
	for failureCount := 0; ctx.Err() == nil; {
		isDone, err := c.encryptor.tryEncrypt(&next.operation, next.receivedAt)
		if isDone && err == nil {
			err = c.submitEncrypted(next.operation, next.onResult)
		} else if !isDone {
			err = c.encryptor.fetchDirectory(ctx)
		}
		switch {
		case errors.Is(err, ErrClosed):
			return c.newPendingError(&next.operation, err)
		case errors.Is(err, ErrNoPrivateDetails), isDone && !errors.Is(err, ErrQueueFull):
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
