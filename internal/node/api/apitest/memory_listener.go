package apitest

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

// RemoteClientHost replaces the host of a memory listener's address for a client that stands for another machine.
const RemoteClientHost = "127.0.0.2"

var (
	// memoryListeners maps the port of each open memoryListener, as a string, to it.
	memoryListeners sync.Map
	// allocatedPortCount counts the ports of listeners, and of dialers.
	allocatedPortCount struct{ listeners, dialers atomic.Uint32 }
)

// buildLoopbackAddress returns an address on loopback, since a server accepts plaintext only there.
func buildLoopbackAddress(sequenceNumber uint32) *net.TCPAddr {
	const firstPort, portCount = 1024, 1<<16 - 1024
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(firstPort + sequenceNumber%portCount)}
}

// memoryListener is a net.Listener without a socket, since the virtual clock stops while a goroutine waits for one.
type memoryListener struct {
	address     *net.TCPAddr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func openMemoryListener() *memoryListener {
	l := &memoryListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	for isInUse := true; isInUse; {
		l.address = buildLoopbackAddress(allocatedPortCount.listeners.Add(1))
		_, isInUse = memoryListeners.LoadOrStore(strconv.Itoa(l.address.Port), l)
	}
	return l
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.closeOnce.Do(func() {
		memoryListeners.Delete(strconv.Itoa(l.address.Port))
		close(l.closed)
	})
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }

// dialMemoryListener connects to the listener with the port of address, whatever the host.
func dialMemoryListener(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if found, isOpen := memoryListeners.Load(port); isOpen {
		l := found.(*memoryListener)
		source := buildLoopbackAddress(allocatedPortCount.dialers.Add(1))
		if host == RemoteClientHost {
			source.IP = net.ParseIP(host)
		}
		clientEnd, serverEnd := newConnectionPair(source, l.address)
		select {
		case l.connections <- serverEnd:
			return clientEnd, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
}
