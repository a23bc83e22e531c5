//go:build (amd64 || arm64) && !race

package rawsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func receiveBytes(descriptor uintptr, data []byte) (count int, err error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, unix.MSG_DONTWAIT)
}

// flagEndOfRecord keeps later data out of the last segment of a send, and out of its retransmissions.
const flagEndOfRecord = unix.MSG_EOR

func sendBytes(descriptor uintptr, data []byte, flags uintptr) (count int, err error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, flags|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func transferBytes(callNumber, descriptor uintptr, data []byte, flags uintptr) (count int, err error) {
	for {
		result, _, errno := unix.RawSyscall6(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))),
			uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(result), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func readTCPInfo(descriptor uintptr, info *unix.TCPInfo) {
	length := uint32(unsafe.Sizeof(*info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&length)), 0)
}
