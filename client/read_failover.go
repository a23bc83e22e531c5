package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/sdk/submission"
)

const (
	// maxPublishedAttempts bounds the published endpoints of one round. It exceeds the size of a site.
	maxPublishedAttempts = 32
	maxReportedFailures  = 8
	// quietRoundCount rounds take over a second, before which Config.OnRetry hears nothing of a read.
	quietRoundCount = 5
	// maxReconnectionRounds bounds the retries after a lost connection. A load balancer may give a new one to another
	// validator.
	maxReconnectionRounds = 3
)

type readAttempt[T any] func(context.Context, *endpoint) (T, error)

// readWithFailover returns the first successful attempt. Its answer may be of any age; see readCurrent.
func readWithFailover[T any](ctx context.Context, c *Client, attempt readAttempt[T]) (value T, err error) {
	values, err := readRound[T]{client: c}.repeat(ctx, attempt)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// readRound asks each endpoint once, unless it cancels a download.
type readRound[T any] struct {
	client *Client
	// needsConfirmation makes the round ask two endpoints at once, and continue after its first answer.
	needsConfirmation bool
	// isProof, if not nil, selects the answers that need no confirmation. The others deny that a record exists.
	isProof func(T) bool
	// onUnconfirmed, if not nil, is called when a round that needs confirmation ends without it.
	onUnconfirmed func()
	// firstHedgeDelay, if not 0, replaces submission.MinHedgeDelay for an answer that usually takes longer.
	firstHedgeDelay time.Duration
	// firstIndex is the position of the endpoint to ask first.
	firstIndex int
	// isDirectory marks the directory's own read, which must not wait for the directory.
	isDirectory bool
	// isConfiguredOnly asks the configured endpoints in their order, whatever their health.
	isConfiguredOnly bool

	tried []string // URLs.
	// postponed holds the endpoints whose downloads were cancelled as slow. They are asked again after all others.
	postponed []*endpoint
}

type readResponse[T any] struct {
	responseSource
	value T
	err   error
}

// repeat runs rounds, with backoff and until the timeout, while a failure says that a retry can succeed.
func (r readRound[T]) repeat(ctx context.Context, attempt readAttempt[T]) ([]T, error) {
	c := r.client
	if !r.isConfiguredOnly {
		c.directory.start()
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	var previous []error
	for roundCount := 1; ; roundCount++ {
		values, failures := r.run(ctx, attempt)
		switch {
		case len(values) > 0:
			return values, nil
		case c.ctx.Err() != nil:
			return nil, ErrClosed
		case ctx.Err() != nil && previous != nil: // The deadline has hidden the causes in this round.
			return nil, errors.Join(ctx.Err(), joinFailures(previous))
		}
		c.directory.reportOutage()
		mayReconnect := roundCount <= maxReconnectionRounds && errors.As(errors.Join(failures...), new(lostConnectionError))
		if !isRetryUseful(failures) && !mayReconnect || !waitForDelay(ctx, computeRetryDelay(roundCount)) {
			return nil, joinFailures(failures)
		}
		if previous = failures; roundCount >= quietRoundCount && c.config.OnRetry != nil {
			c.config.OnRetry(joinFailures(failures))
		}
	}
}

// isRetryUseful reports whether one of the endpoints with failures may still answer. Once a ready one has pruned the
// data, an unready one counts only if it may hold that.
func isRetryUseful(failures []error) bool {
	isPruned := errors.Is(errors.Join(failures...), ErrPruned)
	return slices.ContainsFunc(failures, func(failure error) bool {
		refusal, isRefusal := errors.AsType[*RefusalError](failure)
		return isRetryable(failure) && (!isPruned || !isRefusal || !refusal.isPruned)
	})
}

func isRetryable(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.Retryable || errors.Is(err, ErrStale)
}

// joinFailures puts the answers of validators before connection errors, and omits all but the first few.
func joinFailures(failures []error) error {
	if len(failures) <= maxReportedFailures {
		return errors.Join(failures...)
	}
	var responses, others []error
	for _, failure := range failures {
		if errors.Is(failure, ErrPruned) || errors.Is(failure, ErrStale) || errors.As(failure, new(*RefusalError)) {
			responses = append(responses, failure)
		} else {
			others = append(others, failure)
		}
	}
	omitted := fmt.Errorf("%d further endpoints have failed", len(failures)-maxReportedFailures)
	return errors.Join(append(append(responses, others...)[:maxReportedFailures], omitted)...)
}

// findEndpoint returns the best endpoint that the round has not tried, or nil. The list can grow during a round.
func (r *readRound[T]) findEndpoint() *endpoint {
	candidates := r.client.submitter.listReadEndpoints()
	if len(r.tried) == 0 {
		candidates = candidates[r.firstIndex%len(candidates):]
	}
	configuredURLs := r.client.endpoints.configuredURLs
	if r.isConfiguredOnly {
		candidates = nil
		for _, url := range configuredURLs {
			candidates = append(candidates, r.client.endpoints.getEndpoint(url))
		}
	}
	isExhausted := len(r.tried) >= len(configuredURLs)+maxPublishedAttempts
	for _, e := range candidates {
		if !slices.Contains(r.tried, e.url) && (!isExhausted || slices.Contains(configuredURLs, e.url)) {
			return e
		}
	}
	return nil
}

// takeEndpoint returns the next endpoint to ask, or nil.
func (r *readRound[T]) takeEndpoint() *endpoint {
	e := r.findEndpoint()
	if e != nil {
		r.tried = append(r.tried, e.url)
	} else if len(r.postponed) > 0 {
		e, r.postponed = r.postponed[0], r.postponed[1:]
	}
	return e
}

// run returns the successful answers, or else at least one failure.
func (r readRound[T]) run(ctx context.Context, attempt readAttempt[T]) (values []T, failures []error) {
	ctx, cancel := context.WithTimeout(ctx, r.client.config.Timeout)
	defer cancel()
	neededCount, hedgeDelay := 1, max(r.firstHedgeDelay, r.client.submitter.getHedgeDelay())
	if r.needsConfirmation {
		neededCount = 2
	}
	deadline, _ := ctx.Deadline()
	attempts := attemptSet[T]{
		round: &r, attempt: attempt, results: make(chan attemptResult[T]),
		hedger: submission.NewHedger(time.Now(), deadline, hedgeDelay),
	}
	defer attempts.demoteSlowEndpoints(hedgeDelay)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var confirmations confirmationTracker
	var confirmationTicks <-chan time.Time
	for {
		var directoryChange <-chan struct{}
		if !r.isDirectory && !r.isConfiguredOnly {
			directoryChange = r.client.directory.getChangeSignal()
		}
		for confirmations.countValidators()+len(attempts.running) < neededCount+attempts.extraCount {
			e := r.takeEndpoint()
			if e == nil {
				break
			}
			attempts.startAttempt(ctx, e)
		}
		canCount := func(a *runningAttempt) bool { return !confirmations.hasExhaustedURL(a.endpoint.url) }
		if !slices.ContainsFunc(attempts.running, canCount) && r.findEndpoint() == nil && directoryChange == nil {
			return r.filterUnconfirmed(&confirmations, values, failures), failures
		}
		select {
		case response := <-attempts.results:
			ended := attempts.removeAttempt(response.id)
			if ended == nil {
				continue
			}
			if response.err != nil {
				failure := ended.convertFailure(response.err)
				failures = append(failures, failure)
				response.endpoint.recordFailure(failure)
				confirmations.recordFailure(response.endpoint, failure)
				continue
			}
			attempts.recordResponse(response.endpoint)
			if r.isProof != nil && r.isProof(response.value) {
				for _, denier := range confirmations.sources {
					denier.endpoint.demote()
				}
				return []T{response.value}, failures
			} else if confirmations.recordResponse(response.responseSource) {
				values = append(values, response.value)
			}
			if !r.needsConfirmation || confirmations.countValidators() >= neededCount {
				return values, failures
			} else if confirmationTicks == nil {
				confirmationTicks = time.Tick(confirmationTickInterval)
			}
		case <-hedgeTimer.C:
			hedgeTimer.Reset(time.Until(attempts.advance(ctx)))
		case <-directoryChange:
		case <-confirmationTicks:
			if confirmations.countTick(ctx, attempts.listEndpoints()) {
				return r.filterUnconfirmed(&confirmations, values, failures), failures
			}
		case <-ctx.Done():
			failures = append(failures, attempts.describeUnanswered()...)
			if confirmations.isOutnumbered(attempts.listEndpoints()) {
				values = nil
			}
			return r.filterUnconfirmed(&confirmations, values, failures), append([]error{ctx.Err()}, failures...)
		}
	}
}

// filterUnconfirmed takes the answers of fewer than two validators. It returns none if other validators will answer a
// retry, or if they deny a record that another has pruned.
func (r readRound[T]) filterUnconfirmed(confirmations *confirmationTracker, values []T, failures []error) []T {
	if confirmations.isOutnumbered(nil) || r.isProof != nil && errors.Is(errors.Join(failures...), ErrPruned) {
		return nil
	}
	if r.onUnconfirmed != nil && len(values) > 0 {
		r.onUnconfirmed()
	}
	return values
}

// waitForDelay reports whether duration passed before ctx ended.
func waitForDelay(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
