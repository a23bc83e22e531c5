// Package rawsocket reads and writes TCP sockets without the Go scheduler's accounting for system calls.
//
// The sockets of package net never block, but each ordinary system call wakes the runtime's monitor thread, which then
// polls every 20 µs until the process is idle again. journal/decisions/consensus/thread-wake-ups.md has the cost.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// maxCallBytes bounds the duration of one system call, during which the runtime cannot preempt the goroutine.
const maxCallBytes = 256 << 10

// Conn is a net.Conn whose Read and Write behave as those of the TCPConn.
type Conn struct {
	*net.TCPConn
	// Raw is the result of TCPConn.SyscallConn.
	Raw syscall.RawConn
}

// New returns a Conn for tcp.
func New(tcp *net.TCPConn) (*Conn, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &Conn{TCPConn: tcp, Raw: raw}, nil
}

// Wrap returns a Conn for connection if that is an open TCP socket, and otherwise connection.
func Wrap(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if wrapped, err := New(tcp); err == nil {
			return wrapped
		}
	}
	return connection
}

// Read implements net.Conn.
func (c *Conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	var result struct {
		count int
		err   error
	}
	err := c.Raw.Read(func(descriptor uintptr) (isDone bool) {
		result.count, result.err = receiveBytes(descriptor, data[:min(len(data), maxCallBytes)])
		return !errors.Is(result.err, syscall.EAGAIN)
	})
	switch {
	case err != nil || result.err != nil:
		return 0, c.buildError("read", err, result.err)
	case result.count == 0:
		return 0, io.EOF
	}
	return result.count, nil
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	var result struct {
		count int
		err   error
	}
	err := c.Raw.Write(func(descriptor uintptr) (isDone bool) {
		var count int
		count, result.err = sendUntilFull(descriptor, data[result.count:], 0)
		result.count += count
		return !errors.Is(result.err, syscall.EAGAIN)
	})
	if err != nil || result.err != nil {
		return result.count, c.buildError("write", err, result.err)
	}
	return result.count, nil
}

// WriteAvailable writes as much of data as the kernel accepts without blocking. It omits errors, which a Write of
// the remainder reports. On Linux data shares no segment with later writes, so a retransmission timeout repeats only
// the oldest write and not all that are unacknowledged.
func (c *Conn) WriteAvailable(data []byte) (count int) {
	_ = c.Raw.Write(func(descriptor uintptr) (isDone bool) {
		count, _ = sendUntilFull(descriptor, data, flagEndOfRecord)
		return true
	})
	return count
}

// sendUntilFull returns an error unless it has sent all of data.
func sendUntilFull(descriptor uintptr, data []byte, flags uintptr) (sentCount int, err error) {
	for sentCount < len(data) {
		count, err := sendBytes(descriptor, data[sentCount:min(len(data), sentCount+maxCallBytes)], flags)
		if err != nil {
			return sentCount, err
		}
		sentCount += count
	}
	return sentCount, nil
}

// buildError returns the error of package net for operation. pollErr, from Raw, takes precedence over callErr.
func (c *Conn) buildError(operation string, pollErr, callErr error) error {
	cause := os.NewSyscallError(operation, callErr)
	if wrapper, isWrapped := errors.AsType[*net.OpError](pollErr); isWrapped {
		cause = wrapper.Err
	} else if pollErr != nil {
		cause = pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
