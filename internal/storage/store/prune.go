package store

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// Prune removes the segments that no block from belowHeight depends on. It never removes the last
// commit, a tentative block or an epoch change. It waits for the disk, but does not delay Sync.
func (s *Store) Prune(belowHeight uint64) error {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.mutex.Lock()
	segments, belowHeight := s.segments, min(belowHeight, s.height)
	s.mutex.Unlock()
	if err := s.pruneExtents(belowHeight); err != nil {
		return err
	}
	count, _ := slices.BinarySearch(segments, belowHeight+1)
	for index := count - 1; index > 0; index-- {
		base, err := readBase(s.fs, segments[index])
		if err != nil && !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("prune block log: %w", err)
		}
		if err == nil && base <= belowHeight {
			s.mutex.Lock()
			s.setLogBase(max(s.logBase, base))
			s.mutex.Unlock()
			return s.removeSegmentsBefore(segments[index])
		}
	}
	return nil
}

// removeSegmentsBefore removes segments from the start, so that a crash leaves no gap.
func (s *Store) removeSegmentsBefore(firstKept uint64) error {
	s.mutex.Lock()
	count, _ := slices.BinarySearch(s.segments, firstKept)
	obsolete := s.segments[:count]
	s.segments = s.segments[count:]
	s.mutex.Unlock()
	for _, segment := range obsolete {
		if err := s.removeSegmentFiles(segment); err != nil {
			return s.recordFailure(fmt.Errorf("remove block log segment: %w", err))
		}
	}
	return nil
}

func (s *Store) removeSegmentFiles(segment uint64) error {
	for _, name := range []string{getSegmentPath(segment), getIndexPath(segment)} {
		if err := s.fs.Remove(name); errors.Is(err, iofs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := s.fs.SyncDirectory(Directory); err != nil {
			return err
		}
	}
	return nil
}

// Reset atomically and durably replaces the log with an empty one that continues at height+1, after
// the ledger has reached height by other means. changes extends the stored epoch changes. Earlier
// sequence numbers count as synced. The caller must not append during the call.
func (s *Store) Reset(height uint64, changes []chain.EpochChange) error {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	appendedHeight, err := s.appendedHeight, s.err
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if height < appendedHeight {
		return fmt.Errorf("reset block log to height %d: it is already at height %d", height, appendedHeight)
	}
	if err = s.epochs.appendChanges(changes); err == nil {
		err = s.startLog(height + 1)
	}
	if err != nil {
		return s.recordFailure(fmt.Errorf("reset block log to height %d: %w", height, err))
	}
	return nil
}

// startLog discards all blocks and continues at firstHeight.
func (s *Store) startLog(firstHeight uint64) error {
	if err := s.startSegment(firstHeight, segmentStart{chainID: s.chainID, isFirst: true}); err != nil {
		return err
	}
	s.mutex.Lock()
	s.setLogBase(firstHeight)
	s.appendedHeight, s.syncedSequence = firstHeight-1, s.sequence
	s.pending, s.uncommitted = nil, nil
	clear(s.appended)
	s.publishView()
	s.mutex.Unlock()
	return s.removeSegmentsBefore(firstHeight)
}
