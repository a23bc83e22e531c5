package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
)

// defaultMaxBlockAge covers the interval of an idle chain, a slow commit, and the 5 s by which the ledger lets a
// client's clock run ahead.
const defaultMaxBlockAge = 10 * time.Second

const (
	// barrierHedgeDelay exceeds the time of a read barrier between continents.
	barrierHedgeDelay = 500 * time.Millisecond
	// epochTrustPeriod is how long after a height check one validator's freshness proof suffices. Later the verifier
	// may lack an epoch change, and the retired keys that it trusts could sign a false proof.
	epochTrustPeriod = 10 * time.Minute
	// boundTrustPeriod is the same for any verified block, after a check of the latest block's age.
	boundTrustPeriod = time.Minute
	// A check begins once the one before has ended or has run for checkSpacing, the time between two read barriers of
	// 120 validators.
	checkSpacing        = 50 * time.Millisecond
	maxConcurrentChecks = 8
)

// freshnessCheck lets concurrent reads share a check of the chain's height, provided that it began after them.
type freshnessCheck struct {
	// turn guards latest, and slots counts the running checks.
	turn, slots *semaphore.Weighted
	latest      *heightCheck
	// startedAt is that of the last successful check, or nil.
	startedAt atomic.Pointer[time.Time]
	// boundMetAt is when the validators' latest block has last met a requested staleness, or nil.
	boundMetAt atomic.Pointer[time.Time]
}

// heightCheck is one check of the chain's height.
type heightCheck struct {
	startedAt time.Time
	done      chan struct{}
}

// joinCheck returns a check that has begun after calledAt. If isOwn, the caller runs it, and then calls endCheck.
func (f *freshnessCheck) joinCheck(
	ctx context.Context, calledAt time.Time,
) (check *heightCheck, isOwn bool, err error) {
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return nil, false, err
	}
	defer f.turn.Release(1)
	if latest := f.latest; latest != nil && latest.startedAt.After(calledAt) {
		return latest, false, nil
	} else if latest != nil {
		select {
		case <-latest.done:
		case <-time.After(time.Until(latest.startedAt.Add(checkSpacing))):
		}
	}
	if err := f.slots.Acquire(ctx, 1); err != nil {
		return nil, false, err
	}
	f.latest = &heightCheck{startedAt: time.Now(), done: make(chan struct{})}
	return f.latest, true, nil
}

func (f *freshnessCheck) endCheck(check *heightCheck) {
	close(check.done)
	f.slots.Release(1)
}

func (f *freshnessCheck) hasCheckAfter(instant time.Time) bool {
	startedAt := f.startedAt.Load()
	return startedAt != nil && startedAt.After(instant)
}

type (
	minHeightKey    struct{}
	maxStalenessKey struct{}
)

// WithMinHeight returns a context whose reads of the present accept any state from height on. They skip the read
// barrier, and so are served by a stalled chain too. A height of 0 has no effect.
func WithMinHeight(ctx context.Context, height uint64) context.Context {
	return context.WithValue(ctx, minHeightKey{}, height)
}

// WithMaxStaleness returns a context whose reads of the present may omit the blocks of the last maxStaleness. They skip
// the read barrier if the client's last one, or the latest block, is at most that old.
func WithMaxStaleness(ctx context.Context, maxStaleness time.Duration) context.Context {
	return context.WithValue(ctx, maxStalenessKey{}, maxStaleness)
}

// readCurrent is readWithFailover for an answer that ages. attempt must demand the verified height.
func readCurrent[T any](ctx context.Context, c *Client, attempt readAttempt[T]) (value T, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.confirmHeight(ctx); err != nil {
		return value, err
	}
	return readWithFailover(ctx, c, attempt)
}

// confirmHeight raises the verified height to the chain's, or to the bound that ctx names.
func (c *Client) confirmHeight(ctx context.Context) error {
	calledAt := time.Now()
	if isReached, err := reachRequestedBound(ctx, c); isReached || err != nil {
		return err
	}
	for joinAfter := calledAt; !c.freshness.hasCheckAfter(calledAt); {
		check, isOwn, err := c.freshness.joinCheck(ctx, joinAfter)
		if err != nil {
			return explainUnprovenHeight(err)
		} else if isOwn {
			defer c.freshness.endCheck(check)
			return checkHeight(ctx, c, check.startedAt)
		}
		select {
		case <-check.done:
			joinAfter = check.startedAt // It may have failed.
		case <-ctx.Done():
			return explainUnprovenHeight(ctx.Err())
		}
	}
	return nil
}

// checkHeight runs the check that has begun at startedAt.
func checkHeight(ctx context.Context, c *Client, startedAt time.Time) error {
	round := readRound[uint64]{
		client: c, needsConfirmation: !c.config.Verifier.trustsSingleProof(), firstHedgeDelay: barrierHedgeDelay,
	}
	if _, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (uint64, error) {
		return fetchCurrentHeight(ctx, c, e)
	}); err != nil {
		return explainUnprovenHeight(err)
	}
	if !c.freshness.hasCheckAfter(startedAt) {
		c.freshness.startedAt.Store(&startedAt)
	}
	c.config.Verifier.heightConfirmedAt.Store(&startedAt)
	return nil
}

// explainUnprovenHeight adds ErrStale to a timeout, which can precede a validator's refusal in a stall.
func explainUnprovenHeight(err error) error {
	isTimeout := errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded
	if isTimeout && !errors.Is(err, ErrStale) {
		return fmt.Errorf("%w: no validator has proven the chain's height in time: %w", ErrStale, err)
	}
	return err
}

