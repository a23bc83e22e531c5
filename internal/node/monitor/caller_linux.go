package monitor

import (
	"net"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// isTrustedCaller reports whether root or this process's user owns the local socket that connects caller to server.
func isTrustedCaller(caller, server *net.TCPAddr) bool {
	const established = 1 // The kernel lists a closed socket as root's.
	process, err := procfs.NewFS("/proc/self")
	if err != nil {
		return false
	}
	sockets, _ := process.NetTCP()      //nolint:staticcheck // The service unit allows no netlink socket.
	ipv6Sockets, _ := process.NetTCP6() //nolint:staticcheck // As above.
	for _, socket := range slices.Concat(sockets, ipv6Sockets) {
		if socket.LocalAddr.Equal(caller.IP) && socket.LocalPort == uint64(caller.Port) &&
			socket.RemAddr.Equal(server.IP) && socket.RemPort == uint64(server.Port) {
			return socket.St == established && (socket.UID == 0 || socket.UID == uint64(os.Geteuid()))
		}
	}
	return false
}
