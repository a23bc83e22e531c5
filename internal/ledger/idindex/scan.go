package idindex

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
)

// ListCancels returns the committed records with the outcome cancelled and ordinals from start up to end, which must be
// live or beyond the log. It is called from the thread of Commit, and removes a file that it finds damaged.
func (x *Index) ListCancels(start, end uint64) (cancels []Record, err error) {
	x.mutex.RLock()
	log := x.log
	tables := x.tables
	x.mutex.RUnlock()
	for diskEnd := min(end, tables[0].first); start < diskEnd; {
		segment := log.Sealed[log.findSealed(start)]
		count := min(diskEnd, segment.getEnd()) - start
		records, err := x.readRecords(segment, start, count)
		if err != nil {
			return nil, removeIfDamaged(x.config, err)
		}
		cancels = append(cancels, ListCancels([]*Table{{first: start, data: records}}, start, end)...)
		start += count
	}
	return append(cancels, ListCancels(tables, start, end)...), nil
}

// readRecords returns count records of a sealed segment's file, from the ordinal start on.
func (x *Index) readRecords(segment Segment, start, count uint64) ([]byte, error) {
	path := x.config.GetSegmentPath(segment.Digest)
	file, err := openSegment(x.config.FS, path)
	if err != nil {
		return nil, err
	}
	records := make([]byte, int(count)*RecordBytes)
	firstIndex := int(start - segment.First)
	if err := errors.Join(readExactly(file, path, records, int64(firstIndex*RecordBytes)), file.Close()); err != nil {
		return nil, err
	}
	for index := range int(count) {
		if !hasValidChecksum(records[index*RecordBytes:]) {
			return nil, &damageError{path, fmt.Sprintf("record %d fails its checksum", firstIndex+index)}
		}
	}
	return records, nil
}

// ListCancels returns the records of tables with the outcome cancelled and ordinals from start up to end.
func ListCancels(tables []*Table, start, end uint64) (cancels []Record) {
	for _, t := range tables {
		for ordinal := max(start, t.first); ordinal < min(end, t.first+uint64(t.GetCount())); ordinal++ {
			if record := t.decodeRecord(int(ordinal - t.first)); record.Outcome == chain.OutcomeCancelled {
				cancels = append(cancels, record)
			}
		}
	}
	return cancels
}
