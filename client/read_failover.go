package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	// A read that has no answer after minHedgeDelay also asks the next validator. The delay doubles after every
	// second hedge, so that a large answer on a slow link is not requested from many.
	minHedgeDelay = 200 * time.Millisecond
	maxHedgeDelay = 2 * time.Second
	// maxPublishedAttempts bounds the published endpoints of one round. It exceeds the size of a site.
	maxPublishedAttempts = 32
	// demotionDuration is how long an endpoint is asked last after it has failed a read or was too slow.
	demotionDuration    = 10 * time.Second
	maxReportedFailures = 8
	// quietRoundCount rounds take over a second, before which Config.OnRetry hears nothing of a read.
	quietRoundCount = 5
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

// readRound asks each endpoint at most once.
type readRound[T any] struct {
	client *Client
	// needsWitness makes the round ask two endpoints at once, and continue after its first answer; see witnessSearch.
	needsWitness bool
	// isProof, if not nil, selects the answers that need no witness. The others deny that a record exists.
	isProof func(T) bool
	// firstHedgeDelay, if not 0, replaces minHedgeDelay for an answer that usually takes longer.
	firstHedgeDelay time.Duration
	// firstIndex is the position of the endpoint to ask first.
	firstIndex int
	// isDirectory marks the directory's own read, which must not wait for the directory.
	isDirectory bool
	// isConfiguredOnly asks the configured endpoints in their order, whatever their health.
	isConfiguredOnly bool

	tried []*endpoint
}

type readAnswer[T any] struct {
	endpoint *endpoint
	value    T
	err      error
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
		if !slices.ContainsFunc(failures, isRetryable) || !waitForDelay(ctx, computeRetryDelay(roundCount)) {
			return nil, joinFailures(failures)
		}
		if previous = failures; roundCount >= quietRoundCount && c.config.OnRetry != nil {
			c.config.OnRetry(joinFailures(failures))
		}
	}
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
	var answers, others []error
	for _, failure := range failures {
		if errors.Is(failure, ErrPruned) || errors.Is(failure, ErrStale) || errors.As(failure, new(*RefusalError)) {
			answers = append(answers, failure)
		} else {
			others = append(others, failure)
		}
	}
	omitted := fmt.Errorf("%d further endpoints have failed", len(failures)-maxReportedFailures)
	return errors.Join(append(append(answers, others...)[:maxReportedFailures], omitted)...)
}

// takeEndpoint returns the best endpoint that the round has not tried, or nil. The list can grow during a round.
func (r *readRound[T]) takeEndpoint() *endpoint {
	candidates := listReadEndpoints(r.client)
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
		if !slices.Contains(r.tried, e) && (!isExhausted || slices.Contains(configuredURLs, e.url)) {
			r.tried = append(r.tried, e)
			return e
		}
	}
	return nil
}

