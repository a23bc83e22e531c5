package repair

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

const (
	firstHistoryBlockCount = 16
	// A round fetches up to maxChunksPerRound chunks of about targetChunkBytes at once. It uses as many as it needs to
	// ascend minAscentFactor times as fast as the chain grew, and fewer after a round longer than slowRoundTime, which
	// means that they share a slow link.
	targetChunkBytes  = 4 << 20
	maxChunksPerRound = 8
	maxChunkAttempts  = 3
	minAscentFactor   = 3
	slowRoundTime     = responseTimeout / 2
	// maxHistoryTurn bounds a round, and the time for which consecutive rounds delay repair and backfill.
	// The backfill then gets shortBackfillTurn.
	maxHistoryTurn    = 30 * time.Second
	shortBackfillTurn = 2 * time.Second
	// historyFailureDelay is the pause after a failed write, so that a full history does not download blocks in vain.
	historyFailureDelay = 10 * time.Minute
)

// historyFiller is the state of fillHistory. Only restoreUntilDone uses it.
type historyFiller struct {
	writer  *firmhistory.Writer
	sources historySources
	// last is the header of the last block that the writer has got.
	last chain.Header
	// blockCount is the number of blocks that is expected to fill chunkBytes, which is targetChunkBytes outside tests.
	blockCount             uint64
	chunkBytes, chunkCount int
	// failedGaps are those for which failureCount consecutive attempts have found no block.
	failedGaps   []blocklog.Gap
	failureCount int
	retryAt      time.Time
	// isWriteFailure means that retryAt also applies to other gaps.
	isWriteFailure bool
}

// historyChunk is consecutive blocks that one source is asked for.
type historyChunk struct {
	blocklog.Gap
	source   *historySource
	lastHash chain.Hash
	// fetched has the verified blocks from Last downward.
	fetched []blocklog.StoredBlock
}

// fillHistory passes blocks that neither the history nor the block log has to the history, and returns their number. It
// ascends from the lowest block that a peer has, because peers prune the oldest blocks first. The mountain range
// supplies the hashes, so a gap before protocol 5 is filled only as far as the backfill reaches. isUrgent means that
// it has used its whole turn on blocks that peers prune soon.
func (s *Service) fillHistory(
	ctx context.Context, blocks *blocklog.Store, isBackfilling bool,
) (count int, isUrgent bool) {
	f := &s.history
	if s.config.History == nil || s.config.IsArchive { // An archive backfills every block.
		return 0, false
	} else if f.writer == nil {
		f.writer, f.blockCount, f.chunkCount = s.config.History.NewWriter(blocks), firstHistoryBlockCount, 2
	}
	for startedAt := time.Now(); time.Since(startedAt) < maxHistoryTurn && ctx.Err() == nil; {
		gaps := f.writer.ListGaps()
		if time.Now().Before(f.retryAt) && (f.isWriteFailure || slices.Equal(gaps, f.failedGaps)) {
			return count, false
		}
		chunks := s.planChunks(ctx, blocks, gaps)
		if len(chunks) == 0 {
			f.postponeRetry(gaps)
			return count, false
		}
		// The backfill descends, and reaches the newer half of the retention before the peers prune it.
		isRecent := chunks[0].First > f.last.Height &&
			f.last.TimeMs > (s.config.GetPeersOldestTimeMs()+time.Now().UnixMilli())/2
		if count > 0 && (isRecent || chunks[0].source.keepsExpiredBlocks) {
			return count, false
		} else if isRecent && isBackfilling {
			f.writer.Flush()
			return count, false
		}
		epochs, err := blocks.BuildEpochHistory(s.config.Genesis)
		if err != nil {
			f.postponeRetry(gaps)
			return count, false
		}
		count += s.fetchChunks(ctx, chunks, epochs)
	}
	return count, true
}

