//go:build (amd64 || arm64) && !race

package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/rawsocket"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func TestTimeoutsRetransmitShortSegments(t *testing.T) {
	const frameBytes, maxSegmentBytes = 150, 250
	link := startEmulatedLink(t, 1, 20, frameBytes)
	sender, receiverName := link.nodes[0], link.nodes[1].config.Name
	receiver := sender.findPeer(receiverName)
	current := receiver.session.Load()
	waitUntil(t, "the bulk lane is open", func() bool { return current.getSender(LaneBulk).getConnection() != nil })
	requireShortRetransmissions := func(lane Lane, frameCount, byteCount int) {
		tcp := current.getSender(lane).getConnection().socket.TCPConn
		before := rawsocket.ReadTCPInfo(tcp)
		for range frameCount {
			sender.Send(receiverName, lane, make([]byte, byteCount))
		}
		waitUntil(t, "a retransmission timer has expired", func() bool { return rawsocket.ReadTCPInfo(tcp).Backoff > 0 })
		after := rawsocket.ReadTCPInfo(tcp)
		require.LessOrEqual(t, after.Bytes_retrans-before.Bytes_retrans,
			uint64(after.Total_retrans-before.Total_retrans)*maxSegmentBytes)
		waitUntil(t, "the site has a recent delay", func() bool { return receiver.getRecord().gate.hasRecentDelay(time.Now()) })
	}
	link.changeLink(wan.ActionCut, 0)
	requireShortRetransmissions(LaneConsensus, 5, frameBytes)
	requireShortRetransmissions(LaneBulk, 1, 4000)
}
