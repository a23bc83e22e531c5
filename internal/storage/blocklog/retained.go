package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// A read error may be temporary, so a last segment that Open could not read completely is retained. Each Open salvages
// it again, and copies the commits and the tentative blocks that the log lacks.
const (
	// partialSuffix names an empty marker beside a segment that was sealed with unreadable pages.
	partialSuffix = ".partial"
	// retainedSuffix names a segment in which no commit was found, and which a new one has replaced.
	retainedSuffix = ".retained"
	// maxRecoveredCommitsPerFrame bounds the commits that later damage to one frame can cost.
	maxRecoveredCommitsPerFrame = 16
)

// RetainedSegments describes the retained segments from which Open could not copy every record.
type RetainedSegments struct {
	Count int
	// UnreadablePaths lists those that had a read error.
	UnreadablePaths []string
	// ExplainsLoss means that Open has found no other damage than these read errors.
	ExplainsLoss bool
	// MayHoldCommits is false if only tentative blocks were unreadable.
	MayHoldCommits bool
}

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

// recoverRetainedSegments removes each marker and retained file once the log has all of its records.
// Damage that consists only of read errors ends with the last of them.
func recoverRetainedSegments(s *Store) error {
	names, err := s.fs.ListDirectory(Directory)
	if err != nil {
		return err
	}
	hasRecoveredSegment := false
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
		isComplete, err := recovery.copyRecords()
		if !isComplete {
			s.Retained.Count++
		}
		if recovery.hasReadError {
			s.Retained.UnreadablePaths = append(s.Retained.UnreadablePaths, recovery.path)
		}
		if isComplete && err == nil {
			hasRecoveredSegment = true
			err = s.fs.Remove(Directory + "/" + name)
		}
		if err != nil {
			return fmt.Errorf("recover the blocks of %s: %w", recovery.path, err)
		}
	}
	s.Retained.MayHoldCommits = len(s.Retained.UnreadablePaths) > 0
	if hasRecoveredSegment && s.Retained.Count == 0 && !s.isDamageFinal {
		if err := s.ClearDamage(); err != nil {
			return err
		}
	}
	addUnreadableTentativeBlocks(s)
	s.Retained.ExplainsLoss = !s.isDamageFinal && len(s.Retained.UnreadablePaths) > 0
	return nil
}

// addUnreadableTentativeBlocks counts the segment of each block that loadTentativeBlocks could not read as retained.
func addUnreadableTentativeBlocks(s *Store) {
	for _, tentative := range s.active.tentative {
		if _, isLoaded := s.appended[tentative.hash]; isLoaded {
			continue
		}
		s.wasDamaged = true
		if name := getSegmentPath(tentative.location.segment); !slices.Contains(s.Retained.UnreadablePaths, name) {
			s.DamagedFiles.Add(1)
			s.Retained.Count++
			s.Retained.UnreadablePaths = append(s.Retained.UnreadablePaths, name)
		}
	}
}

// segmentRecovery copies commits from the file at path, which was the segment of firstHeight, to store.
type segmentRecovery struct {
	store       *Store
	path        string
	firstHeight uint64
	// pending holds the consecutive blocks through pendingLastHeight that will form the next extent.
	pending           []StoredBlock
	pendingLastHeight uint64
	hasReadError      bool
	// damage is the cause, other than a read error, for which a record of the file is lost.
	damage error
}

// copyRecords reports whether the file holds nothing that a later call could recover.
func (r *segmentRecovery) copyRecords() (isComplete bool, err error) {
	s := r.store
	salvaged, isComplete, err := salvageSegment(s.fs, r.path, r.firstHeight)
	if errors.Is(err, iofs.ErrNotExist) { // Pruning has removed the segment.
		return true, nil
	} else if err != nil {
		return false, err
	}
	r.recordError(scanFrames(s.fs, r.path))
	isAccepted, err := r.copyCommits(salvaged.commits)
	if err != nil {
		return false, err
	}
	hasNewBlock := isAccepted && r.copyTentativeBlocks(salvaged.tentative)
	if _, err = s.Sync(); err == nil {
		err = r.writeExtent()
	}
	if err == nil && hasNewBlock {
		err = s.loadTentativeBlocks()
	}
	isComplete = isComplete && isAccepted && !r.hasReadError
	if err == nil && isComplete && r.damage != nil && !s.isDamageFinal {
		err = s.recordDamage(r.damage, true)
	}
	return isComplete, err
}

func (r *segmentRecovery) recordError(err error) {
	if disk.IsUnreadable(err) {
		r.hasReadError = true
	} else if err != nil {
		r.damage = err
	}
}

// copyCommits reports false if copyBlock does.
func (r *segmentRecovery) copyCommits(commits []location) (isAccepted bool, err error) {
	for index, entry := range commits {
		height := r.firstHeight + uint64(index)
		block, readErr := r.readBlock(entry, height)
		if readErr != nil {
			if height > r.store.appendedHeight || disk.IsUnreadable(readErr) {
				r.recordError(readErr)
			}
			continue
		}
		if isAccepted, err := r.copyBlock(height, block); !isAccepted || err != nil {
			return false, err
		}
	}
	return true, nil
}

// copyTentativeBlocks appends the blocks on which the validator may be locked, and reports whether one was missing.
func (r *segmentRecovery) copyTentativeBlocks(blocks []tentativeBlock) (hasNewBlock bool) {
	s := r.store
	for _, tentative := range blocks {
		if _, isStored := s.appended[tentative.hash]; isStored || tentative.height <= s.appendedHeight {
			continue
		}
		var block *chain.Block
		body, err := r.readBody(tentative.location)
		if err == nil {
			block, err = codec.Decode(body, chain.ReadBlock)
		}
		r.recordError(err)
		if err == nil {
			s.AppendBlock(block)
			hasNewBlock = true
		}
	}
	return hasNewBlock
}

// readBody reads from the retained file, or from the earlier segment of an inherited block.
func (r *segmentRecovery) readBody(entry location) ([]byte, error) {
	if entry.segment != r.firstHeight {
		return entry.readBody(r.store.fs)
	}
	return entry.readFrom(r.store.fs, r.path)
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
	block, err := r.readBody(commit.block)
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
