package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime/debug"

	"go.etcd.io/bbolt"
)

// ErrDamaged means that the index file does not hold what was written to it.
var ErrDamaged = errors.New("the index is damaged")

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w (%s); restore it from a backup, or delete it so that it is rebuilt", ErrDamaged, fmt.Sprintf(format, arguments...))
}

// convertPanics runs action, which uses the file. bbolt trusts its pages, so damage can make it panic
// or read outside its memory mapping.
func convertPanics(action func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = newDamageError("%.200s", fmt.Sprint(cause))
		}
	}()
	return action()
}

// record is a verified key and value. bbolt has no checksums on data pages, so each value is stored as
// body | number u64 | CRC-32C u32 of the key and the preceding bytes.
type record struct {
	key, body []byte
	// number is the position in a series, from 1. For an account it is the count of its entries.
	number uint64
}

const numberBytes, checksumBytes = 8, 4

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, checksumTable), checksumTable, value)
}

func putRecord(bucket *bbolt.Bucket, r record) error {
	value := binary.BigEndian.AppendUint64(r.body, r.number)
	return bucket.Put(r.key, binary.BigEndian.AppendUint32(value, computeChecksum(r.key, value)))
}

func decodeRecord(key, value []byte) (*record, error) {
	end := len(value) - checksumBytes
	if end < numberBytes || computeChecksum(key, value[:end]) != binary.BigEndian.Uint32(value[end:]) {
		return nil, newDamageError("the record with key %q fails its checksum", key[:min(len(key), 128)])
	}
	return &record{key, value[:end-numberBytes], binary.BigEndian.Uint64(value[end-numberBytes:])}, nil
}

// series is the records of a bucket whose keys start with prefix. They are numbered from 1 to count in
// order of key, so a walk detects the records that a damaged page hides, repeats or reorders.
type series struct {
	bucket *bbolt.Bucket
	prefix []byte
	count  uint64
}

// decodeMember returns nil for a position outside the series.
func (s series) decodeMember(key, value []byte) (*record, error) {
	if key == nil {
		return nil, nil
	}
	r, err := decodeRecord(key, value)
	if err != nil || !bytes.HasPrefix(key, s.prefix) {
		return nil, err
	}
	return r, nil
}

// seekBefore moves cursor to the last key below target.
func seekBefore(cursor *bbolt.Cursor, target []byte) (key, value []byte) {
	if key, _ := cursor.Seek(target); key == nil {
		return cursor.Last()
	}
	return cursor.Prev()
}

// countBefore returns the number of records below target, once the records on both sides of it agree.
func (s series) countBefore(target []byte) (uint64, error) {
	previous, err := s.decodeMember(seekBefore(s.bucket.Cursor(), target))
	if err != nil {
		return 0, err
	}
	next, err := s.decodeMember(s.bucket.Cursor().Seek(target))
	if err != nil {
		return 0, err
	}
	previousNumber, nextNumber, isOrdered := uint64(0), s.count+1, true
	if previous != nil {
		previousNumber, isOrdered = previous.number, bytes.Compare(previous.key, target) < 0
	}
	if next != nil {
		nextNumber, isOrdered = next.number, isOrdered && bytes.Compare(next.key, target) >= 0
	}
	if !isOrdered || nextNumber != previousNumber+1 || previousNumber > s.count {
		return 0, newDamageError("key %q is not between consecutive records", target)
	}
	return previousNumber, nil
}

// recordVisitor receives each record of a walk, which ends at false or an error.
type recordVisitor func(*record) (continues bool, err error)

// walkForward visits the records from target on.
func (s series) walkForward(target []byte, visit recordVisitor) error {
	number, err := s.countBefore(target)
	cursor, continues := s.bucket.Cursor(), err == nil
	for key, value := cursor.Seek(target); continues && err == nil && number < s.count; key, value = cursor.Next() {
		number++
		continues, err = s.visitMember(key, value, number, visit)
	}
	return err
}

// walkBackward visits the records below target, from the last.
func (s series) walkBackward(target []byte, visit recordVisitor) error {
	number, err := s.countBefore(target)
	cursor, continues := s.bucket.Cursor(), err == nil
	for key, value := seekBefore(cursor, target); continues && err == nil && number > 0; key, value = cursor.Prev() {
		continues, err = s.visitMember(key, value, number, visit)
		number--
	}
	return err
}

func (s series) visitMember(key, value []byte, expectedNumber uint64, visit recordVisitor) (continues bool, err error) {
	r, err := s.decodeMember(key, value)
	if err != nil {
		return false, err
	}
	if r == nil || r.number != expectedNumber {
		return false, newDamageError("record %d of %d with prefix %q is missing", expectedNumber, s.count, s.prefix)
	}
	return visit(r)
}
