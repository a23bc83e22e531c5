package firmhistory

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	// targetSegmentBytes ends a segment, which is also one response of the API.
	targetSegmentBytes = 1 << 20
	// maxDelayCount is how many consecutive calls of SaveBlocks a failure may delay pruning, so that peers can repair
	// a damaged block. A longer delay would fill the disk and stop the validator.
	maxDelayCount = 6
)

var errOverBudget = errors.New("has reached its budget")

// SaveBlocks durably stores the firm's and its participants' parts of the blocks below belowHeight, and returns the
// height below which blockLog may be pruned. That is less than belowHeight after the end of ctx or a recent failure.
func (h *History) SaveBlocks(ctx context.Context, blockLog *blocklog.Store, belowHeight uint64) uint64 {
	acceptsGaps := h.failureCount >= maxDelayCount
	baseHeight, _ := blockLog.GetRange()
	writers, err := h.openWriters(baseHeight)
	savedBelowHeight := baseHeight
	if err == nil {
		h.writeSegments(ctx, blockLog, writers, belowHeight, acceptsGaps)
		savedBelowHeight = belowHeight
	}
	hasFailed := err != nil
	for _, w := range writers {
		err = errors.Join(err, w.err)
		if !errors.Is(w.err, errOverBudget) && (w.err != nil || ctx.Err() != nil) {
			savedBelowHeight = min(savedBelowHeight, w.history.copyStatus().LastHeight+1)
			hasFailed = true
		}
	}
	if ctx.Err() != nil {
		return savedBelowHeight
	}
	h.recordOutcome(err, hasFailed)
	if acceptsGaps {
		return belowHeight
	}
	return savedBelowHeight
}

// segmentWriter adds consecutive blocks to one history, until its first error.
type segmentWriter struct {
	history     *History
	builder     proof.SegmentBuilder
	firstHeight uint64
	lastDay     string
	err         error
}

func (h *History) openWriters(baseHeight uint64) (writers []*segmentWriter, err error) {
	var participants []*History
	if h.options.ListParticipants != nil {
		participants, err = h.openParticipants(h.options.ListParticipants())
	}
	for _, history := range append(participants, h) {
		writers = append(writers, &segmentWriter{
			history: history, builder: proof.SegmentBuilder{Firm: history.options.Firm},
			firstHeight: max(baseHeight, history.copyStatus().LastHeight+1),
		})
	}
	return writers, err
}

// recordOutcome reports err. hasFailed is false for a history that has only reached its budget.
func (h *History) recordOutcome(err error, hasFailed bool) {
	if h.failureCount++; !hasFailed {
		h.failureCount = 0
	}
	failure := ""
	if err != nil {
		failure = err.Error()
		h.options.Logger.Warn("cannot save the firm's history before pruning", "error", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.status.Failure = failure
}

// writeSegments reads each block once for all writers.
func (h *History) writeSegments(
	ctx context.Context, blockLog *blocklog.Store, writers []*segmentWriter, belowHeight uint64, skipsUnreadableBlocks bool,
) {
	firstHeight := belowHeight
	isKept := make(map[string]bool, len(writers))
	for _, w := range writers {
		firstHeight = min(firstHeight, w.firstHeight)
		isKept[w.builder.Firm] = true
	}
	isWriting := func(w *segmentWriter) bool { return w.err == nil }
	for height := firstHeight; height < belowHeight && ctx.Err() == nil && slices.ContainsFunc(writers, isWriting); height++ {
		block, readErr := h.readBlock(blockLog, height)
		var operations map[string][]int
		var day string
		if readErr == nil {
			operations, day = proof.ListMemberOperations(block, isKept), formatDay(block.Header)
		}
		for _, w := range writers {
			if w.err != nil || height < w.firstHeight {
				continue
			}
			if day != w.lastDay || w.builder.CountBytes() >= targetSegmentBytes {
				w.err = w.history.flushSegment(&w.builder)
			}
			if w.lastDay = day; readErr == nil {
				w.builder.AddBlock(block, operations[w.builder.Firm])
			} else if w.err == nil && !skipsUnreadableBlocks && !errors.Is(readErr, blocklog.ErrPruned) {
				w.err = fmt.Errorf("read block %d: %w", height, readErr)
			}
		}
	}
	for _, w := range writers {
		if w.err == nil {
			w.err = w.history.flushSegment(&w.builder)
		}
	}
}

// readBlock bypasses the cache of blockLog, which holds the recent blocks.
func (h *History) readBlock(blockLog *blocklog.Store, height uint64) (*chain.CommittedBlock, error) {
	stored, err := blockLog.ReadStored(height)
	if err != nil {
		return nil, err
	}
	if h.options.IsUnconfirmed != nil && h.options.IsUnconfirmed(height) {
		return nil, errors.New("the block may be of an orphaned branch")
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
	file := segmentFile{h.directory, formatDay(last), firstHeight, last.Height, int64(len(frame.Buffer))}
	if h.copyStatus().Bytes+file.byteCount > h.options.BudgetBytes {
		setting := "storage.history_bytes"
		if h.directory != Directory {
			setting = "storage.participant_history_bytes"
		}
		return fmt.Errorf("the history of %s %w, %s = %d", builder.Firm, errOverBudget, setting, h.options.BudgetBytes)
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
