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
