// Package firmhistory keeps one firm's operations and their proofs after their blocks are pruned. It writes immutable
// segment files, in one directory per UTC day. A file's name states its heights, so a gap needs no record of its own.
package firmhistory

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	// Directory holds the history, within the data directory.
	Directory = "history"
	// DefaultBudgetBytes is the default of Options.BudgetBytes.
	DefaultBudgetBytes = 64 << 30
	// DefaultParticipantBudgetBytes is the default of Options.ParticipantBudgetBytes.
	DefaultParticipantBudgetBytes = 16 << 30
	// participantsDirectory has one directory like Directory for each participant.
	participantsDirectory = Directory + "/participants"
	// fileNameFormat has the first height, the last height and the size, so that Open needs only directory listings.
	fileNameFormat = "%020d-%020d-%d.segment"
)

// ErrNotStored means that no segment contains a height.
var ErrNotStored = errors.New("no history segment contains the block")

// Options configures a History.
type Options struct {
	Firm string
	// BudgetBytes bounds the size of all segments. Beyond it, blocks are pruned without a segment.
	BudgetBytes int64
	// ListParticipants optionally returns the members that Firm sponsors. Each has a history with its own budget.
	ListParticipants       func() []string
	ParticipantBudgetBytes int64
	// IsUnconfirmed optionally reports that the stored block at height may be of an abandoned branch.
	IsUnconfirmed func(height uint64) bool
	Logger        *slog.Logger
}

type segmentFile struct {
	directory, day          string
	firstHeight, lastHeight uint64
	byteCount               int64
}

func (f segmentFile) getPath() string {
	return path.Join(f.directory, f.day, fmt.Sprintf(fileNameFormat, f.firstHeight, f.lastHeight, f.byteCount))
}

// Status describes a History.
type Status struct {
	// FirstHeight and LastHeight are 0 without a segment.
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	Bytes       int64  `json:"bytes"`
	BudgetBytes int64  `json:"budget_bytes"`
	// Gaps are the heights above FirstHeight that were passed over without a segment.
	Gaps []blocklog.Gap `json:"gaps,omitempty"`
	// Failure is the error of the latest SaveBlocks, or "".
	Failure string `json:"failure,omitempty"`
}

// History is the segments of one firm. It is safe for concurrent use, with one SaveBlocks at a time.
type History struct {
	fs        disk.FS
	directory string
	options   Options
	// failureCount counts the consecutive calls of SaveBlocks that have failed.
	failureCount int

	mutex  sync.Mutex    // It is never held during I/O.
	files  []segmentFile // In order of height.
	status Status
	// participants has the histories of present and earlier participants, by name. It is replaced, never modified.
	participants map[string]*History
}

// Open lists the segments in fs, and changes nothing. It ignores files with other names.
func Open(fs disk.FS, options Options) (*History, error) {
	options.BudgetBytes = cmp.Or(options.BudgetBytes, DefaultBudgetBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	h, err := openDirectory(fs, Directory, options)
	if err != nil {
		return nil, err
	}
	names, err := fs.ListDirectory(participantsDirectory)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, fmt.Errorf("list the participants' histories: %w", err)
	}
	_, err = h.openParticipants(slices.DeleteFunc(names, func(name string) bool { return chain.ValidateName("", name) != nil }))
	return h, err
}

// openParticipants returns the histories of the participants with names.
func (h *History) openParticipants(names []string) (histories []*History, err error) {
	participants := map[string]*History{}
	maps.Copy(participants, h.getParticipants())
	for _, name := range names {
		if participants[name] == nil {
			participants[name], err = openDirectory(h.fs, path.Join(participantsDirectory, name), Options{
				Firm: name, BudgetBytes: cmp.Or(h.options.ParticipantBudgetBytes, DefaultParticipantBudgetBytes),
				Logger: h.options.Logger,
			})
			if err != nil {
				return histories, err
			}
		}
		histories = append(histories, participants[name])
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.participants = participants
	return histories, nil
}

func (h *History) getParticipants() map[string]*History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.participants
}

func openDirectory(fs disk.FS, directory string, options Options) (*History, error) {
	files, err := listSegmentFiles(fs, directory)
	if err != nil {
		return nil, fmt.Errorf("list the history segments: %w", err)
	}
	slices.SortFunc(files, func(a, b segmentFile) int { return cmp.Compare(a.firstHeight, b.firstHeight) })
	h := &History{fs: fs, directory: directory, options: options, status: Status{BudgetBytes: options.BudgetBytes}}
	for _, file := range files {
		h.addFile(file)
	}
	return h, nil
}

