package firmhistory

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/proof"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/storage/store"
)

const (
	// targetSegmentBytes ends a segment, which is also one response of the API.
	targetSegmentBytes = 1 << 20
	// maxDelayCount is how many consecutive calls of SaveBlocks a failure may delay pruning, so that peers can repair
	// a damaged block. A longer delay would fill the disk and stop the validator.
	maxDelayCount = 6
)

var errOverBudget = errors.New("the history has reached storage.history_bytes")

// SaveBlocks durably stores the firm's part of the blocks below belowHeight, and returns the height below which
// blockLog may be pruned. That is less than belowHeight after the end of ctx or a recent failure.
func (h *History) SaveBlocks(ctx context.Context, blockLog *store.Store, belowHeight uint64) uint64 {
	acceptsGaps := h.failureCount >= maxDelayCount
	err := h.writeSegments(ctx, blockLog, belowHeight, acceptsGaps)
	savedBelowHeight := min(belowHeight, h.copyStatus().LastHeight+1)
	if ctx.Err() != nil {
		return savedBelowHeight
	}
	h.recordOutcome(err)
	if err == nil || acceptsGaps || errors.Is(err, errOverBudget) {
		return belowHeight
	}
	return savedBelowHeight
}

func (h *History) recordOutcome(err error) {
	failure := ""
	if err == nil {
		h.failureCount = 0
	} else {
		h.failureCount++
		failure = err.Error()
		h.options.Logger.Warn("cannot save the firm's history before pruning", "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.status.Failure = failure
}

func (h *History) writeSegments(
	ctx context.Context, blockLog *store.Store, belowHeight uint64, skipsUnreadableBlocks bool,
) error {
	baseHeight, _ := blockLog.GetRange()
	builder := &proof.SegmentBuilder{Firm: h.options.Firm}
	lastDay := ""
	for height := max(baseHeight, h.copyStatus().LastHeight+1); height < belowHeight && ctx.Err() == nil; height++ {
		block, readErr := h.readBlock(blockLog, height)
		if readErr != nil || formatDay(block.Header) != lastDay || builder.CountBytes() >= targetSegmentBytes {
			if err := h.flushSegment(builder); err != nil {
				return err
			}
		}
		if readErr == nil {
			builder.AddBlock(block)
			lastDay = formatDay(block.Header)
		} else if !skipsUnreadableBlocks && !errors.Is(readErr, store.ErrPruned) {
			return fmt.Errorf("read block %d: %w", height, readErr)
		}
	}
	return h.flushSegment(builder)
}

// readBlock bypasses the cache of blockLog, which holds the recent blocks.
func (h *History) readBlock(blockLog *store.Store, height uint64) (*chain.CommittedBlock, error) {
	stored, err := blockLog.ReadStored(height)
	if err != nil {
		return nil, err
	}
	if h.options.IsUnconfirmed != nil && h.options.IsUnconfirmed(height) {
		return nil, errors.New("the block may be of an abandoned branch")
	}
	return stored.Decode()
}

func formatDay(header *chain.Header) string {
	return time.UnixMilli(header.TimeMs).UTC().Format(time.DateOnly)
}

// flushSegment atomically writes the blocks of builder, if it has any, and resets it.
func (h *History) flushSegment(builder *proof.SegmentBuilder) error {
	if builder.CountBytes() == 0 {
		return nil
	}
	frame := codec.Writer{Buffer: recordlog.NewFrame(builder.CountBytes())}
	builder.EncodeTo(&frame)
	firstHeight, last := builder.GetRange()
	*builder = proof.SegmentBuilder{Firm: builder.Firm}
	file := segmentFile{formatDay(last), firstHeight, last.Height, int64(len(frame.Buffer))}
	if h.copyStatus().Bytes+file.byteCount > h.options.BudgetBytes {
		return fmt.Errorf("%w = %d", errOverBudget, h.options.BudgetBytes)
	}
	if err := h.fs.MakeDirectory(path.Dir(file.getPath())); err != nil {
		return err
	}
	log, err := recordlog.Create(h.fs, file.getPath(), recordlog.GenerateSalt(), frame.Buffer)
	if err != nil {
		return err
	}
	h.addFile(file)
	return log.Close()
}
