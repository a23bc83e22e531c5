package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// runningAttempt is one request of a read round that has not ended.
type runningAttempt struct {
	id        int
	endpoint  *endpoint
	startedAt time.Time
	cancel    context.CancelFunc
	byteCount atomic.Int64
	// The counters of endpoint at startedAt.
	initialResponseCount, initialLossCount int64
	// receivedBytes is the count of endpoint at observedAt, when the attempt first saw it, or at startedAt if that is
	// zero.
	receivedBytes int64
	observedAt    time.Time
}

// checkSilence reports whether the endpoint has sent nothing at all since the attempt began, or for the time of a
// hedge.
func (a *runningAttempt) checkSilence() bool {
	if byteCount := a.endpoint.connections.receivedBytes.Load(); byteCount != a.receivedBytes {
		a.receivedBytes = byteCount
		a.observedAt = time.Now()
	}
	return a.observedAt.IsZero() || time.Since(a.observedAt) >= submission.MinHedgeDelay
}

// convertFailure takes the error with which the attempt has ended.
func (a *runningAttempt) convertFailure(err error) error {
	failure := convertError(a.endpoint.url, err)
	if a.endpoint.connections.lossCount.Load() > a.initialLossCount && !errors.As(failure, new(*RefusalError)) {
		return lostConnectionError{failure}
	}
	return failure
}

// lostConnectionError is the failure of an attempt whose connection was opened and then lost.
type lostConnectionError struct{ error }

func (e lostConnectionError) Unwrap() error { return e.error }

type attemptResult[T any] struct {
	readResponse[T]
	id int
}

// attemptSet runs the attempts of one round, and applies the decisions of a submission.Hedger to them.
type attemptSet[T any] struct {
	round   *readRound[T]
	attempt readAttempt[T]
	hedger  *submission.Hedger
	results chan attemptResult[T]
	running []*runningAttempt // Earliest first.
	asked   []*endpoint
	// extraCount is the number of attempts that may run beyond those that the round needs.
	extraCount int
}

func (s *attemptSet[T]) startAttempt(ctx context.Context, e *endpoint) {
	s.asked = append(s.asked, e)
	attemptCtx, cancel := context.WithCancel(ctx)
	started := &runningAttempt{
		id: len(s.asked), endpoint: e, startedAt: time.Now(), cancel: cancel,
		initialResponseCount: e.responseCount.Load(), initialLossCount: e.connections.lossCount.Load(),
		receivedBytes: e.connections.receivedBytes.Load(),
	}
	s.running = append(s.running, started)
	s.hedger.RecordAttempt(started.startedAt)
	attemptCtx = observeResponseBytes(attemptCtx, func(byteCount int) { started.byteCount.Add(int64(byteCount)) })
	// Retiring e must not close its connection between two requests of the attempt.
	endCall := e.connections.beginCall()
	go func() {
		response := readResponse[T]{responseSource: responseSource{endpoint: e}}
		if s.round.needsConfirmation {
			response = runIdentifiedAttempt(attemptCtx, e, s.attempt, s.round.isProof)
		} else {
			response.value, response.err = s.attempt(attemptCtx, e)
		}
		endCall()
		if response.err == nil {
			e.responseCount.Add(1)
		}
		select {
		case s.results <- attemptResult[T]{response, started.id}:
		case <-ctx.Done():
		}
	}()
}

// removeAttempt cancels and returns the attempt with id, or returns nil if that has been removed before.
func (s *attemptSet[T]) removeAttempt(id int) *runningAttempt {
	index := slices.IndexFunc(s.running, func(a *runningAttempt) bool { return a.id == id })
	if index < 0 {
		return nil
	}
	removed := s.running[index]
	removed.cancel()
	s.running = slices.Delete(s.running, index, index+1)
	return removed
}

// advance cancels the slow downloads, allows a further attempt if that is due, and returns when to call it again.
func (s *attemptSet[T]) advance(ctx context.Context) time.Time {
	progress := make([]submission.ReadProgress, len(s.running))
	for index, a := range s.running {
		isBusy := !a.checkSilence() && a.endpoint.responseCount.Load() > a.initialResponseCount
		progress[index] = submission.ReadProgress{ID: a.id, IsEndpointBusy: isBusy}
		if !s.round.needsConfirmation { // Its downloads are both needed.
			progress[index].ByteCount = a.byteCount.Load()
		}
	}
	cancelledIDs, isHedgeDue, next := s.hedger.Advance(time.Now(), progress)
	for _, id := range cancelledIDs {
		cancelled := s.removeAttempt(id).endpoint
		s.round.postponed = append(s.round.postponed, cancelled)
		s.extraCount = max(s.extraCount-1, 0)
	}
	if isHedgeDue {
		s.trySpare(ctx)
		s.extraCount = min(s.extraCount+1, len(s.running))
	}
	return next
}

// trySpare asks the first configured address again on another connection, which a load balancer may give to another
// validator. It does so if every running attempt is silent or on a connection that has been replaced, and another
// endpoint has had its turn or none is left.
func (s *attemptSet[T]) trySpare(ctx context.Context) {
	endpoints := s.round.client.endpoints
	isAtFirst := func(a *runningAttempt) bool { return a.endpoint.url == endpoints.configuredURLs[0] }
	isPromising := func(a *runningAttempt) bool { return !a.checkSilence() && !a.endpoint.connections.hasRetired() }
	if !slices.ContainsFunc(s.running, isAtFirst) || len(s.round.tried) == 1 && s.round.findEndpoint() != nil ||
		slices.ContainsFunc(s.running, isPromising) {
		return
	}
	if spare := endpoints.findSpare(s.asked); spare != nil {
		s.startAttempt(ctx, spare)
		s.extraCount++
	}
}

// recordResponse lets the spare replace a connection that it has overtaken, and that has stayed silent.
func (s *attemptSet[T]) recordResponse(winner *endpoint) {
	for _, a := range s.running {
		if a.endpoint.url == winner.url && a.checkSilence() {
			s.round.client.endpoints.promoteSpare(a.endpoint, winner)
		}
	}
}

// demoteSlowEndpoints takes the attempts that are still running at the end of the round.
func (s *attemptSet[T]) demoteSlowEndpoints(minDuration time.Duration) {
	for _, a := range s.running {
		if time.Since(a.startedAt) >= minDuration {
			a.endpoint.demote()
		}
	}
}

func (s *attemptSet[T]) listEndpoints() (endpoints []*endpoint) {
	for _, a := range s.running {
		endpoints = append(endpoints, a.endpoint)
	}
	return endpoints
}

func (s *attemptSet[T]) describeUnanswered() (failures []error) {
	for _, a := range s.running {
		duration := time.Since(a.startedAt).Round(time.Millisecond)
		failures = append(failures, fmt.Errorf("%s has not answered for %s", a.endpoint.url, duration))
	}
	return failures
}

// isUnready reports whether err says that another validator would serve the request.
func isUnready(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal &&
		(refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_NOT_READY || refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_BEHIND)
}
