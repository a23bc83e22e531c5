package client

import (
	"context"
	"errors"
	"fmt"
)

// confirmEndedEpoch compares a verified commit of an ended epoch before protocol 5, which has no ancestry proof, with
// the block that two validators have at its height. The keys of that epoch may have been disclosed, and can then
// certify any block of its time. The certificate alone decides only if no validator returns the block and one has
// pruned it.
func confirmEndedEpoch(ctx context.Context, c *Client, commit Commit) error {
	if !c.config.Verifier.isBeforeMountainRange(commit) || !c.config.Verifier.hasEpochEnded(commit.Header.Height) {
		return nil
	}
	return compareWithValidators(ctx, c, commit)
}

// compareWithValidators fails if one of two validators has another block at the height of commit, or if none returns
// the block and none has pruned it.
func compareWithValidators(ctx context.Context, c *Client, commit Commit) error {
	height := commit.Header.Height
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	round := readRound[Commit]{client: c, needsConfirmation: true}
	commits, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (Commit, error) {
		return fetchBlock(ctx, e, blockQuery{height: height, isHeaderOnly: true}, c.responses.acceptBlockCommit)
	})
	if err != nil && (ctx.Err() != nil || !errors.Is(err, ErrPruned)) {
		return fmt.Errorf("confirm block %d: %w", height, err)
	}
	for _, other := range commits {
		if other.Certificate.BlockHash != commit.Certificate.BlockHash {
			return fmt.Errorf("the keys of one epoch have certified two blocks at height %d", height)
		}
	}
	return nil
}

// hasEpochEnded reports whether a block of a later epoch than that of height is verified.
func (v *Verifier) hasEpochEnded(height uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.latest.Header != nil && height < v.history.GetAt(v.latest.Header.Height).StartHeight
}
