package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/internal/sdk/proof"
)

// connectionSet holds the TCP connections of one endpoint, and counts their calls and their received bytes.
type connectionSet struct {
	receivedBytes atomic.Int64
	// lossCount counts the failed reads and writes.
	lossCount atomic.Int64
	// lastIdentity is that of the connection that was identified last, or nil.
	lastIdentity atomic.Pointer[serverIdentity]

	mutex     sync.Mutex
	open      map[*ownedConnection]struct{}
	callCount int
	isRetired bool
}

// ownedConnection is a connection that Client.Close closes.
type ownedConnection struct {
	net.Conn
	set        *connectionSet
	unregister func() bool
	identity   atomic.Pointer[serverIdentity] // nil while unknown.
}

func (c *ownedConnection) setIdentity(identity *serverIdentity) {
	c.identity.Store(identity)
	c.set.lastIdentity.Store(identity)
}

// dial opens a connection for c.
func (s *connectionSet) dial(ctx context.Context, c *Client, network, address string) (*ownedConnection, error) {
	connection, err := c.config.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	owned := &ownedConnection{Conn: connection, set: s}
	owned.unregister = context.AfterFunc(c.ctx, func() { connection.Close() })
	s.update(func() {
		if s.open == nil {
			s.open = map[*ownedConnection]struct{}{}
		}
		s.open[owned] = struct{}{}
	})
	return owned, nil
}

// update applies change, and then closes the connections if they are retired and have no call.
func (s *connectionSet) update(change func()) {
	var closed map[*ownedConnection]struct{}
	s.mutex.Lock()
	if change(); s.isRetired && s.callCount == 0 {
		closed, s.open = s.open, nil
	}
	s.mutex.Unlock()
	for connection := range closed {
		connection.Close()
	}
}

// beginCall keeps retired connections open until endCall, which may be called repeatedly.
func (s *connectionSet) beginCall() (endCall func()) {
	s.update(func() { s.callCount++ })
	return sync.OnceFunc(func() { s.update(func() { s.callCount-- }) })
}

// retire closes the connections once their calls have ended.
func (s *connectionSet) retire() { s.update(func() { s.isRetired = true }) }

func (s *connectionSet) hasRetired() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isRetired
}

func (s *connectionSet) isConnected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.open) > 0
}

func (c *ownedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.set.receivedBytes.Add(int64(byteCount))
	return byteCount, c.countLoss(err)
}

func (c *ownedConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	return byteCount, c.countLoss(err)
}

func (c *ownedConnection) countLoss(err error) error {
	if err != nil {
		c.set.lossCount.Add(1)
	}
	return err
}

func (c *ownedConnection) Close() error {
	c.unregister()
	c.set.update(func() { delete(c.set.open, c) })
	return c.Conn.Close()
}

type responseObserverKey struct{}

// observeResponseBytes returns a context whose requests report each read of their response, on the reading goroutine.
func observeResponseBytes(ctx context.Context, onRead func(byteCount int)) context.Context {
	return context.WithValue(ctx, responseObserverKey{}, onRead)
}

// observedTransport counts the calls of connections, allows ancestry proofs, and implements observeResponseBytes.
type observedTransport struct {
	http.RoundTripper
	connections *connectionSet
}

func (t observedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	proof.AllowAncestry(request.Header) // Connect builds a new header for each request.
	endCall := t.connections.beginCall()
	response, err := t.RoundTripper.RoundTrip(groupBodyReads(request))
	if err != nil {
		endCall()
		return nil, err
	}
	onRead, _ := request.Context().Value(responseObserverKey{}).(func(int))
	// Connect does not close the body of every cancelled call.
	response.Body = observedBody{response.Body, onRead, endCall, context.AfterFunc(request.Context(), endCall)}
	return response, nil
}

type observedBody struct {
	io.ReadCloser
	onRead     func(byteCount int) // May be nil.
	endCall    func()
	unregister func() bool
}

func (b observedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if err == nil && b.onRead != nil {
		b.onRead(byteCount)
	}
	return byteCount, err
}

func (b observedBody) Close() error {
	defer b.endCall()
	b.unregister()
	return b.ReadCloser.Close()
}
