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
//
// replacedID, unless it is zero, is a further incarnation whose log may be replaced if it passes CheckReplaceable. The
// caller must have checked that incarnation is none of its ancestors, in which the key may have signed.
func StartIncarnation(fs disk.FS, incarnation chain.Incarnation, replacedID chain.Hash, options Options) error {
	logged, replayErr := readContents(fs)
	loggedID := logged.chainID
	switch {
	case loggedID == incarnation.GetID():
		return nil
	case slices.Contains(incarnation.ListIDs(), loggedID):
	case !loggedID.IsZero() && loggedID == replacedID:
		// An unused copy may be from before the key signed in either incarnation.
		options.IsGenesisQuorum = options.IsGenesisQuorum || !options.IsReplica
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
	if loggedID == replacedID && loss.lossReason == unusedCopyReason {
		loss.lossReason = copyReason
	}
	if err := errors.Join(earlier.Close(), earlier.contents.checkReplaceable(replacedID)); err != nil {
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

// readContents returns the records of the log up to the first error. It writes nothing.
func readContents(fs disk.FS) (*contents, error) {
	s := &Signer{fs: fs, options: Options{AcceptsCopy: true}}
	s.contents.heights = map[uint64]heightRecords{}
	return &s.contents, s.replayLog(LogPath)
}

// CheckReplaceable fails if the log shows that the key has signed in the incarnation with id. It writes nothing, and
// leaves read errors to StartIncarnation.
func CheckReplaceable(fs disk.FS, id chain.Hash) error {
	logged, _ := readContents(fs)
	return logged.checkReplaceable(id)
}

// checkReplaceable counts the fence of a loss that has ended as a vote, since a new log would not have it.
func (c *contents) checkReplaceable(id chain.Hash) error {
	if c.chainID == id && (c.voteCount > 0 || c.fence > 0 && !c.isLost) {
		return fmt.Errorf("the genesis file has no restart record that continues incarnation %s, in which this key "+
			"has signed", id)
	}
	return nil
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