// run returns the successful answers, or else at least one failure.
func (r readRound[T]) run(ctx context.Context, attempt readAttempt[T]) (values []T, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	neededCount, hedgeCount := 1, 0
	hedgeDelay := max(r.firstHedgeDelay, minHedgeDelay)
	if r.needsWitness {
		neededCount, attempt = 2, addIdentification(attempt)
	}
	answers, running := make(chan readAnswer[T]), map[*endpoint]time.Time{}
	defer func() {
		for e, startedAt := range running {
			if time.Since(startedAt) >= hedgeDelay {
				e.demote()
			}
		}
	}()
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	witnesses := witnessSearch{client: r.client}
	var witnessTicks <-chan time.Time
	for {
		var directoryChange <-chan struct{}
		if !r.isDirectory && !r.isConfiguredOnly {
			directoryChange = r.client.directory.getChangeSignal()
		}
		for witnesses.countValidators(witnesses.answered)+len(running) < neededCount+hedgeCount {
			e := r.takeEndpoint()
			if e == nil {
				break
			}
			running[e] = time.Now()
			hedgeTimer.Reset(backoff.ComputeDelay(hedgeDelay, maxHedgeDelay, hedgeCount/2))
			go sendAnswer(ctx, answers, e, attempt)
		}
		if len(running) == 0 && directoryChange == nil {
			return r.filterUnconfirmed(&witnesses, values, failures), failures
		}
		select {
		case answer := <-answers:
			if delete(running, answer.endpoint); answer.err != nil {
				answer.endpoint.demote()
				failures = append(failures, convertError(answer.endpoint.url, answer.err))
				witnesses.recordFailure(answer.endpoint, failures[len(failures)-1])
			} else if r.isProof != nil && r.isProof(answer.value) {
				for _, denier := range witnesses.answered {
					denier.demote()
				}
				return []T{answer.value}, failures
			} else if witnesses.recordAnswer(answer.endpoint) {
				if values = append(values, answer.value); !r.needsWitness || witnesses.isComplete() {
					return values, failures
				} else if witnessTicks == nil {
					witnessTicks = time.Tick(witnessTickInterval)
				}
			}
		case <-hedgeTimer.C:
			hedgeCount++
			hedgeTimer.Reset(hedgeDelay)
		case <-directoryChange:
		case <-witnessTicks:
			if witnesses.countTick(ctx, running) {
				return r.filterUnconfirmed(&witnesses, values, failures), failures
			}
		case <-ctx.Done():
			for _, e := range r.tried {
				if startedAt, isRunning := running[e]; isRunning {
					duration := time.Since(startedAt).Round(time.Millisecond)
					failures = append(failures, fmt.Errorf("%s has not answered for %s", e.url, duration))
				}
			}
			if witnesses.isOutnumbered(running) {
				values = nil
			}
			return r.filterUnconfirmed(&witnesses, values, failures), append([]error{ctx.Err()}, failures...)
		}
		hedgeCount = min(hedgeCount, len(r.tried))
	}
}

// filterUnconfirmed takes answers without a witness. It returns none if other validators will answer a retry, or if
// they deny a record that another has pruned.
func (r readRound[T]) filterUnconfirmed(witnesses *witnessSearch, values []T, failures []error) []T {
	if witnesses.isOutnumbered(nil) || r.isProof != nil && errors.Is(errors.Join(failures...), ErrPruned) {
		return nil
	}
	return values
}

func sendAnswer[T any](ctx context.Context, answers chan<- readAnswer[T], e *endpoint, attempt readAttempt[T]) {
	value, err := attempt(ctx, e)
	select {
	case answers <- readAnswer[T]{e, value, err}:
	case <-ctx.Done():
	}
}

func (e *endpoint) demote() { e.demotedAt.Store(new(time.Now())) }

// listReadEndpoints returns the endpoints in order of preference, those that have recently failed last.
func listReadEndpoints(c *Client) (endpoints []*endpoint) {
	var demoted []*endpoint
	for _, e := range c.endpoints.restoreReadOnly(c.submitter.listEndpoints()) {
		if demotedAt := e.demotedAt.Load(); demotedAt != nil && time.Since(*demotedAt) < demotionDuration {
			demoted = append(demoted, e)
		} else {
			endpoints = append(endpoints, e)
		}
	}
	return append(endpoints, demoted...)
}

// restoreReadOnly undoes the submitter's demotion of each configured endpoint that answers but takes no submission, as
// an observer does. If it serves no read either, its refusal demotes it for reads.
func (s *endpointSet) restoreReadOnly(endpoints []*endpoint) []*endpoint {
	for rank, url := range s.configuredURLs {
		index := slices.IndexFunc(endpoints, func(e *endpoint) bool { return e.url == url })
		if index < 0 || !endpoints[index].refusesSubmissions.Load() {
			continue
		}
		restored := endpoints[index]
		target := slices.IndexFunc(endpoints,
			func(e *endpoint) bool { return !slices.Contains(s.configuredURLs[:rank], e.url) })
		endpoints = slices.Insert(slices.Delete(endpoints, index, index+1), target, restored)
	}
	return endpoints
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
