// Package blocklog is the block log: the durable source of truth from which the ledger is derived.
//
// The log is a sequence of segment files. A block is stored once, as a tentative block, before the
// validator precommits it; its commit record later refers to it. Appends only queue in memory, and
// Sync writes the queue as one frame with one sync. Reads show synced commits only.
package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Sequence counts the records since Open. Everything present at Open is synced and has sequence number 0.
type Sequence uint64

// pendingRecord is a block, or its commit, that Sync has not written yet.
type pendingRecord struct {
	hash      chain.Hash
	block     *chain.Block
	commit    *chain.CommittedBlock
	nextEpoch *chain.Epoch
}

func (r pendingRecord) estimateBytes() int {
	if r.commit != nil {
		return 256 + len(r.commit.Certificate.Signatures)*len(chain.Signature{}) +
			len(r.commit.Results)*(chain.MinResultBytes+1)
	}
	return estimateBlockBytes(r.block)
}

func estimateBlockBytes(block *chain.Block) int {
	size := 384
	for _, batch := range block.Batches {
		size += len(batch.Encoded)
	}
	return size
}

type appendedBlock struct {
	height   uint64
	sequence Sequence
}

// Store is an open block log. It is safe for concurrent use. The mutexes are taken in field order.
type Store struct {
	Epochs        *EpochLog
	MountainRange *MountainRangeFile
	// DamagedFiles counts the files that were found damaged and were recovered since the process started.
	DamagedFiles atomic.Uint64
	// Retained is set by Open.
	Retained RetainedSegments

	fs      disk.FS
	chainID chain.Hash
	options Options
	// sealedBytes is the part of GetSize that is not in the active segment.
	sealedBytes atomic.Int64

	pruneMutex sync.Mutex // Held while segments are removed, which therefore never delays Sync.
	// indexChecksums holds the checksum of each index after its last rebuildIndex.
	indexChecksums map[uint64]uint32

	syncMutex      sync.Mutex // Held while the log is written.
	active         *segment
	syncedSequence Sequence
	// cutCommits passes the unverified blocks of a segment that Open has cut or replaced to RecoverLastCommits.
	cutCommits []StoredBlock

	mutex sync.Mutex // Never held during I/O.
	// The state of appends.
	pending           []pendingRecord
	sequence          Sequence
	appendedHeight    uint64
	appended          map[chain.Hash]appendedBlock // Blocks above appendedHeight.
	uncommitted       []*chain.Block
	formatMarkerCount int // Only the goroutine that appends uses it.
	wasDamaged        bool
	isDamageFinal     bool // The damage is not only read errors of a segment that is retained.
	err               error
	// The state of reads, which publishView updates.
	base, height  uint64
	logBase       uint64   // The base without extents.
	extents       []extent // Sorted. Replaced on each change, so readers share it.
	gaps          []Gap    // Sorted, including the heights that extents hold. Replaced on each change.
	segments      []uint64 // The first height of each segment; the last one is active.
	activeCommits []location
	activeBytes   int64
	cache         *blockCache
}

// AppendBlock queues a tentative block, unless the log holds it or has passed its height. The block is
// durable once Sync reaches the returned sequence number.
func (s *Store) AppendBlock(block *chain.Block) Sequence {
	hash := block.Header.ComputeHash()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if block.Header.Height <= s.appendedHeight {
		return s.sequence
	}
	return s.queueBlock(hash, block)
}

func (s *Store) queueBlock(hash chain.Hash, block *chain.Block) Sequence {
	if existing, found := s.appended[hash]; found {
		return existing.sequence
	}
	s.pending = append(s.pending, pendingRecord{hash: hash, block: block})
	s.sequence++
	s.appended[hash] = appendedBlock{block.Header.Height, s.sequence}
	return s.sequence
}

// AppendCommit queues the commit of the next height, and its block if the log lacks it. nextEpoch is
// nil unless the block changes the epoch. Any other height makes Sync fail.
func (s *Store) AppendCommit(block *chain.CommittedBlock, nextEpoch *chain.Epoch) Sequence {
	hash, height := block.Header.ComputeHash(), block.Header.Height
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height != s.appendedHeight+1 {
		s.err = cmp.Or(s.err, fmt.Errorf("commit %d was appended to a block log at height %d",
			height, s.appendedHeight))
		return s.sequence + 1
	}
	s.queueBlock(hash, block.Block)
	s.pending = append(s.pending, pendingRecord{hash, block.Block, block, nextEpoch})
	s.sequence++
	s.advanceAppendedHeight(height)
	return s.sequence
}

