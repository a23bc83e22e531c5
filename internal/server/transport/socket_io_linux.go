//go:build !386

package transport

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The sockets never block, so these calls bypass the Go scheduler. An ordinary system call wakes the runtime's monitor
// thread, which then polls every 20 µs. journal/cpu.md has the measurements.

// transferData makes the system call with number, which is recvfrom or sendto.
func transferData(number, descriptor uintptr, data []byte, flags uintptr) (count int, errno unix.Errno) {
	result, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))),
		uintptr(len(data)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), 0
}

// readData waits for data like net.TCPConn.Read.
func (s *socket) readData(data []byte) (count int, err error) {
	var errno unix.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferData(unix.SYS_RECVFROM, descriptor, data, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err == nil && errno != 0:
		err = os.NewSyscallError("read", errno)
	case err == nil && count == 0 && len(data) > 0:
		err = io.EOF
	}
	return count, err
}

// writeSocket returns the number of bytes that the kernel has accepted, which is 0 after an error.
func writeSocket(descriptor uintptr, data []byte) int {
	count, _ := transferData(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
	return count
}
