package pipeline

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func buildStripedBlock(batchSizes ...int) *chain.Block {
	block := new(chain.Block)
	for index, size := range batchSizes {
		block.Batches = append(block.Batches, &chain.Batch{Encoded: bytes.Repeat([]byte{byte(index)}, size)})
	}
	return block
}

// answerStripes gives fetch the stripes of block from the last to the first, and returns the joined batches.
func answerStripes(fetch *stripedFetch, block *chain.Block) (encoded [][]byte) {
	for index := len(fetch.stripes) - 1; index >= 0; index-- {
		request := fetch.request
		request.Index = uint16(index)
		fetch.stripes[index] = stripe{source: new(peers.Peer), data: buildStripe(block, &request).Data}
		if joined := fetch.joinStripes(0); joined != nil {
			encoded = append(encoded, joined.Encoded...)
		}
	}
	return encoded
}

func TestStripesJoinToTheRequestedBatchesWhateverTheEstimate(t *testing.T) {
	block := buildStripedBlock(300, 12_000, 500, 7000)
	for _, estimatedBytes := range []int{0, 10_000, 200_000} {
		fetch := newStripedFetch(new(candidate), 1, []uint32{0, 1, 3}, estimatedBytes)
		expected := [][]byte{block.Batches[0].Encoded, block.Batches[1].Encoded, block.Batches[3].Encoded}
		require.Equal(t, expected, answerStripes(fetch, block))
		require.False(t, fetch.isUnderestimated())
	}
}

func TestStripesThatWouldBeTooLargeShowTheUnderestimate(t *testing.T) {
	fetch := newStripedFetch(new(candidate), 1, []uint32{0}, 2*stripeBytes)
	require.Empty(t, answerStripes(fetch, buildStripedBlock(chain.MaxBatchBytes)))
	require.True(t, fetch.isUnderestimated())
}

func TestStripeOfABatchOutsideTheBlockGetsNoAnswer(t *testing.T) {
	require.Nil(t, buildStripe(buildStripedBlock(300), &wire.StripeRequest{Count: 1, Batches: chain.Bitmap{3}}))
}
