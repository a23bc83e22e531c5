package monitor

import (
	"io"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOtherUsersGetNoProfileAndStartNoStop(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil || os.Geteuid() != 0 {
		t.Skip("the test runs curl as another user")
	}
	f := newFixture(t)
	f.sources.ReserveStop, f.sources.RehearseStop = func(bool) {}, func() {}
	server := httptest.NewServer(f)
	defer server.Close()
	for _, request := range [][3]string{
		{"GET", "/debug/pprof/heap", "403"}, {"PUT", stopReservationPath, "403"}, {"DELETE", stopReservationPath, "403"},
		{"PUT", stopRehearsalPath, "403"}, {"GET", reportPath, "200"}, {"GET", metricsPath, "200"},
	} {
		for userID, expected := range map[uint32]string{0: "200", 65534: request[2]} {
			command := exec.CommandContext(t.Context(), "curl", "--silent", "--noproxy", "*", "--output", os.DevNull,
				"--write-out", "%{http_code}", "--request", request[0], server.URL+request[1])
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
			command.Dir = "/"
			status, err := command.Output()
			require.NoError(t, err)
			require.Equal(t, expected, string(status), "user %d, %v", userID, request)
		}
	}
}

func TestClosedSocketIsNotTrusted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	caller, server := accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr)
	require.True(t, isTrustedCaller(caller, server))
	require.NoError(t, client.Close())
	_, err = io.ReadAll(accepted)
	require.NoError(t, err)
	require.False(t, isTrustedCaller(caller, server))
}
