package rawsocket

import (
	"net"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo returns the kernel's state of tcp, or zero values if the kernel does not answer.
func ReadTCPInfo(tcp *net.TCPConn) (info unix.TCPInfo) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { readTCPInfo(descriptor, &info) })
	}
	return info
}
