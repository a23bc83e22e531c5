package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpRTOMaxMs is TCP_RTO_MAX_MS, which Linux has since 6.15.
const tcpRTOMaxMs = 44

// socketProfile is the TCP tuning of a lane. journal/peer-transport.md has the measurements.
type socketProfile struct {
	// congestionControls are in order of preference; the host may not allow all of them.
	congestionControls []string
	// unsentBytes limits the kernel's backlog, from which old frames cannot be dropped.
	unsentBytes int
	// timeout ends a connection whose data or keepalive probes stay unacknowledged.
	timeout time.Duration
}

var socketProfiles = [laneCount]socketProfile{
	// BBR paces a lone frame over up to a quarter of a round trip, so it waits for adaptToLoss.
	LaneConsensus: {[]string{"cubic", "reno"}, 16 << 10, 13 * time.Second},
	LaneBulk:      {[]string{"bbr"}, 128 << 10, 30 * time.Second},
}

// keepAlive sends four probes within the consensus lane's timeout. The bulk lane needs none, since it
// ends with its session.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 6 * time.Second, Interval: 2 * time.Second, Count: 4}

// maxRetransmissionTimeout bounds the silence of a surviving connection after a link heals.
const maxRetransmissionTimeout = 4 * time.Second

// Socket options are best effort: an unsupported one costs speed, never correctness.
func setCongestionControl(descriptor uintptr, lane Lane) {
	for _, name := range socketProfiles[lane].congestionControls {
		if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
			return
		}
	}
}

// buildSocketControl selects the congestion control before the connection exists, so that a
// host's default of BBR never enables pacing on it.
func buildSocketControl(lane Lane) func(string, string, syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) { setCongestionControl(descriptor, lane) })
	}
}

func tuneSocket(s *socket, lane Lane) {
	profile := socketProfiles[lane]
	if lane == LaneConsensus {
		_ = s.SetKeepAliveConfig(keepAlive)
	}
	_ = s.raw.Control(func(descriptor uintptr) {
		setCongestionControl(descriptor, lane)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, profile.unsentBytes)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(profile.timeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxMs, int(maxRetransmissionTimeout.Milliseconds()))
	})
}

// readTCPInfo returns zero values if the kernel does not answer.
func readTCPInfo(tcp *net.TCPConn) (info unix.TCPInfo) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *result
			}
		})
	}
	return info
}

// getRoundTrip returns the kernel's estimate, or 0 if it has none.
func getRoundTrip(tcp *net.TCPConn) time.Duration {
	return time.Duration(readTCPInfo(tcp).Rtt) * time.Microsecond
}

// adaptToLoss moves a connection between sites to BBR after its first retransmission, and reports
// whether it did. Loss-based control would shrink the window, and a sparse sender never regrows it.
func adaptToLoss(s *socket) (isAdapted bool) {
	const maxLocalRoundTripMicroseconds = 3000
	if info := readTCPInfo(s.TCPConn); info.Total_retrans == 0 || info.Min_rtt <= maxLocalRoundTripMicroseconds {
		return false
	}
	_ = s.raw.Control(func(descriptor uintptr) { setCongestionControl(descriptor, LaneBulk) })
	return true
}
