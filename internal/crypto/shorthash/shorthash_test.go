package shorthash_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/crypto/shorthash"
)

func TestDigestOfEveryLengthEqualsSum256(t *testing.T) {
	data := make([]byte, 2200)
	_, err := rand.NewChaCha8([32]byte{}).Read(data)
	require.NoError(t, err)
	hasher := shorthash.AcquireHasher()
	defer hasher.Release()
	for length := range data {
		input := append(hasher.GetBuffer(), data[:length]...)
		require.Equal(t, sha256.Sum256(data[:length]), hasher.ComputeDigest(input), "%d bytes", length)
		require.Equal(t, data[:length], input, "%d bytes", length)
	}
}
