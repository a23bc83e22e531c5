package blocklog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// snapshotCertificatePath holds the certificate of the last installed snapshot, whose block the log lacks. Until a
// further block commits, peers may have no other honest source for it. previousCertificatePath keeps it
// while the next skip is incomplete.
const (
	snapshotCertificatePath = Directory + "/snapshot-certificate"
	previousCertificatePath = snapshotCertificatePath + "-previous"
)

// Skip describes a height that the ledger has reached without the blocks that lead to it.
type Skip struct {
	Height uint64
	// Certificate is that of Height, or nil if it is unknown.
	Certificate *chain.Certificate
	// Changes extends the stored epoch changes.
	Changes []chain.EpochChange
}

// SkipTo atomically and durably continues the log after skip.Height. The committed blocks remain, and the skipped
// heights become a gap. Tentative blocks above that height remain too, since the validator may be locked on them.
// The caller must not append during the call.
func (s *Store) SkipTo(skip Skip) error {
	if _, err := s.Sync(); err != nil {
		return err
	}
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if nextHeight := s.active.getNextHeight(); skip.Height < nextHeight {
		return fmt.Errorf("skip block log to height %d: it is already at height %d", skip.Height, nextHeight-1)
	}
	if err := s.writeSkip(skip); err != nil {
		return s.recordFailure(fmt.Errorf("skip block log to height %d: %w", skip.Height, err))
	}
	return nil
}

func (s *Store) writeSkip(skip Skip) error {
	if err := s.Epochs.AppendChanges(skip.Changes); err != nil {
		return err
	}
	if skip.Certificate != nil {
		if err := saveCertificate(s.fs, s.active.getNextHeight()-1, skip.Certificate); err != nil {
			return err
		}
	}
	isInherited := func(block tentativeBlock) bool { return block.height > skip.Height }
	if base, height := s.GetRange(); base > height && !slices.ContainsFunc(s.active.tentative, isInherited) {
		return s.startLog(skip.Height + 1)
	}
	gap := Gap{First: s.active.getNextHeight(), Last: skip.Height}
	if err := gap.writeFile(s.fs); err != nil {
		return err
	}
	if err := s.sealSegment(skip.Height + 1); err != nil {
		return err
	}
	s.mutex.Lock()
	s.gaps = append(slices.Clip(s.gaps), gap)
	s.advanceAppendedHeight(skip.Height)
	s.publishView()
	s.mutex.Unlock()
	return s.loadTentativeBlocks()
}

func saveCertificate(fs disk.FS, storedHeight uint64, certificate *chain.Certificate) error {
	if current := readSnapshotCertificate(fs, storedHeight); current != nil {
		if err := disk.ReplaceFile(fs, previousCertificatePath, codec.Encode(current)); err != nil {
			return err
		}
	}
	return disk.ReplaceFile(fs, snapshotCertificatePath, codec.Encode(certificate))
}

// startLog continues a log that holds no committed block at firstHeight. No record may be pending.
func (s *Store) startLog(firstHeight uint64) error {
	if err := s.startSegment(firstHeight, segmentStart{chainID: s.chainID, isFirst: true}); err != nil {
		return err
	}
	s.mutex.Lock()
	s.setLogBase(firstHeight)
	s.advanceAppendedHeight(firstHeight - 1)
	s.publishView()
	s.mutex.Unlock()
	return s.removeSegmentsBefore(firstHeight)
}

// HasSkippedTo reports whether the last SkipTo of the log in fs, which need not be open, led to header.
func HasSkippedTo(fs disk.FS, header *chain.Header) (bool, error) {
	certificate := readSnapshotCertificate(fs, header.Height)
	if certificate == nil || certificate.BlockHash != header.ComputeHash() {
		return false, nil
	}
	file, err := fs.Open(getSegmentPath(header.Height + 1))
	if errors.Is(err, iofs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, file.Close()
}

// readSnapshotCertificate returns nil unless a file holds a well-formed certificate of height.
func readSnapshotCertificate(fs disk.FS, height uint64) *chain.Certificate {
	for _, path := range []string{snapshotCertificatePath, previousCertificatePath} {
		encoded, _ := disk.ReadFile(fs, path) // Nothing decodes after a failed read.
		certificate, err := codec.Decode(encoded, chain.ReadCertificate)
		if err == nil && certificate.Height == height {
			return certificate
		}
	}
	return nil
}

// ReadCertificate returns the certificate of a stored block or of the last installed snapshot. The latter has no
// checksum, so its user must verify it.
func (s *Store) ReadCertificate(height uint64) (*chain.Certificate, error) {
	_, encoded, err := s.ReadEncoded(height)
	if err == nil {
		return codec.Decode(encoded, chain.ReadCommitCertificate)
	}
	if certificate := readSnapshotCertificate(s.fs, height); certificate != nil {
		return certificate, nil
	}
	return nil, err
}