func (s *Store) advanceAppendedHeight(height uint64) {
	s.appendedHeight = height
	maps.DeleteFunc(s.appended, func(_ chain.Hash, block appendedBlock) bool { return block.height <= height })
	s.uncommitted = slices.DeleteFunc(s.uncommitted, func(block *chain.Block) bool {
		return block.Header.Height <= height
	})
}

// ListUncommitted returns the tentative blocks that Open or SkipTo found and that no commit has passed since,
// in the order in which they were appended.
func (s *Store) ListUncommitted() []*chain.Block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.uncommitted)
}

// ReadTentativeBlocks returns the readable synced blocks above the last commit.
func ReadTentativeBlocks(s *Store) (blocks []*chain.Block) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	for _, tentative := range s.active.tentative {
		if body, err := tentative.location.readBody(s.fs); err == nil {
			if block, err := codec.Decode(body, chain.ReadBlock); err == nil {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// Sync makes everything appended so far durable and returns the sequence number that it reaches. After one
// failure it always fails.
func (s *Store) Sync() (Sequence, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	records, sequence, err := s.pending, s.sequence, s.err
	s.pending = nil
	s.mutex.Unlock()
	if err != nil || len(records) == 0 {
		return s.syncedSequence, err
	}
	if err := s.writeRecords(records); err != nil {
		return s.syncedSequence, s.recordFailure(fmt.Errorf("sync block log: %w", err))
	}
	s.syncedSequence = sequence
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		if record.commit != nil {
			s.cache.addBlock(record.commit)
		}
	}
	s.publishView()
	return sequence, nil
}

func (s *Store) writeRecords(records []pendingRecord) error {
	var changes []chain.EpochChange
	for _, record := range records {
		if record.nextEpoch != nil {
			changes = append(changes, chain.EpochChange{Commit: record.commit.GetCommit(), Epoch: record.nextEpoch})
		}
	}
	if err := s.Epochs.AppendChanges(changes); err != nil {
		return err
	}
	// Validators store the same bytes. The salt varies the limit, so that a quorum never pays for a
	// rotation at the same height.
	limit := s.options.SegmentBytes - int64(s.options.Salt%uint64(s.options.SegmentBytes/4+1))
	if s.active.log.GetSize() >= limit && len(s.active.commits) > 0 {
		if err := s.sealSegment(s.active.getNextHeight()); err != nil {
			return err
		}
	}
	return s.active.appendRecords(records)
}

// sealSegment continues the log in a new segment at firstHeight, which inherits the tentative blocks from that height.
// The index is written last, so it proves to CheckFileNames that the new segment has existed.
func (s *Store) sealSegment(firstHeight uint64) error {
	sealed := s.active
	inherited := slices.DeleteFunc(slices.Clone(s.active.tentative), func(block tentativeBlock) bool {
		return block.height < firstHeight
	})
	s.sealedBytes.Add(readFileSize(s.fs, getSegmentPath(s.active.firstHeight)))
	if err := s.startSegment(firstHeight, segmentStart{chainID: s.chainID, inherited: inherited}); err != nil {
		return err
	}
	return sealed.writeIndex(s.fs)
}

func (s *Store) startSegment(firstHeight uint64, start segmentStart) error {
	next, err := createSegment(s.fs, s.options.Salt, firstHeight, start)
	if err != nil {
		return err
	}
	previous := s.active
	s.active = next
	next.frameBuffer = previous.frameBuffer
	return previous.log.Close()
}

// publishView shows the synced state to readers. The caller holds syncMutex and mutex.
func (s *Store) publishView() {
	if count := len(s.segments); count == 0 || s.segments[count-1] != s.active.firstHeight {
		s.segments = append(s.segments, s.active.firstHeight)
	}
	s.height = s.active.getNextHeight() - 1
	s.activeCommits = s.active.commits
	s.activeBytes = s.active.log.GetSize()
}

func (s *Store) recordFailure(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = cmp.Or(s.err, err)
	return s.err
}

// Close syncs and closes the log.
func (s *Store) Close() error {
	_, err := s.Sync()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	_ = s.recordFailure(fmt.Errorf("block log: %w", iofs.ErrClosed))
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() error {
	return errors.Join(s.active.log.Close(), s.Epochs.closeCopies(), s.MountainRange.closeFile())
}
