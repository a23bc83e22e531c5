package repair

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

const (
	firstHistoryBlockCount = 16
	// historyFailureDelay is the pause after a failed write, so that a full history does not download blocks in vain.
	historyFailureDelay = 10 * time.Minute
)

// historyFiller is the state of fillHistory. Only restoreUntilDone uses it.
type historyFiller struct {
	writer *firmhistory.Writer
	// source has supplied the last blocks, the newest with lastTimeMs.
	source     string
	lastTimeMs int64
	// blockCount is the number of blocks that is expected to fill half an extent.
	blockCount uint64
	// failedGaps are those for which failureCount consecutive attempts have found no block.
	failedGaps   []blocklog.Gap
	failureCount int
	retryAt      time.Time
	// isWriteFailure means that retryAt also applies to other gaps.
	isWriteFailure bool
}

// fillHistory passes up to one extent of the blocks that neither the history nor the block log has to the history, and
// returns their number. It ascends within a gap, because peers prune the oldest blocks first. The mountain range
// supplies the hashes, so a gap before protocol 5 is filled only as far as the backfill reaches.
func (s *Service) fillHistory(ctx context.Context, blocks *blocklog.Store, isBackfilling bool) (count int) {
	f := &s.history
	if s.config.History == nil || s.config.IsArchive { // An archive backfills every block.
		return 0
	} else if f.writer == nil {
		f.writer, f.blockCount = s.config.History.NewWriter(blocks), firstHistoryBlockCount
	}
	// The backfill descends, and reaches the newer half of the retention before the peers prune it.
	if isBackfilling && f.lastTimeMs > (s.config.GetOldestTimeMs()+time.Now().UnixMilli())/2 {
		f.writer.Flush()
		return 0
	}
	gaps := f.writer.ListGaps()
	if time.Now().Before(f.retryAt) && (f.isWriteFailure || slices.Equal(gaps, f.failedGaps)) {
		return 0
	}
	if count = s.fetchHistoryBlocks(ctx, blocks, gaps); count == 0 {
		f.writer.Flush()
		if !slices.Equal(gaps, f.failedGaps) {
			f.failedGaps, f.failureCount = gaps, 0
		}
		f.retryAt = time.Now().Add(backoff.ComputeDelay(minRetryDelay, maxRetryDelay, f.failureCount))
		f.failureCount++
		if f.isWriteFailure = f.writer.HasFailed(); f.isWriteFailure {
			f.writer, f.retryAt = nil, time.Now().Add(historyFailureDelay)
		}
	}
	return count
}

// fetchHistoryBlocks asks the last source, and then others, until one supplies blocks of gaps.
func (s *Service) fetchHistoryBlocks(ctx context.Context, blocks *blocklog.Store, gaps []blocklog.Gap) (count int) {
	f, mountains := &s.history, s.config.GetMountainRange()
	if len(gaps) == 0 || mountains.LeafCount == 0 || gaps[len(gaps)-1].Last < mountains.FirstHeight {
		return 0
	}
	epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
	if err != nil {
		return 0
	}
	query := request{height: gaps[len(gaps)-1].Last}
	fetchFrom := func(peer string) bool {
		for _, offered := range listOfferedRanges(gaps, s.fetcher.sendRequest(ctx, peer, query).ranges, mountains) {
			offered.Last = min(offered.Last, offered.First+f.blockCount-1)
			if hash, _, err := blocks.MountainRange.ProveBlock(mountains, offered.Last); err == nil {
				child := &chain.Header{Height: offered.Last + 1, ParentHash: hash}
				fetched, _ := s.fetchExtent(ctx, child, offered.First, math.MinInt64, epochs, peer)
				if count = f.addBlocks(fetched); count > 0 {
					f.source = peer
					return true
				}
			}
		}
		return false
	}
	if source := f.source; source == "" || !fetchFrom(source) {
		f.source = ""
		s.fetcher.askPeers(ctx, query, fetchFrom)
	}
	return count
}

// listOfferedRanges returns the highest maxDescentsPerGap ranges that lie in gaps, announced and mountains, highest
// first. Peers keep recent blocks only for a while, whereas older ones are with an archive.
func listOfferedRanges(gaps, announced []blocklog.Gap, mountains chain.MountainRange) (offered []blocklog.Gap) {
	for _, gap := range slices.Backward(gaps) {
		for _, stored := range announced[:min(len(announced), maxResponseRanges)] {
			first := max(gap.First, stored.First, mountains.FirstHeight)
			last := min(gap.Last, stored.Last, mountains.FirstHeight+mountains.LeafCount-1)
			if first <= last && len(offered) < maxDescentsPerGap {
				offered = append(offered, blocklog.Gap{First: first, Last: last})
			}
		}
	}
	return offered
}

// flushBlocks saves the fetched blocks before a stop, since the peers may prune them meanwhile.
func (f *historyFiller) flushBlocks() {
	if f.writer != nil {
		f.writer.Flush()
	}
}

// addBlocks passes verified blocks, highest first, to the writer, and returns their number.
func (f *historyFiller) addBlocks(fetched []blocklog.StoredBlock) (count int) {
	byteCount := 0
	for _, stored := range slices.Backward(fetched) {
		if block, err := stored.Decode(); err == nil {
			f.writer.AddBlock(block)
			f.lastTimeMs = block.Header.TimeMs
			count, byteCount = count+1, byteCount+stored.CountBytes()
		}
	}
	if count > 0 {
		f.blockCount = uint64(max(1, min(count*(maxExtentBytes/2)/byteCount, blocklog.MaxRestoredBlocks)))
	}
	return count
}
