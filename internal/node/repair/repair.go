// Package repair keeps a validator's block log complete. It reads every stored block in the background,
// fetches from peers the ones that it cannot read, and after a snapshot fetches the skipped blocks
// of the retention period. It also fetches the blocks that the firm's history lacks, and answers such requests.
//
// It runs beside the replica, on goroutines of its own, and never uses the consensus thread. Each fetched
// block is verified by its hash, which its child or the mountain range states, so no peer is trusted.
package repair

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	// The scan reads scanBytesPerSecond, or faster if a pass would otherwise exceed maxScanDuration.
	scanBytesPerSecond = 128 << 10
	maxScanDuration    = 24 * time.Hour
	// minScannedBytes is the charge for the reads that locate a small block.
	minScannedBytes = 512
	// minScanSleep keeps the scan's wake-ups rare.
	minScanSleep = 100 * time.Millisecond
	// The first pass waits for the validator's start and catch-up.
	firstScanDelay = 5 * time.Second
	scanInterval   = 30 * time.Second

	// maxDamagedHeights bounds the heights that wait for repair. The next pass finds any others again.
	maxDamagedHeights = 1 << 16
	// Work that made no progress is retried after a delay that doubles between these bounds.
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
)

// Config is the validator around a Service. Everything in it is safe for concurrent use.
type Config struct {
	ChainID  chain.Hash
	Genesis  *chain.Genesis
	Verifier chain.Verifier
	Logger   *slog.Logger
	// ListPeers returns the peers that may be asked. IsNearby selects those to ask first.
	ListPeers func() []string
	IsNearby  func(peer string) bool
	Send      func(peer string, frame []byte)
	// GetOldestTimeMs returns the time of the oldest block that pruning would keep, if the log had no pause.
	GetOldestTimeMs func() int64
	// GetPeersOldestTimeMs is that time by the ID retention alone, since a peer need not keep more.
	GetPeersOldestTimeMs func() int64
	// ExtendRetention lowers such a time by the pauses between the stored blocks, which costs tens of reads.
	ExtendRetention func(oldestTimeMs int64) (extendedTimeMs int64, isKnown bool)
	// IsArchive continues the backfill beyond that time, as far as peers have blocks.
	IsArchive bool
	// GetMountainRange returns that of the committed state.
	GetMountainRange func() chain.MountainRange
	// IsAuthenticated reports whether the requests of peer may be answered. A stale observer admits peers with any key.
	IsAuthenticated func(peer string) bool
	// ScanIDSegments is optionally ledger.ScanSegments.
	ScanIDSegments func(onChecked func(byteCount, totalBytes int64) (continues bool))
	// History optionally gets the blocks that it lacks.
	History *firmhistory.History
	// RenamedDirectories are the validator's earlier data directories, by a name that no peer has. An archive copies
	// their blocks only while HasDiskRoom permits.
	RenamedDirectories map[string]OpenDirectoryFunc
	HasDiskRoom        func(byteCount int64) bool
}

// Status is the state of the block log, with totals since the process started.
type Status struct {
	// DamagedBlocks counts the blocks that are known to be unreadable now, the lowest at FirstDamagedHeight.
	DamagedBlocks      int    `json:"damaged_blocks"`
	FirstDamagedHeight uint64 `json:"first_damaged_height,omitempty"`
	RepairedBlocks     uint64 `json:"repaired_blocks"`
	ScannedBlocks      uint64 `json:"scanned_blocks"`
	BackfilledBlocks   uint64 `json:"backfilled_blocks"`
	// DamagedFiles is store.Store.DamagedFiles.
	DamagedFiles uint64 `json:"damaged_files"`
	// BackfillBelow is the height above the newest missing blocks of the retention period, or 0 if none is missing.
	BackfillBelow uint64 `json:"backfill_below,omitempty"`
	// ArchiveGaps are the heights below its last block that an archive lacks.
	ArchiveGaps []blocklog.Gap `json:"archive_gaps,omitempty"`
}

// Service is safe for concurrent use.
type Service struct {
	config  Config
	fetcher *fetcher
	server  *server
	// damageFound wakes restoreUntilDone.
	damageFound chan struct{}
	logSampler  rate.Sometimes
	// salvagedRanges holds the arguments of salvageBlocks. Only restoreUntilDone uses it.
	salvagedRanges map[blocklog.Gap]bool
	// descentFailedAt holds when the descent from each known hash last yielded no block. Only restoreUntilDone uses it.
	descentFailedAt map[uint64]time.Time
	// expiredHeight is the highest that findOldestTime has found outside the retention. Only restoreUntilDone uses it.
	expiredHeight uint64
	history       historyFiller

	mutex   sync.Mutex
	damaged map[uint64]struct{}
	status  Status
}

