package idindex

import "slices"

// A checksum authenticates nothing, so the caller verifies each result of these functions against the segment's digest.

// CopyValidRecords copies each record of source that passes its checksum to the same offset in destination.
func CopyValidRecords(destination, source []byte) {
	for offset := 0; offset+RecordBytes <= min(len(destination), len(source)); offset += RecordBytes {
		if record := source[offset : offset+RecordBytes]; hasValidChecksum(record) {
			copy(destination[offset:], record)
		}
	}
}

// CorrectSingleBitErrors corrects one flipped bit per record. It stops at the first record with other damage.
func CorrectSingleBitErrors(records []byte) {
	for record := range slices.Chunk(records, RecordBytes) {
		if len(record) < RecordBytes || !hasValidChecksum(record) && !correctSingleBitError(record) {
			return
		}
	}
}

func correctSingleBitError(record []byte) (isCorrected bool) {
	for bitIndex := range 8 * RecordBytes {
		mask := byte(1) << (bitIndex % 8)
		record[bitIndex/8] ^= mask
		if hasValidChecksum(record) {
			return true
		}
		record[bitIndex/8] ^= mask
	}
	return false
}

// RebuildRecords replaces each sequence of damaged records with those that follow its intact predecessor, or else precede
// its intact successor, among the results of deriveRecords. It reports whether it has replaced all.
func RebuildRecords(records []byte, deriveRecords func(height uint64) ([]Record, error)) (isComplete bool) {
	slots := slices.Collect(slices.Chunk(records, RecordBytes))
	if len(records)%RecordBytes != 0 {
		return false
	}
	for start := 0; start < len(slots); start++ {
		end := start
		for end < len(slots) && !hasValidChecksum(slots[end]) {
			end++
		}
		if end == start {
			continue
		}
		var derived []Record
		if start > 0 {
			derived = listAdjacentRecords(slots[start-1], end-start, false, deriveRecords)
		}
		if derived == nil && end < len(slots) {
			derived = listAdjacentRecords(slots[end], end-start, true, deriveRecords)
		}
		if derived == nil {
			return false
		}
		for offset, record := range derived {
			copy(slots[start+offset], record.appendTo(nil))
		}
	}
	return true
}

// listAdjacentRecords returns the count derived records after anchor, or before it if isBackward, in the order of the
// log. It returns nil if anchor is not a derived record, or a block is unreadable.
func listAdjacentRecords(
	anchor []byte, count int, isBackward bool, deriveRecords func(height uint64) ([]Record, error),
) (adjacent []Record) {
	for distance := uint64(0); len(adjacent) < count; distance++ {
		height := decodeHeight(anchor) + distance
		if isBackward {
			height = decodeHeight(anchor) - distance
		}
		derived, err := deriveRecords(height)
		if err != nil {
			return nil
		} else if isBackward {
			slices.Reverse(derived)
		}
		if distance == 0 {
			index := slices.Index(derived, decodeRecord(anchor, 0))
			if index < 0 {
				return nil
			}
			derived = derived[index+1:]
		}
		adjacent = append(adjacent, derived...)
	}
	if adjacent = adjacent[:count]; isBackward {
		slices.Reverse(adjacent)
	}
	return adjacent
}
