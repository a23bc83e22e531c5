package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// A checkpoint is a manifest file and the part files that it names. Parts are durable before the
// manifest replaces the previous one, and are removed only once no manifest names them.
const (
	partDirectory  = "ledger/parts"
	checkpointPath = "ledger/checkpoint"
	// downloadPath holds the manifest of a snapshot in download, to protect its parts from removal.
	downloadPath = "ledger/download"
)

func getPartPath(digest chain.Hash) string { return partDirectory + "/" + digest.String() }

// StartCheckpoint writes the committed state in the background, unless a checkpoint is running.
// Commit calls it at intervals.
func (l *Ledger) StartCheckpoint() {
	if l.state.height == l.GetCheckpointHeight() || l.isCheckpointing.Swap(true) {
		return
	}
	l.mutex.Lock()
	snapshot, indexes := l.buildSnapshot(), l.indexes
	l.mutex.Unlock()
	l.options.Executor(func() {
		err := l.writeCheckpoint(snapshot, indexes)
		l.recordFailure("write the ledger checkpoint", err)
		l.isCheckpointing.Store(false)
		if err == nil && !l.isCompacting.Swap(true) {
			l.options.Executor(func() { l.compactIndexes(indexes) })
		}
	})
}

func (l *Ledger) compactIndexes(indexes indexSet) {
	l.runsMutex.Lock()
	defer l.runsMutex.Unlock()
	for _, index := range indexes {
		l.recordFailure("compact the ID index", index.Compact())
	}
	l.isCompacting.Store(false)
}

func (l *Ledger) writeCheckpoint(snapshot *Snapshot, indexes indexSet) error {
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	height := snapshot.Manifest.state.height
	if l.isClosed.Load() || l.failure.Load() != nil || height <= l.GetCheckpointHeight() {
		return nil
	}
	stored, err := l.listPartFiles()
	if err != nil {
		return err
	}
	for _, part := range snapshot.Manifest.ListParts() {
		if stored[part.Digest.String()] {
			continue
		}
		data := snapshot.findPartData(part.Digest)
		if data == nil {
			return fmt.Errorf("%w %s: it is missing", idindex.ErrDamaged, getPartPath(part.Digest))
		}
		if err := disk.ReplaceFile(l.fs, getPartPath(part.Digest), data); err != nil {
			return err
		}
		stored[part.Digest.String()] = true
	}
	for kind, index := range indexes {
		if err := index.Flush(snapshot.segments[kind]); err != nil {
			return err
		}
	}
	if err := l.activateCheckpoint(snapshot.Manifest); err != nil {
		return err
	}
	return l.removeObsoleteFiles()
}

// activateCheckpoint makes manifest, whose parts are stored, the state that Open returns.
func (l *Ledger) activateCheckpoint(manifest *StateManifest) error {
	// A killed process may have renamed a part without syncing the directory.
	if err := l.fs.SyncDirectory(partDirectory); err != nil {
		return err
	}
	if err := l.writeManifestFile(checkpointPath, manifest); err != nil {
		return err
	}
	l.checkpoint.Store(manifest)
	return nil
}

// removeObsoleteFiles follows a new checkpoint. It also ends a download that the checkpoint has reached.
func (l *Ledger) removeObsoleteFiles() error {
	download, err := l.readManifestFile(downloadPath)
	if err != nil || download != nil && download.state.height <= l.GetCheckpointHeight() {
		if download, err = nil, l.fs.Remove(downloadPath); err != nil {
			return err
		}
	}
	stored, err := l.listPartFiles()
	if err != nil {
		return err
	}
	return l.removeUnusedParts(stored, download)
}

func (l *Ledger) listPartFiles() (map[string]bool, error) {
	names, err := l.fs.ListDirectory(partDirectory)
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[name] = true
	}
	return stored, err
}

