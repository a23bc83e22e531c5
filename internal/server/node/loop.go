package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/transport"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	// The queue of inputs is bounded in count and bytes. A full queue stops reading from the sockets.
	maxQueuedInputs     = 1024
	maxQueuedFrameBytes = 3 * transport.MaxFrameBytes
	// inputsPerAdvance lets a burst of inputs share one Advance, and so its packets and syncs.
	inputsPerAdvance = 64
	// statusInterval bounds the age of the status snapshot, apart from height and readiness.
	statusInterval = 250 * time.Millisecond
)

// loop is the replica's thread. Every other goroutine reaches the replica by queueing an input.
type loop struct {
	replica    *replica.Replica
	clock      systemClock
	inputs     chan func()
	frameBytes *semaphore.Weighted
	jobs       sync.WaitGroup
	// ended is cancelled when run returns.
	ended context.Context
	end   context.CancelFunc

	status   atomic.Pointer[replica.Status]
	statusAt time.Duration
}

func newLoop() *loop {
	l := &loop{clock: systemClock{time.Now()}, inputs: make(chan func(), maxQueuedInputs), frameBytes: semaphore.NewWeighted(maxQueuedFrameBytes)}
	l.ended, l.end = context.WithCancel(context.Background())
	return l
}

// run drives the replica until it fails, or until ctx ends and the graceful stop is complete.
func (l *loop) run(ctx context.Context) error {
	defer l.end()
	timer, timerDeadline, stopRequested := time.NewTimer(0), time.Duration(0), ctx.Done()
	defer timer.Stop()
	for {
		select {
		case input := <-l.inputs:
			input()
			for count := 1; count < inputsPerAdvance && len(l.inputs) > 0; count++ {
				(<-l.inputs)()
			}
		case <-timer.C:
			timerDeadline = 0
		case <-stopRequested:
			stopRequested = nil
			l.replica.BeginStop()
		}
		deadline, err := l.replica.Advance()
		if err != nil || l.replica.CanExit() {
			return err
		}
		now := l.clock.GetMonotonic()
		if deadline != timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline - now)
		}
		if now >= l.statusAt+statusInterval || l.replica.IsReady() != l.status.Load().Ready {
			l.publishStatus()
		}
	}
}

func (l *loop) publishStatus() {
	status := l.replica.GetStatus()
	l.status.Store(&status)
	l.statusAt = l.clock.GetMonotonic()
}

func (l *loop) getStatus() replica.Status { return *l.status.Load() }

// enqueue reports false if the loop has ended.
func (l *loop) enqueue(input func()) bool {
	select {
	case l.inputs <- input:
		return true
	case <-l.ended.Done():
		return false
	}
}

func (l *loop) runAsync(job func() func()) {
	l.jobs.Go(func() {
		if completion := job(); completion != nil {
			l.enqueue(completion)
		}
	})
}

// callOnLoop runs function on the replica's thread and returns its result, or fallback if the loop has ended.
func callOnLoop[T any](l *loop, fallback T, function func() T) T {
	result := make(chan T, 1)
	l.enqueue(func() { result <- function() })
	select {
	case value := <-result:
		return value
	case <-l.ended.Done():
		return fallback
	}
}

func (l *loop) submit(batches []*chain.Batch) []error {
	return callOnLoop(l, slices.Repeat([]error{replica.ErrNotReady}, len(batches)), func() []error {
		errs := make([]error, len(batches))
		for index, batch := range batches {
			errs[index] = l.replica.Submit(batch)
		}
		return errs
	})
}

// waitForStatus returns a current status. It blocks while the loop does, which the liveness check uses.
func (l *loop) waitForStatus() replica.Status {
	return callOnLoop(l, l.getStatus(), l.replica.GetStatus)
}

// HandlePeerUp implements transport.Handler.
func (l *loop) HandlePeerUp(peer string) { l.enqueue(func() { l.replica.HandlePeerUp(peer) }) }

// HandlePeerDown implements transport.Handler.
func (l *loop) HandlePeerDown(peer string) { l.enqueue(func() { l.replica.HandlePeerDown(peer) }) }

// HandleFrame implements transport.Handler.
func (l *loop) HandleFrame(peer string, frame []byte) {
	if l.frameBytes.Acquire(l.ended, int64(len(frame))) == nil {
		l.enqueue(func() {
			l.replica.HandleFrame(peer, frame)
			l.frameBytes.Release(int64(len(frame)))
		})
	}
}

type systemClock struct{ start time.Time }

func (c systemClock) GetMonotonic() time.Duration { return time.Second + time.Since(c.start) }
func (systemClock) GetWallTime() time.Time        { return time.Now() }
