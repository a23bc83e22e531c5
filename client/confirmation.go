package client

import (
	"context"
	"errors"
	"slices"
	"time"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// A round that has one answer waits for a second for a time that depends on how many other validators are reachable.
// The time is counted in ticks, which a paused or starved client misses, so that its own delay does not make them look
// unreachable.
const (
	confirmationTickInterval = 50 * time.Millisecond
	minConfirmationTimeout   = time.Second
	// soleConfirmationTimeout applies to one reachable validator, which may be the faulty one.
	soleConfirmationTimeout = 5 * time.Second
	// maxConfirmationTimeout applies to several. A later answer would have a block that is too old.
	maxConfirmationTimeout = defaultMaxBlockAge
	// unresponsiveDuration is how long an endpoint counts as unreachable after it has let such a timeout pass.
	unresponsiveDuration = time.Minute
)

// responseSource is the origin of one answer.
type responseSource struct {
	endpoint *endpoint
	// validatorName is empty for an observer, which lags, and for an unidentified server. Neither confirms anything.
	validatorName string
}

// confirmationTracker decides whether a round that needs the answers of two validators may end.
type confirmationTracker struct {
	// sources holds the first answer of each validator, and every answer without a validatorName.
	sources []responseSource
	// overloaded holds the endpoints that have asked for a later retry.
	overloaded []*endpoint
	tickCount  int
}

// recordResponse reports false if TLS shows that the validator of source has answered before. A plaintext answer is
// kept, since the first server may have claimed its name.
func (t *confirmationTracker) recordResponse(source responseSource) (isKept bool) {
	index := slices.IndexFunc(t.sources, func(other responseSource) bool {
		return other.validatorName == source.validatorName
	})
	if index < 0 || source.validatorName == "" {
		t.sources = append(t.sources, source)
		return true
	}
	first := t.sources[index].endpoint
	if first.url != source.endpoint.url {
		source.endpoint.demote()
	}
	return first.isPlaintext() || source.endpoint.isPlaintext()
}

// countValidators returns the number of validators that have answered. A plaintext server can claim another name on
// each connection, so the answers from one plaintext URL count once.
func (t *confirmationTracker) countValidators() (count int) {
	var plaintextURLs []string
	for _, source := range t.sources {
		if source.validatorName == "" || slices.Contains(plaintextURLs, source.endpoint.url) {
			continue
		}
		count++
		if source.endpoint.isPlaintext() {
			plaintextURLs = append(plaintextURLs, source.endpoint.url)
		}
	}
	return count
}

// hasExhaustedURL reports whether two names have answered at url, so that no further answer from it can count.
func (t *confirmationTracker) hasExhaustedURL(url string) bool {
	nameCount := 0
	for _, source := range t.sources {
		if source.endpoint.url == url && source.validatorName != "" {
			nameCount++
		}
	}
	return nameCount >= 2
}

func (t *confirmationTracker) recordFailure(e *endpoint, err error) {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	if isRefusal && refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
		t.overloaded = append(t.overloaded, e)
	}
}

// countCandidates estimates the distinct validators among endpoints that have not answered. It only selects a timeout,
// so an unidentified server counts.
func countCandidates(endpoints []*endpoint) int {
	serverIDs := map[string]bool{}
	for _, e := range endpoints {
		if identity := e.connections.lastIdentity.Load(); identity == nil {
			serverIDs[e.url] = true
		} else if identity.validatorName != "" {
			serverIDs[identity.validatorName] = true
		}
	}
	return len(serverIDs)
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
func (t *confirmationTracker) isOutnumbered(running []*endpoint) bool {
	return countCandidates(append(listReachable(running), t.overloaded...)) >= 2
}

// countTick reports whether the wait for the running attempts is over.
func (t *confirmationTracker) countTick(ctx context.Context, running []*endpoint) (isOver bool) {
	t.tickCount++
	elapsed := time.Duration(t.tickCount) * confirmationTickInterval
	reachable := listReachable(running)
	timeout := maxConfirmationTimeout
	switch countCandidates(reachable) {
	case 0:
		timeout = minConfirmationTimeout
	case 1:
		timeout = soleConfirmationTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // The read needs the other half of the time.
			timeout = max(min(timeout, time.Until(deadline)), minConfirmationTimeout)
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

// readAgainstDenial returns the first record that a validator proves, or nil if two know none, or the only one that
// answers in time. It follows confirmHeight and a first denial. One validator's denial does not override another's
// statement that it has pruned the record.
func readAgainstDenial[T any](ctx context.Context, c *Client, attempt readAttempt[*T]) (*T, error) {
	round := readRound[*T]{client: c, needsConfirmation: true, isProof: func(record *T) bool { return record != nil }}
	records, err := round.repeat(ctx, attempt)
	if err != nil {
		return nil, err
	}
	return records[len(records)-1], nil
}
