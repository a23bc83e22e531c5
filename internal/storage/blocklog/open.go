package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	// Directory holds the block log, relative to the data directory.
	Directory = "blocks"

	segmentSuffix    = ".log"
	indexSuffix      = ".index"
	gapSuffix        = ".gap"
	indexVersion     = 1
	damageMarkerName = "DAMAGED"
	// readErrorPrefix starts the damage marker unless the damage is final.
	readErrorPrefix = "read error: "

	defaultSegmentBytes = 64 << 20
	defaultCacheBytes   = 24 << 20
)

// Options tune a Store. The zero value is the production default.
type Options struct {
	// SegmentBytes is the size by which a segment is sealed. It bounds the work of Open.
	SegmentBytes int64
	// CacheBytes bounds the memory of cached blocks.
	CacheBytes int
	// Salt replaces recordlog.GenerateSalt, for reproducible files.
	Salt   uint64
	Logger *slog.Logger
	// OnReadError, if set, is called for each failed read of a height outside the gaps, on the reader's goroutine.
	OnReadError func(height uint64, err error)
}

// Open recovers the block log and makes it durable. It scans only the last segment, and cuts a torn tail. At damage
// it keeps every valid frame, and WasDamaged reports it.
func Open(fs disk.FS, chainID chain.Hash, options Options) (*Store, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Salt == 0 {
		options.Salt = recordlog.GenerateSalt()
	}
	s := &Store{
		fs: fs, chainID: chainID, options: options, Epochs: &EpochLog{fs: fs, salt: options.Salt},
		cache:    newBlockCache(cmp.Or(options.CacheBytes, defaultCacheBytes)),
		appended: make(map[chain.Hash]appendedBlock),
		active:   new(segment),

		indexChecksums: make(map[uint64]uint32),
	}
	s.MountainRange = &MountainRangeFile{blocks: s}
	var err error
	if s.extents, err = listExtents(fs); err == nil {
		err = s.recoverFiles()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open block log: %w", err), s.closeFiles())
	}
	s.appendedHeight = s.active.getNextHeight() - 1
	s.setLogBase(s.logBase)
	s.publishView()
	s.sealedBytes.Store(int64(len(s.segments)-1) * options.SegmentBytes)
	s.loadGaps()
	recoverLogBase(s)
	if err := recoverRetainedSegments(s); err != nil {
		return nil, errors.Join(fmt.Errorf("open block log: %w", err), s.closeFiles())
	}
	if expectedCount := len(s.ListEpochChanges(0)); s.Epochs.minCopyLength < expectedCount {
		options.Logger.Warn("a copy of the epoch changes is missing or truncated", "file", s.Epochs.shortestCopyPath)
		s.DamagedFiles.Add(1)
	}
	return s, nil
}

func (s *Store) recoverFiles() error {
	if err := s.listFiles(); err != nil {
		return err
	}
	if err := s.Epochs.loadCopies(s.options.Logger, &s.DamagedFiles); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		return s.startLog(1)
	}
	if err := s.recoverLastSegment(); err != nil {
		return err
	}
	var err error
	if s.logBase, err = readBase(s.fs, s.segments[0]); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if s.active.start.isFirst { // Completes an interrupted SkipTo.
		s.logBase = s.active.firstHeight
		if err := s.removeSegmentsBefore(s.active.firstHeight); err != nil {
			return err
		}
	}
	if err := recoverIndexes(s); err != nil {
		return err
	}
	if err := ensureFirstSegment(s.fs, s.segments[0]); err != nil {
		return err
	}
	if s.logBase > s.active.getNextHeight() { // Damage left only commits of pruned blocks.
		return s.startLog(s.active.getNextHeight())
	}
	return s.loadTentativeBlocks()
}

// maxBaseSearchHeights far exceeds the distance between a block and its commit, which the pipeline depth determines.
const maxBaseSearchHeights = 1024