// New returns a Service that collects reports and frames, and does no work before Run.
func New(config Config) *Service {
	return &Service{
		config: config, fetcher: newFetcher(config), server: newServer(config.Send),
		damageFound: make(chan struct{}, 1), damaged: map[uint64]struct{}{},
		logSampler: rate.Sometimes{First: 3, Interval: time.Minute}, salvagedRanges: map[blocklog.Gap]bool{},
		descentFailedAt: map[uint64]time.Time{}, history: historyFiller{chunkBytes: targetChunkBytes},
	}
}

// Run works on blocks until ctx ends.
func (s *Service) Run(ctx context.Context, blocks *blocklog.Store) {
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		s.server.answerUntilDone(ctx, func(q request) response { return s.buildResponse(blocks, q) })
	})
	goroutines.Go(func() { s.restoreUntilDone(ctx, blocks) })
	goroutines.Go(func() {
		for delay := firstScanDelay; s.config.ScanIDSegments != nil && timer.Sleep(ctx, delay); delay = scanInterval {
			s.config.ScanIDSegments(func(byteCount, totalBytes int64) bool {
				share := float64(byteCount) / float64(max(totalBytes, 1))
				return timer.Sleep(ctx, min(time.Duration(byteCount)*time.Second/scanBytesPerSecond,
					time.Duration(share*float64(maxScanDuration))))
			})
		}
	})
	for delay := firstScanDelay; timer.Sleep(ctx, delay); delay = scanInterval {
		s.scanBlocks(ctx, blocks)
	}
	goroutines.Wait()
}

// ReportReadError is the store's Options.OnReadError. It does not block.
func (s *Service) ReportReadError(height uint64, err error) {
	s.mutex.Lock()
	_, isKnown := s.damaged[height]
	isAdded := !isKnown && len(s.damaged) < maxDamagedHeights
	if isAdded {
		s.damaged[height] = struct{}{}
	}
	s.mutex.Unlock()
	if !isAdded {
		return
	}
	s.logSampler.Do(func() {
		s.config.Logger.Error(
			"a stored block is damaged and will be fetched from peers",
			"height",
			height,
			"error",
			err,
		)
	})
	select {
	case s.damageFound <- struct{}{}:
	default:
	}
}

// GetStatus returns the current state.
func (s *Service) GetStatus() Status {
	heights := s.listDamagedHeights()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.status
	if status.DamagedBlocks = len(heights); len(heights) > 0 {
		status.FirstDamagedHeight = heights[0]
	}
	return status
}

func (s *Service) updateStatus(update func(*Status)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.status)
}

func (s *Service) listDamagedHeights() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.damaged))
}

// isDamaged reads the block at height again, and forgets it if it is readable, pruned or skipped.
func (s *Service) isDamaged(blocks *blocklog.Store, height uint64) bool {
	_, err := blocks.ReadStored(height)
	if err != nil && !errors.Is(err, blocklog.ErrPruned) && !errors.Is(err, blocklog.ErrNotCommitted) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.damaged, height)
	return false
}

// scanBlocks reads each block once; the store reports the failures. It starts at a random height, so that
// frequent restarts leave no part of the log unread.
func (s *Service) scanBlocks(ctx context.Context, blocks *blocklog.Store) {
	base, last := blocks.GetRange()
	if base > last {
		return
	}
	count := last - base + 1
	start, owedSleep := rand.N(count), time.Duration(0)
	for index := range count {
		block, err := blocks.ReadStored(base + (start+index)%count)
		if errors.Is(err, blocklog.ErrSkipped) && ctx.Err() == nil {
			continue
		}
		s.updateStatus(func(status *Status) { status.ScannedBlocks++ })
		readTime := time.Duration(max(block.CountBytes(), minScannedBytes)) * time.Second / scanBytesPerSecond
		if owedSleep += min(readTime, maxScanDuration/time.Duration(count)); owedSleep >= minScanSleep {
			if !timer.Sleep(ctx, owedSleep) {
				return
			}
			owedSleep = 0
		}
	}
}
