package ledger

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// diskPageBytes is the unit in which a file becomes unreadable.
const diskPageBytes = 4096

// SegmentRecovery restores a sealed ID segment from copies that may all be damaged. It is not safe for concurrent use.
type SegmentRecovery struct {
	ledger *Ledger
	part   Part
	// peerRecords holds, at each offset, the latest record from a peer that passed its checksum. So correct peers
	// overwrite what a faulty one has sent.
	peerRecords []byte
}

// NewSegmentRecovery returns the recovery of part, which is one of ListDamagedParts.
func NewSegmentRecovery(l *Ledger, part Part) *SegmentRecovery {
	return &SegmentRecovery{ledger: l, part: part, peerRecords: make([]byte, part.Size)}
}

// MergeCopy adds the records of peerCopy, which may be truncated or empty, and repairs the segment's file. It returns
// ErrInvalidPart and changes no file if the records so far do not give the segment's digest.
func (r *SegmentRecovery) MergeCopy(peerCopy []byte) error {
	idindex.CopyValidRecords(r.peerRecords, peerCopy)
	// The first candidate has no local record, since a misdirected write can leave wrong ones with valid checksums.
	if err := RepairPart(r.ledger, r.part, r.peerRecords); !errors.Is(err, ErrInvalidPart) {
		return err
	}
	file, err := r.ledger.files.fs.Open(getPartPath(r.part.Digest))
	if err != nil {
		return err
	}
	localCopy := make([]byte, r.part.Size)
	if err := errors.Join(readAvailablePages(file, localCopy, 0), file.Close()); err != nil {
		return err
	}
	merged := slices.Clone(localCopy)
	idindex.CopyValidRecords(merged, r.peerRecords)
	idindex.CopyValidRecords(merged, localCopy)
	idindex.CorrectSingleBitErrors(merged)
	if err := RepairPart(r.ledger, r.part, merged); !errors.Is(err, ErrInvalidPart) {
		return err
	}
	// No correct peer overwrites a forged record that is damaged on all of them.
	idindex.CorrectSingleBitErrors(localCopy)
	return RepairPart(r.ledger, r.part, localCopy)
}

// correctDamagedSegments restores each segment that a lookup has set aside, if its records have only single flipped
// bits. The next checkpoint removes the damaged files.
func correctDamagedSegments(fs disk.FS) error {
	names, err := fs.ListDirectory(partDirectory)
	for _, name := range names {
		digest, isDamaged := strings.CutSuffix(name, idindex.DamagedSuffix)
		if !isDamaged || slices.Contains(names, digest) {
			continue
		}
		records, readErr := disk.ReadFile(fs, partDirectory+"/"+name)
		idindex.CorrectSingleBitErrors(records)
		if readErr == nil && len(records)%idindex.RecordBytes == 0 &&
			idindex.ComputeSegmentDigest(records).String() == digest {
			err = errors.Join(err, disk.ReplaceFile(fs, partDirectory+"/"+digest, records))
		}
	}
	return err
}

// readAvailablePages fills data from offset of file. It skips the pages that are unreadable or beyond the file's end.
func readAvailablePages(file disk.File, data []byte, offset int64) error {
	for page := range slices.Chunk(data, diskPageBytes) {
		if _, err := file.ReadAt(page, offset); err != nil && !errors.Is(err, io.EOF) && !disk.IsUnreadable(err) {
			return err
		}
		offset += diskPageBytes
	}
	return nil
}
