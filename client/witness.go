package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// A round that has one answer waits for a second for a time that depends on how many other validators are reachable.
// The time is counted in ticks, which a paused or starved client misses, so that its own delay does not make them look
// unreachable.
const (
	witnessTickInterval = 50 * time.Millisecond
	minWitnessTimeout   = time.Second
	// soleWitnessTimeout applies to one reachable validator, which may be the faulty one.
	soleWitnessTimeout = 5 * time.Second
	// maxWitnessTimeout applies to several. A later answer would have a block that is too old.
	maxWitnessTimeout = defaultMaxBlockAge
	// unresponsiveDuration is how long an endpoint counts as unreachable after it has let such a timeout pass.
	unresponsiveDuration = time.Minute
	maxServerNameBytes   = 64
)

// witnessSearch decides whether a round that needs a witness may end.
type witnessSearch struct {
	client *Client
	// answered and overloaded hold the endpoints that have answered, or have asked for a later retry.
	answered, overloaded []*endpoint
	tickCount            int
}

// countValidators returns the number of distinct validators among endpoints. An observer lags, so it is no witness.
func (w *witnessSearch) countValidators(endpoints []*endpoint) int {
	config, serverIDs := &w.client.config, map[string]bool{}
	epoch := config.Verifier.GetLatestEpoch()
	for _, e := range endpoints {
		isValidator := true
		if key := e.serverKey.Load(); key != nil {
			isValidator = !slices.Contains(config.ObserverKeys, *key)
		} else if name := e.getServerName(); name != "" {
			_, isValidator = epoch.FindValidator(name)
		}
		if isValidator {
			serverIDs[e.getServerID()] = true
		}
	}
	return len(serverIDs)
}

func (w *witnessSearch) isComplete() bool { return w.countValidators(w.answered) >= 2 }

// recordAnswer reports false if TLS shows that e is a second address of a server that has answered. A plaintext answer
// is kept, since the first server may have claimed e's name.
func (w *witnessSearch) recordAnswer(e *endpoint) (isKept bool) {
	if slices.ContainsFunc(w.answered, func(other *endpoint) bool { return other.getServerID() == e.getServerID() }) {
		e.demote()
		return e.serverKey.Load() == nil
	}
	w.answered = append(w.answered, e)
	return true
}

func (w *witnessSearch) recordFailure(e *endpoint, err error) {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	if isRefusal && refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
		w.overloaded = append(w.overloaded, e)
	}
}

// listReachable returns those of running that have accepted a connection, and may still answer.
func listReachable(running []*endpoint) (reachable []*endpoint) {
	for _, e := range running {
		failedAt := e.unresponsiveAt.Load()
		if e.connections.isConnected() && (failedAt == nil || time.Since(*failedAt) > unresponsiveDuration) {
			reachable = append(reachable, e)
		}
	}
	return reachable
}

// isOutnumbered reports whether at least two reachable validators have not answered, so that one of them is honest.
func (w *witnessSearch) isOutnumbered(running []*endpoint) bool {
	return w.countValidators(append(listReachable(running), w.overloaded...)) >= 2
}

// countTick reports whether the wait for the running attempts is over.
func (w *witnessSearch) countTick(ctx context.Context, running []*endpoint) (isOver bool) {
	w.tickCount++
	elapsed, reachable := time.Duration(w.tickCount)*witnessTickInterval, listReachable(running)
	timeout := maxWitnessTimeout
	switch w.countValidators(reachable) {
	case 0:
		timeout = minWitnessTimeout
	case 1:
		timeout = soleWitnessTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // The read needs the other half of the time.
			timeout = max(min(timeout, time.Until(deadline)), minWitnessTimeout)
		}
	}
	if elapsed < timeout {
		return false
	}
	for _, e := range reachable {
		e.unresponsiveAt.Store(new(time.Now()))
	}
	return true
}

// getServerID is equal for two addresses of one server.
func (e *endpoint) getServerID() string {
	if key := e.serverKey.Load(); key != nil {
		return key.String()
	} else if name := e.getServerName(); name != "" {
		return name
	}
	return e.url
}

func (e *endpoint) getServerName() string {
	if name := e.serverName.Load(); name != nil {
		return *name
	}
	return ""
}

// addIdentification makes attempt also ask a plaintext server for its name, once. Such a server shows no key, so only
// its name tells an observer or a second address of one validator.
func addIdentification[T any](attempt readAttempt[T]) readAttempt[T] {
	return func(ctx context.Context, e *endpoint) (T, error) {
		if !strings.HasPrefix(e.url, "http://") || e.serverName.Load() != nil {
			return attempt(ctx, e)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			if status, err := e.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{}); err == nil {
				name := status.GetName()
				e.serverName.Store(new(strings.Clone(name[:min(len(name), maxServerNameBytes)])))
			}
		}()
		value, err := attempt(ctx, e)
		if err == nil {
			select {
			case <-done:
			case <-time.After(submission.MinHedgeDelay):
			}
		}
		return value, err
	}
}

// readAgainstDenial returns the first record that a validator proves, or nil if two know none. It follows confirmHeight
// and a first denial. One validator's denial does not override another's statement that it has pruned the record.
func readAgainstDenial[T any](ctx context.Context, c *Client, attempt readAttempt[*T]) (*T, error) {
	round := readRound[*T]{client: c, needsWitness: true, isProof: func(record *T) bool { return record != nil }}
	records, err := round.repeat(ctx, attempt)
	if err != nil {
		return nil, err
	}
	return records[len(records)-1], nil
}
