package commitlog

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/monotonic"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// The block log is pruned prunesPerRetention times per ID retention period, within these bounds.
const (
	prunesPerRetention = 16
	maxPruneInterval   = 10 * time.Minute
)

type pruner struct {
	checkedAt monotonic.Optional
	isRunning bool
	// previousTimeMs is the result of ComputeOldestTimeMs one interval ago, or 0 in the first interval.
	previousTimeMs int64
}

// confirmOldestTime returns the lower of timeMs and the previous call's, so that clocks that are wrong for less than
// one interval remove nothing.
func (p *pruner) confirmOldestTime(timeMs int64) int64 {
	confirmedMs := min(timeMs, p.previousTimeMs)
	p.previousTimeMs = timeMs
	return confirmedMs
}

// PruneBlocks removes, if that is due, the blocks that a restart does not replay and that hold no
// receipt of an operation that may still be retried. As the log's periodic work, it also ends a binary that is too old.
func (l *Log) PruneBlocks(view component.View) {
	l.stopIfUnsupported(view.Now - unsupportedDrainPeriod)
	p := &l.pruner
	retention := time.Duration(view.Epoch.Parameters.IDRetentionMs) * time.Millisecond
	interval := min(retention/prunesPerRetention, maxPruneInterval)
	checkedAt, hasChecked := p.checkedAt.Get()
	if l.options.IsArchive || p.isRunning || view.IsSuspended || hasChecked && view.Now < checkedAt+interval {
		return
	}
	p.checkedAt.Set(view.Now)
	oldestTimeMs := p.confirmOldestTime(
		ComputeOldestTimeMs(l.Ledger, l.applied.TimeMs, l.env.GetWallMs(), l.options.BlockRetention))
	if oldestTimeMs <= l.genesis.Time.UnixMilli() {
		return
	}
	p.isRunning = true
	l.env.RunAsync(func() func(component.View) {
		err := l.Store.Prune(findFirstBlockSince(l.Store, oldestTimeMs, l.Ledger.GetCheckpointHeight()))
		return func(component.View) {
			p.isRunning = false
			if err != nil {
				l.env.RecordFailure(fmt.Errorf("prune blocks: %w", err))
			}
		}
	})
}

// HasOnlyExpiredBlocks reports whether the block log is empty, or the retention of its last block has ended by the local
// clock. It is false while the ledger is missing.
func (l *Log) HasOnlyExpiredBlocks(view component.View) bool {
	baseHeight, storedHeight := l.Store.GetRange()
	retentionMs := max(view.Epoch.Parameters.IDRetentionMs+ledger.MaxClockSkewMs, l.options.BlockRetention.Milliseconds())
	return storedHeight == view.Height &&
		(baseHeight > storedHeight || !l.options.IsArchive && view.TimeMs < l.env.GetWallMs()-retentionMs)
}

// ComputeOldestTimeMs returns the time from which blocks are kept: those that may hold the receipt of an ID
// that state remembers, and those within blockRetention of the last one. Both periods end at wallTimeMs, the local
// clock, if the last block's time is ahead of it.
func ComputeOldestTimeMs(state *ledger.Ledger, lastBlockTimeMs, wallTimeMs int64, blockRetention time.Duration) int64 {
	aheadMs := max(0, lastBlockTimeMs-wallTimeMs)
	return min(state.GetIDHorizonMs()-ledger.MaxClockSkewMs, lastBlockTimeMs-blockRetention.Milliseconds()) - aheadMs
}

// findFirstBlockSince returns the height after the last readable block that is older than timeMs, or maxHeight if
// that is lower. A skipped or damaged height has the time of the next readable block, which is an upper bound.
func findFirstBlockSince(blockLog *store.Store, timeMs int64, maxHeight uint64) uint64 {
	baseHeight, storedHeight := blockLog.GetRange()
	if maxHeight <= baseHeight {
		return maxHeight
	}
	gaps := blockLog.ListGaps()
	return baseHeight + uint64(sort.Search(int(maxHeight-baseHeight), func(offset int) bool {
		for height := baseHeight + uint64(offset); height <= storedHeight; height++ {
			if index := slices.IndexFunc(gaps, func(gap store.Gap) bool { return gap.Contains(height) }); index >= 0 {
				height = gaps[index].Last
			} else if header, err := blockLog.ReadHeader(height); err == nil {
				return header.TimeMs >= timeMs
			}
		}
		return true
	}))
}
