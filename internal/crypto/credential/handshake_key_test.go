package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const tokenDelay = 20 * time.Millisecond

// slowKey is a RemoteKey in a token.
type slowKey struct{ ed25519.PrivateKey }

func (slowKey) IsAvailable() bool { return true }

func (k slowKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(tokenDelay)
	return k.PrivateKey.Sign(random, message, options)
}

func TestHandshakesBeyondTheBudgetOfARemoteKeyGetTheEndorsedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consensusKey := chain.GeneratePrivateKey()
		authority, err := NewAuthority("firm", slowKey{ConvertKey(consensusKey)})
		require.NoError(t, err)
		connection, _ := net.Pipe()
		hello := &tls.ClientHelloInfo{Conn: connection, SignatureSchemes: []tls.SignatureScheme{tls.Ed25519}}
		usesToken := func(isTrustedSource bool) bool {
			certificate, err := authority.IssueCertificate(hello, isTrustedSource)
			require.NoError(t, err)
			leaf, err := x509.ParseCertificate(certificate.Certificate[0])
			require.NoError(t, err)
			key, err := ReadServerKey(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}})
			require.NoError(t, err)
			require.Equal(t, consensusKey.GetPublicKey(), key)
			return leaf.PublicKeyAlgorithm == x509.Ed25519
		}
		tokenCount := 0
		for range 200 {
			if usesToken(false) {
				tokenCount++
			}
		}
		require.Equal(t, int(signingBurst/tokenDelay), tokenCount)
		require.True(t, usesToken(true), "a member's source has its own budget")
		time.Sleep(time.Second)
		require.True(t, usesToken(false))
	})
}
