package disk

import "golang.org/x/sys/unix"

// Prefetch implements File. It is advice, so the read that follows reports any failure.
func (f *systemFile) Prefetch(offset int64, byteCount int) {
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			_ = unix.Fadvise(int(descriptor), offset, int64(byteCount), unix.FADV_WILLNEED)
		})
	}
}
