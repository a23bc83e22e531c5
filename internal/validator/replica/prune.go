package replica

import (
	"fmt"
	"sort"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// The block log is pruned prunesPerRetention times per ID retention period, within these bounds.
const (
	prunesPerRetention = 16
	maxPruneInterval   = time.Minute
)

type pruneState struct {
	nextAt    time.Duration
	isRunning bool
}

// pruneBlocks removes the blocks that a restart does not replay and that hold no receipt of an
// operation that may still be retried. It runs on each tick.
func (r *Replica) pruneBlocks() {
	if r.options.Archive || r.pruning.isRunning || r.isSuspended() || r.now < r.pruning.nextAt {
		return
	}
	retention := time.Duration(r.getActive().epoch.Parameters.IDRetentionMs) * time.Millisecond
	r.pruning.nextAt = r.now + min(retention/prunesPerRetention, maxPruneInterval)
	oldestTimeMs := min(r.ledger.GetIDHorizonMs()-ledger.MaxClockSkewMs, r.applied.timeMs-r.options.BlockRetention.Milliseconds())
	if oldestTimeMs <= r.config.Genesis.Time.UnixMilli() {
		return
	}
	r.pruning.isRunning = true
	r.env.RunAsync(func() func() {
		err := r.store.Prune(findFirstBlockSince(r.store, oldestTimeMs, r.ledger.GetCheckpointHeight()))
		return func() {
			if r.pruning.isRunning = false; err != nil {
				r.fail(fmt.Errorf("prune blocks: %w", err))
			}
		}
	})
}

// findFirstBlockSince returns the lowest stored height whose time is at least timeMs, or maxHeight if
// that is lower. An unreadable block counts as recent, so that the result errs toward keeping blocks.
func findFirstBlockSince(blockLog *store.Store, timeMs int64, maxHeight uint64) uint64 {
	baseHeight, _ := blockLog.GetRange()
	if maxHeight <= baseHeight {
		return maxHeight
	}
	return baseHeight + uint64(sort.Search(int(maxHeight-baseHeight), func(offset int) bool {
		encoded, _, err := blockLog.ReadEncoded(baseHeight + uint64(offset))
		return err != nil || chain.ReadHeader(codec.NewReader(encoded)).TimeMs >= timeMs
	}))
}
