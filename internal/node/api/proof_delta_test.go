package api

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeltaRestoresAProofAndHoldsOnlyItsChangedChunks(t *testing.T) {
	base := make([]byte, 400<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	chunks := hashChunks(base)
	for _, proof := range [][]byte{nil, base[:100], base, slices.Concat(base[1:9000], []byte("record"), base[9100:])} {
		delta := chunks.encodeDelta(proof)
		require.Less(t, len(delta), 4*chunks.chunkBytes)
		restored, err := chunks.decodeDelta(base, delta)
		require.NoError(t, err)
		require.True(t, bytes.Equal(proof, restored))
	}
	expanding := append(make([]byte, 4*maxChunkCount), 0, noChunk)
	for _, delta := range [][]byte{nil, {0}, {1, 0}, {0, 0}, {0, maxChunkCount, 0, noChunk}, bytes.Repeat([]byte{0xff}, 12), expanding} {
		_, err := chunks.decodeDelta(base, delta)
		require.Error(t, err, "delta %x", delta)
	}
}
