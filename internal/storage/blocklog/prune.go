package blocklog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Prune removes the segments that no block from belowHeight depends on. It never removes the last
// commit, a tentative block or an epoch change. It waits for the disk, but does not delay Sync.
func (s *Store) Prune(belowHeight uint64) error {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.mutex.Lock()
	segments := s.segments
	belowHeight = min(belowHeight, s.height)
	s.mutex.Unlock()
	if err := s.pruneSegments(segments, belowHeight); err != nil {
		return err
	}
	return s.pruneExtents(belowHeight)
}

func (s *Store) pruneSegments(segments []uint64, belowHeight uint64) error {
	count, _ := slices.BinarySearch(segments, belowHeight+1)
	for index := min(count, len(segments)-1); index > 0; index-- {
		isAfterGap := s.isObsoleteGap(segments[index], belowHeight)
		if index == count && !isAfterGap {
			continue
		}
		base, err := readBase(s.fs, segments[index])
		if err != nil && !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("prune block log: %w", err)
		}
		if err == nil && (base <= belowHeight || isAfterGap && base == segments[index]) {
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
	if err := writeFirstSegment(s.fs, firstKept); err != nil {
		return s.recordFailure(err)
	}
	s.mutex.Lock()
	count, _ := slices.BinarySearch(s.segments, firstKept)
	obsolete := s.segments[:count]
	s.segments = s.segments[count:]
	s.gaps = slices.DeleteFunc(slices.Clone(s.gaps), func(gap Gap) bool { return gap.Last < firstKept })
	s.mutex.Unlock()
	for _, segment := range obsolete {
		delete(s.indexChecksums, segment)
		s.sealedBytes.Add(-readFileSize(s.fs, getSegmentPath(segment)))
		if err := removeSegmentFiles(s.fs, segment); err != nil {
			return s.recordFailure(fmt.Errorf("remove block log segment: %w", err))
		}
	}
	return nil
}

func removeSegmentFiles(fs disk.FS, segment uint64) error {
	for _, name := range []string{getSegmentPath(segment), getIndexPath(segment), getGapPath(segment)} {
		if err := fs.Remove(name); errors.Is(err, iofs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := fs.SyncDirectory(Directory); err != nil {
			return err
		}
	}
	return nil
}

// readFileSize returns 0 if the file at name cannot be opened.
func readFileSize(fs disk.FS, name string) int64 {
	file, err := fs.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	size, _ := file.GetSize()
	return size
}
