package apitest

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestClientTimesOutAndSettlesInVirtualTime(t *testing.T) {
	require.False(t, isTimeVirtual())
	RunInVirtualTime(t, func(t *testing.T) {
		require.True(t, isTimeVirtual())
		network, startedAt := Start(t, Options{}), time.Now()
		c := NewClient(t, network.GetClientConfig(0))
		_, err := c.Submit(t.Context(), NewTransfer(0, 1))
		require.ErrorAs(t, err, new(*client.PendingError))
		require.InDelta(t, Timeout, time.Since(startedAt), float64(time.Second))
		network.CommitContinuously(10 * time.Millisecond)
		_, err = c.Submit(t.Context(), NewTransfer(0, 1))
		require.NoError(t, err)
	})
}

func TestMemoryConnectionHasTheBufferDeadlinesAndErrorsOfTCP(t *testing.T) {
	RunInVirtualTime(t, func(t *testing.T) {
		listener, accepted := Listen(t), make(chan net.Conn, 1)
		go func() {
			connection, _ := listener.Accept()
			accepted <- connection
		}()
		clientEnd, err := DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		serverEnd := <-accepted

		require.NoError(t, clientEnd.SetDeadline(time.Now().Add(time.Hour)))
		writtenCount, err := clientEnd.Write(make([]byte, connectionBufferBytes+1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, connectionBufferBytes, writtenCount)
		_, err = clientEnd.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, clientEnd.Close())
		received, err := io.ReadAll(serverEnd)
		require.NoError(t, err)
		require.Len(t, received, connectionBufferBytes)
		_, err = serverEnd.Write([]byte{1})
		require.ErrorIs(t, err, syscall.EPIPE)

		require.NoError(t, listener.Close())
		_, err = DialContext(t.Context(), "tcp", listener.Addr().String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
