package sim

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyEqualBatchesAreShared(t *testing.T) {
	c := newCluster(newConfig(1, 4, 1))
	shared := newSharedBatches(c.chainID)
	encoded := c.clients.buildLargeBatch(0, 2).Encoded
	first, err := shared.decodeBatch(encoded)
	require.NoError(t, err)
	second, err := shared.decodeBatch(encoded)
	require.NoError(t, err)
	require.Same(t, first, second)

	forged := bytes.Clone(encoded)
	forged[len(forged)-1]++
	write := slices.Concat([]byte("header"), forged, encoded, encoded[:len(encoded)-1])
	pieces := shared.splitWrite(write)
	require.Equal(t, write, slices.Concat(pieces...))
	require.Same(t, &first.Encoded[0], &pieces[1][0])

	_, err = shared.decodeBatch(slices.Concat(encoded, []byte{0}))
	require.Error(t, err)
	other, err := shared.decodeBatch(forged)
	require.NoError(t, err)
	require.NotEqual(t, first.ID, other.ID)
}
