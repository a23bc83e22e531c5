package commitlog

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
)

// The block log is pruned prunesPerRetention times per ID retention period, within these bounds.
const (
	prunesPerRetention = 16
	maxPruneInterval   = 10 * time.Minute
)

// A pause is longer than minPause and than the retention divided by pausesPerRetention. The search for pauses reads
// about 2*pausesPerRetention headers at most.
const (
	minPause           = 10 * time.Minute
	pausesPerRetention = 256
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
	hooks, genesisMs := l.options.PruneHooks, l.genesis.Time.UnixMilli()
	// FindRetentionStart needs its samples from before the first block expires.
	if oldestTimeMs <= genesisMs && hooks.FindRetentionStart == nil {
		return
	}
	p.isRunning = true
	nowMs := min(l.applied.TimeMs, l.env.GetWallMs())
	l.env.RunAsync(func() func(component.View) {
		var err error
		startMs := hooks.findRetentionStart(max(retention, l.options.BlockRetention))
		if oldestTimeMs > genesisMs {
			belowHeight := findPruningHeight(l.Store, oldestTimeMs, startMs, nowMs, l.Ledger.GetCheckpointHeight())
			if hooks.SaveBlocks != nil {
				belowHeight = hooks.SaveBlocks(l.Store, belowHeight)
			}
			if err = l.syncMountainRange(); err == nil {
				err = l.Store.Prune(belowHeight)
			}
		}
		return func(component.View) {
			p.isRunning = false
			if err != nil {
				l.env.RecordFailure(fmt.Errorf("prune blocks: %w", err))
			}
		}
	})
}

func (h PruneHooks) findRetentionStart(retention time.Duration) int64 {
	if h.FindRetentionStart == nil {
		return math.MaxInt64
	}
	return h.FindRetentionStart(retention)
}

// findPruningHeight returns the first height, up to maxHeight, that the wall clocks (oldestTimeMs) or the monotonic
// one (retentionStartMs) require.
func findPruningHeight(blockLog *blocklog.Store, oldestTimeMs, retentionStartMs, nowMs int64, maxHeight uint64) uint64 {
	oldestTimeMs, _ = ExtendRetention(blockLog, oldestTimeMs, nowMs)
	return findFirstBlockSince(blockLog, min(oldestTimeMs, retentionStartMs), maxHeight)
}

// ComputeOldestTimeMs returns the time from which blocks are kept: those that may hold the receipt of an ID
// that state remembers, and those within blockRetention of the last one. Both periods end at wallTimeMs, the local
// clock, if the last block's time is ahead of it.
func ComputeOldestTimeMs(state *ledger.Ledger, lastBlockTimeMs, wallTimeMs int64, blockRetention time.Duration) int64 {
	aheadMs := max(0, lastBlockTimeMs-wallTimeMs)
	return min(state.GetIDHorizonMs()-ledger.MaxClockSkewMs, lastBlockTimeMs-blockRetention.Milliseconds()) - aheadMs
}

// ExtendRetention lowers a result of ComputeOldestTimeMs by the pauses in blockLog, and by a margin for one step of all
// clocks that is too short for a pause. A retention below minPause has no margin. Until the log has a readable last
// block, isKnown is false and extendedTimeMs precedes every block.
func ExtendRetention(blockLog *blocklog.Store, oldestTimeMs, nowMs int64) (extendedTimeMs int64, isKnown bool) {
	if retentionMs := nowMs - oldestTimeMs; retentionMs >= minPause.Milliseconds() {
		oldestTimeMs -= max(minPause.Milliseconds(), retentionMs/(pausesPerRetention-1))
	}
	extendedTimeMs = excludePauses(blockLog, oldestTimeMs, nowMs)
	return extendedTimeMs, extendedTimeMs != math.MinInt64
}

// excludePauses lowers oldestTimeMs by each pause between it and nowMs: a long interval between consecutive blocks. A
// step of all clocks looks like one, and a real one has added no block, so pauses do not count toward the retention.
// The bisection ends at intervals that are too short for a pause.
func excludePauses(blockLog *blocklog.Store, oldestTimeMs, nowMs int64) int64 {
	minPauseMs := max(minPause.Milliseconds(), (nowMs-oldestTimeMs)/pausesPerRetention)
	gaps := blockLog.ListGaps()
	var searchBetween func(lower, upper *chain.Header)
	searchBetween = func(lower, upper *chain.Header) {
		intervalMs := upper.TimeMs - lower.TimeMs
		if upper.TimeMs <= oldestTimeMs || lower.TimeMs >= nowMs || intervalMs <= minPauseMs {
			return
		}
		middleHeight := (lower.Height + upper.Height + 1) / 2
		middle := findReadableHeader(blockLog, gaps, middleHeight, upper.Height-1)
		if middle == nil {
			middle = findLastReadableHeader(blockLog, gaps, lower.Height+1, middleHeight-1)
		}
		if middle != nil {
			searchBetween(middle, upper)
			searchBetween(lower, middle)
		} else if intervalMs/int64(upper.Height-lower.Height) > minPauseMs {
			oldestTimeMs -= min(upper.TimeMs, nowMs) - lower.TimeMs
		}
	}
	baseHeight, storedHeight := blockLog.GetRange()
	last, err := blockLog.ReadHeader(storedHeight)
	first := findReadableHeader(blockLog, gaps, baseHeight, storedHeight)
	if err != nil || first == nil {
		return math.MinInt64 // The pauses are unknown until the next block.
	}
	searchBetween(first, last)
	return oldestTimeMs
}

// findReadableHeader returns the lowest readable header from firstHeight through lastHeight, or nil.
func findReadableHeader(blockLog *blocklog.Store, gaps []blocklog.Gap, firstHeight, lastHeight uint64) *chain.Header {
	for height := firstHeight; height <= lastHeight; height++ {
		if index := slices.IndexFunc(gaps, func(gap blocklog.Gap) bool { return gap.Contains(height) }); index >= 0 {
			height = gaps[index].Last
		} else if header, err := blockLog.ReadHeader(height); err == nil {
			return header
		}
	}
	return nil
}

// findLastReadableHeader returns the highest readable header from firstHeight, which is above 0, through lastHeight, or
// nil.
func findLastReadableHeader(blockLog *blocklog.Store, gaps []blocklog.Gap, firstHeight, lastHeight uint64) *chain.Header {
	for height := lastHeight; height >= firstHeight; height-- {
		if index := slices.IndexFunc(gaps, func(gap blocklog.Gap) bool { return gap.Contains(height) }); index >= 0 {
			height = max(gaps[index].First, firstHeight)
		} else if header, err := blockLog.ReadHeader(height); err == nil {
			return header
		}
	}
	return nil
}

// findFirstBlockSince returns the height after the last readable block that is older than timeMs, or maxHeight if
// that is lower. A skipped or damaged height has the time of the next readable block, which is an upper bound.
func findFirstBlockSince(blockLog *blocklog.Store, timeMs int64, maxHeight uint64) uint64 {
	baseHeight, storedHeight := blockLog.GetRange()
	if maxHeight <= baseHeight {
		return maxHeight
	}
	gaps := blockLog.ListGaps()
	return baseHeight + uint64(sort.Search(int(maxHeight-baseHeight), func(offset int) bool {
		header := findReadableHeader(blockLog, gaps, baseHeight+uint64(offset), storedHeight)
		return header == nil || header.TimeMs >= timeMs
	}))
}
