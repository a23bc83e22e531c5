package ledger

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// The methods of this file wait for the disk, so a validator calls them from background jobs. Their
// manifest has a certified header.

// ErrInvalidPart means that received data is not the content of its part.
var ErrInvalidPart = errors.New("invalid snapshot part")

var errClosed = errors.New("ledger is closed")

// BeginDownload returns the distinct parts of manifest that no intact file holds. Parts of the local state
// and of earlier downloads are reused, and from now on kept across restarts.
func (l *Ledger) BeginDownload(manifest *StateManifest) (missing []Part, err error) {
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	if l.isClosed.Load() {
		return nil, errClosed
	}
	if err := l.files.writeManifestFile(downloadPath, manifest); err != nil {
		return nil, err
	}
	stored, err := l.files.listPartFiles()
	if err != nil {
		return nil, err
	}
	if err := l.files.removeUnusedParts(stored, manifest); err != nil {
		return nil, err
	}
	missing = l.files.listMissingParts(manifest, stored)
	l.downloadRuns.begin(l.getContents().indexes[idLog], manifest.state, l.files.downloadParts)
	return missing, nil
}

// listMissingParts returns the distinct parts of manifest whose files are not in stored or fail verification. It reads
// no part twice for successive downloads, and no ID segment of the loaded checkpoint, since those may take minutes.
func (f *stateFiles) listMissingParts(manifest *StateManifest, stored map[string]bool) (missing []Part) {
	trusted := map[chain.Hash]bool{}
	for digest, isIntact := range f.downloadParts {
		trusted[digest] = isIntact.Load()
	}
	if checkpoint := f.checkpoint.Load(); checkpoint != nil {
		for _, part := range checkpoint.ListParts() {
			trusted[part.Digest] = trusted[part.Digest] || part.kind == partSegment
		}
	}
	f.downloadParts = map[chain.Hash]*atomic.Bool{}
	for _, part := range manifest.ListParts() {
		if _, isListed := f.downloadParts[part.Digest]; isListed {
			continue
		}
		isIntact := stored[part.Digest.String()]
		if isIntact && !trusted[part.Digest] {
			data, err := disk.ReadFile(f.fs, getPartPath(part.Digest))
			isIntact = err == nil && part.Verify(data) == nil
		}
		f.downloadParts[part.Digest] = new(atomic.Bool)
		if f.downloadParts[part.Digest].Store(isIntact); !isIntact {
			missing = append(missing, part)
		}
	}
	return missing
}

// StorePart verifies data and writes it as part. Concurrent calls store different parts.
func (l *Ledger) StorePart(part Part, data []byte) error {
	if err := part.Verify(data); err != nil {
		return err
	}
	l.partsMutex.RLock()
	defer l.partsMutex.RUnlock()
	if l.isClosed.Load() {
		return errClosed
	}
	err := disk.ReplaceFile(l.files.fs, getPartPath(part.Digest), data)
	if isIntact := l.files.downloadParts[part.Digest]; isIntact != nil {
		isIntact.Store(err == nil)
		l.downloadRuns.startExtension()
	}
	return err
}

// InstallSnapshot replaces the state with that of manifest, whose parts are all stored. It calls
// skipLog once the new state has loaded and before that state becomes the checkpoint. Execute and
// Commit must not run meanwhile. After an error the caller closes the ledger; a damaged part is
// then missing from the next download.
func (l *Ledger) InstallSnapshot(manifest *StateManifest, skipLog func() error) error {
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	if l.isClosed.Load() {
		return errClosed
	}
	previous := l.getContents()
	if manifest.state.height <= previous.state.height {
		return fmt.Errorf("snapshot of height %d is not above the ledger's height %d",
			manifest.state.height, previous.state.height)
	}
	l.files.downloadParts = nil
	previous.indexes.interrupt()
	l.runsMutex.Lock()
	defer l.runsMutex.Unlock()
	l.downloadRuns.install()
	loaded, err := l.files.loadContents(manifest)
	if err != nil {
		return fmt.Errorf("load the snapshot of height %d: %w", manifest.state.height, err)
	}
	if err = skipLog(); err == nil {
		err = l.files.activateCheckpoint(manifest)
	}
	if err != nil {
		return errors.Join(err, loaded.indexes.close())
	}
	l.replaceContents(loaded)
	return errors.Join(previous.indexes.close(), l.files.removeObsoleteFiles())
}
