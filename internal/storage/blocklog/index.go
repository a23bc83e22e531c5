package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// An index holds the location of each commit of a sealed segment, so that neither Open nor a read scans the segment.
// It is derived from the segment, and rebuilt when a read fails.

func (s *segment) encodeIndex() []byte {
	w := &codec.Writer{Buffer: make([]byte, 0, 1+len(s.commits)*locationBytes)}
	w.PutUint8(indexVersion)
	for _, commit := range s.commits {
		commit.EncodeTo(w)
	}
	return w.Buffer
}

func (s *segment) writeIndex(fs disk.FS) error {
	return disk.ReplaceFile(fs, getIndexPath(s.firstHeight), s.encodeIndex())
}

func readIndexEntry(fs disk.FS, name string, index uint64) (location, error) {
	version, err := readRange(fs, name, 0, 1)
	if err != nil {
		return location{}, err
	}
	if version[0] != indexVersion { // No checksum covers it. A later format changes the version of the segments.
		return location{}, fmt.Errorf("%s is %w: it has version %d; expected %d", name, ErrDamaged, version[0],
			indexVersion)
	}
	return readLocationAt(fs, name, index)
}

// readLocationAt reads the entry at index of an index or extent, without the file's version.
func readLocationAt(fs disk.FS, name string, index uint64) (location, error) {
	data, err := readRange(fs, name, 1+int64(index)*locationBytes, locationBytes)
	if err != nil {
		return location{}, err
	}
	entry, err := codec.Decode(data, readLocation)
	if err != nil {
		err = fmt.Errorf("%s is %w: %w", name, ErrDamaged, err)
	}
	return entry, err
}

// readIndex returns the contents of the index of a segment, or nil if they are unreadable.
func readIndex(fs disk.FS, firstHeight uint64) []byte {
	data, err := disk.ReadFile(fs, getIndexPath(firstHeight))
	if err != nil {
		return nil
	}
	return data
}

// mergeIndex takes from an encoded index the commits that a salvage has not found. The body of a commit may be intact
// in a damaged frame, and the location's checksum shows whether it is.
func (s *segment) mergeIndex(encoded []byte) {
	for index := range (len(encoded) - 1) / locationBytes {
		entry, err := codec.Decode(encoded[1+index*locationBytes:][:locationBytes], readLocation)
		if err != nil || entry.segment != s.firstHeight {
			continue
		}
		for len(s.commits) <= index {
			s.commits = append(s.commits, location{})
		}
		if s.commits[index] == (location{}) {
			s.commits[index] = entry
		}
	}
}

// recoverIndexes completes an interrupted sealSegment. Releases up to 0.3.0 wrote the index before the next segment, so
// the active segment may have one instead.
func recoverIndexes(s *Store) error {
	err := s.fs.Remove(getIndexPath(s.active.firstHeight))
	if err == nil {
		err = s.fs.SyncDirectory(Directory)
	}
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	activeIndex, _ := slices.BinarySearch(s.segments, s.active.firstHeight)
	if activeIndex == 0 || len(s.active.commits) > 0 {
		return nil
	}
	previous := s.segments[activeIndex-1]
	if _, err := disk.ReadFile(s.fs, getIndexPath(previous)); !errors.Is(err, iofs.ErrNotExist) {
		return nil
	}
	sealed, _, err := salvageSegment(s.fs, getSegmentPath(previous), previous)
	if err != nil {
		return err
	}
	return sealed.writeIndex(s.fs)
}

// rebuildIndex derives the index of a sealed segment again, unless it has done so for the same contents of that index.
// After a failure the index stays as it is.
func (s *Store) rebuildIndex(firstHeight uint64) {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.mutex.Lock()
	_, isSealed := slices.BinarySearch(s.segments[:len(s.segments)-1], firstHeight)
	s.mutex.Unlock()
	if !isSealed {
		return
	}
	stored := readIndex(s.fs, firstHeight)
	if checksum, found := s.indexChecksums[firstHeight]; found && checksum == recordlog.ComputeChecksum(stored) {
		return
	}
	salvaged, isComplete, err := salvageSegment(s.fs, getSegmentPath(firstHeight), firstHeight)
	salvaged.mergeIndex(stored)
	isInformative := isComplete || len(salvaged.commits) > 0 // Otherwise both files may be intact but unreadable.
	if err == nil && isInformative && !bytes.Equal(salvaged.encodeIndex(), stored) {
		s.options.Logger.Warn("an index is damaged, and is rebuilt from its segment", "file", getIndexPath(firstHeight))
		s.DamagedFiles.Add(1)
		if err := salvaged.writeIndex(s.fs); err != nil {
			s.options.Logger.Error("cannot write an index", "error", err)
			return
		}
	}
	s.indexChecksums[firstHeight] = recordlog.ComputeChecksum(readIndex(s.fs, firstHeight))
}
