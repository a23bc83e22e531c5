package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestStateCommitsToTheHashOfEachBlockAfterTheLag(t *testing.T) {
	h := newSmallHarness(t, Options{})
	var expected chain.MountainRange
	for index := range 40 {
		h.commitInput(Input{})
		if index >= chain.MountainRangeLag {
			ancestor := h.blocks[index-chain.MountainRangeLag].header
			expected = expected.AppendBlock(ancestor.Height, ancestor.ComputeHash())
		}
		require.Equal(t, expected, h.GetMountainRange())
	}
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, expected, h.GetMountainRange())
}

func TestBlockAboveAnUncommittedAncestorNeedsItsHash(t *testing.T) {
	h := newSmallHarness(t, Options{})
	var parent *Execution
	input := Input{Height: 1, TimeMs: h.timeMs}
	for ; input.Height <= chain.MountainRangeLag; input.Height++ {
		var err error
		parent, err = h.Execute(parent, input)
		require.NoError(t, err)
	}
	_, err := h.Execute(parent, input)
	require.ErrorContains(t, err, "block 9 has no AncestorHash")
	input.AncestorHash = chain.Hash{1}
	_, err = h.Execute(parent, input)
	require.NoError(t, err)
}
