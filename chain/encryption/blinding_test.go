package encryption_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

func TestBlindedKeyDependsOnTheDeclaredSecretAlone(t *testing.T) {
	declaredKey, otherKey := chain.NewPrivateKey([32]byte{1}), chain.NewPrivateKey([32]byte{2})
	buildBlinder := func(blindingKey *chain.PrivateKey, keys ...*chain.PrivateKey) (*encryption.Blinder, error) {
		keyring, err := encryption.NewKeyring(chain.Hash{3}, keys...)
		require.NoError(t, err)
		return keyring.NewBlinder(blindingKey.GetPublicKey())
	}
	key := chain.DeriveKey("firm-a", "CUSTOMER-1")
	for _, keys := range [][]*chain.PrivateKey{{declaredKey}, {otherKey, declaredKey}} {
		blinder, err := buildBlinder(declaredKey, keys...)
		require.NoError(t, err)
		blinded := blinder.BlindKey(key)
		require.Equal(t, "key-d281114895442414ce70a77175d687d9", blinded)
		require.Equal(t, key, blinder.UnblindKey(blinded))
		require.Equal(t, "invoice-17", blinder.BlindKey("invoice-17"))

		other, err := buildBlinder(otherKey, declaredKey, otherKey)
		require.NoError(t, err)
		require.NotEqual(t, blinded, other.BlindKey(key))
	}
	_, err := buildBlinder(declaredKey, otherKey)
	require.ErrorIs(t, err, encryption.ErrNoBlindingKey)
}
