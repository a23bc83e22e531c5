package connlimit

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTicketPassesWaitingHandshakesFromTheSameAddress(t *testing.T) {
	const capacity, ticket = 8, 2
	gate := NewGate(capacity)
	gate.HasTicket = func(firstBytes []byte) bool { return firstBytes[0] == ticket }
	gate.TrustAddress("member", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	gate.trustedQueue.turn <- struct{}{}
	defer func() { <-gate.trustedQueue.turn }()
	dial := serveEcho(t, gate)
	for range 2 * capacity {
		_, _ = dial().Write([]byte{1})
	}
	member := dial()
	_, err := member.Write([]byte{ticket})
	require.NoError(t, err)
	_, err = member.Read(make([]byte, 1))
	require.NoError(t, err)
}

func BenchmarkTicketCheck(b *testing.B) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	message := make([]byte, 64)
	signature := ed25519.Sign(key, message)
	b.Run("signature", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(publicKey, message, signature)
		}
	})
	b.Run("mac", func(b *testing.B) {
		for b.Loop() {
			mac := hmac.New(sha256.New, publicKey)
			mac.Write(message)
			mac.Sum(nil)
		}
	})
}
