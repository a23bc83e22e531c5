package firmhistory

import (
	"context"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	// Blocks are saved once the oldest unsaved one has waited for the ID retention divided by savesPerRetention, or for
	// maxSaveDelay. A copy of the history then stays within reach of the peers' blocks for most of a retention.
	savesPerRetention = 8
	maxSaveDelay      = 2 * time.Hour
	// pollsPerSaveDelay is how often per that delay the directories and the unsaved blocks are examined.
	pollsPerSaveDelay = 8
	// savedBlockDepth is the number of last blocks that are not saved yet, since the mountain range may lack them.
	savedBlockDepth = 2 * chain.MountainRangeLag
	// saveIdleFactor is the idle time per unit of work, which leaves the CPU to consensus.
	saveIdleFactor = 3
	// The check reads checkBytesPerSecond, or faster if a pass would otherwise exceed maxCheckDuration.
	checkBytesPerSecond = 128 << 10
	maxCheckDuration    = 24 * time.Hour
	firstCheckDelay     = 5 * time.Second
	// memberUpdateInterval is short, so that a brief sponsorship is noticed.
	memberUpdateInterval = time.Second
)

// Run saves the blocks of blockLog long before they are pruned, and checks the segments, until ctx ends. It requires
// Options.GetState.
func (h *History) Run(ctx context.Context, blockLog *blocklog.Store) {
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for hasDirectory := map[*member]bool{}; timer.Sleep(ctx, memberUpdateInterval); {
			h.UpdateMembers()
			for _, m := range h.listMembers() { // After a restart, the directory shows a former participant.
				if !hasDirectory[m] && m.directory != Directory {
					hasDirectory[m] = h.fs.MakeDirectory(m.directory) == nil
				}
			}
		}
	})
	goroutines.Go(func() { h.RepeatChecks(ctx, blockLog) })
	for timer.Sleep(ctx, h.GetPollInterval()) {
		h.findFiles(ctx, blockLog)
		h.saveDueBlocks(ctx, blockLog)
	}
	goroutines.Wait()
}

// RepeatChecks calls CheckFiles at a low rate until ctx ends. blockLog may be nil without Options.GetState.
func (h *History) RepeatChecks(ctx context.Context, blockLog *blocklog.Store) {
	for delay := firstCheckDelay; timer.Sleep(ctx, delay); delay = max(firstCheckDelay, h.GetPollInterval()) {
		_ = h.CheckFiles(ctx, blockLog, func(byteCount, totalBytes int64) { // The status has each problem.
			bytesPerSecond := max(checkBytesPerSecond, float64(totalBytes)/maxCheckDuration.Seconds())
			timer.Sleep(ctx, time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)))
		})
	}
}

func (h *History) getSaveDelay() time.Duration {
	if h.options.GetState == nil {
		return maxSaveDelay
	}
	rules, _ := h.options.GetState().GetGovernance()
	return min(time.Duration(rules.Parameters.IDRetentionMs)*time.Millisecond/savesPerRetention, maxSaveDelay)
}

// GetPollInterval returns the interval at which to look for new segments.
func (h *History) GetPollInterval() time.Duration { return h.getSaveDelay() / pollsPerSaveDelay }

// saveDueBlocks saves all but the last blocks, if the oldest unsaved one has waited for getSaveDelay.
func (h *History) saveDueBlocks(ctx context.Context, blockLog *blocklog.Store) {
	_, appliedHeight := h.options.GetState().GetGovernance()
	lastHeight := max(appliedHeight, savedBlockDepth) - savedBlockDepth
	w := h.NewWriter(blockLog)
	savable := w.listSavable(lastHeight)
	if len(savable) == 0 {
		return
	}
	oldest, oldestErr := blockLog.ReadHeader(savable[0].First)
	newest, newestErr := blockLog.ReadHeader(lastHeight)
	if oldestErr != nil || newestErr != nil || newest.TimeMs-oldest.TimeMs >= h.getSaveDelay().Milliseconds() {
		_ = w.saveStoredBlocks(ctx, lastHeight, saveIdleFactor) // SaveBlocks reports a block that stays unreadable.
	}
}
