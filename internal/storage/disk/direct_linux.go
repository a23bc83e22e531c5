package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteDirectAt implements File. Linux answers EINVAL if the file system or the alignment does not allow O_DIRECT.
func (f *systemFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	if f.setStatusFlags(unix.O_DIRECT) != nil {
		return f.WriteAt(data, offset)
	}
	count, writeErr := f.WriteAt(data, offset)
	if err := f.setStatusFlags(0); err != nil {
		return count, errors.Join(writeErr, &os.PathError{Op: "clear O_DIRECT", Path: f.Name(), Err: err})
	}
	if errors.Is(writeErr, syscall.EINVAL) {
		return f.WriteAt(data, offset)
	}
	return count, writeErr
}

// setStatusFlags replaces the flags that F_SETFL controls. openSystemFile sets none that affects a regular file.
func (f *systemFile) setStatusFlags(flags int) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) { _, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags) })
	return errors.Join(controlErr, err)
}
