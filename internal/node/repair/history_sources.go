package repair

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// A source that does not complete a chunk is left out for a delay that doubles between these bounds. The first
// is short, since an honest peer may just have pruned them.
const (
	minExclusionDelay = 50 * time.Millisecond
	maxExclusionDelay = 10 * time.Minute
)

// historySource is a peer or a renamed directory.
type historySource struct {
	name string
	// announced are the ranges of its last answer, highest first. offered are their fetchable parts, lowest first.
	announced, offered []blocklog.Gap
	// timePerBlock is that of its last chunk, and 0 before the first.
	timePerBlock time.Duration
	isNearby     bool
	// keepsExpiredBlocks means that it does not prune by the retention, so that its oldest blocks can wait.
	keepsExpiredBlocks bool
	failureCount       int
	excludedUntil      time.Time
}

// historySources knows which blocks each source has, and how well it supplies them.
type historySources struct {
	sourcesByName map[string]*historySource
	// queriedHeight is that of the last query of the ranges, whose answers are outdated at queryAt.
	queriedHeight uint64
	queryAt       time.Time
}

// updateOffers derives what each source offers of gaps. It first repeats the query if the answers are outdated or
// offer nothing.
func (h *historySources) updateOffers(
	ctx context.Context, fetcher *fetcher, gaps []blocklog.Gap, mountains chain.MountainRange,
) {
	deriveOffers := func() (hasOffer bool) {
		for _, source := range h.sourcesByName {
			if source.offered = nil; !time.Now().Before(source.excludedUntil) {
				source.offered = listOfferedRanges(gaps, source.announced, mountains)
			}
			hasOffer = hasOffer || len(source.offered) > 0
		}
		return hasOffer
	}
	lastHeight := gaps[len(gaps)-1].Last
	if !time.Now().Before(h.queryAt) || lastHeight > h.queriedHeight || !deriveOffers() {
		h.queryRanges(ctx, fetcher, lastHeight, func(announced []blocklog.Gap) bool {
			return len(listOfferedRanges(gaps, announced, mountains)) > 0
		})
		deriveOffers()
	}
}

// queryRanges asks every source for its ranges from height downward, since any subset may have returned from the same
// outage. Once an answer isUseful, it waits only slowResponseTime for the others.
func (h *historySources) queryRanges(
	ctx context.Context, fetcher *fetcher, height uint64, isUseful func(announced []blocklog.Gap) bool,
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := map[string]*historySource{}
	for name, source := range h.sourcesByName { // A reconnection does not end an exclusion.
		if source.announced = nil; source.failureCount > 0 {
			sources[name] = source
		}
	}
	var goroutines sync.WaitGroup
	limitWait := sync.OnceFunc(func() { time.AfterFunc(slowResponseTime, cancel) })
	for _, name := range slices.AppendSeq(fetcher.config.ListPeers(), maps.Keys(fetcher.renamed)) {
		source, isRenamed := h.sourcesByName[name], fetcher.renamed[name] != nil
		if source == nil {
			source = &historySource{name: name, keepsExpiredBlocks: isRenamed}
		}
		sources[name], source.isNearby = source, isRenamed || fetcher.config.IsNearby(name)
		goroutines.Go(func() {
			ranges := fetcher.sendRequest(ctx, name, request{height: height}).ranges
			if source.announced = slices.Clone(ranges[:min(len(ranges), maxResponseRanges)]); isUseful(source.announced) {
				limitWait()
			}
		})
	}
	goroutines.Wait()
	h.sourcesByName, h.queriedHeight, h.queryAt = sources, height, time.Now().Add(maxRetryDelay)
}

// listOfferedRanges returns the lowest maxDescentsPerGap ranges that lie in gaps, announced and mountains.
func listOfferedRanges(gaps, announced []blocklog.Gap, mountains chain.MountainRange) (offered []blocklog.Gap) {
	for _, gap := range gaps {
		for _, stored := range slices.Backward(announced) {
			first := max(gap.First, stored.First, mountains.FirstHeight)
			last := min(gap.Last, stored.Last, mountains.FirstHeight+mountains.LeafCount-1)
			if first <= last && len(offered) < maxDescentsPerGap {
				offered = append(offered, blocklog.Gap{First: first, Last: last})
			}
		}
	}
	return offered
}

// findStartHeight returns the lowest height that a source which prunes offers, or else 1 if any source offers one.
func (h *historySources) findStartHeight() (height uint64, isFound bool) {
	height = math.MaxUint64
	for _, source := range h.sourcesByName {
		for _, offered := range source.offered {
			if isFound = true; !source.keepsExpiredBlocks {
				height = min(height, offered.First)
			}
		}
	}
	if height == math.MaxUint64 {
		height = 1
	}
	return height, isFound
}

// selectSource returns the lowest offered range from height on, with the source that is expected to supply it first
// after its part of planned. The source is nil if there is no such range.
func (h *historySources) selectSource(
	height uint64, planned []historyChunk,
) (selected *historySource, lowest blocklog.Gap) {
	for _, source := range h.sourcesByName {
		for _, offered := range source.offered {
			offered.First = max(offered.First, height)
			if offered.First <= offered.Last && (selected == nil || offered.First < lowest.First ||
				offered.First == lowest.First && source.estimateTime(planned) < selected.estimateTime(planned)) {
				selected, lowest = source, offered
			}
		}
	}
	return selected, lowest
}

// estimateTime ranks the source for one chunk beside its part of planned. An untried source ranks first for one chunk,
// and a nearby one before others.
func (s *historySource) estimateTime(planned []historyChunk) time.Duration {
	chunkCount := 1
	for _, chunk := range planned {
		if chunk.source == s {
			chunkCount++
		}
	}
	switch {
	case s.timePerBlock > 0:
		return time.Duration(chunkCount) * s.timePerBlock
	case chunkCount > 1:
		return time.Duration(chunkCount) * responseTimeout
	case s.isNearby:
		return -1
	}
	return 0
}

// reassignChunk gives chunk, which is one of planned, to the best source that offers all of it, if there is one.
func (h *historySources) reassignChunk(chunk *historyChunk, planned []historyChunk) (isAssigned bool) {
	h.queryAt = time.Time{} // The other peers may have pruned those blocks too.
	source, offered := h.selectSource(chunk.First, planned)
	if isAssigned = source != nil && offered.First == chunk.First && offered.Last >= chunk.Last; isAssigned {
		chunk.source = source
	}
	return isAssigned
}

// recordChunk rates the source by a chunk that has taken duration, and reports whether it may be asked for more.
func (s *historySource) recordChunk(chunk *historyChunk, duration time.Duration) (isUsable bool) {
	count := len(chunk.fetched)
	if count > 0 || duration > s.timePerBlock {
		s.timePerBlock = max(duration/time.Duration(max(count, 1)), 1)
	}
	// A slow link may not complete any chunk.
	if isComplete := uint64(count) > chunk.Last-chunk.First; isComplete || count > 0 && duration > slowRoundTime {
		s.failureCount = 0
		return true
	}
	s.excludedUntil = time.Now().Add(backoff.ComputeDelay(minExclusionDelay, maxExclusionDelay, s.failureCount))
	s.offered, s.failureCount = nil, s.failureCount+1
	return false
}
