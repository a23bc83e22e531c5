package signinglog

import (
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// A read error may be temporary, so the loss that it causes is provisional: the unread file is retained, and a start
// that reads it completely undoes the loss. The stored reason says which log was unreadable. Any other reason replaces
// it, and so makes the loss final.
const (
	unreadableLogReason    = LogPath + " was unreadable"
	unreadableBlocksReason = "the last segment of the block log was unreadable"
	unreadableBothReason   = unreadableLogReason + ", and " + unreadableBlocksReason

	retainedSuffix = ".retained"
	// replacementPath holds the lost log while the unreadable one is renamed.
	replacementPath = LogPath + ".next"
)

func (s status) awaitsRetainedLog() bool {
	return s.lossReason == unreadableLogReason || s.lossReason == unreadableBothReason
}

func (s status) awaitsRetainedBlocks() bool {
	return s.lossReason == unreadableBlocksReason || s.lossReason == unreadableBothReason
}

func (s status) canUndoLoss() bool { return s.awaitsRetainedLog() || s.awaitsRetainedBlocks() }

// LossRecovery undoes the provisional loss of a Signer.
type LossRecovery struct {
	signer *Signer
	// unreadablePaths lists the retained files that this start has failed to read.
	unreadablePaths []string
}

// MarkBlocksUnreadable is MarkLost for a block log that has had only read errors, and has retained the files.
func (r *LossRecovery) MarkBlocksUnreadable(reason string) {
	switch current := r.signer.getStatus(); {
	case current.awaitsRetainedLog():
		reason = unreadableBothReason
	case current.awaitsRetainedBlocks() || !current.isLost && !current.isWaived() && current.fence <= current.floor:
		reason = unreadableBlocksReason
	}
	r.signer.MarkLost(reason)
}

// MarkBlocksRecovered undoes MarkBlocksUnreadable. The block log must hold every record of its retained files durably.
func (r *LossRecovery) MarkBlocksRecovered() {
	switch s := r.signer; {
	case !s.contents.awaitsRetainedBlocks():
	case s.contents.awaitsRetainedLog():
		s.MarkLost(unreadableLogReason)
	default:
		s.options.Logger.Info("the block log is readable again, so the signing log is no longer lost")
		r.clearLoss()
	}
}

// clearLoss makes a log clean that has turned out to be complete.
func (r *LossRecovery) clearLoss() {
	s := r.signer
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStatus(status{chainID: s.contents.chainID, floor: s.contents.floor})
}

// AddUnreadableFiles adds the block log's files to those that IsRestartUseful reads. It must precede that call.
func (r *LossRecovery) AddUnreadableFiles(paths []string) {
	r.unreadablePaths = append(r.unreadablePaths, paths...)
}

// IsRestartUseful reports whether the loss is provisional, and every file that this start has failed to read is
// readable now. It is safe for concurrent use.
func (r *LossRecovery) IsRestartUseful() bool {
	s := r.signer
	if len(r.unreadablePaths) == 0 || !s.getStatus().canUndoLoss() {
		return false
	}
	return !slices.ContainsFunc(r.unreadablePaths, func(name string) bool {
		_, err := disk.ReadFile(s.fs, name)
		return err != nil
	})
}

// listRetainedLogs returns the paths of the retained logs, oldest first.
func listRetainedLogs(fs disk.FS) (paths []string, err error) {
	names, err := fs.ListDirectory(Directory)
	for _, name := range names {
		if strings.HasSuffix(name, retainedSuffix) {
			paths = append(paths, Directory+"/"+name)
		}
	}
	return paths, err
}

// retainLog renames the unreadable log, which keeps its identity, and replaces it with the records that were read.
func (r *LossRecovery) retainLog(cause error) error {
	s := r.signer
	s.options.Logger.Error("the signing log is unreadable, and is retained until the disk can read it", "error", cause)
	s.MarkLost(unreadableLogReason)
	paths, err := listRetainedLogs(s.fs)
	if err != nil {
		return err
	}
	replacement, err := recordlog.Create(s.fs, replacementPath, s.options.Salt,
		s.contents.appendAllRecords(recordlog.NewFrame(0)))
	if err = errors.Join(err, replacement.Close()); err != nil {
		return err
	}
	if err := s.fs.Rename(LogPath, fmt.Sprintf("%s/%010d%s", Directory, len(paths), retainedSuffix)); err != nil {
		return err
	}
	if err := s.fs.SyncDirectory(Directory); err != nil {
		return err
	}
	return completeRetention(s.fs)
}

// completeRetention gives the replacement of retainLog the log's name, or removes it if the log still has that name.
func completeRetention(fs disk.FS) error {
	names, err := fs.ListDirectory(Directory)
	switch {
	case err != nil || !slices.Contains(names, path.Base(replacementPath)):
		return err
	case slices.Contains(names, path.Base(LogPath)):
		err = fs.Remove(replacementPath)
	default:
		err = fs.Rename(replacementPath, LogPath)
	}
	return errors.Join(err, fs.SyncDirectory(Directory))
}

// restoreRetainedLogs replaces the contents with those of the latest retained log while they await one. That log may
// itself be the replacement of an earlier one. It returns the paths that are obsolete once the contents are durable.
func (r *LossRecovery) restoreRetainedLogs() (obsoletePaths []string, err error) {
	s := r.signer
	paths, err := listRetainedLogs(s.fs)
	for index, name := range slices.Backward(paths) {
		if !s.contents.awaitsRetainedLog() {
			break
		}
		retained := &Signer{fs: s.fs, options: s.options, contents: contents{heights: map[uint64]heightRecords{}}}
		retained.options.Logger = slog.New(slog.DiscardHandler)
		switch err := retained.replayLog(name); {
		case disk.IsUnreadable(err):
			r.unreadablePaths = paths[: index+1 : index+1]
			return paths[index+1:], nil
		case errors.Is(err, recordlog.ErrDamaged):
			s.MarkLost(err.Error())
		case err != nil:
			return nil, err
		default:
			r.adoptContents(retained.contents)
		}
	}
	return paths, err
}

// adoptContents replaces the contents, to which the key has added no ballot, with the retained ones.
func (r *LossRecovery) adoptContents(retained contents) {
	s := r.signer
	s.options.Logger.Info("a retained signing log is readable again", "loss_reason", retained.lossReason)
	previous, next := s.contents.status, retained.status
	next.floor = max(next.floor, previous.floor)
	s.contents = retained
	s.contents.applyStatus(next)
	if previous.awaitsRetainedBlocks() {
		r.MarkBlocksUnreadable(unreadableBlocksReason + ", and the signing log was lost already")
	}
}

// removeRetainedLogs removes the latest first, so that the remaining numbers have no gap.
func removeRetainedLogs(fs disk.FS, paths []string) error {
	for _, name := range slices.Backward(paths) {
		if err := fs.Remove(name); err != nil {
			return err
		}
		if err := fs.SyncDirectory(Directory); err != nil {
			return err
		}
	}
	return nil
}
