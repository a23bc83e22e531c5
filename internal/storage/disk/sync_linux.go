package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync calls fdatasync, which covers the size but skips timestamps. Other systems use os.File.Sync.
func (f *systemFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(syncErr, syscall.EINTR) {
			syncErr = syscall.Fdatasync(int(descriptor))
		}
		if syncErr == nil {
			f.evictOldPages(int(descriptor))
		}
	})
	if err == nil && syncErr != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return err
}

// evictOldPages drops all but the end of a growing log from the page cache. Old blocks are rarely read,
// and would otherwise displace the ID index. A file that is synced only once stays cached.
func (f *systemFile) evictOldPages(descriptor int) {
	const cachedBytes, stepBytes = 4 << 20, 1 << 20
	size, err := f.GetSize()
	if err != nil {
		return
	}
	start, end := f.evictedSize.Load(), (f.syncedSize.Swap(size)-cachedBytes)/stepBytes*stepBytes
	if end > start {
		f.evictedSize.Store(end)
		_ = unix.Fadvise(descriptor, start, end-start, unix.FADV_DONTNEED) // Advice only.
	}
}
