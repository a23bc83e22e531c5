package transport

import (
	"crypto"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

// unreachableAddress is a loopback address on which nothing can listen.
const unreachableAddress = "127.0.0.1:0"

var testChainID = chain.Hash{1}

// testNode is a mesh with a Handler that records events and checks their order.
type testNode struct {
	*Mesh
	t testing.TB

	mutex     sync.Mutex
	isUp      map[string]bool
	downCount int
	frames    [][]byte
	onFrame   func(frame []byte) // If set, called instead of recording.
}

func startNode(t testing.TB, name string, keys ...*chain.PrivateKey) *testNode {
	if len(keys) == 0 {
		keys = []*chain.PrivateKey{chain.GeneratePrivateKey()}
	}
	return startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: name, Keys: convertKeys(keys...),
	})
}

func startConfiguredNode(t testing.TB, config Config) *testNode {
	node := &testNode{t: t, isUp: map[string]bool{}}
	config.Handler, config.BootNonce = node, rand.Uint64()
	config.laneRedialDelay = 10 * time.Millisecond
	var err error
	node.Mesh, err = Listen(config)
	require.NoError(t, err)
	t.Cleanup(node.Close)
	return node
}

func (n *testNode) setUp(peer string, isUp bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isUp[peer] == isUp && n.ctx.Err() == nil {
		n.t.Errorf("%s: peer %s has two consecutive events with isUp = %t", n.config.Name, peer, isUp)
	}
	if n.isUp[peer] = isUp; !isUp {
		n.downCount++
	}
}

func (n *testNode) HandlePeerUp(peer string) { n.setUp(peer, true) }

func (n *testNode) HandlePeerDown(peer string) { n.setUp(peer, false) }

func (n *testNode) HandleFrame(peer string, frame []byte) {
	n.mutex.Lock()
	if !n.isUp[peer] {
		n.t.Errorf("%s: frame from %s outside a session", n.config.Name, peer)
	}
	onFrame := n.onFrame
	if onFrame == nil {
		n.frames = append(n.frames, frame)
	}
	n.mutex.Unlock()
	if onFrame != nil {
		onFrame(frame)
	}
}

func (n *testNode) setFrameHandler(onFrame func([]byte)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.onFrame = onFrame
}

func (n *testNode) getDownCount() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.downCount
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond, description)
}

func (n *testNode) waitForPeer(peer string, isUp bool) {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf("%s sees %s with isUp = %t", n.config.Name, peer, isUp), func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return n.isUp[peer] == isUp
	})
}

// takeFrames waits for count frames and removes them from the record.
func (n *testNode) takeFrames(count int) (frames [][]byte) {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf("%s receives %d frames", n.config.Name, count), func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if len(n.frames) >= count {
			frames, n.frames = n.frames[:count], n.frames[count:]
		}
		return frames != nil
	})
	return frames
}

func (n *testNode) describeAt(address string) chain.Validator {
	key := externalkey.GetPublicKey(n.config.Keys[0])
	return chain.Validator{Name: n.config.Name, Site: "site", Stake: 1, ConsensusKey: key, PeerAddress: address}
}

func (n *testNode) describe() chain.Validator { return n.describeAt(n.GetAddress()) }

func buildEpoch(t testing.TB, validators ...chain.Validator) *chain.Epoch {
	epoch, err := chain.NewEpoch(0, 1, chain.GetDefaultParameters(), nil, validators)
	require.NoError(t, err)
	return epoch
}

func connectNodes(t testing.TB, nodes ...*testNode) {
	var validators []chain.Validator
	for _, node := range nodes {
		validators = append(validators, node.describe())
	}
	for _, node := range nodes {
		node.SetPeers(buildEpoch(t, validators...))
	}
	for index, node := range nodes {
		for _, other := range nodes[:index] {
			requireSession(t, node, other)
		}
	}
}

// requireSession checks that both lanes carry a frame each way.
func requireSession(t testing.TB, first, second *testNode) {
	t.Helper()
	first.waitForPeer(second.config.Name, true)
	second.waitForPeer(first.config.Name, true)
	for lane := range laneCount {
		first.Send(second.config.Name, lane, []byte("request"))
		require.Equal(t, "request", string(second.takeFrames(1)[0]))
		second.Send(first.config.Name, lane, []byte("response"))
		require.Equal(t, "response", string(first.takeFrames(1)[0]))
	}
}

// testProxy forwards TCP connections and can end them on the dialer's side alone.
type testProxy struct {
	net.Listener
	mutex   sync.Mutex
	inbound []net.Conn
	// isSilent stops the close of a connection from reaching the target, as after a power loss.
	isSilent atomic.Bool
}

func startProxy(t *testing.T, target string) *testProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &testProxy{Listener: listener}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			go proxy.forward(inbound, target)
		}
	}()
	return proxy
}

func (p *testProxy) forward(inbound net.Conn, target string) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer outbound.Close()
	p.mutex.Lock()
	p.inbound = append(p.inbound, inbound)
	p.mutex.Unlock()
	go func() {
		if _, _ = io.Copy(outbound, inbound); !p.isSilent.Load() {
			_ = outbound.Close()
		}
	}()
	_, _ = io.Copy(inbound, outbound)
	_, _ = io.Copy(io.Discard, outbound)
}

func (p *testProxy) dropSilently() {
	p.isSilent.Store(true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, inbound := range p.inbound {
		_ = inbound.Close()
	}
}

func convertKeys(keys ...*chain.PrivateKey) (signers []crypto.Signer) {
	for _, key := range keys {
		signers = append(signers, credential.ConvertKey(key))
	}
	return signers
}
