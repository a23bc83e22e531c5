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

func TestResultsTreeOfSeveralSubtreesMatchesRFC6962(t *testing.T) {
	runBackward := func(jobCount int, job func(index int)) {
		for index := jobCount - 1; index >= 0; index-- {
			job(index)
		}
	}
	for _, count := range []int{511, 512, 513, 1023, 1024, 1025, 1537, 2049, 2600} {
		digests, results := buildLeaves(count), make([]chain.Result, count)
		leaves := make([]chain.Hash, count)
		for index := range leaves {
			results[index] = chain.Result{Outcome: chain.OutcomeRejected, Reason: chain.Reason(index % 7)}
			leaves[index] = results[index].ComputeLeaf(digests[index])
		}
		for _, batchSize := range []int{1, 100, 256, 2048} {
			var batches []*chain.Batch
			for batchDigests := range slices.Chunk(digests, batchSize) {
				batches = append(batches, &chain.Batch{OperationDigests: batchDigests})
			}
			tree := chain.BuildResultsTreeInParallel(batches, results, runBackward)
			require.Equal(t, computeRecursiveRoot(leaves), tree.GetRoot(), "%d leaves in batches of %d", count,
				batchSize)
			require.True(t, chain.VerifyMerklePath(tree.GetRoot(), leaves[count-1], count-1, count,
				tree.BuildPath(count-1)))
		}
	}
}
