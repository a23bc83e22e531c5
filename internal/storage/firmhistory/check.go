package firmhistory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// checkBranch fails if segment is of another chain or branch than the ledger. isDecided is false until the ledger and
// the mountain range of blockLog have reached it. Blocks before that range are left to the client's verification.
func (h *History) checkBranch(blockLog *blocklog.Store, segment *proof.Segment) (isDecided bool, err error) {
	if h.options.GetState == nil {
		return true, nil
	}
	last := segment.Excerpts[len(segment.Excerpts)-1].Commit.Header
	hash, isKnown := h.findBlockHash(blockLog, last.Height)
	if last.ChainID != h.options.ChainID || isKnown && hash != last.ComputeHash() {
		return true, fmt.Errorf("its block %d is of another chain or branch", last.Height)
	}
	rules, appliedHeight := h.options.GetState().GetGovernance()
	precedesRange := last.Height < h.options.GetState().GetMountainRange().FirstHeight ||
		rules.Protocol.Version < chain.ProtocolV5 && last.Height <= appliedHeight
	return isKnown || precedesRange, nil
}

// checkFile discards file if it is missing, damaged or of another branch.
func (m *member) checkFile(blockLog *blocklog.Store, file segmentFile) error {
	segment, _, err := file.readSegment(m.history.fs, m.name)
	if err == nil {
		if _, err = m.history.checkBranch(blockLog, segment); err != nil {
			err = fmt.Errorf("%s: %w", file.getPath(), err)
		}
	}
	if err != nil {
		m.discardFile(file, err)
	}
	return err
}

// CheckFiles reads every segment, and returns one error for each that is unusable and for each failed listing. It
// starts with the newest, whose blocks peers still have. It calls onChecked after each file.
func (h *History) CheckFiles(
	ctx context.Context, blockLog *blocklog.Store, onChecked func(byteCount, totalBytes int64),
) error {
	type memberFile struct {
		*member
		segmentFile
	}
	var files []memberFile
	var totalBytes int64
	h.mutex.Lock()
	problems := []error{h.listErr}
	h.mutex.Unlock()
	for _, m := range h.listMembers() {
		m.mutex.Lock()
		for _, file := range m.files {
			files = append(files, memberFile{m, file})
		}
		problems, totalBytes = append(problems, m.listErr), totalBytes+m.byteCount
		m.mutex.Unlock()
	}
	slices.SortFunc(files, func(a, b memberFile) int { return cmp.Compare(b.lastHeight, a.lastHeight) })
	for _, file := range files {
		if ctx.Err() != nil {
			break
		}
		if err := file.checkFile(blockLog, file.segmentFile); err != nil {
			problems = append(problems, err)
		}
		onChecked(file.segmentFile.byteCount, totalBytes)
	}
	return errors.Join(problems...)
}

// findFiles adds the segments that an operator has copied in, or that are readable again, to the histories with a gap
// or a fault.
func (h *History) findFiles(ctx context.Context, blockLog *blocklog.Store) {
	h.findMembers()
	h.UpdateMembers()
	log := readLogHeights(blockLog)
	for _, m := range h.listMembers() {
		hasGap := len(m.listUnsaved(log.lastHeight).subtractHeights(log.stored)) > 0
		m.mutex.Lock()
		hasFault, isEmpty := m.listErr != nil || len(m.damaged) > 0, len(m.files) == 0
		m.mutex.Unlock()
		if !hasGap && !hasFault && !isEmpty {
			continue
		}
		isKnown := map[segmentFile]bool{}
		for _, file := range m.listFiles() {
			isKnown[file] = true
		}
		files, err := listSegmentFiles(h.fs, m.directory)
		for _, file := range files {
			if !isKnown[file] && ctx.Err() == nil && m.checkFile(blockLog, file) == nil {
				m.addFile(file)
			}
		}
		m.mutex.Lock()
		m.listErr = err
		m.mutex.Unlock()
	}
}

// CountDiscardedFiles returns the number of segments that have turned out to be unusable since Open. After each, even a
// complete ImportSegments may copy more.
func (h *History) CountDiscardedFiles() uint64 { return h.discardedCount.Load() }

// ImportSegments copies the intact segments with unsaved heights from source, which is an earlier data directory of
// this validator. isComplete is false if a later call may copy more, as when the ledger has not reached a segment.
func (h *History) ImportSegments(ctx context.Context, blockLog *blocklog.Store, source disk.FS) (isComplete bool) {
	directories, err := listMemberDirectories(source, h.options.Firm)
	isComplete = true
	for name, directory := range directories {
		files, listErr := listSegmentFiles(source, directory)
		err = errors.Join(err, listErr)
		for _, file := range files {
			if m := h.getMember(name); m != nil && !m.lacksHeightsOf(file) {
				continue
			}
			isDecided, importErr := h.importFile(blockLog, source, name, file)
			if err = errors.Join(err, importErr); !isDecided || ctx.Err() != nil {
				isComplete = false
				break
			}
		}
	}
	if err != nil && isComplete {
		h.options.Logger.Warn("some history segments of a renamed data directory are unusable", "error", err)
	}
	return isComplete
}

// importFile returns an error for a file that is unusable. A failed write is reported in the status, and not decided.
func (h *History) importFile(
	blockLog *blocklog.Store, source disk.FS, name string, file segmentFile,
) (isDecided bool, err error) {
	segment, frame, err := file.readSegment(source, name)
	if err != nil {
		return true, err
	}
	if isDecided, err = h.checkBranch(blockLog, segment); !isDecided || err != nil {
		return isDecided, err
	}
	return h.addMember(name).writeFile(file, frame) == nil, nil
}
