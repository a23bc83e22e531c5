package rawsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openPair(t *testing.T) (local, remote *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return Wrap(dialed).(*Conn), Wrap(accepted).(*Conn)
}

func TestWriteContinuesWhereWriteAvailableFoundTheSocketFull(t *testing.T) {
	local, remote := openPair(t)
	require.NoError(t, local.SetWriteBuffer(maxCallBytes))
	sent := make([]byte, 32*maxCallBytes+1)
	_, _ = rand.Read(sent)
	availableCount := local.WriteAvailable(sent)
	require.Positive(t, availableCount)
	require.Less(t, availableCount, len(sent))

	writeErrors := make(chan error, 1)
	go func() {
		count, err := local.Write(sent[availableCount:])
		if availableCount+count != len(sent) {
			err = errors.Join(err, io.ErrShortWrite)
		}
		writeErrors <- errors.Join(err, local.CloseWrite())
	}()
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.NoError(t, <-writeErrors)
	require.True(t, bytes.Equal(sent, received))
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	local, remote := openPair(t)
	buffer := make([]byte, 1)
	count, err := local.Read(nil)
	require.NoError(t, err)
	require.Zero(t, count)

	require.NoError(t, local.SetDeadline(time.Now().Add(time.Millisecond)))
	_, err = local.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, err.(net.Error).Timeout()) //nolint:errorlint // Package tls asserts the type in this way.
	_, expected := local.TCPConn.Read(buffer)
	require.EqualError(t, err, expected.Error())
	require.NoError(t, local.SetDeadline(time.Time{}))

	require.NoError(t, remote.SetLinger(0))
	require.NoError(t, remote.Close())
	_, err = local.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = local.Write(buffer)
	require.ErrorIs(t, err, syscall.EPIPE)
	require.Zero(t, local.WriteAvailable(buffer))

	_, err = remote.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = remote.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestWrapLeavesOtherConnectionsUnchanged(t *testing.T) {
	pipe, _ := net.Pipe()
	require.Same(t, pipe, Wrap(pipe))
}
