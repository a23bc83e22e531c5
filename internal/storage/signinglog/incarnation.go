package signinglog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// StartIncarnation replaces the log of an earlier incarnation by a clean one, and keeps each earlier file of Directory
// under another name. It changes nothing if the log belongs to incarnation already. If the key has signed in
// incarnation with another log, Open detects that by the watermark.
func StartIncarnation(fs disk.FS, incarnation chain.Incarnation) error {
	if err := fs.MakeDirectory(Directory); err != nil {
		return err
	}
	earlier := &Signer{fs: fs, options: Options{AcceptsCopy: true}}
	earlier.contents.heights = map[uint64]heightRecords{}
	replayErr := earlier.replayLog(LogPath)
	switch loggedID := earlier.contents.chainID; {
	case loggedID == incarnation.GetID():
		return nil
	case slices.Contains(incarnation.ListIDs(), loggedID):
	case !loggedID.IsZero():
		return fmt.Errorf("signing log belongs to %s, which does not precede incarnation %s", loggedID,
			incarnation.GetID())
	case replayErr != nil && !errors.Is(replayErr, iofs.ErrNotExist):
		return fmt.Errorf("read signing log: %w", replayErr)
	}
	archiveDirectory := Directory + "-before-" + incarnation.GetID().String()
	names, err := fs.ListDirectory(Directory)
	if err = errors.Join(err, fs.MakeDirectory(archiveDirectory)); err != nil {
		return err
	}
	for _, name := range names {
		if err := fs.Rename(Directory+"/"+name, archiveDirectory+"/"+name); err != nil {
			return err
		}
	}
	if err := fs.SyncDirectory(archiveDirectory); err != nil {
		return err
	}
	s := &Signer{fs: fs, options: Options{Salt: recordlog.GenerateSalt()}}
	s.contents.chainID = incarnation.GetID()
	err = s.replaceLog(s.contents.appendAllRecords(recordlog.NewFrame(0)), 0)
	return errors.Join(err, s.log.Close())
}
