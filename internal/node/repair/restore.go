package repair

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// maxExtentBytes is the amount of fetched blocks that is held in memory before it is written as one file.
const maxExtentBytes = 16 << 20

// restoreUntilDone alternates between repair, the history and backfill. It polls for work, which costs one read.
func (s *Service) restoreUntilDone(ctx context.Context, blocks *blocklog.Store) {
	defer s.fetcher.closeRenamedDirectories()
	defer s.history.flushBlocks()
	for failureCount, isBackfilling := 0, false; ctx.Err() == nil; {
		s.updateStatus(func(status *Status) { status.DamagedFiles = blocks.DamagedFiles.Load() })
		repairedCount := s.repairDamage(ctx, blocks)
		for _, directory := range s.fetcher.renamed {
			directory.importSegments(ctx, blocks)
		}
		filledCount, isUrgent := s.fillHistory(ctx, blocks, isBackfilling)
		backfillCtx, cancel := ctx, func() {}
		if isUrgent {
			backfillCtx, cancel = context.WithTimeout(ctx, shortBackfillTurn)
		}
		backfilledCount, isIncomplete := s.backfillBlocks(backfillCtx, blocks)
		cancel()
		if isBackfilling = backfilledCount > 0; filledCount+repairedCount+backfilledCount > 0 {
			failureCount = 0
			continue
		}
		s.fetcher.closeRenamedDirectories()
		if !isIncomplete && len(s.listDamagedHeights()) == 0 {
			failureCount = 0
			clear(s.salvagedRanges)
		}
		select {
		case <-ctx.Done():
		case <-s.damageFound:
		case <-time.After(backoff.ComputeDelay(minRetryDelay, maxRetryDelay, failureCount)):
			failureCount++
		}
	}
}

// repairDamage tries each range of damaged blocks once, from the top, and returns the number of blocks restored.
func (s *Service) repairDamage(ctx context.Context, blocks *blocklog.Store) (repairedCount int) {
	lowestTried := uint64(math.MaxUint64)
	for _, height := range slices.Backward(s.listDamagedHeights()) {
		if ctx.Err() != nil || !s.isDamaged(blocks, height) || height >= lowestTried {
			continue
		}
		first, last := height, height
		for s.isDamaged(blocks, last+1) {
			last++
		}
		for s.isDamaged(blocks, first-1) {
			first--
		}
		lowestTried = first
		if count := s.repairRange(ctx, blocks, blocklog.Gap{First: first, Last: last}); count > 0 {
			s.config.Logger.Info("damaged blocks were repaired", "block_count", count, "first_height", first,
				"last_height", last)
			s.updateStatus(func(status *Status) { status.RepairedBlocks += uint64(count) })
			repairedCount += count
		}
	}
	return repairedCount
}

// repairRange restores up to one extent of damaged, and returns the number of blocks stored. The log's last block has
// to wait for a child by which a peer's copy can be verified.
func (s *Service) repairRange(ctx context.Context, blocks *blocklog.Store, damaged blocklog.Gap) (count int) {
	child, err := blocks.ReadHeader(damaged.Last + 1)
	if err == nil {
		count = s.restoreAncestors(ctx, blocks, child, damaged.First, math.MinInt64, anyPeer)
	}
	if count == 0 && (err == nil || errors.Is(err, blocklog.ErrSkipped)) {
		count = s.restoreWithoutChild(ctx, blocks, damaged)
	}
	if count == 0 {
		count = s.salvageBlocks(ctx, blocks, damaged)
	}
	return count
}

// backfillBlocks stores one extent of the newest blocks that this validator lacks, should keep and can obtain. They lie
// in a gap or below the base.
func (s *Service) backfillBlocks(ctx context.Context, blocks *blocklog.Store) (count int, isIncomplete bool) {
	gaps := blocks.ListGaps()
	if base, _ := blocks.GetRange(); base > 1 {
		gaps = slices.Insert(gaps, 0, blocklog.Gap{First: 1, Last: base - 1})
	}
	if s.config.IsArchive {
		s.updateStatus(func(status *Status) { status.ArchiveGaps = slices.Clone(gaps) })
	}
	var backfillBelow uint64
	publishStatus := func() { s.updateStatus(func(status *Status) { status.BackfillBelow = backfillBelow }) }
	defer publishStatus()
	for _, gap := range slices.Backward(gaps) {
		child := findChild(blocks, gap.Last)
		retainedFromMs := s.findOldestTime(child)
		oldestTimeMs := retainedFromMs
		if s.config.IsArchive {
			oldestTimeMs = math.MinInt64
		} else if child == nil || child.TimeMs < oldestTimeMs {
			continue
		}
		isIncomplete = true
		if child != nil {
			if backfillBelow == 0 && child.TimeMs >= retainedFromMs {
				backfillBelow = child.Height
				publishStatus()
			}
			count = s.restoreAncestors(ctx, blocks, child, gap.First, oldestTimeMs, anyPeer)
		}
		if count == 0 && s.config.IsArchive {
			count = s.restoreWithoutChild(ctx, blocks, gap)
		}
		if count > 0 {
			s.updateStatus(func(status *Status) { status.BackfilledBlocks += uint64(count) })
			break
		}
	}
	return count, isIncomplete
}

