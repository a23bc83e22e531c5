package repair

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// maxDescentsPerGap bounds the time that a gap with many epoch changes, or one peer's ranges, can delay other work.
const maxDescentsPerGap = 8

// restoreWithoutChild fetches and stores up to one extent of the blocks of gap, whose last block cannot be obtained. It
// descends from another height whose hash is known, and returns the number of blocks stored.
func (s *Service) restoreWithoutChild(ctx context.Context, blocks *blocklog.Store, gap blocklog.Gap) int {
	mountains := s.config.GetMountainRange()
	if count := s.restoreAnnouncedRanges(ctx, blocks, gap, mountains); count > 0 {
		return count
	}
	return s.restoreThroughEpochChanges(ctx, blocks, gap, mountains)
}

// restoreAnnouncedRanges asks peers which blocks they hold, and descends from the highest one in gap of each range. The
// mountain range supplies its hash, so the age of its keys and the branch of the peer do not matter.
func (s *Service) restoreAnnouncedRanges(
	ctx context.Context, blocks *blocklog.Store, gap blocklog.Gap, mountains chain.MountainRange,
) (count int) {
	if mountains.LeafCount == 0 || gap.Last < mountains.FirstHeight {
		return 0
	}
	lastHeight := min(gap.Last, mountains.FirstHeight+mountains.LeafCount-1)
	s.fetcher.askPeers(ctx, request{height: gap.Last}, func(peer string) bool {
		ranges := s.fetcher.sendRequest(ctx, peer, request{height: gap.Last}).ranges
		for _, announced := range ranges[:min(len(ranges), maxDescentsPerGap)] {
			height := min(announced.Last, lastHeight)
			if height < max(announced.First, gap.First) {
				continue
			}
			if hash, _, err := blocks.MountainRange.ProveBlock(mountains, height); err == nil {
				count = s.restoreThroughHash(ctx, blocks, blocklog.Gap{First: gap.First, Last: height}, hash, peer)
			}
			if count > 0 {
				break
			}
		}
		return count > 0
	})
	return count
}

// restoreThroughEpochChanges serves the blocks before the mountain range. It splits gap at the heights whose hash an
// epoch change states, and descends in the parts that have not failed for the longest time, until one yields blocks.
func (s *Service) restoreThroughEpochChanges(
	ctx context.Context, blocks *blocklog.Store, gap blocklog.Gap, mountains chain.MountainRange,
) int {
	hashes := map[uint64]chain.Hash{}
	for _, change := range blocks.ListEpochChanges(0) {
		header := change.Commit.Header
		hashes[header.Height-1] = header.ParentHash
		hashes[header.Height] = header.ComputeHash()
	}
	var parts []blocklog.Gap
	first := gap.First
	for _, height := range slices.Sorted(maps.Keys(hashes)) {
		if gap.Contains(height) && !mountains.ContainsHeight(height) {
			parts = append(parts, blocklog.Gap{First: first, Last: height})
			first = height + 1
		}
	}
	slices.SortStableFunc(parts, func(a, b blocklog.Gap) int {
		return s.descentFailedAt[a.Last].Compare(s.descentFailedAt[b.Last])
	})
	for _, part := range parts[:min(len(parts), maxDescentsPerGap)] {
		if count := s.restoreThroughHash(ctx, blocks, part, hashes[part.Last], anyPeer); count > 0 {
			return count
		}
		s.descentFailedAt[part.Last] = time.Now()
	}
	return 0
}

// restoreThroughHash is restoreAncestors for gap, whose last block has lastHash.
func (s *Service) restoreThroughHash(
	ctx context.Context, blocks *blocklog.Store, gap blocklog.Gap, lastHash chain.Hash, peer string,
) int {
	if stored := findChild(blocks, gap.Last); stored != nil && stored.ParentHash != lastHash {
		return 0
	}
	child := &chain.Header{Height: gap.Last + 1, ParentHash: lastHash}
	return s.restoreAncestors(ctx, blocks, child, gap.First, math.MinInt64, peer)
}

// listIntactRanges returns the highest maxResponseRanges ranges of stored blocks that start at or below height, highest
// first, without the blocks that are known to be damaged.
func (s *Service) listIntactRanges(blocks *blocklog.Store, height uint64) (ranges []blocklog.Gap) {
	damaged := s.listDamagedHeights()
	for _, stored := range blocklog.ListRanges(blocks) {
		start, _ := slices.BinarySearch(damaged, stored.First)
		end, _ := slices.BinarySearch(damaged, stored.Last+1)
		for _, excluded := range append(slices.Clip(damaged[start:end]), stored.Last+1) {
			if stored.First < excluded && stored.First <= height {
				ranges = append(ranges, blocklog.Gap{First: stored.First, Last: excluded - 1})
			}
			stored.First = excluded + 1
		}
	}
	slices.Reverse(ranges)
	return ranges[:min(len(ranges), maxResponseRanges)]
}
