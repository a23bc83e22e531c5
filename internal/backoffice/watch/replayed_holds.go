package watch

import (
	"context"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/client"
)

// addReplayedHolds adds the holds that the blocks up to that of header leave open. isComplete means that the
// validators keep every block that can have opened one.
func (w *Watcher) addReplayedHolds(
	ctx context.Context, holds *openHolds, header *client.Header,
) (isComplete bool, err error) {
	errEndReached := errors.New("the last block is replayed")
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
		applyBlock := func(block *client.CommittedBlock, entries []client.Entry) error {
			replayed.takeExpired(block.Header.TimeMs)
			for index := range entries {
				replayed.applyEntry(&entries[index])
			}
			if lastHeight = block.Header.Height; lastHeight == header.Height {
				return errEndReached
			}
			return nil
		}
		switch err := w.Client.StreamEntries(ctx, w.Firm, client.Cursor{Height: lastHeight}, applyBlock); {
		case errors.Is(err, errEndReached):
			for _, hold := range replayed.entries {
				holds.applyEntry(&hold)
			}
			return isComplete, nil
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
		commit, err := w.Client.GetCommit(ctx, height)
		if err != nil && !errors.Is(err, client.ErrPruned) {
			return 0, false, err
		}
		if err == nil && header.TimeMs-commit.Header.TimeMs <= maxHoldAge.Milliseconds() {
			highHeight = height
		} else {
			lowHeight = height + 1
			isComplete = err == nil
		}
	}
	return lowHeight, isComplete, nil
}