// findOldestTime returns the start of the retention period for a descent from child, which may be nil. It searches for
// pauses only where the descent would otherwise end, and not again for a block that has expired despite them.
func (s *Service) findOldestTime(child *chain.Header) int64 {
	oldestTimeMs := s.config.GetOldestTimeMs()
	if child == nil || child.TimeMs >= oldestTimeMs || child.Height <= s.expiredHeight {
		return oldestTimeMs
	}
	extendedTimeMs, isKnown := s.config.ExtendRetention(oldestTimeMs)
	if !isKnown {
		return oldestTimeMs
	}
	if child.TimeMs < extendedTimeMs {
		s.expiredHeight = child.Height
	}
	return extendedTimeMs
}

// findChild returns a header whose ParentHash identifies the block at height, or nil. Until a block follows a
// snapshot, that hash comes from the snapshot's certificate.
func findChild(blocks *blocklog.Store, height uint64) *chain.Header {
	if child, err := blocks.ReadHeader(height + 1); err == nil {
		return child
	}
	certificate, err := blocks.ReadCertificate(height)
	if err != nil {
		return nil
	}
	return &chain.Header{Height: height + 1, TimeMs: math.MaxInt64, ParentHash: certificate.BlockHash}
}

// restoreAncestors fetches and stores up to one extent of the blocks below child. It stops at firstHeight,
// and after a block that is older than oldestTimeMs. It returns the number of blocks stored.
func (s *Service) restoreAncestors(
	ctx context.Context, blocks *blocklog.Store, child *chain.Header, firstHeight uint64, oldestTimeMs int64,
	source string,
) int {
	epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
	var fetched []blocklog.StoredBlock
	if err == nil {
		fetched, child = s.fetchExtent(ctx, child, firstHeight, oldestTimeMs, epochs, source)
	}
	if len(fetched) > 0 && child.Height == firstHeight {
		// The gap must stay, so that the replica compares the block below it with its peers and reports the fork.
		if below, readErr := blocks.ReadHeader(firstHeight - 1); readErr == nil && below.ComputeHash() != child.ParentHash {
			s.config.Logger.Error("the peers' blocks do not continue the stored ones", "height", firstHeight)
			return 0
		}
	}
	if len(fetched) > 0 {
		slices.Reverse(fetched)
		err = blocks.RestoreBlocks(child.Height, fetched)
	}
	if err != nil {
		s.config.Logger.Error("cannot store blocks from peers", "height", child.Height, "error", err)
		return 0
	}
	return len(fetched)
}

// fetchExtent returns the verified blocks of restoreAncestors, highest first, and the header of the lowest or child.
func (s *Service) fetchExtent(
	ctx context.Context, child *chain.Header, firstHeight uint64, oldestTimeMs int64, epochs *chain.EpochHistory,
	source string,
) (fetched []blocklog.StoredBlock, _ *chain.Header) {
	for byteCount := 0; child.Height > firstHeight && child.TimeMs >= oldestTimeMs; {
		count := min(child.Height-firstHeight, maxResponseBlocks, uint64(blocklog.MaxRestoredBlocks-len(fetched)))
		if count == 0 || byteCount >= maxExtentBytes {
			break
		}
		ancestors, lowest := s.fetcher.fetchAncestors(ctx, child, int(count), epochs, source)
		if len(ancestors) == 0 {
			break
		}
		for _, block := range ancestors {
			byteCount += block.CountBytes()
		}
		fetched, child = append(fetched, ancestors...), lowest
	}
	return fetched, child
}
