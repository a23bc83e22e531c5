package blocklog

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

var (
	// ErrPruned means that the height is below the log's base.
	ErrPruned = errors.New("block is pruned")
	// ErrNotCommitted means that the height is above the last synced commit.
	ErrNotCommitted = errors.New("block is not committed")
	// ErrDamaged means that stored bytes are missing, are unreadable or fail their checksum.
	ErrDamaged = recordlog.ErrDamaged
)

// GetRange returns the first and last synced committed heights. The log is empty if base > height.
func (s *Store) GetRange() (base, height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.base, s.height
}

// GetSize returns the size of the log in bytes, without I/O. The sealed segments that Open found count at their nominal
// size and its extents not at all, so only the difference between two results is exact.
func (s *Store) GetSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sealedBytes.Load() + s.activeBytes
}

func (s *Store) checkRange(height uint64) error {
	switch base, last := s.GetRange(); {
	case height > last || height == 0:
		return fmt.Errorf("%w: height %d is outside the committed heights 1 to %d", ErrNotCommitted, height, last)
	case height < base:
		return fmt.Errorf("%w: height %d is below the first stored height %d", ErrPruned, height, base)
	}
	return nil
}

// ReadBlock returns the committed block at height. The caller must not modify it.
func (s *Store) ReadBlock(height uint64) (*chain.CommittedBlock, error) {
	if err := s.checkRange(height); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	block := s.cache.getBlock(height)
	s.mutex.Unlock()
	if block != nil {
		return block, nil
	}
	stored, err := s.ReadStored(height)
	if err != nil {
		return nil, err
	}
	if block, err = stored.Decode(); err != nil {
		return nil, fmt.Errorf("decode block %d: %w", height, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.addBlock(block)
	return block, nil
}

// ReadEncoded returns the encoded block and certificate at height, without decoding or caching them.
func (s *Store) ReadEncoded(height uint64) (block, certificate []byte, err error) {
	stored, err := s.ReadStored(height)
	return stored.Block, stored.Certificate, err
}

// ReadHeader returns the header of the committed block at height, from the disk.
func (s *Store) ReadHeader(height uint64) (*chain.Header, error) {
	stored, err := s.ReadStored(height)
	if err != nil {
		return nil, err
	}
	return chain.ReadHeader(codec.NewReader(stored.Block)), nil
}

// readBlockHash returns the hash of the block at height, from its certificate or its child, or zero if neither is
// readable. It does not read the batches of a block in a segment.
func readBlockHash(s *Store, height uint64) chain.Hash {
	if s.checkRange(height) == nil {
		commit, err := s.readCommitBody(height)
		encoded := commit.certificate
		if err != nil {
			restored, _ := s.readRestored(height, err) // Nothing decodes after a failed read.
			encoded = restored.Certificate
		}
		if certificate, err := codec.Decode(encoded, chain.ReadCommitCertificate); err == nil {
			return certificate.BlockHash
		}
	}
	if child, err := s.ReadHeader(height + 1); err == nil {
		return child.ParentHash
	}
	return chain.Hash{}
}

// ReadStored returns the committed block at height from the disk, and not from the cache.
func (s *Store) ReadStored(height uint64) (StoredBlock, error) {
	if err := s.checkRange(height); err != nil {
		return StoredBlock{}, err
	}
	stored, err := s.readFromSegment(height)
	if err != nil {
		stored, err = s.readRestored(height, err)
	}
	if err == nil {
		return stored, nil
	}
	if rangeErr := s.checkRange(height); rangeErr != nil { // Prune removed the segment during the read.
		return StoredBlock{}, rangeErr
	}
	if s.options.OnReadError != nil && !errors.Is(err, ErrSkipped) {
		s.options.OnReadError(height, err)
	}
	return StoredBlock{}, fmt.Errorf("read block %d: %w", height, err)
}

func (s *Store) readFromSegment(height uint64) (StoredBlock, error) {
	commit, err := s.readCommitBody(height)
	if err != nil {
		return StoredBlock{}, err
	}
	block, err := commit.block.readBody(s.fs)
	return StoredBlock{block, commit.certificate, commit.results}, err
}

func (s *Store) readCommitBody(height uint64) (commitBody, error) {
	s.mutex.Lock()
	segments, activeCommits, gaps := s.segments, s.activeCommits, s.gaps
	isBelowSegments := s.base <= height && height < s.logBase
	s.mutex.Unlock()
	count, _ := slices.BinarySearch(segments, height+1)
	switch {
	case isBelowSegments:
		return commitBody{}, ErrSkipped
	case count == 0:
		return commitBody{}, ErrPruned
	case slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Contains(height) }):
		return commitBody{}, ErrSkipped
	case count == len(segments):
		return readCommitAt(s.fs, activeCommits[height-segments[count-1]], height)
	}
	commit, err := readSealedCommit(s.fs, segments[count-1], height)
	if errors.Is(err, ErrDamaged) {
		s.rebuildIndex(segments[count-1])
		commit, err = readSealedCommit(s.fs, segments[count-1], height)
	}
	return commit, err
}

