package store

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// snapshotCertificatePath holds the certificate of the last installed snapshot, whose block the log lacks. Until a
// further block commits, peers may have no other honest source for it.
const snapshotCertificatePath = Directory + "/snapshot-certificate"

// SaveSnapshotCertificate durably stores the certificate of the height to which the log is about to be Reset.
func (s *Store) SaveSnapshotCertificate(certificate *chain.Certificate) error {
	return disk.ReplaceFile(s.fs, snapshotCertificatePath, codec.Encode(certificate))
}

// ReadCertificate returns the certificate of a stored block or of the last installed snapshot. The latter has no
// checksum, so its user must verify it.
func (s *Store) ReadCertificate(height uint64) (*chain.Certificate, error) {
	_, encoded, err := s.ReadEncoded(height)
	if err == nil {
		return codec.Decode(encoded, chain.ReadCertificate)
	}
	if saved, readErr := disk.ReadFile(s.fs, snapshotCertificatePath); readErr == nil {
		if certificate, decodeErr := codec.Decode(
			saved,
			chain.ReadCertificate,
		); decodeErr == nil &&
			certificate.Height == height {
			return certificate, nil
		}
	}
	return nil, err
}
