package store

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// A read error may be temporary, so a last segment that Open could not read completely is retained. Each Open salvages
// it again, and copies the commits that the log lacks.
const (
	// partialSuffix names an empty marker beside a segment that was sealed with unreadable pages.
	partialSuffix = ".partial"
	// retainedSuffix names a segment in which no commit was found, and which a new one has replaced.
	retainedSuffix = ".retained"
	// maxRecoveredCommitsPerFrame bounds the commits that later damage to one frame can cost.
	maxRecoveredCommitsPerFrame = 16
)

func getPartialPath(segment uint64) string {
	return fmt.Sprintf("%s/%020d%s", Directory, segment, partialSuffix)
}

// retainSegment durably renames a segment to a name that no other file has.
func retainSegment(fs disk.FS, segment uint64) error {
	names, err := fs.ListDirectory(Directory)
	if err != nil {
		return err
	}
	for number := 0; ; number++ {
		if name := fmt.Sprintf("%020d.%d%s", segment, number, retainedSuffix); !slices.Contains(names, name) {
			return errors.Join(fs.Rename(getSegmentPath(segment), Directory+"/"+name), fs.SyncDirectory(Directory))
		}
	}
}

// recoverRetainedSegments removes each marker and retained file once the log has all of its commits.
func recoverRetainedSegments(s *Store) error {
	names, err := s.fs.ListDirectory(Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		firstHeight, err := strconv.ParseUint(stem, 10, 64)
		suffix := path.Ext(name)
		if err != nil || firstHeight == 0 || suffix != partialSuffix && suffix != retainedSuffix {
			continue
		}
		recovery := segmentRecovery{store: s, path: Directory + "/" + name, firstHeight: firstHeight}
		if suffix == partialSuffix {
			recovery.path = getSegmentPath(firstHeight)
		}
		isComplete, err := recovery.copyCommits()
		if isComplete && err == nil {
			err = s.fs.Remove(Directory + "/" + name)
		}
		if err != nil {
			return fmt.Errorf("recover the blocks of %s: %w", recovery.path, err)
		}
	}
	return nil
}

// segmentRecovery copies commits from the file at path, which was the segment of firstHeight, to store.
type segmentRecovery struct {
	store       *Store
	path        string
	firstHeight uint64
	// pending holds the consecutive blocks through pendingLastHeight that will form the next extent.
	pending           []StoredBlock
	pendingLastHeight uint64
}

// copyCommits reports whether the file holds nothing that a later call could recover.
func (r *segmentRecovery) copyCommits() (isComplete bool, err error) {
	salvaged, isComplete, err := salvageSegment(r.store.fs, r.path, r.firstHeight)
	if errors.Is(err, iofs.ErrNotExist) { // Pruning has removed the segment.
		return true, nil
	} else if err != nil {
		return false, err
	}
	for index, entry := range salvaged.commits {
		height := r.firstHeight + uint64(index)
		block, readErr := r.readBlock(entry, height)
		if readErr != nil {
			isComplete = isComplete && !disk.IsUnreadable(readErr)
			continue
		}
		isAccepted, err := r.copyBlock(height, block)
		if err != nil {
			return false, err
		}
		if !isAccepted {
			isComplete = false
			break
		}
	}
	_, err = r.store.Sync()
	return isComplete, errors.Join(err, r.writeExtent())
}

func (r *segmentRecovery) readBlock(entry location, height uint64) (StoredBlock, error) {
	body, err := entry.readFrom(r.store.fs, r.path)
	if err != nil {
		return StoredBlock{}, err
	}
	commit, err := codec.Decode(body, readCommitBody)
	if err != nil || commit.height != height {
		return StoredBlock{}, fmt.Errorf("%s is %w: it has no commit of height %d", r.path, ErrDamaged, height)
	}
	blockPath := r.path
	if commit.block.segment != r.firstHeight {
		blockPath = getSegmentPath(commit.block.segment)
	}
	block, err := commit.block.readFrom(r.store.fs, blockPath)
	return StoredBlock{block, commit.certificate, commit.results}, err
}

// copyBlock reports false if the log ends before the block's parent, or holds another block at height.
func (r *segmentRecovery) copyBlock(height uint64, block StoredBlock) (isAccepted bool, err error) {
	s := r.store
	if height > s.appendedHeight+1 {
		return false, nil
	}
	if height == s.appendedHeight+1 {
		decoded, err := block.Decode()
		if err != nil {
			return false, err
		}
		s.AppendCommit(decoded, nil) // An epoch change was synced before its commit.
		if height%maxRecoveredCommitsPerFrame == 0 {
			_, err = s.Sync()
		}
		return true, err
	}
	stored, err := s.readFromSegment(height)
	if err != nil {
		stored, err = s.readRestored(height, err)
	}
	if err == nil {
		return bytes.Equal(stored.Block, block.Block), nil
	}
	if height != r.pendingLastHeight+1 || len(r.pending) == MaxRestoredBlocks {
		if err := r.writeExtent(); err != nil {
			return false, err
		}
	}
	r.pending, r.pendingLastHeight = append(r.pending, block), height
	return true, nil
}

func (r *segmentRecovery) writeExtent() error {
	blocks := r.pending
	if r.pending = nil; len(blocks) == 0 {
		return nil
	}
	return r.store.RestoreBlocks(r.pendingLastHeight+1-uint64(len(blocks)), blocks)
}
