package relay

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func encodeShards(t require.TestingT, height uint64, batchBytes int) (*wire.Batches, []*wire.Shard) {
	batch := make([]byte, batchBytes)
	for index := range batch {
		batch[index] = byte(index % 251)
	}
	batches := &wire.Batches{Encoded: [][]byte{batch}}
	shards, err := new(BlockCoder).EncodeBatches(height, batches)
	require.NoError(t, err)
	return batches, shards
}

func TestAnyDataCountOfShardsRestoresTheBatchesOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected, shards := encodeShards(t, 1, rapid.IntRange(chain.MinBatchBytes, chain.MaxBatchBytes).Draw(t, "batchBytes"))
		var coder BlockCoder
		for index, shard := range rapid.Permutation(shards).Draw(t, "order") {
			frame, err := wire.DecodeFrame(wire.EncodeFrame(0, shard))
			require.NoError(t, err)
			restored, err := coder.AddShard("peer", frame.Messages[0].(*wire.Shard))
			require.NoError(t, err)
			require.Equal(t, index+1 == shard.GetDataCount(), restored != nil)
			require.True(t, restored == nil || bytes.Equal(expected.Encoded[0], restored.Encoded[0]))
		}
	})
}

func TestAlteredShardsAndInventedSetsDoNotDisplaceARealSet(t *testing.T) {
	expected, shards := encodeShards(t, 1, 10<<10)
	var coder BlockCoder
	_, err := coder.AddShard("honest", shards[0])
	require.NoError(t, err)
	altered := *shards[1]
	altered.Data = make([]byte, len(altered.Data))
	_, err = coder.AddShard("faulty", &altered)
	require.ErrorContains(t, err, "does not match its root")
	for height := range uint64(2 * maxAssemblies) {
		_, invented := encodeShards(t, height+2, 10<<10)
		_, err = coder.AddShard("faulty", invented[0])
		require.NoError(t, err)
	}
	restored, err := coder.AddShard("honest", shards[1])
	require.NoError(t, err)
	require.Equal(t, expected, restored)
}