// removeUnusedParts keeps the parts of the checkpoint, of unreleased snapshots, and of download if it is not nil.
func (l *Ledger) removeUnusedParts(stored map[string]bool, download *StateManifest) error {
	l.mutex.RLock()
	manifests := append([]*StateManifest{l.checkpoint.Load(), download}, l.pinned...)
	l.mutex.RUnlock()
	unused := maps.Clone(stored)
	for _, manifest := range slices.DeleteFunc(manifests, func(manifest *StateManifest) bool {
		return manifest == nil
	}) {
		for _, part := range manifest.ListParts() {
			delete(unused, part.Digest.String())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		if err := l.fs.Remove(partDirectory + "/" + name); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (l *Ledger) writeManifestFile(path string, manifest *StateManifest) error {
	data := codec.Encode(manifest)
	checksum := sha256.Sum256(data)
	return disk.ReplaceFile(l.fs, path, append(data, checksum[:]...))
}

// readManifestFile returns nil if there is no file at path.
func (l *Ledger) readManifestFile(path string) (*StateManifest, error) {
	data, err := disk.ReadFile(l.fs, path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body := data[:max(0, len(data)-hashBytes)]
	if checksum := sha256.Sum256(body); !bytes.Equal(checksum[:], data[len(body):]) {
		return nil, fmt.Errorf("%w %s: it fails its checksum", idindex.ErrDamaged, path)
	}
	manifest, err := codec.Decode(body, ReadStateManifest)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if chainID := manifest.GetHeader().ChainID; chainID != l.chainID {
		return nil, fmt.Errorf("%s belongs to chain %s; expected chain %s", path, chainID, l.chainID)
	}
	return manifest, nil
}

// loadCheckpoint returns nil if there is no checkpoint.
func (l *Ledger) loadCheckpoint() (*contents, error) {
	manifest, err := l.readManifestFile(checkpointPath)
	if manifest == nil {
		return nil, err
	}
	// The caller will prune blocks below this checkpoint, which a killed process may have left unsynced.
	if err := l.fs.SyncDirectory("ledger"); err != nil {
		return nil, err
	}
	loaded, err := l.loadContents(manifest)
	if err == nil {
		l.checkpoint.Store(manifest)
	}
	return loaded, err
}

// loadContents reads and verifies the accounts and records of manifest, and opens its ID indexes.
func (l *Ledger) loadContents(manifest *StateManifest) (*contents, error) {
	stored, err := l.listPartFiles()
	if err != nil {
		return nil, err
	}
	c := newContents(manifest.state.accountCount)
	c.state, c.headers = new(*manifest.state), manifest.headers
	var records *recordTree
	for _, part := range manifest.ListParts() {
		if part.kind == partSegment && stored[part.Digest.String()] {
			continue
		}
		data, err := l.readPartFile(part)
		if err != nil {
			return nil, err
		}
		switch part.kind {
		case partNames:
			for record := range splitNameRecords(data) {
				c.names.add(record)
			}
		case partBalances:
			c.balances.appendEncoded(data)
			c.workspace.balances.appendEncoded(data)
		case partRecords:
			subtree, err := statetree.DecodeRecords(data)
			if err != nil {
				return nil, err
			}
			records = statetree.Records.Join(records, subtree)
		}
	}
	c.workspace.balances.computeRoots()
	c.state.records = records
	c.indexes, err = l.openIndexes(c.state.logs)
	return c, err
}

// readPartFile returns a verified part. It removes a damaged file, so that the part is written or
// downloaded again.
func (l *Ledger) readPartFile(part Part) ([]byte, error) {
	path := getPartPath(part.Digest)
	data, err := disk.ReadFile(l.fs, path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w %s: %w", idindex.ErrDamaged, path, err)
	} else if err != nil {
		return nil, err
	}
	if err := part.Verify(data); err != nil {
		return nil, errors.Join(fmt.Errorf("%w %s: %w", idindex.ErrDamaged, path, err), l.fs.Remove(path))
	}
	return data, nil
}

// recordDamage records err as a failure if it reports a damaged file.
func (l *Ledger) recordDamage(action string, err error) {
	if errors.Is(err, idindex.ErrDamaged) {
		l.recordFailure(action, err)
	}
}
