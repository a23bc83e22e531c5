package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/inbox"
	"github.com/wickerline/wickerline/internal/node/waketimer"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	// A burst of inputs shares one Advance, and so its packets and syncs, for up to minInputTime. After a long Advance
	// the inputs get as long, since a whole site waits for the bundles that this validator relays.
	minInputTime, maxInputTime = 2 * time.Millisecond, 30 * time.Millisecond
	// statusInterval bounds the age of the status snapshot, apart from height and readiness.
	statusInterval = 250 * time.Millisecond
	// currentStatusAge bounds the thread time that callers of the admin listener can use.
	currentStatusAge = 10 * time.Millisecond
)

// loop is the replica's thread. Every other goroutine reaches the replica by queueing an input.
type loop struct {
	replica *replica.Replica
	clock   systemClock
	inputs  *inbox.Inbox
	workers *workerPool
	// ended is cancelled when run returns.
	ended context.Context
	end   context.CancelFunc

	// beforeStatus, if not nil, gets each status before it is published.
	beforeStatus func(*replica.Status)

	status   atomic.Pointer[replica.Status]
	statusAt atomic.Int64 // A time.Duration of clock.
}

func newLoop() *loop {
	l := &loop{clock: systemClock{time.Now()}}
	l.inputs = inbox.New(l.clock.GetMonotonic)
	l.ended, l.end = context.WithCancel(context.Background())
	l.workers = newWorkerPool(l.ended.Done())
	context.AfterFunc(l.ended, l.inputs.Close)
	return l
}

// run drives the replica until it fails, or until ctx ends and the graceful stop is complete.
func (l *loop) run(ctx context.Context) error {
	defer l.end()
	stopRequested := ctx.Done()
	timer := waketimer.New(l.clock.GetMonotonic)
	defer timer.Stop()
	timer.SetDeadline(0)
	for inputTime := minInputTime; ; {
		select {
		case <-l.inputs.GetReadySignal():
			l.inputs.Serve(inputTime, l.handleInput)
		case <-timer.GetSignal():
			if len(l.inputs.GetReadySignal()) > 0 {
				<-l.inputs.GetReadySignal()
				l.inputs.Serve(inputTime, l.handleInput)
			}
		case <-stopRequested:
			stopRequested = nil
			l.replica.BeginStop()
		}
		startedAt := l.clock.GetMonotonic()
		deadline, err := l.replica.Advance()
		if err != nil || l.replica.CanExit() {
			return err
		}
		now := l.clock.GetMonotonic()
		inputTime = min(max(now-startedAt, minInputTime), maxInputTime)
		timer.SetDeadline(deadline) // Unconditional: no turn may end without a running timer.
		if l.isStatusDue(now) {
			l.publishStatus()
		}
	}
}

// isStatusDue reports whether the published status is old, has another readiness, or would expire before the next one.
func (l *loop) isStatusDue(now time.Duration) bool {
	published := l.status.Load()
	age := l.getStatusAge(now)
	return age >= statusInterval || l.replica.IsReady() != published.Ready ||
		replica.AcceptsBatches(l.replica) != published.AcceptsBatches ||
		(published.Ready || published.AcceptsBatches) && age >= currentStatusAge && published.ExpiresAt < now+statusInterval
}

func (l *loop) publishStatus() {
	status := l.replica.GetStatus()
	if l.beforeStatus != nil {
		l.beforeStatus(&status)
	}
	l.status.Store(&status)
	l.statusAt.Store(int64(l.clock.GetMonotonic()))
}

func (l *loop) getStatusAge(now time.Duration) time.Duration {
	return now - time.Duration(l.statusAt.Load())
}

// getStatus returns the published status, with its readiness at the time of the call.
func (l *loop) getStatus() replica.Status {
	status := *l.status.Load()
	status.ApplyExpiry(l.clock.GetMonotonic())
	return status
}

