package ledger

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	// diskPageBytes is the unit in which a file becomes unreadable.
	diskPageBytes = 4096
	// rebuildPeriod is the number of failed merges for each attempt to derive the records from blocks.
	rebuildPeriod = 64
)

// SegmentRecovery restores a sealed ID segment from copies that may all be damaged. It is not safe for concurrent use.
type SegmentRecovery struct {
	ledger *Ledger
	part   Part
	// peerRecords holds, at each offset, the latest record from a peer that passed its checksum. So correct peers
	// overwrite what a faulty one has sent.
	peerRecords []byte
	// failureCount counts the copies that have not completed the segment.
	failureCount int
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
	err = RepairPart(r.ledger, r.part, localCopy)
	if r.failureCount++; errors.Is(err, ErrInvalidPart) && r.failureCount%rebuildPeriod == 1 {
		if rebuilt := rebuildSegment(localCopy, r.part.Digest, r.ledger.options.ReadBlock); rebuilt != nil {
			return RepairPart(r.ledger, r.part, rebuilt)
		}
	}
	return err
}

// correctDamagedSegments restores each segment that a lookup has set aside, if its records have only single flipped
// bits or follow from their blocks. The next checkpoint removes the damaged files.
func correctDamagedSegments(fs disk.FS, readBlock ReadBlockFunc) error {
	names, err := fs.ListDirectory(partDirectory)
	for _, name := range names {
		intactName, isDamaged := strings.CutSuffix(name, idindex.DamagedSuffix)
		var digest chain.Hash
		if !isDamaged || slices.Contains(names, intactName) || digest.UnmarshalText([]byte(intactName)) != nil {
			continue
		}
		records, readErr := disk.ReadFile(fs, partDirectory+"/"+name)
		if readErr != nil || len(records)%idindex.RecordBytes != 0 {
			continue
		}
		if idindex.CorrectSingleBitErrors(records); idindex.ComputeSegmentDigest(records) != digest {
			records = rebuildSegment(records, digest, readBlock)
		}
		if records != nil {
			err = errors.Join(err, disk.ReplaceFile(fs, getPartPath(digest), records))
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
