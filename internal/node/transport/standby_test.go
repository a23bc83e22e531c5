package transport

import (
	"crypto"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// testRemoteKey is one process's access to a key in a remote signer.
type testRemoteKey struct {
	crypto.Signer
	hasNoSession, isFailing atomic.Bool
}

func (k *testRemoteKey) IsAvailable() bool { return !k.hasNoSession.Load() }

func (k *testRemoteKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.hasNoSession.Load() || k.isFailing.Load() {
		return nil, errors.New("the key is unavailable")
	}
	return k.Signer.Sign(random, message, options)
}

func startRemoteKeyNode(t *testing.T, name string, key *chain.PrivateKey) (*testNode, *testRemoteKey) {
	remoteKey := &testRemoteKey{Signer: credential.ConvertKey(key)}
	return startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: name, Keys: []crypto.Signer{remoteKey},
	}), remoteKey
}

func TestHolderOfTheSignerDisplacesAProcessThatConnectedLater(t *testing.T) {
	for _, peerName := range []string{"a-peer", "z-peer"} { // Either end arbitrates.
		key := chain.GeneratePrivateKey()
		holder, _ := startRemoteKeyNode(t, "firm", key)
		replaced, replacedKey := startRemoteKeyNode(t, "firm", key)
		replacedKey.hasNoSession.Store(true)
		remote := startNode(t, peerName)
		connectNodes(t, holder, remote)
		replaced.SetPeers(buildEpoch(t, holder.describe(), remote.describe()))
		waitUntil(t, "the replaced process is refused", func() bool {
			return replaced.GetCounters().RefusedAsDuplicate > 0
		})
		requireSession(t, holder, remote)
		replaced.Close()
	}
}

func TestTwoStandbysConnectThroughTheAddressesThatAPeerReports(t *testing.T) {
	first, _ := startRemoteKeyNode(t, "first", chain.GeneratePrivateKey())
	second, _ := startRemoteKeyNode(t, "second", chain.GeneratePrivateKey())
	third := startNode(t, "third")
	epoch := buildEpoch(t, first.describeAt(unreachableAddress), second.describeAt(unreachableAddress), third.describe())
	for _, node := range []*testNode{first, second, third} {
		node.SetPeers(epoch)
	}
	requireSession(t, first, second)
}

func TestUnsolicitedLocationsAndExcessRequestsGoToTheHandler(t *testing.T) {
	sender, receiver := startNode(t, "sender"), startNode(t, "receiver")
	connectNodes(t, sender, receiver)
	answer := []byte(tagLocations + "\x00\x00\x00\x00")
	sender.Send("receiver", LaneConsensus, answer)
	require.Equal(t, answer, receiver.takeFrames(1)[0])
	for range 100 {
		sender.Send("receiver", LaneConsensus, []byte(tagLocationRequest))
	}
	require.Equal(t, tagLocationRequest, string(receiver.takeFrames(1)[0]))
	current := receiver.findPeer("sender").session.Load()
	require.True(t, current.isPlausible("192.0.2.1:7400"))
	for _, address := range []string{"", "example.org:7400", "0.0.0.0:7400", "169.254.0.1:80", "224.0.0.1:7400"} {
		require.False(t, current.isPlausible(address), address)
	}
}

func TestValidatorThatOnlyDialsLearnsTheRotatedKeyOfAListener(t *testing.T) {
	name := ledgertest.GetFirmName(0)
	rotated, standby := startNode(t, name), startNode(t, "standby")
	ahead := newTestChain(t)
	ahead.addEpoch(100, rotated.describe(), standby.describeAt(unreachableAddress))
	ahead.attachNode(rotated)
	retired := describeStoppedFirm(name)
	retired.PeerAddress = rotated.GetAddress()
	standby.StartEpochExchange(newTestChain(t).openEpochs())
	standby.SetPeers(buildEpoch(t, retired))
	requireSession(t, standby, rotated)
}

func TestKeyThatFailsAtTheStartIsProvedOnceItSigns(t *testing.T) {
	activeKey := chain.GeneratePrivateKey()
	active := &testRemoteKey{Signer: credential.ConvertKey(activeKey)}
	staged := &testRemoteKey{Signer: credential.ConvertKey(chain.GeneratePrivateKey())}
	staged.isFailing.Store(true)
	record, err := chain.SignAPIAddress(testChainID, "firm", "https://firm.example:7401", 1, activeKey)
	require.NoError(t, err)
	node := startConfiguredNode(t, Config{
		ListenAddress: "127.0.0.1:0", ChainID: testChainID, Name: "firm", Keys: []crypto.Signer{staged, active},
		APIAddresses: []*chain.APIAddress{record},
	})
	require.Equal(t, []chain.PublicKey{activeKey.GetPublicKey()}, node.local.Load().listKeys())
	staged.isFailing.Store(false)
	remote := startNode(t, "remote")
	connectNodes(t, node, remote) // The epoch names the staged key.
	require.Len(t, remote.ListAPIAddresses("firm"), 2)
}