func (l *loop) handleInput(input inbox.Input) {
	if input.Run != nil {
		input.Run()
	} else {
		l.replica.HandleFrame(input.Peer, input.Frame)
	}
}

func (l *loop) runAsync(job func() func()) {
	l.workers.startJob(func() {
		if completion := job(); completion != nil {
			l.inputs.PushCompletion(completion)
		}
	})
}

// callOnLoop runs function on the replica's thread and returns its result, or fallback if the loop has ended.
func callOnLoop[T any](l *loop, fallback T, function func() T) T {
	result := make(chan T, 1)
	l.inputs.PushFromClient(func() { result <- function() })
	select {
	case value := <-result:
		return value
	case <-l.ended.Done():
		return fallback
	}
}

func (l *loop) submit(submitted []*chain.Batch) []error {
	prepared := batches.PrepareBatches(l.replica.GetLedger(), submitted...)
	return callOnLoop(l, slices.Repeat([]error{replica.ErrNotReady}, len(prepared)), func() []error {
		errs := make([]error, len(prepared))
		for index, batch := range prepared {
			errs[index] = l.replica.Submit(batch)
		}
		return errs
	})
}

func (l *loop) startReadBarrier(signer string, nonce chain.Hash) <-chan readbarrier.Result {
	results := make(chan readbarrier.Result, 1)
	l.inputs.PushFromClient(func() {
		l.replica.ReadBarrier.RequestProof(signer, nonce, func(result readbarrier.Result) { results <- result })
	})
	return results
}

// handleRejectedChange is transport.Config.OnRejectedChange. It waits, so each connection queues one input at most.
func (l *loop) handleRejectedChange(commit chain.Commit) {
	callOnLoop(l, false, func() bool {
		l.replica.HandleRejectedChange(commit)
		return true
	})
}

// handleRefusalFrame is transport.Config.OnRefusalFrame. It waits, as handleRejectedChange does.
func (l *loop) handleRefusalFrame(peer string, frame []byte) {
	callOnLoop(l, false, func() bool {
		replica.NewRefusalHandler(l.replica).HandleFrame(peer, frame)
		return true
	})
}

func (l *loop) reserveStop(isActive bool) {
	callOnLoop(l, false, func() bool {
		l.replica.ReserveStop(isActive)
		l.publishStatus() // The previous status may hold the acknowledgements of an earlier reservation.
		return true
	})
}

func (l *loop) rehearseStop() {
	callOnLoop(l, false, func() bool {
		l.replica.StopRehearsal.Start()
		l.publishStatus() // The previous status may hold the result of an earlier rehearsal.
		return true
	})
}

// waitForStatus returns a current status. It blocks while the loop does, which the liveness check uses.
func (l *loop) waitForStatus() replica.Status {
	if l.getStatusAge(l.clock.GetMonotonic()) < currentStatusAge {
		return l.getStatus()
	}
	return callOnLoop(l, l.getStatus(), func() replica.Status {
		l.publishStatus()
		return l.getStatus()
	})
}

// HandlePeerUp implements transport.Handler.
func (l *loop) HandlePeerUp(peer string) {
	l.inputs.PushFromPeer(inbox.Input{Peer: peer, Run: func() { l.replica.HandlePeerUp(peer) }})
}

// HandlePeerDown implements transport.Handler.
func (l *loop) HandlePeerDown(peer string) {
	l.inputs.PushFromPeer(inbox.Input{Peer: peer, Run: func() { l.replica.HandlePeerDown(peer) }})
}

// HandleFrame implements transport.Handler.
func (l *loop) HandleFrame(peer string, frame []byte) {
	l.inputs.PushFromPeer(inbox.Input{Peer: peer, Frame: frame})
}

type systemClock struct{ start time.Time }

func (c systemClock) GetMonotonic() time.Duration { return time.Since(c.start) }
func (systemClock) GetWallTime() time.Time        { return time.Now() }
