package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
)

const lockFileName = "LOCK"

// ErrLocked means that another process has the directory open.
var ErrLocked = errors.New("directory is in use by another process")

// Directory is an FS on the operating system. It holds a lock until Close or process exit.
type Directory struct {
	root     string
	lockFile *os.File
	// accessMode is os.O_RDWR or os.O_RDONLY.
	accessMode int
}

// OpenDirectory durably creates root if it is missing, and locks it.
func OpenDirectory(root string) (*Directory, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	if err := MakeDirectoryDurably(root); err != nil {
		return nil, err
	}
	if err := CheckOwner(filepath.Join(root, lockFileName)); err != nil {
		return nil, err
	}
	lockFile, err := os.OpenFile(filepath.Join(root, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return lockDirectory(root, lockFile, os.O_RDWR, syscall.LOCK_EX)
}

// OpenDirectoryReadOnly locks an existing directory, which may be on a read-only file system. Its files refuse writes.
// The lock is shared, so readers do not exclude each other, and it needs no write access to the lock file.
func OpenDirectoryReadOnly(root string) (*Directory, error) {
	lockFile, err := os.Open(filepath.Join(root, lockFileName))
	if errors.Is(err, os.ErrNotExist) { // A backup may omit the file.
		lockFile, err = os.Open(root)
	}
	if err != nil {
		return nil, err
	}
	return lockDirectory(root, lockFile, os.O_RDONLY, syscall.LOCK_SH)
}

func lockDirectory(root string, lockFile *os.File, accessMode, lockMode int) (*Directory, error) {
	if err := syscall.Flock(int(lockFile.Fd()), lockMode|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", root, err), lockFile.Close())
	}
	return &Directory{root: root, lockFile: lockFile, accessMode: accessMode}, nil
}

// Close releases the lock. It does so explicitly, since a child between fork and exec shares the descriptor.
func (d *Directory) Close() error {
	return errors.Join(syscall.Flock(int(d.lockFile.Fd()), syscall.LOCK_UN), d.lockFile.Close())
}

func (d *Directory) resolvePath(name string) string {
	return filepath.Join(d.root, filepath.FromSlash(path.Clean("/"+name)))
}

func (d *Directory) openFile(name string, flags int) (File, error) {
	return openSystemFile(d.resolvePath(name), flags, 0o600)
}

// OpenOrCreateFile opens a file of the operating system that is outside any Directory.
func OpenOrCreateFile(name string) (File, error) {
	return openSystemFile(name, os.O_RDWR|os.O_CREATE, 0o600)
}

func openSystemFile(name string, flags int, mode os.FileMode) (File, error) {
	file, err := os.OpenFile(name, flags, mode)
	if err != nil {
		return nil, err
	}
	return &systemFile{File: file}, nil
}

// Create implements FS.
func (d *Directory) Create(name string) (File, error) {
	return d.openFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Open implements FS.
func (d *Directory) Open(name string) (File, error) { return d.openFile(name, d.accessMode) }

// Rename implements FS.
func (d *Directory) Rename(oldName, newName string) error {
	return os.Rename(d.resolvePath(oldName), d.resolvePath(newName))
}

// Remove implements FS.
func (d *Directory) Remove(name string) error { return os.Remove(d.resolvePath(name)) }

// MakeDirectory implements FS. It syncs each parent below the root even if the directory exists,
// because a killed process may have created it without a sync.
func (d *Directory) MakeDirectory(name string) error {
	err := os.MkdirAll(d.resolvePath(name), 0o700)
	for name = path.Clean("/" + name); err == nil && name != "/"; name = path.Dir(name) {
		err = d.SyncDirectory(path.Dir(name))
	}
	return err
}

// ListDirectory implements FS.
func (d *Directory) ListDirectory(name string) (names []string, err error) {
	entries, err := os.ReadDir(d.resolvePath(name))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// SyncDirectory implements FS.
func (d *Directory) SyncDirectory(name string) error { return syncDirectory(d.resolvePath(name)) }

func syncDirectory(name string) error {
	directory, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncParentDirectory makes the name of a file of the operating system durable, which a sync of the file does not.
func SyncParentDirectory(name string) error { return syncDirectory(filepath.Dir(name)) }

// ReplaceSystemFile is ReplaceFile for a file of the operating system that is outside any Directory.
func ReplaceSystemFile(name string, data []byte, mode os.FileMode) error {
	return StreamSystemFile(name, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// StreamSystemFile is ReplaceSystemFile with the content that write produces. If write fails, name is unchanged.
// If name is a symbolic link, it replaces the target.
func StreamSystemFile(name string, mode os.FileMode, write func(io.Writer) error) error {
	name, err := resolveLinks(name)
	if err != nil {
		return err
	}
	removeAbandonedFiles(name)
	// No lock excludes other processes here, so each has a temporary name of its own.
	temporaryName := fmt.Sprintf("%s.%d%s", name, os.Getpid(), TemporarySuffix)
	return replaceThrough(systemFiles{mode}, name, temporaryName, func(file File) error {
		// Without locks, removeAbandonedFiles fails to take one too, and removes nothing.
		_ = syscall.Flock(int(file.(*systemFile).Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		return write(io.NewOffsetWriter(file, 0))
	})
}

// resolveLinks returns the file that open(2) would write for name, also if that does not exist yet.
func resolveLinks(name string) (string, error) {
	target, _ := os.Readlink(name) // The write reports any other cause than the absence of a link.
	if target == "" {
		return name, nil
	}
	if resolved, err := filepath.EvalSymlinks(name); !errors.Is(err, os.ErrNotExist) {
		return resolved, err
	}
	if !filepath.IsAbs(target) {
		directory, err := filepath.EvalSymlinks(filepath.Dir(name))
		if err != nil {
			return "", err
		}
		target = filepath.Join(directory, target)
	}
	return resolveLinks(target)
}

// removeAbandonedFiles removes the temporary files that killed processes have left for name. The lock protects the
// file of a writer whose process ID belongs to another container or machine. A failure only leaves a file.
func removeAbandonedFiles(name string) {
	entries, _ := os.ReadDir(filepath.Dir(name))
	for _, entry := range entries {
		suffix, hasName := strings.CutPrefix(entry.Name(), filepath.Base(name)+".")
		digits, isTemporary := strings.CutSuffix(suffix, TemporarySuffix)
		if !hasName || !isTemporary || !entry.Type().IsRegular() {
			continue
		}
		processID, err := strconv.ParseUint(digits, 10, 31)
		if err != nil || !errors.Is(syscall.Kill(int(processID), 0), syscall.ESRCH) {
			continue
		}
		if file, err := os.Open(name + "." + suffix); err == nil {
			if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
				_ = os.Remove(file.Name())
			}
			_ = file.Close()
		}
	}
}

// systemFiles is a replacingFS for the operating system's paths. It creates files with mode.
type systemFiles struct{ mode os.FileMode }

// Create never writes through a link, or keeps the mode of a file, that has this name already.
func (s systemFiles) Create(name string) (File, error) {
	_ = os.Remove(name)
	return openSystemFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, s.mode)
}

func (systemFiles) Rename(oldName, newName string) error { return os.Rename(oldName, newName) }
func (systemFiles) Remove(name string) error             { return os.Remove(name) }
func (systemFiles) SyncDirectory(name string) error      { return syncDirectory(name) }

// MakeDirectoryDurably creates the directory at name and its missing parents, and syncs each new name.
func MakeDirectoryDurably(name string) error {
	name = filepath.Clean(name)
	if _, err := os.Stat(name); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(name)
	if err := MakeDirectoryDurably(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(name, 0o700); err != nil {
		return err
	}
	return syncDirectory(parent)
}

type systemFile struct {
	*os.File
	// syncedSize is the size at the previous Sync, and evictedSize the prefix dropped from the page cache.
	syncedSize, evictedSize atomic.Int64
}

func (f *systemFile) GetSize() (int64, error) {
	information, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return information.Size(), nil
}

func (f *systemFile) GetIdentity() (Identity, error) {
	information, err := f.Stat()
	if err != nil {
		return Identity{}, err
	}
	return Identity{Inode: information.Sys().(*syscall.Stat_t).Ino, BirthTimeNs: readBirthTimeNs(f.File)}, nil
}

// IsUnreadable reports whether err, from a read, means that the stored bytes are lost: EIO for a bad sector or a
// failed checksum of btrfs or ZFS, and EBADMSG for one of ext4 or XFS.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// CheckOwner refuses to run as root if name exists and belongs to another user, who could not open root's files.
func CheckOwner(name string) error {
	info, err := os.Stat(name)
	if err != nil || os.Geteuid() != 0 {
		return nil //nolint:nilerr // The caller creates name, or fails to open it.
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix && status.Uid != 0 {
		return fmt.Errorf("%s belongs to user %d, who could not open files that root creates; run the command with "+
			"sudo -u '#%d', or, if the service runs as root, chown -R root its data directory", name, status.Uid, status.Uid)
	}
	return nil
}
