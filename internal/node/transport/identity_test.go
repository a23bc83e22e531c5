package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/connlimit"
)

func TestOnlyAdmittedKeysOfThisChainConnect(t *testing.T) {
	memberKeys, otherKeys := []*chain.PrivateKey{chain.GeneratePrivateKey()}, []*chain.PrivateKey{
		chain.GeneratePrivateKey(),
	}
	for name, config := range map[string]Config{
		"unknown key":                 {ChainID: testChainID, Name: "member", Keys: convertKeys(otherKeys...)},
		"known key with another name": {ChainID: testChainID, Name: "other", Keys: convertKeys(memberKeys...)},
		"another chain":               {ChainID: chain.Hash{2}, Name: "member", Keys: convertKeys(memberKeys...)},
	} {
		t.Run(name, func(t *testing.T) {
			config.ListenAddress = "127.0.0.1:0"
			node, nonMember := startNode(t, "node"), startConfiguredNode(t, config)
			member := chain.Validator{
				Name: "member", Site: "site", Stake: 1, ConsensusKey: memberKeys[0].GetPublicKey(),
				PeerAddress: nonMember.GetAddress(),
			}
			node.SetPeers(buildEpoch(t, member))
			nonMember.SetPeers(buildEpoch(t, node.describe()))
			waitUntil(t, "dials fail in both directions", func() bool {
				return node.GetCounters().HandshakesFailed > 1 && nonMember.GetCounters().HandshakesFailed > 1
			})
			require.Zero(t, node.GetCounters().SessionsOpened+nonMember.GetCounters().SessionsOpened)
		})
	}
}

func TestReleaseBeforeVersion030IsRefused(t *testing.T) {
	node, member := startNode(t, "node"), startNode(t, "member")
	node.SetPeers(buildEpoch(t, member.describe()))
	certificate, err := x509.ParseCertificate(member.local.Load().certificate.Certificate[0])
	require.NoError(t, err)
	certificate.Subject = Version{"0.3.0", chain.ProtocolV4, 3}.buildSubject()
	_, _, err = node.authenticate(certificate)
	require.NoError(t, err)
	require.False(t, node.HasOutdatedPeer())
	for _, subject := range []pkix.Name{
		{}, {CommonName: "0.2.0", SerialNumber: "2"}, Version{"0.3.0-dev", chain.ProtocolV3, 2}.buildSubject(),
	} {
		certificate.Subject = subject
		_, _, err = node.authenticate(certificate)
		require.ErrorContains(t, err, "must be upgraded to release 0.3.0 or later")
	}
	require.True(t, node.HasOutdatedPeer())
}

func TestIdentityIsValidOnlyWithItsOwnTLSKey(t *testing.T) {
	node, member := startNode(t, "node"), startNode(t, "member")
	node.SetPeers(buildEpoch(t, member.describe()))
	original, err := x509.ParseCertificate(member.local.Load().certificate.Certificate[0])
	require.NoError(t, err)
	_, remote, err := node.authenticate(original)
	require.NoError(t, err)

	_, otherKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	wrapped, err := wrapIdentity(remote, otherKey)
	require.NoError(t, err)
	copied, err := x509.ParseCertificate(wrapped.Certificate[0])
	require.NoError(t, err)
	_, _, err = node.authenticate(copied)
	require.ErrorContains(t, err, "invalid proof")

	encoded := codec.Encode(remote)
	encoded[0]++
	_, err = codec.Decode(encoded, readIdentity)
	require.ErrorContains(t, err, "peer wire format version is 2")
}

func TestIdleConnectionsDoNotKeepValidatorsOut(t *testing.T) {
	a, b := startNode(t, "a"), startNode(t, "b")
	idle := make([]net.Conn, connlimit.GetBudget().PeerHandshakes+1)
	for index := range idle {
		var err error
		idle[index], err = net.Dial("tcp", a.GetAddress())
		require.NoError(t, err)
		defer idle[index].Close()
	}
	_, err := idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	a.SetPeers(buildEpoch(t, b.describeAt(unreachableAddress)))
	b.SetPeers(buildEpoch(t, a.describe()))
	requireSession(t, a, b)
}

func FuzzReadIdentity(f *testing.F) {
	f.Add(codec.Encode(&identity{name: "firm", proofs: make([]keyProof, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := codec.Decode(data, readIdentity); err == nil {
			require.Equal(t, data, codec.Encode(decoded))
		}
	})
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 7, 0, 0, 0, 0, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		var delivered codec.Writer
		require.Error(t, readFrames(bytes.NewReader(data), delivered.PutBytes32))
		require.True(t, bytes.HasPrefix(data, delivered.Buffer))
	})
}
