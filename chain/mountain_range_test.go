package chain_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func TestMountainRangeHasThePathsOfTheMerkleTreeOverItsLeaves(t *testing.T) {
	const firstHeight = 1000
	var mountains chain.MountainRange
	var leaves []chain.Hash
	for height := uint64(firstHeight); height < firstHeight+70; height++ {
		leaves = append(leaves, chain.ComputeHash("leaf", binary.BigEndian.AppendUint64(nil, height)))
		mountains = mountains.AppendBlock(height, leaves[len(leaves)-1])
		require.Equal(t, mountains, mustGet(codec.Decode(codec.Encode(mountains), chain.ReadMountainRange)))
		tree := chain.NewMerkleTree(leaves)
		for index, leaf := range leaves {
			leafHeight, path := firstHeight+uint64(index), tree.BuildPath(index)
			peakIndex := mountains.FindPeak(leafHeight)
			peak := mountains.GetPeakSubtree(peakIndex)
			require.Equal(t, tree.GetNode(int(peak.Level), int(peak.Index)), mountains.Peaks[peakIndex])
			require.Equal(t, path, mountains.ExtendPath(path[:peak.Level:peak.Level], peakIndex))
			require.True(t, mountains.VerifyPath(leafHeight, leaf, path))
			require.False(t, mountains.VerifyPath(leafHeight+1, leaf, path))
			require.False(t, mountains.VerifyPath(leafHeight-1, leaf, path))
			require.False(t, mountains.VerifyPath(leafHeight, chain.Hash{1}, path))
		}
	}
}
