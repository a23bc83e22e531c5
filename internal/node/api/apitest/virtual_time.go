package apitest

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// drainDuration exceeds the timeouts of the goroutines that outlive a closed client or server.
const drainDuration = 10 * time.Minute

// StartTime is the time at which RunInVirtualTime starts a test. It is far from midnight, and after every release.
var StartTime = time.Date(2027, time.March, 10, 12, 0, 0, 0, time.UTC)

// RunInVirtualTime runs test in a bubble of testing/synctest, whose clock advances only while all its goroutines are
// blocked. The result then does not depend on the machine's speed. test cannot call t.Run or t.Parallel, must connect
// only by Listen and DialContext, and must end its goroutines. See journal/decisions/testing/virtual-clock.md.
func RunInVirtualTime(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(drainDuration) }) // The clock stops after the last cleanup.
		time.Sleep(time.Until(StartTime))
		test(t)
	})
}

// RunSubtest is t.Run with RunInVirtualTime.
func RunSubtest(t *testing.T, name string, test func(t *testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { RunInVirtualTime(t, test) })
}

// isTimeVirtual reports whether the caller is in a bubble, where a time has no monotonic reading for Round to remove.
func isTimeVirtual() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal ignores the monotonic reading.
}

// Listen returns a listener on a free loopback port. In virtual time it has no socket, and only DialContext reaches it.
func Listen(t TB) net.Listener {
	if isTimeVirtual() {
		return openMemoryListener()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// DialContext connects to the address of a listener from Listen.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if isTimeVirtual() {
		return dialMemoryListener(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// NewHTTPClient returns a client that connects with DialContext. It changes transport.
func NewHTTPClient(t TB, transport *http.Transport) *http.Client {
	transport.DialContext = DialContext
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// NewUnstartedServer is httptest.NewUnstartedServer on a listener from Listen. It is closed when the test ends.
func NewUnstartedServer(t TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler, ReadHeaderTimeout: Timeout}}
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}
