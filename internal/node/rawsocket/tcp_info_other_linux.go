//go:build !(amd64 || arm64) || race

package rawsocket

import "golang.org/x/sys/unix"

func readTCPInfo(descriptor uintptr, info *unix.TCPInfo) {
	if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		*info = *result
	}
}
