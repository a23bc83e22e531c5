package firmhistory

import (
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

var errNoRoom = errors.New("has no room")

// member is the history of the firm or of one participant.
type member struct {
	history         *History
	name, directory string
	// writeMutex is held during a write, and taken before mutex.
	writeMutex sync.Mutex
	// delayCount counts the consecutive calls of SaveBlocks that have left a block unsaved. Only that method uses it.
	delayCount int

	mutex sync.Mutex // It is never held during I/O.
	// files are those not known to be damaged, in order of their first height. The slice is replaced, never modified.
	files     []segmentFile
	saved     heightSet // The heights of files.
	byteCount int64     // The size of files.
	damaged   map[segmentFile]bool
	// firstHeight is the lowest height to save.
	firstHeight uint64
	// isRequired means that no other validator keeps this history, so that a gap is filled from peers and reported.
	isRequired bool
	// listErr and saveErr are the results of the latest listing and write.
	listErr, saveErr error
}

// setFiles replaces the files, and sorts them. The caller holds mutex.
func (m *member) setFiles(files []segmentFile) {
	slices.SortStableFunc(files, func(a, b segmentFile) int { return cmp.Compare(a.firstHeight, b.firstHeight) })
	ranges := make([]blocklog.Gap, 0, len(files))
	previousBytes := m.byteCount
	m.files, m.byteCount = files, 0
	for _, file := range files {
		ranges = append(ranges, file.getHeights()...)
		m.byteCount += file.byteCount
	}
	m.saved = mergeRanges(ranges)
	m.history.totalBytes.Add(m.byteCount - previousBytes)
}

func (m *member) listFiles() []segmentFile {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.files
}

// listUnsaved returns the heights through lastHeight that the history should have and lacks.
func (m *member) listUnsaved(lastHeight uint64) heightSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return newHeightRange(m.firstHeight, lastHeight).subtractHeights(m.saved)
}

// lacksHeightsOf also counts the heights below firstHeight, since file may be their only copy.
func (m *member) lacksHeightsOf(file segmentFile) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(file.getHeights().subtractHeights(m.saved)) > 0
}

// listGaps returns the heights of a required history that are neither saved nor in log.
func (m *member) listGaps(log logHeights) heightSet {
	m.mutex.Lock()
	isRequired := m.isRequired
	m.mutex.Unlock()
	if !isRequired {
		return nil
	}
	return m.listUnsaved(log.lastHeight).subtractHeights(log.stored)
}

// addFile records an intact file, which may overlap others.
func (m *member) addFile(file segmentFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.damaged, file)
	if !slices.Contains(m.files, file) {
		m.setFiles(append(slices.Clone(m.files), file))
	}
}

// discardFile records that file is missing or damaged, so that its heights are saved again.
func (m *member) discardFile(file segmentFile, cause error) {
	if errors.Is(cause, syscall.EMFILE) || errors.Is(cause, syscall.ENFILE) || errors.Is(cause, syscall.ENOMEM) {
		return // These say nothing about the file.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.damaged[file] {
		m.history.options.Logger.Error("a history segment is unusable, and will be rebuilt if a peer has its blocks",
			"error", cause)
	}
	if !errors.Is(cause, iofs.ErrNotExist) {
		m.damaged[file] = true
	}
	if index := slices.Index(m.files, file); index >= 0 {
		m.setFiles(slices.Delete(slices.Clone(m.files), index, index+1))
		m.history.discardedCount.Add(1)
	}
}

func (m *member) recordSaveError(err error) {
	if err != nil {
		m.history.options.Logger.Warn("cannot save the history", "member", m.name, "error", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.saveErr = err
}

// checkRoom returns errNoRoom if byteCount further bytes exceed the member's budget or the disk's room.
func (m *member) checkRoom(byteCount int64) error {
	options := m.history.options
	setting, budgetBytes := "storage.history_bytes", options.BudgetBytes
	if m.directory != Directory {
		setting, budgetBytes = "storage.participant_history_bytes", options.ParticipantBudgetBytes
	}
	m.mutex.Lock()
	totalBytes := m.byteCount + byteCount
	m.mutex.Unlock()
	if budgetBytes > 0 && totalBytes > budgetBytes {
		return fmt.Errorf("the history of %s %w within %s = %d", m.name, errNoRoom, setting, budgetBytes)
	} else if options.HasDiskRoom != nil && !options.HasDiskRoom(byteCount) {
		return fmt.Errorf("the history of %s %w, since the disk is almost full", m.name, errNoRoom)
	} else if options.GetMaxTotalBytes != nil && m.history.totalBytes.Load()+byteCount > options.GetMaxTotalBytes() {
		return fmt.Errorf("the history of %s %w, since the blocks may need the rest of the disk for disk_budget",
			m.name, errNoRoom)
	}
	return nil
}

// writeFile atomically stores frame as file, unless other files have its heights.
func (m *member) writeFile(file segmentFile, frame []byte) error {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	if !m.lacksHeightsOf(file) {
		return nil
	}
	fs := m.history.fs
	err := m.checkRoom(file.byteCount)
	if err == nil {
		err = fs.MakeDirectory(path.Dir(file.getPath()))
	}
	if err == nil {
		var log *recordlog.Log
		log, err = recordlog.Create(fs, file.getPath(), recordlog.GenerateSalt(), frame)
		err = errors.Join(err, log.Close())
	}
	if m.recordSaveError(err); err == nil {
		m.retireDamagedFiles(file)
	}
	return err
}

// retireDamagedFiles adds written, and renames each damaged file whose heights other files now have. The caller holds
// writeMutex.
func (m *member) retireDamagedFiles(written segmentFile) {
	m.mutex.Lock()
	damaged := slices.Collect(maps.Keys(m.damaged))
	m.mutex.Unlock()
	m.addFile(written)
	for _, file := range damaged {
		if len(m.listUnsaved(file.lastHeight).intersectHeights(file.getHeights())) > 0 {
			continue
		}
		if file != written {
			err := m.history.fs.Rename(file.getPath(), file.getPath()+damagedSuffix)
			if err != nil && !errors.Is(err, iofs.ErrNotExist) {
				m.history.options.Logger.Warn("cannot rename a damaged history segment", "error", err)
			}
		}
		m.history.repairedCount.Add(1)
		m.mutex.Lock()
		delete(m.damaged, file)
		m.mutex.Unlock()
	}
}
