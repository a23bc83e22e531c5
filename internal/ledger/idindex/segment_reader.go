package idindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// maxOpenSegments bounds the descriptors of one segmentReader, and so the reads that it overlaps.
const maxOpenSegments = 256

// segmentReader reads single records that are live in the sealed segments of log.
type segmentReader struct {
	config Config
	log    Log
	// Segments stay open, since a payment file that is sent again hits consecutive records.
	segments []segmentFile
}

type segmentFile struct {
	Segment
	path string
	file disk.File
}

func (f *segmentFile) getRecordOffset(ordinal uint64) int64 {
	return int64(ordinal-f.First) * int64(RecordBytes)
}

func (s *segmentReader) openSegment(ordinal uint64) (*segmentFile, error) {
	for index := range slices.Backward(s.segments) {
		if segment := &s.segments[index]; segment.First <= ordinal && ordinal < segment.getEnd() {
			return segment, nil
		}
	}
	if len(s.segments) == maxOpenSegments {
		if err := s.closeSegments(); err != nil {
			return nil, err
		}
	}
	segment := s.log.Sealed[s.log.findSealed(ordinal)]
	path := s.config.GetSegmentPath(segment.Digest)
	file, err := openSegment(s.config.FS, path)
	if err != nil {
		return nil, err
	}
	s.segments = append(s.segments, segmentFile{segment, path, file})
	return &s.segments[len(s.segments)-1], nil
}

func (s *segmentReader) prefetchRecord(ordinal uint64) error {
	segment, err := s.openSegment(ordinal)
	if err == nil {
		segment.file.Prefetch(segment.getRecordOffset(ordinal), RecordBytes)
	}
	return err
}

// readRecord returns the record of an entry of r.
func (s *segmentReader) readRecord(r *run, e entry) (Record, error) {
	ordinal := r.getOrdinal(e)
	segment, err := s.openSegment(ordinal)
	if err != nil {
		return Record{}, err
	}
	data := make([]byte, RecordBytes)
	if err := readExactly(segment.file, segment.path, data, segment.getRecordOffset(ordinal)); err != nil {
		return Record{}, err
	}
	hasPrefix := r.computePrefix(data) == e.prefix ||
		r.version <= hashedAliasRunVersion && r.computePrefix(hashAliasRecord(data)) == e.prefix
	if !hasValidChecksum(data) || !hasPrefix {
		return Record{}, &damageError{segment.path, fmt.Sprintf("record %d fails its checksum", ordinal-segment.First)}
	}
	return decodeRecord(data, ordinal), nil
}

func (s *segmentReader) closeSegments() (err error) {
	for _, segment := range s.segments {
		err = errors.Join(err, segment.file.Close())
	}
	s.segments = s.segments[:0]
	return err
}
