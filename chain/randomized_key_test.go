package chain_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestRandomizedSignaturesDifferAndPassTheStandardVerifier(t *testing.T) {
	key := chain.RandomizedKey{PrivateKey: chain.GeneratePrivateKey()}
	publicKey := key.GetPublicKey()
	message := []byte("message")
	signatures := []chain.Signature{key.Sign(message)}
	key.Entropy[31]++
	signatures = append(signatures, key.Sign(message))
	require.NotEqual(t, signatures[0], signatures[1])
	for _, signature := range signatures {
		require.True(t, ed25519.Verify(publicKey[:], message, signature[:]))
	}
}
