//go:build !linux || 386

package transport

import "syscall"

func (s *socket) readData(data []byte) (int, error) { return s.TCPConn.Read(data) }

func writeSocket(descriptor uintptr, data []byte) int {
	count, _ := syscall.Write(int(descriptor), data)
	return max(count, 0)
}
