package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// forEachRole runs test with the first name as the arbiter, and with the second.
func forEachRole(t *testing.T, test func(t *testing.T, firstName, secondName string)) {
	t.Parallel()
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		t.Run(names[0]+names[1], func(t *testing.T) {
			t.Parallel()
			test(t, names[0], names[1])
		})
	}
}

func TestSimultaneousDialsOpenOneSessionPerPair(t *testing.T) {
	var nodes []*testNode
	for index := range 10 {
		nodes = append(nodes, startNode(t, fmt.Sprintf("firm-%d", index)))
	}
	connectNodes(t, nodes...)
	for _, node := range nodes {
		require.EqualValues(t, len(nodes)-1, node.GetCounters().SessionsOpened)
		require.Zero(t, node.getDownCount())
	}
}

func TestFramesOfEverySizeArriveInOrder(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	connectNodes(t, a, b)
	data := make([]byte, MaxFrameBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for lane := range laneCount {
		for _, sizes := range [][]int{
			{0, 1, tlsRecordBytes - frameHeaderBytes, tlsRecordBytes - frameHeaderBytes + 1, maxWriteBytes,
				maxWriteBytes + 1, 0, 7, 1 << 20, 3},
			{MaxFrameBytes},
		} {
			for _, size := range sizes {
				a.Send("b", lane, data[:size])
			}
			for index, frame := range b.takeFrames(len(sizes)) {
				require.True(t, bytes.Equal(data[:sizes[index]], frame), "frame of %d bytes", sizes[index])
			}
		}
	}
	require.Zero(t, a.GetCounters().FramesDropped)
	a.Send("b", LaneBulk, data)
	a.Send("unknown", LaneBulk, nil)
	require.EqualValues(t, 2, a.GetCounters().FramesDropped)
	require.Equal(t, a.GetCounters().BytesSent, b.GetCounters().BytesReceived)
}

func TestBlockedBulkLaneDropsOldFramesAndDelaysNoVote(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	connectNodes(t, a, b)
	const frameCount = 1000
	release, votes, indexes := make(chan struct{}), make(chan []byte, 1), make(chan uint32, frameCount)
	b.setFrameHandler(func(frame []byte) {
		if len(frame) < 100 {
			votes <- frame
			return
		}
		<-release
		indexes <- binary.BigEndian.Uint32(frame)
	})
	for index := range uint32(frameCount) {
		a.Send("b", LaneBulk, binary.BigEndian.AppendUint32(make([]byte, 0, 100<<10), index)[:100<<10])
	}
	a.Send("b", LaneConsensus, []byte("vote"))
	require.Equal(t, "vote", string(<-votes))
	close(release)
	receivedCount := 1
	for previous := <-indexes; previous != frameCount-1; receivedCount++ {
		index := <-indexes
		require.Greater(t, index, previous)
		previous = index
	}
	require.Less(t, receivedCount, frameCount/2)
	require.EqualValues(t, frameCount-receivedCount, a.GetCounters().FramesDropped)
}

func TestQueueDropsFramesByAge(t *testing.T) {
	s := &sender{limit: queueLimits[LaneConsensus], counters: new(counters)}
	s.send([]byte("vote"))
	s.trimQueue(s.queue[0].queuedAt.Add(s.limit.age))
	require.Len(t, s.queue, 1)
	s.trimQueue(s.queue[0].queuedAt.Add(s.limit.age + 1))
	require.Empty(t, s.queue)
	require.Zero(t, s.queuedBytes)
}

func TestCloseDeliversQueuedFrames(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	connectNodes(t, a, b)
	a.Send("b", LaneConsensus, make([]byte, 2*maxWriteBytes))
	a.Send("b", LaneConsensus, []byte("departure"))
	a.Close()
	require.Equal(t, "departure", string(b.takeFrames(2)[1]))
	b.waitForPeer("a", false)
}

func TestNewMemberConnectsOnceAdmitted(t *testing.T) {
	forEachRole(t, func(t *testing.T, memberName, joinerName string) {
		member, joiner := startNode(t, memberName), startNode(t, joinerName)
		genesis := buildEpoch(t, member.describe())
		member.SetPeers(genesis)
		joiner.SetPeers(genesis)
		waitUntil(t, "the joiner is refused", func() bool { return member.GetCounters().HandshakesFailed > 0 })
		require.Zero(t, joiner.GetCounters().SessionsOpened)
		member.SetPeers(genesis, buildEpoch(t, member.describe(), joiner.describeAt(unreachableAddress)))
		requireSession(t, member, joiner)
		member.SetPeers(genesis)
		member.waitForPeer(joinerName, false)
		joiner.waitForPeer(memberName, false)
	})
}

func TestSessionSurvivesKeyRotationAndAddressChange(t *testing.T) {
	stagedKey := chain.GeneratePrivateKey()
	a, b := startNode(t, "a"), startNode(t, "b", chain.GeneratePrivateKey(), stagedKey)
	connectNodes(t, a, b)
	rotated := b.describeAt(unreachableAddress)
	rotated.ConsensusKey = stagedKey.GetPublicKey()
	a.SetPeers(buildEpoch(t, a.describe(), rotated))
	requireSession(t, a, b)
	require.EqualValues(t, 1, a.GetCounters().SessionsOpened)

	rotated.ConsensusKey = chain.GeneratePrivateKey().GetPublicKey()
	a.SetPeers(buildEpoch(t, a.describe(), rotated))
	a.waitForPeer("b", false)
}

// startBehindProxy connects dialer to listener through a proxy; listener cannot dial.
func startBehindProxy(t *testing.T, dialer, listener *testNode) *testProxy {
	proxy := startProxy(t, listener.GetAddress())
	epoch := buildEpoch(t, dialer.describeAt(unreachableAddress), listener.describeAt(proxy.Addr().String()))
	listener.SetPeers(epoch)
	dialer.SetPeers(epoch)
	requireSession(t, dialer, listener)
	return proxy
}

func TestRedialReplacesHalfOpenSession(t *testing.T) {
	forEachRole(t, func(t *testing.T, dialerName, listenerName string) {
		dialer, listener := startNode(t, dialerName), startNode(t, listenerName)
		startBehindProxy(t, dialer, listener).dropSilently()
		waitUntil(t, "both sides end the session", func() bool {
			return dialer.getDownCount() == 1 && listener.getDownCount() == 1
		})
		requireSession(t, dialer, listener)
	})
}

func TestRestartedPeerReplacesSessionThatWasNeverReset(t *testing.T) {
	forEachRole(t, func(t *testing.T, dialerName, listenerName string) {
		dialer, listener := startNode(t, dialerName), startNode(t, listenerName)
		startBehindProxy(t, dialer, listener).dropSilently()
		dialer.Close()
		restarted := startConfiguredNode(t, Config{
			ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: dialerName, Keys: dialer.config.Keys,
		})
		restarted.SetPeers(buildEpoch(t, listener.describe()))
		waitUntil(t, "the dead session ends", func() bool { return listener.getDownCount() > 0 })
		requireSession(t, restarted, listener)
		require.Zero(t, listener.GetCounters().DuplicateInstances)
	})
}

func TestSecondLiveInstanceIsReportedWithoutFlapping(t *testing.T) {
	forEachRole(t, func(t *testing.T, twinName, observerName string) {
		older, observer := startNode(t, twinName), startNode(t, observerName)
		connectNodes(t, older, observer)
		newer := startConfiguredNode(t, Config{
			ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: twinName, Keys: older.config.Keys,
		})
		newer.SetPeers(buildEpoch(t, observer.describe()))
		waitUntil(t, "both sides report the duplicate", func() bool {
			return observer.GetCounters().DuplicateInstances >= 2 && older.GetCounters().RefusedAsDuplicate >= 2
		})
		require.Equal(t, Duplicates{Peers: []string{twinName}}, observer.GetDuplicates(time.Now()))
		require.Equal(t, Duplicates{IsRefused: true}, older.GetDuplicates(time.Now()))
		requireSession(t, newer, observer)
		require.EqualValues(t, 2, observer.GetCounters().SessionsOpened)
		newer.Close()
		waitUntil(t, "the newer session ends", func() bool { return observer.getDownCount() == 2 })
		requireSession(t, older, observer)
		require.Zero(t, observer.GetDuplicates(time.Now().Add(duplicatePeriod)))
		require.Zero(t, older.GetDuplicates(time.Now().Add(duplicatePeriod)))
	})
}

func TestEventsAlternateWhileSessionsAreCut(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	connectNodes(t, a, b)
	b.setFrameHandler(func([]byte) {})
	var senders sync.WaitGroup
	stop := make(chan struct{})
	for lane := range laneCount {
		senders.Go(func() {
			for frame := make([]byte, 20<<10); ; {
				select {
				case <-stop:
					return
				case <-time.After(100 * time.Microsecond):
					a.Send("b", lane, frame)
				}
			}
		})
	}
	for cutCount := range 10 {
		a.SetPeers(buildEpoch(t, a.describe()))
		a.SetPeers(buildEpoch(t, a.describe(), b.describe()))
		waitUntil(t, "the session ends", func() bool { return a.getDownCount() > cutCount })
		a.waitForPeer("b", true)
	}
	close(stop)
	senders.Wait()
}

func TestDialGateSerializesDialsOnlyWhileCongested(t *testing.T) {
	gate, first, second := new(dialGate), new(peer), new(peer)
	require.True(t, gate.tryEnter(first, 0) && gate.tryEnter(second, 0))
	require.True(t, gate.tryEnter(first, 2*congestedRoundTrip))
	require.False(t, gate.tryEnter(second, 2*congestedRoundTrip))
	gate.leave(first)
	require.True(t, gate.tryEnter(second, 0))
	require.False(t, gate.tryEnter(first, 0))
	require.True(t, gate.tryEnter(second, time.Millisecond) && gate.tryEnter(first, 0))
}

func BenchmarkRoundTrip(b *testing.B) {
	client, server := startNode(b, "client"), startNode(b, "server")
	connectNodes(b, client, server)
	responses, frame := make(chan []byte), make([]byte, 150)
	server.setFrameHandler(func(frame []byte) { server.Send("client", LaneConsensus, frame) })
	client.setFrameHandler(func(frame []byte) { responses <- frame })
	b.ReportAllocs()
	for b.Loop() {
		client.Send("server", LaneConsensus, frame)
		<-responses
	}
}

func TestStuckHandshakeDoesNotDelayOtherPeersOfARecoveredSite(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	epoch := buildEpoch(t, a.describeAt(unreachableAddress), b.describe())
	gate := new(dialGate)
	require.True(t, gate.tryEnter(new(peer), 2*congestedRoundTrip))
	a.dialGates[epoch.Validators[1].Site] = gate
	a.SetPeers(epoch)
	b.SetPeers(epoch)
	requireSession(t, a, b)
}

func TestALocalAddressIsDialedWhenTheOneOnChainIsWrong(t *testing.T) {
	b := startNode(t, "b")
	a := startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: "a", Keys: convertKeys(chain.GeneratePrivateKey()),
		PeerAddresses: map[string]string{"b": b.GetAddress()},
	})
	epoch := buildEpoch(t, a.describeAt(unreachableAddress), b.describeAt(unreachableAddress))
	a.SetPeers(epoch)
	b.SetPeers(epoch)
	requireSession(t, a, b)
	require.Equal(t, []string{"b"}, a.ListServicePeers())
}

func TestABlockedQueueKeepsOnlyRecentFrames(t *testing.T) {
	s := &sender{limit: queueLimits[LaneBulk], counters: new(counters)}
	s.send([]byte("batch"))
	queuedAt := s.queue[0].queuedAt
	s.writeStartedAt.Store(&queuedAt)
	s.trimQueue(queuedAt.Add(blockedWriteTime))
	require.Len(t, s.queue, 1)
	s.trimQueue(queuedAt.Add(blockedWriteTime + 1))
	require.Empty(t, s.queue)
}
