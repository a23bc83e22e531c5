//go:build amd64 || arm64

package waketimer

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptorBackend is a timerfd. Its system calls never block, and are raw so that they wake no other thread.
type descriptorBackend struct {
	file       *os.File
	descriptor uintptr
}

// openSystemBackend returns a Go timer if the process may not have a timerfd, or the runtime cannot poll it.
func openSystemBackend(onExpiry func()) backend {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return openRuntimeBackend(onExpiry)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil || file.SetReadDeadline(time.Time{}) != nil {
		_ = file.Close()
		return openRuntimeBackend(onExpiry)
	}
	go func() {
		// Read calls the function again at each readiness, until the file is closed.
		_ = raw.Read(func(descriptor uintptr) (isDone bool) {
			var expiryCount uint64
			_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)),
				unsafe.Sizeof(expiryCount))
			if errno != unix.EAGAIN {
				onExpiry()
			}
			return false
		})
	}()
	return descriptorBackend{file, uintptr(descriptor)}
}

// setDelay ignores the result, since the call fails only for invalid arguments.
func (b descriptorBackend) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, b.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (b descriptorBackend) stop() { _ = b.file.Close() }
