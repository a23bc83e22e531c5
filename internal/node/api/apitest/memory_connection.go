package apitest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// connectionBufferBytes is what each direction of a connection holds before a write blocks. net.Pipe has no buffer, so
// an HTTP/2 writer would block while it holds a mutex, and the virtual clock stops while a goroutine waits for a mutex.
const connectionBufferBytes = 4 << 20

// memoryStream is one direction of a connection.
type memoryStream struct {
	mutex sync.Mutex
	// changed signals a change of any field below, or the expiry of a deadline.
	changed        sync.Cond
	buffer         bytes.Buffer
	reader, writer streamEnd
}

type streamEnd struct {
	isClosed bool
	deadline time.Time
}

func newMemoryStream() *memoryStream {
	s := new(memoryStream)
	s.changed.L = &s.mutex
	return s
}

func (s *memoryStream) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.Broadcast()
}

// waitUntil blocks until isReady returns true, or fails once end is closed or past its deadline. It needs s.mutex.
func (s *memoryStream) waitUntil(end *streamEnd, isReady func() bool) error {
	for {
		switch {
		case end.isClosed:
			return net.ErrClosed
		case !end.deadline.IsZero() && !time.Now().Before(end.deadline):
			return os.ErrDeadlineExceeded
		case isReady():
			return nil
		case end.deadline.IsZero():
			s.changed.Wait()
		default:
			timer := time.AfterFunc(time.Until(end.deadline), func() { s.applyChange(func() {}) })
			s.changed.Wait()
			timer.Stop()
		}
	}
}

// memoryConnection is a net.Conn with the buffering, the deadlines and the errors of TCP.
type memoryConnection struct {
	incoming, outgoing          *memoryStream
	localAddress, remoteAddress net.Addr
}

func newConnectionPair(clientAddress, serverAddress net.Addr) (clientEnd, serverEnd net.Conn) {
	requests, responses := newMemoryStream(), newMemoryStream()
	return &memoryConnection{responses, requests, clientAddress, serverAddress},
		&memoryConnection{requests, responses, serverAddress, clientAddress}
}

func (c *memoryConnection) Read(data []byte) (int, error) {
	s := c.incoming
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.waitUntil(&s.reader, func() bool { return s.buffer.Len() > 0 || s.writer.isClosed }); err != nil {
		return 0, c.wrapError("read", err)
	} else if s.buffer.Len() == 0 {
		return 0, io.EOF
	}
	s.changed.Broadcast()
	readCount, err := s.buffer.Read(data)
	if s.buffer.Len() == 0 {
		s.buffer = bytes.Buffer{} // Some tests measure the heap.
	}
	return readCount, err
}

func (c *memoryConnection) Write(data []byte) (writtenCount int, err error) {
	s := c.outgoing
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isWritable := func() bool { return s.buffer.Len() < connectionBufferBytes || s.reader.isClosed }
	for writtenCount < len(data) {
		if err := s.waitUntil(&s.writer, isWritable); err != nil {
			return writtenCount, c.wrapError("write", err)
		} else if s.reader.isClosed {
			return writtenCount, c.wrapError("write", syscall.EPIPE)
		}
		chunkBytes := min(len(data)-writtenCount, connectionBufferBytes-s.buffer.Len())
		s.buffer.Write(data[writtenCount:][:chunkBytes])
		writtenCount += chunkBytes
		s.changed.Broadcast()
	}
	return writtenCount, nil
}

func (c *memoryConnection) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// Close leaves the written bytes for the peer to read.
func (c *memoryConnection) Close() error {
	c.incoming.applyChange(func() { c.incoming.reader.isClosed, c.incoming.buffer = true, bytes.Buffer{} })
	c.outgoing.applyChange(func() { c.outgoing.writer.isClosed = true })
	return nil
}

func (c *memoryConnection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It cannot fail.
	return c.SetWriteDeadline(deadline)
}

func (c *memoryConnection) SetReadDeadline(deadline time.Time) error {
	c.incoming.applyChange(func() { c.incoming.reader.deadline = deadline })
	return nil
}

func (c *memoryConnection) SetWriteDeadline(deadline time.Time) error {
	c.outgoing.applyChange(func() { c.outgoing.writer.deadline = deadline })
	return nil
}

func (c *memoryConnection) LocalAddr() net.Addr  { return c.localAddress }
func (c *memoryConnection) RemoteAddr() net.Addr { return c.remoteAddress }
