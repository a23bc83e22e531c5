package disk

import (
	"errors"
	"os"
	"syscall"
)

// Sync calls fdatasync, which covers the size but skips timestamps. Other systems use os.File.Sync.
func (f systemFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error = syscall.EINTR
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(syncErr, syscall.EINTR) {
			syncErr = syscall.Fdatasync(int(descriptor))
		}
	})
	if err == nil && syncErr != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: syncErr}
	}
	return err
}
