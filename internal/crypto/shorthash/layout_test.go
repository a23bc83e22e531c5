package shorthash

import (
	"crypto/sha256"
	"crypto/sha512"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownLayoutIsDetectedAndChangesNoDigest(t *testing.T) {
	require.True(t, isLayoutKnown)
	require.False(t, hasKnownLayout(sha512.New()))

	isLayoutKnown = false
	defer func() { isLayoutKnown = true }()
	hasher := &Hasher{digest: sha512.New()}
	require.Equal(t, sha256.Sum256([]byte("input")), hasher.ComputeDigest([]byte("input")))
}
