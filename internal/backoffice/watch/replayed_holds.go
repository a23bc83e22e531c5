package watch

import (
	"context"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/client"
)

// addReplayedHolds adds the holds that the blocks up to that of header leave open. isComplete means that the
// blocks, or the history of the firm's validator, reach back to every block that can have opened one.
func (w *Watcher) addReplayedHolds(
	ctx context.Context, holds *openHolds, header *client.Header,
) (isComplete bool, err error) {
	for lowHeight := uint64(1); lowHeight <= header.Height; {
		firstHeight, isComplete, err := w.findReplayStart(ctx, lowHeight, header)
		if err != nil {
			return false, err
		}
		if w.OnReplay != nil {
			w.OnReplay(firstHeight, header.Height)
		}
		replayed := newOpenHolds()
		lastHeight := firstHeight - 1
		applyBlock := func(block *client.CommittedBlock) error {
			entries := client.ListEntries(block, w.Firm)
			replayed.takeExpired(block.Header.TimeMs)
			for index := range entries {
				replayed.applyEntry(&entries[index])
			}
			lastHeight = block.Header.Height
			return nil
		}
		reader := client.FirmReader{Client: w.Client, Firm: w.Firm}
		query := client.BlockRange{FromHeight: firstHeight, ToHeight: header.Height}
		switch err := reader.ReadBlocks(ctx, query, applyBlock); {
		case err == nil:
			replayed.takeExpired(header.TimeMs)
			for _, hold := range replayed.entries {
				holds.applyEntry(&hold)
			}
			return isComplete, nil
		case errors.Is(err, client.ErrBlockTimeout):
			continue // An endpoint that does not answer may still have the block.
		case !errors.Is(err, client.ErrPruned):
			return false, fmt.Errorf("read the holds of %s from block %d: %w", w.Firm, lastHeight+1, err)
		}
		lowHeight = lastHeight + 2 // The missing block may have answered any hold before it.
	}
	return false, nil
}

// findReplayStart bisects for the first available block from lowHeight on that is within maxHoldAge of header.
// isComplete means that no earlier block is within that age.
func (w *Watcher) findReplayStart(
	ctx context.Context, lowHeight uint64, header *client.Header,
) (firstHeight uint64, isComplete bool, err error) {
	isComplete = lowHeight == 1
	for highHeight := header.Height; lowHeight < highHeight; {
		height := lowHeight + (highHeight-lowHeight)/2
		timeMs, err := w.findTimeBound(ctx, height)
		if err != nil && !errors.Is(err, client.ErrPruned) {
			return 0, false, err
		}
		if err == nil && header.TimeMs-timeMs <= maxHoldAge.Milliseconds() {
			highHeight = height
		} else {
			lowHeight = height + 1
			isComplete = err == nil
		}
	}
	return lowHeight, isComplete, nil
}

// findTimeBound returns the time of the block at height or, if only the firm's history has that, a later time.
func (w *Watcher) findTimeBound(ctx context.Context, height uint64) (timeMs int64, err error) {
	commit, err := w.Client.GetCommit(ctx, height)
	if errors.Is(err, client.ErrPruned) {
		commit, err = client.FirmReader{Client: w.Client, Firm: w.Firm}.FindHistoryCommit(ctx, height)
	}
	if err != nil {
		return 0, err
	}
	return commit.Header.TimeMs, nil
}