// recoverLogBase derives the base from the commits if damage has cost the first frame of the first segment. That frame
// lists the blocks that are in pruned segments.
func recoverLogBase(s *Store) {
	firstSegment := s.segments[0]
	if _, err := readBase(s.fs, firstSegment); err == nil {
		return
	}
	lastHeight := min(s.height, firstSegment+maxBaseSearchHeights)
	for _, segment := range s.segments[1:] {
		if base, err := readBase(s.fs, segment); err == nil {
			lastHeight = min(lastHeight, base-1)
			break
		}
	}
	for height := lastHeight; height >= s.logBase; height-- {
		if commit, err := s.readCommitBody(height); err == nil && commit.block.segment < firstSegment {
			s.setLogBase(height + 1)
			return
		}
	}
}

// listFiles finds the segments and the ends of the gaps, and removes what an interrupted operation left.
func (s *Store) listFiles() error {
	if err := s.fs.MakeDirectory(Directory); err != nil {
		return err
	}
	names, err := s.fs.ListDirectory(Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if stem, isSegment := CutSegmentSuffix(name); isSegment {
			height, err := strconv.ParseUint(stem, 10, 64)
			if err != nil || height == 0 || getSegmentPath(height) != Directory+"/"+name {
				return fmt.Errorf("file %s/%s is not named by a 20-digit height", Directory, name)
			}
			s.segments = append(s.segments, height)
			if _, hasGap := slices.BinarySearch(names, stem+gapSuffix); hasGap {
				s.gaps = append(s.gaps, Gap{Last: height - 1})
			}
		}
		suffix := path.Ext(name)
		_, hasSegment := slices.BinarySearch(names, strings.TrimSuffix(name, suffix)+segmentSuffix)
		isOrphan := !hasSegment && (suffix == indexSuffix || suffix == gapSuffix) && name != firstSegmentName
		if isOrphan || strings.HasSuffix(name, disk.TemporarySuffix) {
			if err := s.fs.Remove(Directory + "/" + name); err != nil {
				return err
			}
		}
		if name == damageMarkerName {
			cause, _ := disk.ReadFile(s.fs, Directory+"/"+name) // An unreadable marker counts as final.
			s.wasDamaged = true
			s.isDamageFinal = !strings.HasPrefix(string(cause), readErrorPrefix)
		}
	}
	s.formatMarkerCount = countFormatMarkers(names)
	s.Epochs.isLost.Store(slices.Contains(names, path.Base(epochLossMarkerPath)))
	return s.fs.SyncDirectory(Directory)
}

// recoverLastSegment makes the last segment, or a new one after it, the active one.
func (s *Store) recoverLastSegment() error {
	firstHeight := s.segments[len(s.segments)-1]
	damage := s.scanSegment(firstHeight)
	if damage == nil {
		return s.active.log.Recover()
	} else if !errors.Is(damage, ErrDamaged) {
		return damage
	}
	if err := s.recordDamage(damage, !disk.IsUnreadable(damage)); err != nil {
		return err
	}
	salvaged, isComplete, err := salvageSegment(s.fs, getSegmentPath(firstHeight), firstHeight)
	isComplete = isComplete && !disk.IsUnreadable(damage) // recoverRetainedSegments decides whether a record is lost.
	if err == nil && len(salvaged.commits) == 0 {
		s.cutCommits = collectUncheckedCommits(s.fs, firstHeight)
	}
	switch {
	case err != nil:
		return err
	case len(salvaged.commits) > 0:
		return s.sealSalvagedSegment(salvaged, isComplete)
	case isComplete && s.active.log != nil && s.active.log.HasFrames():
		return s.active.log.Recover()
	}
	if err := retainSegment(s.fs, firstHeight); err != nil {
		return err
	}
	salvaged.start.chainID = s.chainID
	return s.startSegment(firstHeight, salvaged.start)
}

