package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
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

// stateFiles reads, writes and removes the manifest and part files. It knows nothing of the state in memory.
type stateFiles struct {
	fs      disk.FS
	chainID chain.Hash
	logger  *slog.Logger
	salt    uint64

	checkpoint atomic.Pointer[StateManifest] // Nil until there is an intact one.
	pinMutex   sync.Mutex
	pinned     []*StateManifest // Those of unreleased snapshots.
	// downloadParts tells for each part of the latest download whether its file is intact. Ledger.partsMutex guards it.
	downloadParts map[chain.Hash]*atomic.Bool
	requestCounts requestCounts
	// damagedDigests has a chain.Hash key for each sealed ID segment that awaits RepairPart.
	damagedDigests sync.Map
}

func (f *stateFiles) getCheckpointHeight() uint64 {
	if manifest := f.checkpoint.Load(); manifest != nil {
		return manifest.state.height
	}
	return 0
}

// pinParts keeps the files of manifest until unpinParts.
func (f *stateFiles) pinParts(manifest *StateManifest) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	f.pinned = append(f.pinned, manifest)
}

func (f *stateFiles) unpinParts(manifest *StateManifest) {
	f.pinMutex.Lock()
	defer f.pinMutex.Unlock()
	f.pinned = slices.DeleteFunc(f.pinned, func(other *StateManifest) bool { return other == manifest })
}

func (f *stateFiles) writeMissingParts(snapshot *Snapshot) error {
	stored, err := f.listPartFiles()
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
		if err := disk.ReplaceFile(f.fs, getPartPath(part.Digest), data); err != nil {
			return err
		}
		stored[part.Digest.String()] = true
	}
	return nil
}

// activateCheckpoint makes manifest, whose parts are stored, the state that Open returns.
func (f *stateFiles) activateCheckpoint(manifest *StateManifest) error {
	// A killed process may have renamed a part without syncing the directory.
	if err := f.fs.SyncDirectory(partDirectory); err != nil {
		return err
	}
	if err := f.writeManifestFile(checkpointPath, manifest); err != nil {
		return err
	}
	f.checkpoint.Store(manifest)
	return nil
}

// removeObsoleteFiles follows a new checkpoint. It also ends a download that the checkpoint has reached.
func (f *stateFiles) removeObsoleteFiles() error {
	download, err := f.readManifestFile(downloadPath)
	if err != nil || download != nil && download.state.height <= f.getCheckpointHeight() {
		if download, err = nil, f.fs.Remove(downloadPath); err != nil {
			return err
		}
	}
	stored, err := f.listPartFiles()
	if err != nil {
		return err
	}
	return f.removeUnusedParts(stored, download)
}

func (f *stateFiles) listPartFiles() (map[string]bool, error) {
	names, err := f.fs.ListDirectory(partDirectory)
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[name] = true
	}
	return stored, err
}

// removeUnusedParts keeps the parts of the checkpoint, of unreleased snapshots, and of download if it is not nil.
func (f *stateFiles) removeUnusedParts(stored map[string]bool, download *StateManifest) error {
	f.pinMutex.Lock()
	manifests := append([]*StateManifest{f.checkpoint.Load(), download}, f.pinned...)
	f.pinMutex.Unlock()
	unused := maps.Clone(stored)
	for _, manifest := range slices.DeleteFunc(manifests, func(manifest *StateManifest) bool {
		return manifest == nil
	}) {
		for _, part := range manifest.ListParts() {
			delete(unused, part.Digest.String())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		if err := f.fs.Remove(partDirectory + "/" + name); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return err
		}
		f.requestCounts.deleteCount(name)
	}
	return nil
}

func (f *stateFiles) writeManifestFile(path string, manifest *StateManifest) error {
	data := codec.Encode(manifest)
	checksum := sha256.Sum256(data)
	return disk.ReplaceFile(f.fs, path, append(data, checksum[:]...))
}

// readManifestFile returns nil if there is no file at path.
func (f *stateFiles) readManifestFile(path string) (*StateManifest, error) {
	data, err := disk.ReadFile(f.fs, path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if disk.IsUnreadable(err) {
		return nil, fmt.Errorf("%w %s: %w", idindex.ErrDamaged, path, err)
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
	if chainID := manifest.GetHeader().ChainID; chainID != f.chainID {
		return nil, fmt.Errorf("%s belongs to chain %s; expected chain %s", path, chainID, f.chainID)
	}
	return manifest, nil
}

// loadCheckpoint returns nil if there is no checkpoint.
func (f *stateFiles) loadCheckpoint(readBlock ReadBlockFunc) (*contents, error) {
	if err := disk.RestoreReadableFiles(f.fs, partDirectory); err != nil {
		return nil, err
	}
	if err := correctDamagedSegments(f.fs, readBlock); err != nil {
		return nil, err
	}
	manifest, err := f.readManifestFile(checkpointPath)
	if manifest == nil {
		return nil, err
	}
	// The caller will prune blocks below this checkpoint, which a killed process may have left unsynced.
	if err := f.fs.SyncDirectory("ledger"); err != nil {
		return nil, err
	}
	loaded, err := f.loadContents(manifest)
	if err == nil {
		f.checkpoint.Store(manifest)
	}
	return loaded, err
}

// loadContents reads and verifies the accounts and records of manifest, and opens its ID indexes.
func (f *stateFiles) loadContents(manifest *StateManifest) (*contents, error) {
	stored, err := f.listPartFiles()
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
		data, err := f.readPartFile(part)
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
	c.workspace.balances.computeRoots(nil)
	c.state.records = records
	c.indexes, err = f.openIndexes(c.state.logs)
	return c, err
}

// readPartFile returns a verified part. It discards a damaged file, so that the part is written or
// downloaded again.
func (f *stateFiles) readPartFile(part Part) ([]byte, error) {
	path := getPartPath(part.Digest)
	data, err := disk.ReadFile(f.fs, path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("%w %s: %w", idindex.ErrDamaged, path, err)
	} else if err == nil {
		err = part.Verify(data)
	} else if !disk.IsUnreadable(err) {
		return nil, err
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w %s: %w", idindex.ErrDamaged, path, err), disk.DiscardFile(f.fs, path, err))
	}
	return data, nil
}

func (f *stateFiles) openIndexes(logs logSet) (indexes indexSet, err error) {
	for kind, log := range logs {
		config := idindex.Config{
			FS: f.fs, RunDirectory: runDirectories[kind], GetSegmentPath: getPartPath, Logger: f.logger,
			Salt: f.salt,
		}
		if indexes[kind], err = idindex.Open(config, log); err != nil {
			return indexSet{}, errors.Join(err, indexes.close())
		}
	}
	return indexes, nil
}