// postponeRetry records that no source offers a block of gaps.
func (f *historyFiller) postponeRetry(gaps []blocklog.Gap) {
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

// planChunks returns the next round, in increasing order of height.
func (s *Service) planChunks(ctx context.Context, blocks *blocklog.Store, gaps []blocklog.Gap) (chunks []historyChunk) {
	f, mountains := &s.history, s.config.GetMountainRange()
	if len(gaps) == 0 || mountains.LeafCount == 0 || gaps[len(gaps)-1].Last < mountains.FirstHeight {
		return nil
	}
	f.sources.updateOffers(ctx, s.fetcher, gaps, mountains)
	height, isFound := f.sources.findStartHeight()
	for skippedCount := f.blockCount; isFound && len(chunks) < f.chunkCount; {
		source, offered := f.sources.selectSource(height, chunks)
		if source == nil {
			break
		}
		offered.Last = min(offered.Last, offered.First+f.blockCount-1)
		height = offered.Last + 1
		if hash, _, err := blocks.MountainRange.ProveBlock(mountains, offered.Last); err == nil {
			chunks = append(chunks, historyChunk{Gap: offered, source: source, lastHash: hash})
		} else if len(chunks) > 0 {
			break
		} else { // The replica has not obtained that part of the mountain range yet.
			height, skippedCount = height+skippedCount-f.blockCount, 2*skippedCount
		}
	}
	return chunks
}

// fetchChunks passes the blocks of chunks to the writer, returns their number, and sizes the next round.
func (s *Service) fetchChunks(ctx context.Context, chunks []historyChunk, epochs *chain.EpochHistory) (count int) {
	f, startedAt, previous := &s.history, time.Now(), s.history.last
	s.downloadChunks(ctx, chunks, epochs)
	fetchTime, byteCount := time.Since(startedAt), 0
	for _, chunk := range chunks {
		for _, stored := range slices.Backward(chunk.fetched) {
			if block, err := stored.Decode(); err == nil {
				f.writer.AddBlock(block)
				f.last, count, byteCount = *block.Header, count+1, byteCount+stored.CountBytes()
			}
		}
		if len(chunk.fetched) > 0 && !chunk.source.keepsExpiredBlocks {
			chunk.source.keepsExpiredBlocks = s.isLongExpired(f.last.TimeMs)
		}
	}
	if count > 0 {
		f.blockCount = uint64(max(1, min(count*f.chunkBytes/byteCount, blocklog.MaxRestoredBlocks)))
	}
	var ascentFactor float64
	if previous.Height+1 == chunks[0].First {
		ascentFactor = float64(f.last.TimeMs-previous.TimeMs) / (1000 * time.Since(startedAt).Seconds())
	}
	if fetchTime > slowRoundTime || ascentFactor > 2*minAscentFactor {
		f.chunkCount = max(f.chunkCount/2, 1)
	} else if ascentFactor < minAscentFactor {
		f.chunkCount = min(2*f.chunkCount, maxChunksPerRound)
	}
	return count
}

// downloadChunks fetches from all sources of chunks at once. It gives an empty chunk to another source, since a hole
// would divide the segment.
func (s *Service) downloadChunks(ctx context.Context, chunks []historyChunk, epochs *chain.EpochHistory) {
	ctx, cancel := context.WithTimeout(ctx, maxHistoryTurn)
	defer cancel()
	for attempt := 0; attempt < maxChunkAttempts && ctx.Err() == nil; attempt++ {
		chunksBySource := map[*historySource][]*historyChunk{}
		for index := range chunks {
			if chunk := &chunks[index]; attempt == 0 || len(chunk.fetched) == 0 && s.history.sources.reassignChunk(chunk, chunks) {
				chunksBySource[chunk.source] = append(chunksBySource[chunk.source], chunk)
			}
		}
		var goroutines sync.WaitGroup
		for source, assigned := range chunksBySource {
			goroutines.Go(func() {
				for _, chunk := range assigned {
					startedAt, child := time.Now(), &chain.Header{Height: chunk.Last + 1, ParentHash: chunk.lastHash}
					chunk.fetched, _ = s.fetchExtent(ctx, child, chunk.First, math.MinInt64, epochs, source.name)
					if !source.recordChunk(chunk, time.Since(startedAt)) {
						return
					}
				}
			})
		}
		goroutines.Wait()
	}
}

// isLongExpired reports whether a block with timeMs precedes the retention period by a quarter of that period. Pruning
// removes whole segments, so every peer has some younger expired blocks.
func (s *Service) isLongExpired(timeMs int64) bool {
	precedesStart := func(startMs int64) bool { return timeMs < startMs-(time.Now().UnixMilli()-startMs)/4 }
	oldestTimeMs := s.config.GetPeersOldestTimeMs()
	if !precedesStart(oldestTimeMs) {
		return false
	}
	extendedTimeMs, isKnown := s.config.ExtendRetention(oldestTimeMs)
	return isKnown && precedesStart(extendedTimeMs)
}

// flushBlocks saves the fetched blocks before a stop, since the peers may prune them meanwhile.
func (f *historyFiller) flushBlocks() {
	if f.writer != nil {
		f.writer.Flush()
	}
}
