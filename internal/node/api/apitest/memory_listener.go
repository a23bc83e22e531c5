package apitest

import (
	"context"
	"net"
	"sync"
)

// loopbackAddress is both addresses of every connection in memory, since a server takes plaintext only on loopback.
var loopbackAddress = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

// MemoryListener is a net.Listener without sockets, which testing/synctest needs.
type MemoryListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewMemoryListener returns an open listener.
func NewMemoryListener() *MemoryListener {
	return &MemoryListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

// Accept implements net.Listener.
func (l *MemoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *MemoryListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *MemoryListener) Addr() net.Addr { return loopbackAddress }

// DialContext connects to the listener, whatever the network and the address.
func (l *MemoryListener) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case l.connections <- memoryConnection{serverEnd}:
		return memoryConnection{clientEnd}, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type memoryConnection struct{ net.Conn }

func (memoryConnection) LocalAddr() net.Addr  { return loopbackAddress }
func (memoryConnection) RemoteAddr() net.Addr { return loopbackAddress }