func readSealedCommit(fs disk.FS, segment, height uint64) (commitBody, error) {
	entry, err := readSealedEntry(fs, segment, height)
	if err != nil {
		return commitBody{}, err
	}
	if entry == (location{}) {
		return commitBody{}, fmt.Errorf("%s is %w: the frame of commit %d is invalid", getSegmentPath(segment),
			ErrDamaged, height)
	}
	return readCommitAt(fs, entry, height)
}

func readCommitAt(fs disk.FS, entry location, height uint64) (commitBody, error) {
	body, err := entry.readBody(fs)
	if err != nil {
		return commitBody{}, err
	}
	commit, err := codec.Decode(body, readCommitBody)
	if err != nil || commit.height != height {
		return commitBody{}, fmt.Errorf("the index is %w: it does not locate the commit of height %d",
			ErrDamaged, height)
	}
	return commit, nil
}

// readSealedEntry locates the commit at height in the index of segment. If that index ends below height with a whole
// entry, the error names the segment that should follow it.
func readSealedEntry(fs disk.FS, segment, height uint64) (location, error) {
	entry, err := readIndexEntry(fs, getIndexPath(segment), height-segment)
	if !errors.Is(err, io.EOF) {
		return entry, err
	}
	if index := readIndex(fs, segment); len(index)%locationBytes == 1 {
		err = fmt.Errorf("%s is %w: it is missing, unless %s is truncated",
			getSegmentPath(segment+uint64(len(index)/locationBytes)), ErrDamaged, getSegmentPath(segment))
	}
	return entry, err
}

// GetLatestEpochNumber returns the number of the last stored epoch, whose change may be above the last commit.
func (s *Store) GetLatestEpochNumber() uint64 {
	changes := s.Epochs.listChanges()
	if len(changes) == 0 {
		return 0
	}
	return changes[len(changes)-1].Epoch.Number
}

// GetEpochHeight returns the height through which ListEpochChanges is complete. That is the last stored height, unless
// changes are lost.
func (s *Store) GetEpochHeight() uint64 {
	if !s.Epochs.isLost.Load() {
		_, height := s.GetRange()
		return height
	}
	changes := s.ListEpochChanges(0)
	if len(changes) == 0 {
		return 0
	}
	return changes[len(changes)-1].Commit.Header.Height
}

// ListEpochChanges returns the synced changes to epochs after afterNumber, in order.
func (s *Store) ListEpochChanges(afterNumber uint64) (changes []chain.EpochChange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range s.Epochs.listChanges() {
		if change.Epoch.Number > afterNumber && change.Commit.Header.Height <= s.height {
			changes = append(changes, change)
		}
	}
	return changes
}
