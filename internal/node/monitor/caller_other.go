//go:build !linux

package monitor

import "net"

// isTrustedCaller accepts every local user, since only Linux lists the owner of a TCP socket.
func isTrustedCaller(_, _ *net.TCPAddr) bool { return true }
