package history

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/wickerline/wickerline/client"
)

// RestoreUses reads again the blocks that an earlier release has indexed, as far as an endpoint still has them. None of
// those releases recorded cancels or the reasons of rejections, and 0.1.0 and 0.2.0 recorded no failed payments. If it
// fails, it keeps the blocks that it has read.
func (x *Index) RestoreUses(ctx context.Context, source Source) error {
	isRestored := func() bool { return x.state.RestoredHeight >= x.state.RestoreEndHeight }
	unlock, err := x.lockUpdates(isRestored)
	if err != nil {
		return err
	}
	defer unlock()
	if isRestored() {
		return nil
	}
	pending := x.startChanges()
	state := &pending.state
	// lacksFailures means that the last pruned blocks are among those whose failed payments were never recorded.
	var lacksFailures bool
	addBlock := func(block *client.CommittedBlock) error {
		if lacksFailures {
			state.UnrestoredUntilMs = block.Header.TimeMs
			lacksFailures = false
		}
		state.RestoredHeight = block.Header.Height
		if source.OnProgress != nil {
			source.OnProgress(state.RestoredHeight, state.RestoreEndHeight)
		}
		return pending.restoreBlock(source, block)
	}
	reader := client.FirmReader{Client: source.Client, Firm: state.Firm}
	for err == nil && state.RestoredHeight < state.RestoreEndHeight {
		query := client.BlockRange{FromHeight: state.RestoredHeight + 1, ToHeight: state.RestoreEndHeight}
		if err = reader.ReadBlocks(ctx, query, addBlock); err == nil {
			state.RestoredHeight = state.RestoreEndHeight
		} else if IsPrunedEverywhere(err) {
			state.RestoredHeight, err = findLastPrunedHeight(ctx, reader, state.RestoredHeight+1, query.ToHeight)
			lacksFailures = state.RestoredHeight > state.RecordedFailuresHeight
			state.HasPrunedUses = true
		}
	}
	if err != nil {
		return fmt.Errorf("read the operations that an earlier release did not index: %w", explainDamage(err))
	}
	if lacksFailures {
		state.UnrestoredUntilMs = state.RestoreEndMs
	}
	state.MayLackIssues = state.MayLackIssues && state.HasPrunedUses
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.receipts.values = nil
	return explainDamage(pending.commit())
}

func (c *changes) restoreBlock(source Source, block *client.CommittedBlock) error {
	c.index.mutex.Lock()
	defer c.index.mutex.Unlock()
	if block.Header.TimeMs >= c.state.StartMs { // The index has no entries from before a snapshot.
		uses := source.startUses(c, block.Header)
		uses.isRestore = true
		if err := uses.addUses(block); err != nil {
			return err
		}
		if err := uses.extendProof(block); err != nil {
			return err
		}
	}
	if c.isFull() || c.state.RestoredHeight >= c.index.state.RestoredHeight+maxBufferedBlocks {
		c.index.receipts.values = nil
		return c.commit()
	}
	return nil
}

// findLastPrunedHeight returns the end, up to lastHeight, of the blocks from firstHeight on that neither an endpoint nor
// the firm's history has. If there are several such ranges, it may return the end of any.
func findLastPrunedHeight(
	ctx context.Context, reader client.FirmReader, firstHeight, lastHeight uint64,
) (_ uint64, err error) {
	prunedCount := sort.Search(int(lastHeight-firstHeight), func(offset int) bool {
		height := firstHeight + 1 + uint64(offset)
		readErr := reader.ReadBlocks(ctx, client.BlockRange{FromHeight: height, ToHeight: height},
			func(*client.CommittedBlock) error { return nil })
		if IsPrunedEverywhere(readErr) {
			return false
		}
		err = errors.Join(err, readErr)
		return true
	})
	if err != nil {
		return firstHeight - 1, err
	}
	return firstHeight + uint64(prunedCount), nil
}
