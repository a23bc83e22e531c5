package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/node/rawsocket"
)

// tcpRTOMaxMs is TCP_RTO_MAX_MS, which Linux has since 6.15.
const tcpRTOMaxMs = 44

// socketProfile is the TCP tuning of a lane. journal/decisions/consensus/peer-transport.md has the measurements.
type socketProfile struct {
	// congestionControls are in order of preference. Every kernel allows reno without privileges, and BBR
	// once its module is loaded. It allows cubic if that is the host's default.
	congestionControls []string
	// unsentBytes limits the kernel's backlog, from which old frames cannot be dropped.
	unsentBytes int
	// timeout ends a connection whose data or keepalive probes stay unacknowledged.
	timeout time.Duration
}

var socketProfiles = [laneCount]socketProfile{
	// BBR paces a lone frame over up to a quarter of a round trip, so it waits for adaptToLoss. Until
	// that first loss a connection is in slow start, where reno equals cubic.
	LaneConsensus: {[]string{"reno"}, 16 << 10, 13 * time.Second},
	LaneBulk:      {[]string{preferredBulkControl, "cubic", "reno"}, 128 << 10, 30 * time.Second},
}

// keepAlive sends four probes within the consensus lane's timeout. The bulk lane needs none, since it
// ends with its session.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 6 * time.Second, Interval: 2 * time.Second, Count: 4}

// maxRetransmissionTimeout bounds the silence of a connection that monitorLinks cannot probe, and the repair of a loss
// on a slow link.
const maxRetransmissionTimeout = 4 * time.Second

// Socket options are best effort: an unsupported one costs speed, never correctness.
func setCongestionControl(descriptor uintptr, lane Lane) (selected string) {
	for _, name := range socketProfiles[lane].congestionControls {
		if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
			return name
		}
	}
	return ""
}

// probeCongestionControl returns the algorithm that the kernel grants to a new socket of lane.
func probeCongestionControl(lane Lane) string {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	return setCongestionControl(uintptr(descriptor), lane)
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
	_ = s.Raw.Control(func(descriptor uintptr) {
		setCongestionControl(descriptor, lane)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, profile.unsentBytes)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT,
			int(profile.timeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxMs,
			int(maxRetransmissionTimeout.Milliseconds()))
	})
}

func readDeliveryState(tcp *net.TCPConn) deliveryState {
	info := rawsocket.ReadTCPInfo(tcp)
	isWindowOpen := info.Snd_wnd >= info.Snd_mss
	return deliveryState{
		writtenBytes:      info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes),
		acknowledgedBytes: info.Bytes_acked,
		isWaitingForLink:  info.Unacked > 0 || info.Notsent_bytes > 0 && isWindowOpen,
		isBackedOff:       info.Retransmits > 0,
		minRoundTrip:      min(time.Duration(info.Min_rtt)*time.Microsecond, congestedRoundTrip),
		smoothedRoundTrip: time.Duration(info.Rtt) * time.Microsecond,
		receiveIdle:       time.Duration(info.Last_data_recv) * time.Millisecond,
	}
}

// getRoundTrip returns the kernel's estimate, or 0 if it has none.
func getRoundTrip(tcp *net.TCPConn) time.Duration {
	return time.Duration(rawsocket.ReadTCPInfo(tcp).Rtt) * time.Microsecond
}

// adaptToLoss moves a connection between sites to BBR after its first retransmission, and reports
// whether it did. Loss-based control would shrink the window, and a sparse sender never regrows it.
func adaptToLoss(s *socket) (isAdapted bool) {
	const maxLocalRoundTripMicroseconds = 3000
	info := rawsocket.ReadTCPInfo(s.TCPConn)
	if info.Total_retrans == 0 || info.Min_rtt <= maxLocalRoundTripMicroseconds {
		return false
	}
	switchCongestionControl(s, false)
	return true
}

// switchCongestionControl selects reno if isSelfPaced, and otherwise the algorithm of the bulk lane.
func switchCongestionControl(s *socket, isSelfPaced bool) {
	lane := LaneBulk
	if isSelfPaced {
		lane = LaneConsensus
	}
	_ = s.Raw.Control(func(descriptor uintptr) { setCongestionControl(descriptor, lane) })
}
