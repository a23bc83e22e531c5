package btree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// A file has two kinds of lock, which do not conflict. The writer has its flock. A reader pins a commit with a shared
// lock on the bytes from the commit's number on, and the writer then reuses no page that this commit reaches.

const lockRetryInterval = 50 * time.Millisecond

// openWritableFile opens a file that may not be written, such as a backup, for reading.
func openWritableFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	_, statErr := os.Stat(path)
	if statErr == nil && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) {
		return os.Open(path)
	}
	return file, err
}

// OpenExistingFile opens the file at path without a lock, for PinLastCommit.
func OpenExistingFile(path string) (*os.File, error) { return openWritableFile(path, 0) }

// LockFile opens or creates the file at path, and takes the writer's lock until it is closed. It waits as RetryLock does.
func LockFile(ctx context.Context, path string, onWait func()) (file *os.File, err error) {
	err = RetryLock(ctx, onWait, func() (isLocked bool, err error) {
		if file, err = openWritableFile(path, os.O_CREATE); err != nil {
			return false, err
		}
		isLocked, err = TryLock(file)
		lockedInfo, _ := file.Stat()
		// The previous holder may have replaced the file.
		if currentInfo, _ := os.Stat(path); isLocked && os.SameFile(lockedInfo, currentInfo) {
			return true, nil
		}
		_ = file.Close()
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// RetryLock calls attempt until it is done or fails, or until ctx ends. It calls onWait once if it has to wait.
func RetryLock(ctx context.Context, onWait func(), attempt func() (isDone bool, err error)) error {
	for hasWaited := false; ; hasWaited = true {
		if isDone, err := attempt(); isDone || err != nil {
			return err
		}
		if !hasWaited {
			onWait()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("another process uses the file: %w", context.Cause(ctx))
		case <-time.After(lockRetryInterval):
		}
	}
}

// TryLock takes the writer's lock of file, unless another process has it.
func TryLock(file *os.File) (isLocked bool, err error) {
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil && !errors.Is(err, syscall.EWOULDBLOCK) {
		return false, fmt.Errorf("lock the file: %w", err)
	}
	return err == nil, nil
}

// Unlock releases the writer's lock of file.
func Unlock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_UN) }

// PinLastCommit opens the last commit of file, which needs no writer's lock. That commit, and those that the caller
// adds under that lock, stay readable until file is closed or pinned again. It fails on an empty file, and on a system
// without such locks.
func PinLastCommit(file *os.File) (*Tree, error) {
	if _, err := file.ReadAt(make([]byte, 1), 0); err != nil {
		return nil, err
	}
	// The lock precedes the read of the header, so any commit that starts after that read finds it.
	if err := pinAllCommits(file); err != nil {
		return nil, fmt.Errorf("lock the file for reading: %w", err)
	}
	tree, err := Open(file)
	if err != nil {
		return nil, err
	}
	return tree, unpinCommitsBefore(file, tree.header.commitCount)
}

// hasReaderBefore reports whether another open file has pinned a commit below commitCount.
func (t *Tree) hasReaderBefore(commitCount uint64) bool {
	file, isFile := t.storage.(*os.File)
	return isFile && hasPinBefore(file, commitCount)
}
