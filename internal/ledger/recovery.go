package ledger

import (
	"errors"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// IsReopenUseful reports whether Open has failed to read a checkpoint that is ahead of l, and whose files are readable
// now. It is safe from any goroutine. The other functions of this file precede Open.
func IsReopenUseful(l *Ledger) bool {
	if !l.hasUnreadCheckpoint || l.GetCheckpointHeight() > 0 {
		return false
	}
	manifest, _ := l.files.readManifestFile(checkpointPath) // It is nil after an error.
	if manifest == nil || manifest.state.height <= l.GetHeight() {
		return false
	}
	stored, _ := l.files.listPartFiles() // It is empty after an error.
	return !slices.ContainsFunc(manifest.ListParts(), func(part Part) bool {
		return !stored[part.Digest.String()] && !disk.IsRestorable(l.files.fs, getPartPath(part.Digest))
	})
}

// ResumeInstallation completes an InstallSnapshot that a crash interrupted after its call of skipLog, and returns the
// snapshot's height, or 0 if there was none. hasSkippedLog tells whether that call took effect for a header.
func ResumeInstallation(
	fs disk.FS, chainID chain.Hash, hasSkippedLog func(*chain.Header) (bool, error),
) (height uint64, err error) {
	files := stateFiles{fs: fs, chainID: chainID}
	download, err := files.readIntactManifest(downloadPath)
	if download == nil {
		return 0, err
	}
	checkpoint, err := files.readIntactManifest(checkpointPath)
	if err != nil || checkpoint != nil && checkpoint.state.height >= download.state.height {
		return 0, err
	}
	if isSkipped, err := hasSkippedLog(download.GetHeader()); !isSkipped {
		return 0, err
	}
	return download.state.height, files.activateCheckpoint(download)
}

// readIntactManifest returns nil if the file at path is missing or damaged.
func (f *stateFiles) readIntactManifest(path string) (*StateManifest, error) {
	manifest, err := f.readManifestFile(path)
	if errors.Is(err, idindex.ErrDamaged) {
		return nil, nil
	}
	return manifest, err
}

// RemoveCheckpoint makes Open return the ledger at genesis. A snapshot can still reuse the parts.
func RemoveCheckpoint(fs disk.FS) error {
	return errors.Join(fs.Remove(checkpointPath), fs.SyncDirectory("ledger"))
}

// HasCheckpoint reports whether a checkpoint file exists, which may be damaged.
func HasCheckpoint(fs disk.FS) bool {
	file, err := fs.Open(checkpointPath)
	return err == nil && file.Close() == nil
}
