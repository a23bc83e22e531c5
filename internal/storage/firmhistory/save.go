package firmhistory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/timer"
)

// maxDelayCount is how many consecutive calls of SaveBlocks one member's failure may delay pruning, so that peers can
// repair a damaged block. A longer delay would fill the disk and stop the validator.
const maxDelayCount = 6

// SaveBlocks durably stores what the histories lack of the blocks below belowHeight, and returns the height below
// which blockLog may be pruned. That is less than belowHeight after the end of ctx or a recent failure.
func (h *History) SaveBlocks(ctx context.Context, blockLog *blocklog.Store, belowHeight uint64) uint64 {
	h.UpdateMembers()
	lastHeight, w := max(belowHeight, 1)-1, h.NewWriter(blockLog)
	readErr := w.saveStoredBlocks(ctx, lastHeight, 0)
	stored := readLogHeights(blockLog).stored
	for _, m := range h.listMembers() {
		unsaved := m.listUnsaved(lastHeight).intersectHeights(stored)
		if len(unsaved) == 0 || errors.Is(w.errors[m], errNoRoom) {
			m.delayCount = 0
			continue
		}
		if w.errors[m] == nil && readErr != nil {
			m.recordSaveError(readErr)
		}
		if m.delayCount++; m.delayCount <= maxDelayCount || ctx.Err() != nil {
			belowHeight = min(belowHeight, unsaved[0].First)
		}
	}
	return belowHeight
}

// saveStoredBlocks reads each savable block through lastHeight once for all members, and returns the first error of a
// read. It sleeps for idleFactor times as long as it works.
func (w *Writer) saveStoredBlocks(ctx context.Context, lastHeight uint64, idleFactor time.Duration) (readErr error) {
	defer w.Flush()
	const workSlice = 5 * time.Millisecond
	savable, errorCount, resumedAt := w.listSavable(lastHeight), len(w.errors), time.Now()
	for len(savable) > 0 && ctx.Err() == nil {
		height := savable[0].First
		if block, err := w.readBlock(height); err == nil {
			w.AddBlock(block)
		} else if !errors.Is(err, blocklog.ErrPruned) {
			readErr = cmp.Or(readErr, fmt.Errorf("read block %d: %w", height, err))
		}
		if errorCount != len(w.errors) {
			savable, errorCount = w.listSavable(lastHeight).subtractHeights(newHeightRange(1, height)), len(w.errors)
		} else if savable[0].First++; height == savable[0].Last {
			savable = savable[1:]
		}
		if workTime := time.Since(resumedAt); idleFactor > 0 && workTime >= workSlice {
			timer.Sleep(ctx, min(idleFactor*workTime, time.Second))
			resumedAt = time.Now()
		}
	}
	return readErr
}

// readBlock bypasses the cache of the block log, which holds the recent blocks.
func (w *Writer) readBlock(height uint64) (*chain.CommittedBlock, error) {
	if isUnconfirmed := w.history.options.IsUnconfirmed; isUnconfirmed != nil && isUnconfirmed(height) {
		return nil, errors.New("the block may be of an orphaned branch")
	}
	stored, err := w.blockLog.ReadStored(height)
	if err != nil {
		return nil, err
	}
	return stored.Decode()
}
