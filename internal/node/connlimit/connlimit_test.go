package connlimit

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

type testConnection struct{ isClosed bool }

func (c *testConnection) Close() error {
	c.isClosed = true
	return nil
}

func addConnections(pool *Pool, group Group, count int) (connections []*testConnection) {
	for range count {
		connections = append(connections, new(testConnection))
		pool.Add(connections[len(connections)-1], group)
	}
	return connections
}

func countOpen(connections []*testConnection) (count int) {
	for _, connection := range connections {
		if !connection.isClosed {
			count++
		}
	}
	return count
}

func TestListenersGetHalfOfTheDescriptors(t *testing.T) {
	for _, limit := range []int{256, 1024, 65536, 1 << 20} {
		b := divideDescriptors(limit)
		require.Equal(t, limit/2, b.PeerHandshakes+b.APIHandshakes+b.APIConnections+b.AdminConnections)
		require.Positive(t, min(b.PeerHandshakes, b.APIHandshakes, b.APIConnections, b.AdminConnections))
	}
	require.LessOrEqual(t, ComputeRequiredLimit(120), 1024)
}

func TestAFullPoolEvictsTheOldestOfTheLargestGroup(t *testing.T) {
	pool := NewPool(100)
	member := addConnections(pool, Group{Owner: "member"}, 3)
	var flood []*testConnection
	for host := range 24 {
		flood = append(flood, addConnections(pool, Group{Owner: fmt.Sprint(host)}, 256)...)
	}
	require.Equal(t, 3, countOpen(member))
	require.Equal(t, 97, countOpen(flood))
	require.True(t, flood[0].isClosed)
	require.False(t, flood[len(flood)-1].isClosed)
	require.EqualValues(t, len(flood)-97, pool.CountEvictions())
}

func TestMoreSourcesThanSlotsDoNotEvictATrustedSource(t *testing.T) {
	pool := NewPool(100)
	member := addConnections(pool, Group{Owner: "member", IsTrusted: true}, trustedWeight-1)
	for host := range 1000 {
		addConnections(pool, Group{Owner: fmt.Sprint(host)}, 1)
	}
	require.Equal(t, len(member), countOpen(member))
}

func TestATrustedSourceDoesNotKeepANewOneOut(t *testing.T) {
	pool := NewPool(100)
	addConnections(pool, Group{Owner: "faulty", IsTrusted: true}, 1000)
	member := addConnections(pool, Group{Owner: "member"}, 2)
	addConnections(pool, Group{Owner: "faulty", IsTrusted: true}, 1000)
	require.Equal(t, 2, countOpen(member))
}

func TestAReleasedConnectionFreesItsSlotAndStaysOpen(t *testing.T) {
	pool, connection := NewPool(1), new(testConnection)
	slot := pool.Add(connection, Group{})
	slot.Release()
	slot.Release()
	slot.SetActive(true)
	require.Equal(t, 1, countOpen(addConnections(pool, Group{}, 3)))
	require.False(t, connection.isClosed)
}

func TestAMemberHasABoundedNumberOfTrustedSources(t *testing.T) {
	gate := NewGate(1)
	parseAddress := func(text string) net.Addr { return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(text)) }
	gate.TrustAddress("honest", parseAddress("[::ffff:127.0.0.1]:1"))
	for host := range 100 {
		gate.TrustAddress("faulty", parseAddress(fmt.Sprintf("127.0.0.%d:1", host)))
	}
	require.Len(t, gate.memberCounts, maxSourcesPerMember+1)
	require.True(t, gate.IsTrusted("127.0.0.1"))
	require.Equal(t, GetSource(parseAddress("[2001:db8::1]:1")), GetSource(parseAddress("[2001:db8::2:3]:2")))
}

// serveEcho serves gate with an authentication that echoes its input, and returns a function that connects to it.
func serveEcho(t *testing.T, gate *Gate) (dial func() net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan struct{})
	go func() {
		gate.Serve(listener, slog.Default(), func(tcp net.Conn) { _, _ = io.Copy(tcp, tcp) })
		close(served)
	}()
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		<-served
	})
	return func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func requireEcho(t *testing.T, connection net.Conn) {
	_, err := connection.Write([]byte{1})
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestSilentConnectionsDoNotEvictAHandshakeFromTheSameAddress(t *testing.T) {
	const capacity = 8
	dial := serveEcho(t, NewGate(capacity))
	member := dial()
	requireEcho(t, member)
	var silent []net.Conn
	for range 5 * capacity {
		silent = append(silent, dial())
	}
	_, err := silent[len(silent)-capacity].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	requireEcho(t, member)
}

func TestFullPoolEvictsFromTheLargestKeyOfAGroup(t *testing.T) {
	pool, group := NewPool(4), Group{Owner: "firm"}
	oldest := pool.AddWithKey(io.NopCloser(nil), group, "payment")
	for range 10 {
		pool.AddWithKey(io.NopCloser(nil), group, "read-only")
	}
	require.EqualValues(t, 7, pool.CountEvictions())
	require.NotNil(t, oldest.element)
}

func TestWaitingHandshakesDoNotEvictAStartedOneFromTheSameAddress(t *testing.T) {
	const capacity = 8
	gate := NewGate(capacity)
	gate.untrustedQueue.limiter = rate.NewLimiter(rate.Every(time.Hour), 1)
	dial := serveEcho(t, gate)
	member := dial()
	requireEcho(t, member)
	for range 5 * capacity {
		_, _ = dial().Write([]byte{1}) // It fails if the gate has closed the connection.
		require.Eventually(t, func() bool {
			gate.Pool.mutex.Lock()
			defer gate.Pool.mutex.Unlock()
			return gate.groups[Group{Owner: "127.0.0.1"}] == nil
		}, time.Minute, time.Millisecond)
	}
	require.Eventually(t, func() bool { return gate.CountEvictions() > 4*capacity }, time.Minute, time.Millisecond)
	requireEcho(t, member)
}

// Expected: the member's connection stays open until its handshake starts. Only that handshake identifies the member.
func TestKnownIssueFloodFromAMembersAddressEvictsItsWaitingHandshake(t *testing.T) {
	const capacity = 8
	gate := NewGate(capacity)
	gate.TrustAddress("member", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	gate.trustedQueue.turn <- struct{}{} // An earlier connection waits for the rate limiter.
	defer func() { <-gate.trustedQueue.turn }()
	dial := serveEcho(t, gate)
	var waiting []net.Conn
	for range capacity {
		connection := dial()
		waiting = append(waiting, connection)
		_, err := connection.Write([]byte{1})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			gate.Pool.mutex.Lock()
			defer gate.Pool.mutex.Unlock()
			slots := gate.groups[Group{Owner: "127.0.0.1", IsActive: true, IsTrusted: true}]
			return slots != nil && slots.Len() == len(waiting)
		}, time.Minute, time.Millisecond)
	}
	dial()
	member := waiting[0]
	require.NoError(t, member.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := member.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
