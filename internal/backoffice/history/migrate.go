package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Until protocol 5 starts, a firm imports with the tools of an earlier release, which need their index. So a migration
// never changes it, and writes a copy beside it. Once the copy has a block that those tools cannot read, it takes the
// index's name. A crash leaves the old file, and a complete copy or none. Neither file is lost unless the other has all
// of its blocks. See journal/decisions/protocol-5/index-of-uses.md.
const (
	// CopySuffix ends the name of the copy.
	CopySuffix = ".new"
	// partialSuffix ends its name while it is written.
	partialSuffix = ".partial"
)

// oldIndex is a locked index of an earlier release.
type oldIndex struct {
	file  *os.File
	state State
	// copyRecords writes its accounts, entries and failed payments to an empty index, and commits no state.
	copyRecords func(*changes) error
}

// openCopy makes x the migrated form of old. It leaves x.file nil or open.
func (x *Index) openCopy(ctx context.Context, old *oldIndex, onWait func()) error {
	path, err := filepath.EvalSymlinks(old.file.Name())
	if err != nil {
		return err
	}
	probe, err := os.OpenFile(path, os.O_WRONLY, 0)
	if _ = probe.Close(); isWriteProtected(err) {
		return x.migrateToTemporaryFile(old)
	}
	copyPath := path + CopySuffix
	// The lock of the old file keeps any other process from creating or renaming the copy.
	if _, err := os.Stat(copyPath); err == nil {
		if x.file, err = btree.LockFile(ctx, copyPath, onWait); err != nil {
			return err
		}
		if err := x.loadState(); err != nil {
			return fmt.Errorf("its migrated copy %s, which can be moved away: %w", copyPath, err)
		}
		switch {
		case x.state.HasProtocol5Block:
			return x.replaceOldFile(old, path)
		case x.state.coversBlocks(old.state):
			return nil
		case !old.state.coversBlocks(x.state):
			x.Notice = fmt.Sprintf("%s is in use, and is kept since it has blocks that %s lacks; move it away to use "+
				"the blocks of the latter", copyPath, path)
			return nil
		}
		defer x.file.Close() // The old file has blocks that may be pruned by now.
	}
	partial, err := os.OpenFile(path+partialSuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if isWriteProtected(err) {
		return x.migrateToTemporaryFile(old)
	} else if err != nil {
		return err
	}
	x.file = partial
	info, err := old.file.Stat()
	if err == nil {
		err = errors.Join(partial.Chmod(info.Mode().Perm()), syscall.Flock(int(partial.Fd()), syscall.LOCK_EX))
	}
	if err == nil {
		err = x.migrateRecords(old)
	}
	if err != nil {
		return errors.Join(err, os.Remove(partial.Name()))
	}
	return renameDurably(partial.Name(), copyPath)
}

// replaceOldFile renames the copy x to path. The old file keeps another name unless x has all of its blocks.
func (x *Index) replaceOldFile(old *oldIndex, path string) error {
	if !x.state.coversBlocks(old.state) {
		keptPath := fmt.Sprintf("%s.%d-%d", path, old.state.StartMs, old.state.Height)
		err := disk.StreamSystemFile(keptPath, 0o600, func(output io.Writer) error {
			_, err := io.Copy(output, io.NewSectionReader(old.file, 0, math.MaxInt64))
			return err
		})
		if err != nil {
			return err
		}
		x.Notice = fmt.Sprintf("the earlier index is now %s; keep it, since it has %s, and %s has %s", keptPath,
			old.state.describeBlocks(), path, x.state.describeBlocks())
	}
	return renameDurably(path+CopySuffix, path)
}

func isWriteProtected(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return disk.SyncParentDirectory(newPath)
}

// migrateToTemporaryFile serves a file that may not be written, such as a backup.
func (x *Index) migrateToTemporaryFile(old *oldIndex) (err error) {
	if x.file, err = os.CreateTemp("", "wickerline-index-"); err != nil {
		return err
	}
	if err := os.Remove(x.file.Name()); err != nil {
		return err
	}
	return x.migrateRecords(old)
}

// migrateRecords fills the empty x.file.
func (x *Index) migrateRecords(old *oldIndex) (err error) {
	if x.tree, err = btree.Open(x.file); err != nil {
		return err
	}
	x.state = old.state
	x.state.Version = formatVersion
	x.state.TriedKeys = 0
	x.state.RestoreEndHeight = old.state.Height
	x.state.RestoreEndMs = old.state.TimeMs
	if !old.state.HasBalances {
		return nil
	}
	pending := x.startChanges()
	if err := old.copyRecords(pending); err != nil {
		return err
	}
	return pending.commit()
}
