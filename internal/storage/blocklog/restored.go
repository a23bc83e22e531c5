package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Blocks that were fetched from peers, to replace damaged ones or to extend the log backward, are kept
// beside the log in extents. A segment cannot be patched instead: a peer's certificate for a block differs
// in length from the lost one, and later records refer to earlier ones by offset.
const (
	restoredDirectory = Directory + "/restored"
	// MaxRestoredBlocks is the most blocks that one call of RestoreBlocks takes.
	MaxRestoredBlocks = 4096
)

// extent names a file of consecutive blocks, which has the layout of an index followed by the bodies that
// it locates. Extents may overlap.
type extent struct{ first, last uint64 }

func (e extent) getPath() string {
	return fmt.Sprintf("%s/%020d-%020d", restoredDirectory, e.first, e.last)
}

func compareExtents(a, b extent) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last))
}

// readBlock ignores the version, which no checksum covers. The entry's height and checksum validate the block.
func (e extent) readBlock(fs disk.FS, height uint64) (StoredBlock, error) {
	entry, err := readLocationAt(fs, e.getPath(), height-e.first)
	if err != nil {
		return StoredBlock{}, err
	}
	if entry.segment != height {
		return StoredBlock{}, fmt.Errorf("%s is %w: it does not locate block %d", e.getPath(), ErrDamaged, height)
	}
	body, err := entry.readFrom(fs, e.getPath())
	if err != nil {
		return StoredBlock{}, err
	}
	block, err := codec.Decode(body, ReadStoredBlock)
	if err != nil {
		err = fmt.Errorf("%s is %w: %w", e.getPath(), ErrDamaged, err)
	}
	return block, err
}

// listExtents finds the extents and removes what an interrupted write left.
func listExtents(fs disk.FS) (extents []extent, err error) {
	names, err := fs.ListDirectory(restoredDirectory)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var e extent
		path := restoredDirectory + "/" + name
		if strings.HasSuffix(name, disk.TemporarySuffix) {
			err = errors.Join(err, fs.Remove(path))
		} else if _, scanErr := fmt.Sscanf(name, "%d-%d", &e.first, &e.last); scanErr == nil && e.getPath() == path {
			extents = append(extents, e)
		}
	}
	return extents, err
}

// RestoreBlocks durably stores committed blocks of consecutive heights from firstHeight, which the caller
// has verified. Reads use them where the log is damaged, and they lower the base if they start below it.
func (s *Store) RestoreBlocks(firstHeight uint64, blocks []StoredBlock) error {
	if firstHeight == 0 || len(blocks) == 0 || len(blocks) > MaxRestoredBlocks {
		return fmt.Errorf("restore %d blocks from height %d; expected 1 to %d blocks from a positive height",
			len(blocks), firstHeight, MaxRestoredBlocks)
	}
	added := extent{firstHeight, firstHeight + uint64(len(blocks)) - 1}
	index, bodies := &codec.Writer{Buffer: []byte{indexVersion}}, new(codec.Writer)
	for offset, block := range blocks {
		start := len(bodies.Buffer)
		block.EncodeTo(bodies)
		newLocation(
			firstHeight+uint64(offset),
			int64(1+len(blocks)*locationBytes+start),
			bodies.Buffer[start:],
		).EncodeTo(index)
	}
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	if err := s.fs.MakeDirectory(restoredDirectory); err != nil {
		return err
	}
	replacedBytes := readFileSize(s.fs, added.getPath())
	if err := disk.ReplaceFile(s.fs, added.getPath(), append(index.Buffer, bodies.Buffer...)); err != nil {
		return err
	}
	s.sealedBytes.Add(int64(len(index.Buffer)+len(bodies.Buffer)) - replacedBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := slices.BinarySearchFunc(s.extents, added, compareExtents); !found {
		s.extents = slices.Insert(slices.Clone(s.extents), index, added)
	}
	s.setLogBase(s.logBase)
	return nil
}

// setLogBase sets the first height of the segments, and the base. A height between the two that no extent holds is in
// a gap. The caller holds mutex.
func (s *Store) setLogBase(height uint64) {
	s.logBase = height
	s.base = height
	if len(s.extents) > 0 {
		s.base = min(height, s.extents[0].first)
	}
}

// extendDownward returns the lowest height from which extents hold every block below height.
func extendDownward(extents []extent, height uint64) uint64 {
	for _, e := range slices.Backward(extents) {
		if e.last+1 >= height {
			height = min(height, e.first)
		}
	}
	return height
}

// readRestored returns the first intact copy of the block at height, or cause if no extent holds it.
func (s *Store) readRestored(height uint64, cause error) (StoredBlock, error) {
	s.mutex.Lock()
	extents := s.extents
	s.mutex.Unlock()
	count, _ := slices.BinarySearchFunc(extents, extent{first: height + 1}, compareExtents)
	for index := count - 1; index >= 0 && height-extents[index].first < MaxRestoredBlocks; index-- {
		if extents[index].last >= height {
			var block StoredBlock
			if block, cause = extents[index].readBlock(s.fs, height); cause == nil {
				return block, nil
			}
		}
	}
	return StoredBlock{}, cause
}

// pruneExtents removes the extents that end below both belowHeight and the segments. Any other may replace a damaged or
// skipped block that is still within the log's range, and so may one that starts within a retained extent.
// The caller holds pruneMutex.
func (s *Store) pruneExtents(belowHeight uint64) error {
	s.mutex.Lock()
	belowHeight = min(belowHeight, s.logBase)
	previous := s.extents
	firstRetainedHeight := belowHeight
	if index := slices.IndexFunc(previous, func(e extent) bool { return e.last >= belowHeight }); index >= 0 {
		firstRetainedHeight = previous[index].first
	}
	obsoleteCount, _ := slices.BinarySearchFunc(previous, extent{first: firstRetainedHeight}, compareExtents)
	s.extents = previous[obsoleteCount:]
	s.setLogBase(s.logBase)
	s.mutex.Unlock()
	for _, e := range previous[:obsoleteCount] {
		s.sealedBytes.Add(-readFileSize(s.fs, e.getPath()))
		if err := s.fs.Remove(e.getPath()); err != nil && !errors.Is(err, iofs.ErrNotExist) {
			return fmt.Errorf("prune restored blocks: %w", err)
		}
	}
	return nil
}
