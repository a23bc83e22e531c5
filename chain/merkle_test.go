package chain_test

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func buildLeaves(count int) (leaves []chain.Hash) {
	for index := range count {
		leaves = append(leaves, sha256.Sum256([]byte{0, byte(index)}))
	}
	return leaves
}

// computeRecursiveRoot is the definition of RFC 6962, section 2.1.
func computeRecursiveRoot(leaves []chain.Hash) chain.Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := computeRecursiveRoot(leaves[:split]), computeRecursiveRoot(leaves[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestMerkleRootMatchesRFC6962(t *testing.T) {
	require.Zero(t, chain.NewMerkleTree(nil).GetRoot())
	for count := 1; count <= 130; count++ {
		leaves := buildLeaves(count)
		require.Equal(t, computeRecursiveRoot(leaves), chain.NewMerkleTree(leaves).GetRoot(), "%d leaves", count)
	}
}

func TestMerklePathProvesOnlyItsLeafAndIndex(t *testing.T) {
	for count := 1; count <= 34; count++ {
		leaves := buildLeaves(count)
		tree := chain.NewMerkleTree(leaves)
		for index, leaf := range leaves {
			path := tree.BuildPath(index)
			for claimedIndex := -1; claimedIndex <= count; claimedIndex++ {
				require.Equal(t, claimedIndex == index,
					chain.VerifyMerklePath(tree.GetRoot(), leaf, claimedIndex, count, path))
			}
			require.False(t, chain.VerifyMerklePath(tree.GetRoot(), chain.Hash{}, index, count, path))
			require.False(t,
				chain.VerifyMerklePath(tree.GetRoot(), leaf, index, count, append(slices.Clone(path), leaf)))
			for level := range path {
				require.False(t, chain.VerifyMerklePath(tree.GetRoot(), leaf, index, count, path[:level]))
				modified := slices.Clone(path)
				modified[level][0] ^= 1
				require.False(t, chain.VerifyMerklePath(tree.GetRoot(), leaf, index, count, modified))
			}
		}
	}
}

func TestEmptyTreeProvesNothing(t *testing.T) {
	require.False(t, chain.VerifyMerklePath(chain.Hash{}, chain.Hash{}, 0, 0, nil))
}
