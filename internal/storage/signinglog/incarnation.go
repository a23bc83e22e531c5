package signinglog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// StartIncarnation replaces the log of an earlier incarnation by an empty one, and keeps each earlier file of Directory
// under another name. Only an intact log shows that the key has not signed in incarnation, so the new log is lost if
// Open with options finds the earlier one lost. A log that names no incarnation, or names this one, is left to Open.
func StartIncarnation(fs disk.FS, incarnation chain.Incarnation, options Options) error {
	logged := &Signer{fs: fs, options: Options{AcceptsCopy: true}}
	logged.contents.heights = map[uint64]heightRecords{}
	replayErr := logged.replayLog(LogPath)
	loggedID := logged.contents.chainID
	switch {
	case loggedID == incarnation.GetID():
		return nil
	case slices.Contains(incarnation.ListIDs(), loggedID):
	case !loggedID.IsZero():
		return fmt.Errorf("signing log belongs to %s, which does not precede incarnation %s", loggedID,
			incarnation.GetID())
	case replayErr == nil || errors.Is(replayErr, iofs.ErrNotExist):
		return nil
	case errors.Is(replayErr, recordlog.ErrDamaged) && !disk.IsUnreadable(replayErr):
		return nil
	default:
		return fmt.Errorf("read signing log: %w", replayErr)
	}
	earlier, err := Open(fs, loggedID, options)
	if err != nil {
		return err
	}
	loss := earlier.getStatus()
	if loss.canUndoLoss() {
		loss.lossReason += " before the fork's restart" // The retained files belong to the earlier incarnation.
	}
	if err := earlier.Close(); err != nil {
		return err
	}
	if err := archiveFiles(fs, Directory+"-before-"+incarnation.GetID().String()); err != nil {
		return err
	}
	s := &Signer{fs: fs, options: Options{Salt: recordlog.GenerateSalt()}}
	s.contents.status = status{
		chainID: incarnation.GetID(), isLost: loss.isLost, isRestored: loss.isRestored, lossReason: loss.lossReason,
	}
	err = s.replaceLog(s.contents.appendAllRecords(recordlog.NewFrame(0)), 0)
	return errors.Join(err, s.log.Close())
}

// archiveFiles moves the files of Directory to archiveDirectory. It copies the log instead, since a crash would
// otherwise leave it missing.
func archiveFiles(fs disk.FS, archiveDirectory string) error {
	names, listErr := fs.ListDirectory(Directory)
	data, readErr := disk.ReadFile(fs, LogPath)
	if err := errors.Join(listErr, readErr, fs.MakeDirectory(archiveDirectory)); err != nil {
		return err
	}
	for _, name := range names {
		if name == path.Base(LogPath) {
			continue
		}
		if err := fs.Rename(path.Join(Directory, name), path.Join(archiveDirectory, name)); err != nil {
			return err
		}
	}
	return disk.ReplaceFile(fs, path.Join(archiveDirectory, path.Base(LogPath)), data)
}
