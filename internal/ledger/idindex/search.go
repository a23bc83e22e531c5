package idindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// diskSearch is one FindAll over the runs and segment files.
type diskSearch struct {
	config    Config
	log       Log
	firstLive uint64
	buffer    []byte
	// The last segment stays open, since a payment file that is sent again hits consecutive records.
	segment Segment
	path    string
	file    disk.File
}

func (s *diskSearch) searchRuns(runs []*run, keys []Key, found map[int]Record) (err error) {
	defer func() { err = errors.Join(err, s.closeSegment()) }()
	for _, r := range slices.Backward(runs) {
		r.filter.prefetch(keys, r.salt)
		for index := range keys {
			if !r.filter.mayContain(r.salt.getPrefix(keys[index][:])) {
				continue
			}
			if _, hasNewer := found[index]; hasNewer {
				continue
			}
			record, isFound, err := s.searchRun(r, keys[index])
			if err != nil {
				return err
			}
			if isFound {
				found[index] = record
			}
		}
	}
	return nil
}

func (s *diskSearch) searchRun(r *run, key Key) (record Record, isFound bool, err error) {
	if s.buffer == nil {
		s.buffer = make([]byte, pageBytes)
	}
	prefix := r.salt.getPrefix(key[:])
	ordinals, err := r.listOrdinals(prefix, s.buffer)
	for _, ordinal := range slices.Backward(ordinals) {
		if ordinal < s.firstLive {
			continue
		}
		if record, err = s.readRecord(ordinal, r.salt, prefix); err != nil || record.Key == key {
			return record, err == nil, err
		}
	}
	return Record{}, false, err
}

func (s *diskSearch) readRecord(ordinal uint64, salt runSalt, expectedPrefix uint64) (record Record, err error) {
	if segment := s.log.Sealed[s.log.findSealed(ordinal)]; segment != s.segment {
		if err := s.closeSegment(); err != nil {
			return Record{}, err
		}
		s.segment, s.path = segment, s.config.GetSegmentPath(segment.Digest)
		if s.file, err = openSegment(s.config.FS, s.path); err != nil {
			return Record{}, err
		}
	}
	data, index := s.buffer[:RecordBytes], ordinal-s.segment.First
	if err := readExactly(s.file, s.path, data, int64(index)*int64(RecordBytes)); err != nil {
		return Record{}, err
	}
	hasPrefix := salt.getPrefix(data) == expectedPrefix ||
		isAlias(data) && salt.getSupersededPrefix(data) == expectedPrefix
	if !hasValidChecksum(data) || !hasPrefix {
		return Record{}, &damageError{s.path, fmt.Sprintf("record %d fails its checksum", index)}
	}
	return decodeRecord(data, ordinal), nil
}

func (s *diskSearch) closeSegment() (err error) {
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}