// trustsSingleProof reports whether one validator's answer can confirm the height; see epochTrustPeriod.
func (v *Verifier) trustsSingleProof() bool {
	confirmedAt := v.heightConfirmedAt.Load()
	return confirmedAt != nil && time.Since(*confirmedAt) < epochTrustPeriod
}

// reachRequestedBound reports whether ctx names a bound, and the verified height meets it without a barrier.
func reachRequestedBound(ctx context.Context, c *Client) (bool, error) {
	minHeight, _ := ctx.Value(minHeightKey{}).(uint64)
	maxStaleness, _ := ctx.Value(maxStalenessKey{}).(time.Duration)
	if minHeight == 0 && maxStaleness <= 0 {
		return false, nil
	}
	isRecent := maxStaleness <= 0 || c.freshness.hasCheckAfter(time.Now().Add(-maxStaleness))
	if (isRecent || hasRecentBlock(c, maxStaleness)) && c.GetVerifiedHeight() >= minHeight {
		return true, nil
	}
	round := readRound[Commit]{client: c, needsConfirmation: !c.config.Verifier.trustsSingleProof()}
	commits, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (Commit, error) {
		query := blockQuery{minHeight: max(minHeight, 1), isHeaderOnly: true}
		return fetchBlock(ctx, e, query, c.responses.acceptBlockCommit)
	})
	if slices.ContainsFunc(commits, func(commit Commit) bool { return hasMaxAge(commit.Header, maxStaleness) }) {
		c.freshness.boundMetAt.Store(new(time.Now()))
		return true, err
	}
	return isRecent && len(commits) > 0, err
}

func hasMaxAge(header *Header, maxAge time.Duration) bool {
	age := time.Since(time.UnixMilli(header.TimeMs))
	return age >= 0 && age <= maxAge // A time in the future bounds no age.
}

// hasRecentBlock reports whether the latest verified block has maxAge, which saves a round trip for each read of a
// sequence. The validators must have shown a recent block within boundTrustPeriod, since retired keys could sign one
// for a verifier that lacks an epoch change.
func hasRecentBlock(c *Client, maxAge time.Duration) bool {
	header, metAt := c.config.Verifier.getLatestCommit().Header, c.freshness.boundMetAt.Load()
	return header != nil && metAt != nil && time.Since(*metAt) <= boundTrustPeriod &&
		header.Height <= c.GetVerifiedHeight() && hasMaxAge(header, maxAge)
}

// fetchLocalCommit returns the latest commit that e has. Its minimum height skips the barrier.
func fetchLocalCommit(ctx context.Context, c *Client, e *endpoint) (Commit, error) {
	return fetchBlock(ctx, e, blockQuery{minHeight: 1, isHeaderOnly: true}, c.responses.acceptBlockCommit)
}

func (c *Client) checkBlockAge(height uint64, timeMs int64) error {
	if age := time.Since(time.UnixMilli(timeMs)); age > c.config.MaxBlockAge {
		return fmt.Errorf(
			"%w: its latest block, %d, is %s old; it is cut off, the chain is stalled, or this clock is ahead",
			ErrStale,
			height,
			age.Round(100*time.Millisecond),
		)
	}
	return nil
}

// WaitForBlockTime returns a verified commit whose time is not before instant. Block times never decrease, so the
// blocks up to it are all that the chain will ever have before instant. It fails after Config.Timeout.
func (c *Client) WaitForBlockTime(ctx context.Context, instant time.Time) (Commit, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	const minPollInterval, maxPollInterval = 100 * time.Millisecond, chain.IdleBlockIntervalMs * time.Millisecond
	var tooEarly error
	for {
		commit, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (Commit, error) {
			commit, err := fetchLocalCommit(ctx, c, e)
			if err == nil && commit.Header.TimeMs < instant.UnixMilli() {
				e.demote() // It may be stale, so the next poll asks another.
				err = c.checkBlockAge(commit.Header.Height, commit.Header.TimeMs)
			}
			return commit, err
		})
		if err != nil {
			return Commit{}, errors.Join(tooEarly, err)
		}
		blockTime := time.UnixMilli(commit.Header.TimeMs)
		if !blockTime.Before(instant) {
			return commit, nil
		}
		tooEarly = fmt.Errorf("the latest block, %d at %s, is before %s", commit.Header.Height,
			blockTime.UTC().Format(time.RFC3339), instant.UTC().Format(time.RFC3339))
		if !waitForDelay(ctx, min(max(time.Until(instant), minPollInterval), maxPollInterval)) {
			return Commit{}, errors.Join(tooEarly, ctx.Err())
		}
	}
}

// GetClockLag returns how far the local clock is behind the latest verified block's time, if that exceeds the usual
// difference of clocks, and otherwise 0. Either this clock is wrong, or the validators' clocks were. The ledger goes by
// block time, so the client adds the lag to its batches' deadlines.
func (v *Verifier) GetClockLag() time.Duration {
	header := v.getLatestCommit().Header
	if header == nil || header.TimeMs <= time.Now().UnixMilli()+chain.MaxCreationLeadMs {
		return 0
	}
	return time.Until(time.UnixMilli(header.TimeMs))
}

// GetClockLag implements submission.Environment.
func (s *submitter) GetClockLag() time.Duration { return s.client.config.Verifier.GetClockLag() }
