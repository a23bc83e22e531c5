package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func getSession(local, remote *testNode) *session {
	return local.findPeer(remote.config.Name).session.Load()
}

func TestSessionContinuesOnOneConnectionUntilItsThrottleEnds(t *testing.T) {
	for closed := range laneCount {
		first, second := startNode(t, "firm-a"), startNode(t, "firm-b")
		connectNodes(t, first, second)
		SlowLinks{first.Mesh}.SetThrottled("firm-b", true)
		SlowLinks{second.Mesh}.SetThrottled("firm-a", true)
		var backlogBytes [laneCount]uint64
		backlogBytes[closed] = 1 << 20
		local, remote := getSession(first, second), getSession(second, first)
		local.discardBacklog(backlogBytes)
		waitUntil(t, "the other end has closed the lane", func() bool { return remote.senders[closed].Load() == nil })
		requireSession(t, first, second)
		require.Nil(t, local.senders[closed].Load())

		SlowLinks{first.Mesh}.SetThrottled("firm-b", false)
		SlowLinks{second.Mesh}.SetThrottled("firm-a", false)
		waitUntil(t, "both ends have the lane again", func() bool {
			return local.senders[closed].Load() != nil && remote.senders[closed].Load() != nil
		})
		requireSession(t, first, second)
		require.Zero(t, first.getDownCount()+second.getDownCount())
	}
}

func TestSessionOnOneConnectionEndsWithItsPeer(t *testing.T) {
	first, second := startNode(t, "firm-a"), startNode(t, "firm-b")
	connectNodes(t, first, second)
	SlowLinks{first.Mesh}.SetThrottled("firm-b", true)
	SlowLinks{second.Mesh}.SetThrottled("firm-a", true)
	getSession(first, second).discardBacklog([laneCount]uint64{LaneConsensus: 1 << 20})
	second.Close()
	first.waitForPeer("firm-b", false)
}

func TestThrottleDiscardsWhatTheLinkHasNotAcknowledged(t *testing.T) {
	link := startEmulatedLink(t, 1, 20, 1000)
	first, second := link.nodes[0], link.nodes[1]
	current := getSession(first, second)
	waitUntil(t, "the bulk lane is open", func() bool { return current.getSender(LaneBulk).getConnection() != nil })
	link.changeLink(wan.ActionCut, 0)
	first.Send(second.config.Name, LaneConsensus, make([]byte, 1000))
	SlowLinks{first.Mesh}.SetThrottled(second.config.Name, true)
	waitUntil(t, "the consensus lane is closed", func() bool { return current.senders[LaneConsensus].Load() == nil })
	require.Same(t, current, getSession(first, second))
}

func TestThrottledLinkThatCarriesFramesAllowsOneDialAtATime(t *testing.T) {
	link := startEmulatedLink(t, 1, 20, 100)
	local, remote := link.nodes[0], link.nodes[1]
	SlowLinks{local.Mesh}.SetThrottled(remote.config.Name, true)
	// A second validator of that site has no session, and its dials get no answer.
	absent := chain.Validator{
		Name: "firm-99", Site: "b", Stake: 1, ConsensusKey: chain.GeneratePrivateKey().GetPublicKey(),
		PeerAddress: wan.GetMachineAddress(1, 1).String() + ":7400",
	}
	validators := []chain.Validator{local.describe(), remote.describe(), absent}
	validators[0].Site, validators[1].Site = "a", "b"
	local.SetPeers(buildEpoch(t, validators...))
	SlowLinks{local.Mesh}.SetThrottled(absent.Name, true)
	gate := local.findPeer(absent.Name).getRecord().gate
	waitUntil(t, "the gate is congested", func() bool {
		gate.mutex.Lock()
		defer gate.mutex.Unlock()
		return gate.isCongested
	})
	require.Zero(t, link.countResets())
}

func TestSelfPacedConnectionUsesRenoUntilItsLinkRecovers(t *testing.T) {
	first, second := startNode(t, "firm-a"), startNode(t, "firm-b")
	connectNodes(t, first, second)
	var bulk *sender
	waitUntil(t, "the bulk lane is open", func() bool {
		bulk = getSession(first, second).senders[LaneBulk].Load()
		return bulk.getConnection() != nil
	})
	for _, isSelfPaced := range []bool{true, false} {
		expected := GetCongestionControl().Bulk
		if isSelfPaced {
			expected = "reno"
		}
		SlowLinks{first.Mesh}.SetSelfPaced("firm-b", isSelfPaced)
		first.Send("firm-b", LaneBulk, make([]byte, 100))
		waitUntil(t, "the connection uses "+expected, func() bool {
			var name string
			_ = bulk.getConnection().socket.Raw.Control(func(descriptor uintptr) {
				name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			})
			return name == expected
		})
	}
}
