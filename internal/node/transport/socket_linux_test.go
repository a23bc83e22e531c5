package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/node/rawsocket"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func TestLongConnectionMovesToBBROnlyAfterLoss(t *testing.T) {
	topology, err := wan.ParseTopology([]byte("site,a,b\na,0,20\nb,20,0\nloss_percent,0\n"))
	require.NoError(t, err)
	emulator, err := wan.Start(topology)
	if errors.Is(err, wan.ErrNoPrivileges) {
		t.Skip(err)
	}
	require.NoError(t, err)
	defer emulator.Close()
	address := wan.GetSiteAddress(1).String() + ":7400"
	var listener net.Listener
	require.NoError(t, emulator.RunInSite("b", func() (err error) {
		listener, err = net.Listen("tcp", address)
		return err
	}))
	defer listener.Close()
	dialed, err := emulator.Dial(t.Context(), "a", "tcp", address)
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	go func() { _, _ = io.Copy(io.Discard, accepted) }()

	s := new(socket)
	s.Conn, err = rawsocket.New(dialed.(*net.TCPConn))
	require.NoError(t, err)
	getCongestionControl := func() (name string) {
		require.NoError(t, s.Raw.Control(func(descriptor uintptr) {
			name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		}))
		return strings.TrimRight(name, "\x00")
	}
	if tuneSocket(s, LaneBulk); getCongestionControl() != "bbr" {
		t.Skip("the kernel lacks BBR")
	}
	tuneSocket(s, LaneConsensus)
	require.False(t, adaptToLoss(s))
	require.NotEqual(t, "bbr", getCongestionControl())

	require.NoError(t, emulator.ApplyChange(wan.Change{Action: wan.ActionCut, Target: "a:b"}))
	require.Equal(t, 4, s.WriteAvailable([]byte("vote")))
	waitUntil(t, "a retransmission is seen", func() bool { return adaptToLoss(s) })
	require.Equal(t, "bbr", getCongestionControl())
}