func listSegmentFiles(fs disk.FS, directory string) (files []segmentFile, err error) {
	days, err := fs.ListDirectory(directory)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	for _, day := range days {
		if _, err := time.Parse(time.DateOnly, day); err != nil {
			continue
		}
		names, err := fs.ListDirectory(path.Join(directory, day))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			file := segmentFile{directory: directory, day: day}
			_, err := fmt.Sscanf(name, fileNameFormat, &file.firstHeight, &file.lastHeight, &file.byteCount)
			if err == nil && path.Base(file.getPath()) == name {
				files = append(files, file)
			}
		}
	}
	return files, nil
}

// ListSegmentPaths returns the files in fs of the segments that end at or below lastHeight, grouped by day.
func ListSegmentPaths(fs disk.FS, lastHeight uint64) (paths []string, err error) {
	files, err := listSegmentFiles(fs, Directory)
	names, namesErr := fs.ListDirectory(participantsDirectory)
	if !errors.Is(namesErr, iofs.ErrNotExist) {
		err = errors.Join(err, namesErr)
	}
	for _, name := range names {
		participantFiles, listErr := listSegmentFiles(fs, path.Join(participantsDirectory, name))
		files, err = append(files, participantFiles...), errors.Join(err, listErr)
	}
	for _, file := range files {
		if file.lastHeight <= lastHeight {
			paths = append(paths, file.getPath())
		}
	}
	return paths, err
}

// addFile accepts a file that overlaps the last one, as one that was restored from a backup can.
func (h *History) addFile(file segmentFile) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.status.Bytes += file.byteCount
	switch {
	case file.lastHeight <= h.status.LastHeight:
		return
	case len(h.files) == 0:
		h.status.FirstHeight = file.firstHeight
	case file.firstHeight > h.status.LastHeight+1:
		h.status.Gaps = append(h.status.Gaps, blocklog.Gap{First: h.status.LastHeight + 1, Last: file.firstHeight - 1})
	}
	h.files = append(h.files, file)
	h.status.LastHeight = file.lastHeight
}

func (h *History) copyStatus() Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := h.status
	status.Gaps = slices.Clone(status.Gaps)
	return status
}

// GetStatus also counts the heights between the last segment and blockLog as a gap. It accepts a nil History.
func (h *History) GetStatus(blockLog *blocklog.Store) Status {
	if h == nil {
		return Status{}
	}
	baseHeight, _ := blockLog.GetRange() // First, since pruning follows the write of a segment.
	status := h.copyStatus()
	if status.LastHeight != 0 && baseHeight > status.LastHeight+1 {
		status.Gaps = append(status.Gaps, blocklog.Gap{First: status.LastHeight + 1, Last: baseHeight - 1})
	}
	return status
}

// ListGapsBelow returns every range of heights from 1 and below height that no segment covers.
func (h *History) ListGapsBelow(height uint64) (gaps []blocklog.Gap) {
	nextHeight := uint64(1)
	for _, file := range append(slices.Clip(h.listFiles()), segmentFile{firstHeight: height}) {
		if end := min(file.firstHeight, height); nextHeight < end {
			gaps = append(gaps, blocklog.Gap{First: nextHeight, Last: end - 1})
		}
		nextHeight = file.lastHeight + 1
	}
	return gaps
}

func (h *History) listFiles() []segmentFile {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.files
}

// ReadSegment returns the encoded proof.Segment of firm that contains height. It accepts a nil History.
func (h *History) ReadSegment(firm string, height uint64) ([]byte, error) {
	if h != nil && firm != h.options.Firm {
		h = h.getParticipants()[firm]
	}
	if h == nil {
		return nil, ErrNotStored
	}
	files := h.listFiles()
	index := sort.Search(len(files), func(index int) bool { return files[index].lastHeight >= height })
	if index == len(files) || files[index].firstHeight > height {
		return nil, ErrNotStored
	}
	segment, err := h.readFile(files[index])
	if errors.Is(err, iofs.ErrNotExist) {
		err = ErrNotStored // An operator has moved its day away.
	}
	return segment, err
}

func (h *History) readFile(file segmentFile) ([]byte, error) {
	log, err := recordlog.Open(h.fs, file.getPath())
	if err != nil {
		return nil, err
	}
	frame, err := log.ReadFirstFrame()
	if err = errors.Join(err, log.Close()); err != nil {
		return nil, err
	}
	return frame[recordlog.FrameHeaderBytes:], nil
}

// CheckFiles reports each segment whose checksum fails, one error each.
func (h *History) CheckFiles(isCancelled func() bool) (problems error) {
	for _, file := range h.listFiles() {
		if isCancelled() {
			break
		}
		_, err := h.readFile(file)
		problems = errors.Join(problems, err)
	}
	for _, participant := range h.getParticipants() {
		problems = errors.Join(problems, participant.CheckFiles(isCancelled))
	}
	return problems
}