// sealSalvagedSegment leaves the damaged bytes in place. If isComplete, no later Open scans them.
func (s *Store) sealSalvagedSegment(salvaged *segment, isComplete bool) error {
	if !isComplete {
		if err := disk.ReplaceFile(s.fs, getPartialPath(salvaged.firstHeight), nil); err != nil {
			return err
		}
	}
	file, err := s.fs.Open(getSegmentPath(salvaged.firstHeight))
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil { // The last frame may be only in the page cache.
		return err
	}
	salvaged.log = s.active.log
	s.active = salvaged
	return s.sealSegment(salvaged.getNextHeight())
}

func (s *Store) scanSegment(firstHeight uint64) (err error) {
	s.active = &segment{firstHeight: firstHeight}
	if s.active.log, err = recordlog.Open(s.fs, getSegmentPath(firstHeight)); err != nil {
		return err
	}
	err = s.active.log.Scan(func(frameOffset int64, frame []byte) error {
		return s.active.replayFrame(frameOffset, frame, false)
	})
	if stored := s.active.start.chainID; s.active.log.HasFrames() && stored != s.chainID {
		return fmt.Errorf("%s belongs to chain %s; expected chain %s", getSegmentPath(firstHeight), stored, s.chainID)
	}
	return err
}

// loadTentativeBlocks reads the blocks of ListUncommitted. An unreadable one stays in the segment's state, so that each
// Open reads it again until it is stored again or its height is committed.
func (s *Store) loadTentativeBlocks() error {
	var valid, unreadable []tentativeBlock
	var blocks []*chain.Block
	for _, tentative := range s.active.tentative {
		body, err := tentative.location.readBody(s.fs)
		if disk.IsUnreadable(err) {
			s.options.Logger.Error("a tentative block is unreadable", "height", tentative.height, "error", err)
			unreadable = append(unreadable, tentative)
			continue
		} else if errors.Is(err, ErrDamaged) {
			if err := s.recordDamage(err, true); err != nil {
				return err
			}
			continue
		} else if err != nil {
			return err
		}
		block, err := codec.Decode(body, chain.ReadBlock)
		if err != nil {
			return fmt.Errorf("tentative block %d: %w", tentative.height, err)
		}
		valid = append(valid, tentative)
		blocks = append(blocks, block)
	}
	s.active.tentative = slices.Concat(valid, unreadable)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uncommitted = blocks
	clear(s.appended)
	for _, tentative := range valid {
		s.appended[tentative.hash] = appendedBlock{height: tentative.height}
	}
	return nil
}

// recordDamage durably marks the log before the damaged segment is sealed or cut.
func (s *Store) recordDamage(damage error, isFinal bool) error {
	s.options.Logger.Error("the block log is damaged; the affected blocks will be fetched from peers", "error", damage)
	s.DamagedFiles.Add(1)
	s.mutex.Lock()
	s.wasDamaged = true
	s.isDamageFinal = s.isDamageFinal || isFinal
	cause := damage.Error() + "\n"
	if !s.isDamageFinal {
		cause = readErrorPrefix + cause
	}
	s.mutex.Unlock()
	return disk.ReplaceFile(s.fs, Directory+"/"+damageMarkerName, []byte(cause))
}

// WasDamaged reports whether Open, in this process or an earlier one, found synced records lost. The
// validator may then lack a block that it precommitted, and the ledger may be ahead of the log.
func (s *Store) WasDamaged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.wasDamaged
}

// ClearDamage resets WasDamaged. Call it once the signing log is durably marked lost.
func (s *Store) ClearDamage() error {
	s.mutex.Lock()
	wasDamaged := s.wasDamaged
	s.wasDamaged = false
	s.isDamageFinal = false
	s.mutex.Unlock()
	if !wasDamaged {
		return nil
	}
	// An unreadable tentative block has no marker.
	if err := s.fs.Remove(Directory + "/" + damageMarkerName); err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDirectory(Directory)
}

// ReadLastHeight returns the height of the last committed block in fs. It writes nothing.
func ReadLastHeight(fs disk.FS, chainID chain.Hash) (uint64, error) {
	store, err := Open(disk.NewOverlay(fs), chainID, Options{})
	if err != nil {
		return 0, err
	}
	_, lastHeight := store.GetRange()
	return lastHeight, store.Close()
}
