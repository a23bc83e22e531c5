package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// defaultMaxBlockAge covers the interval of an idle chain, a slow commit, and the 5 s by which the ledger lets a
// client's clock run ahead.
const defaultMaxBlockAge = 10 * time.Second

// freshnessCheck lets concurrent reads share a check of the chain's height, provided that it began after them.
type freshnessCheck struct {
	turn      chan struct{} // Holds one element during a check.
	startedAt time.Time     // Of the last successful check; guarded by turn.

	mutex sync.Mutex
	// futureTips holds the tip of each endpoint that has shown a block with a time in the future.
	futureTips map[*endpoint]futureTip
}

// futureTip is a latest block whose time says nothing about its age.
type futureTip struct {
	height uint64
	// seenAt is when it was last asked for, and createdAfter when a lower one was.
	seenAt, createdAfter time.Time
}

// checkProgress takes the tip of e, as asked for at askedAt, and fails unless e has shown a lower one within maxAge.
func (f *freshnessCheck) checkProgress(e *endpoint, height uint64, askedAt time.Time, maxAge time.Duration) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	tip := f.futureTips[e]
	if height > tip.height {
		tip = futureTip{height: height, createdAfter: tip.seenAt}
	}
	if height == tip.height {
		tip.seenAt = askedAt
	}
	if f.futureTips == nil {
		f.futureTips = map[*endpoint]futureTip{}
	}
	f.futureTips[e] = tip
	if height < tip.height || tip.createdAfter.IsZero() || time.Since(tip.createdAfter) > maxAge {
		return fmt.Errorf("%w: its latest block, %d, has a time in the future, and no new block has followed; "+
			"it is cut off or the chain is stalled, and the chain's time is ahead or this clock is behind", ErrStale, height)
	}
	return nil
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

// confirmHeight raises the verified height to the chain's. A validator's own word that it is ready proves nothing,
// so the height is the higher of two validators', and its certified time must be recent. If only one validator is
// reachable, the time alone decides. A block whose time is in the future is recent only if it is seen to arrive.
func (c *Client) confirmHeight(ctx context.Context) error {
	calledAt := time.Now()
	select {
	case c.freshness.turn <- struct{}{}:
		defer func() { <-c.freshness.turn }()
	case <-ctx.Done():
		return fmt.Errorf("no validator has shown a current block: %w", ctx.Err())
	}
	if c.freshness.startedAt.After(calledAt) {
		return nil
	}
	type tip struct {
		endpoint *endpoint
		height   uint64
	}
	startedAt, round := time.Now(), readRound[tip]{client: c, needsWitness: true}
	tips, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (tip, error) {
		askedAt := time.Now()
		commit, err := fetchBlock(ctx, e, blockQuery{isHeaderOnly: true}, c.answers.acceptBlockCommit)
		if err != nil {
			return tip{}, err
		}
		height, maxAge := commit.Header.Height, c.config.MaxBlockAge
		if time.Until(time.UnixMilli(commit.Header.TimeMs)) > maxAge/2 {
			return tip{e, height}, c.freshness.checkProgress(e, height, askedAt, maxAge)
		}
		return tip{e, height}, c.checkBlockAge(height, commit.Header.TimeMs)
	})
	if err != nil {
		return err
	}
	for _, answer := range tips {
		// A validator in the same site is rarely more than one height behind, and then catches up at once.
		if answer.height+1 < c.GetVerifiedHeight() {
			answer.endpoint.demote()
		}
	}
	c.freshness.startedAt = startedAt
	c.config.Verifier.heightConfirmedAt.Store(&startedAt)
	return nil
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
			commit, err := fetchBlock(ctx, e, blockQuery{isHeaderOnly: true}, c.answers.acceptBlockCommit)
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
