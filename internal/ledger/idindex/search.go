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

// searchRun visits the distinct entries with the prefix of key, newest first.
func (s *diskSearch) searchRun(r *run, key Key) (record Record, isFound bool, err error) {
	if s.buffer == nil {
		s.buffer = make([]byte, pageBytes)
	}
	prefix := r.salt.getPrefix(key[:])
	for maxEntry := prefix<<ordinalBits | ordinalMask; maxEntry>>ordinalBits == prefix; {
		entry, hasEntry, err := r.findLastEntry(maxEntry, s.buffer)
		if !hasEntry || entry>>ordinalBits != prefix || r.getOrdinal(entry) < s.firstLive {
			return Record{}, false, err
		}
		if record, err = s.readRecord(r, entry); err != nil || record.Key == key {
			return record, err == nil, err
		}
		maxEntry = entry - 1
	}
	return Record{}, false, nil
}

// readRecord returns the record of an entry of r. It must be live in s.log.
func (s *diskSearch) readRecord(r *run, entry uint64) (record Record, err error) {
	ordinal := r.getOrdinal(entry)
	if segment := s.log.Sealed[s.log.findSealed(ordinal)]; segment != s.segment || s.file == nil {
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
	hasPrefix := r.salt.getPrefix(data) == entry>>ordinalBits ||
		r.version <= hashedAliasRunVersion && r.salt.getHashedAliasPrefix(data) == entry>>ordinalBits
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
