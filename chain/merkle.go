package chain

import (
	"crypto/sha256"

	"github.com/wickerline/wickerline/internal/crypto/shorthash"
)

// One-byte prefixes separate leaves from interior nodes, as in RFC 6962.
const (
	merkleLeafPrefix     = 0
	merkleInteriorPrefix = 1
)

// MerkleTree is a binary tree over leaf hashes. The last node of an odd level moves up unchanged.
type MerkleTree struct {
	levels [][]Hash
}

// NewMerkleTree builds the tree over leaves and retains the slice.
func NewMerkleTree(leaves []Hash) *MerkleTree { return buildMerkleTree(leaves, nil, func(int, int) {}) }

// AllocateMerkleTree returns a tree over leaves whose other nodes are zero until SetNode supplies them.
func AllocateMerkleTree(leaves []Hash) *MerkleTree {
	tree := &MerkleTree{levels: [][]Hash{leaves}}
	for width := len(leaves); width > 1; width = (width + 1) / 2 {
		tree.levels = append(tree.levels, make([]Hash, (width+1)/2))
	}
	return tree
}

// SetNode sets the hash that GetNode returns.
func (t *MerkleTree) SetNode(level, index int, hash Hash) { t.levels[level][index] = hash }

// buildMerkleTree calls fillLeaves for each range of leaves, in the job that then hashes the subtree over that range.
func buildMerkleTree(leaves []Hash, runner ParallelRunner, fillLeaves func(start, end int)) *MerkleTree {
	tree := AllocateMerkleTree(leaves)
	subtreeRootLevel := min(rangeLengthBits, len(tree.levels)-1)
	runner.RunRanges(len(leaves), func(start, end int) {
		fillLeaves(start, end)
		hashAncestors(tree.levels[:subtreeRootLevel+1], start, end)
	})
	hashAncestors(tree.levels[subtreeRootLevel:], 0, len(tree.levels[subtreeRootLevel]))
	return tree
}

// hashAncestors sets every node of levels above the nodes of levels[0] from start to end - 1, which are whole subtrees.
func hashAncestors(levels [][]Hash, start, end int) {
	queue := shorthash.AcquireQueue()
	defer queue.Finish()
	for level, parents := range levels[1:] {
		children := levels[level]
		for index := start; index+1 < end; index += 2 {
			queue.Add(parents[index/2][:], appendInterior(queue.GetBuffer(), &children[index], &children[index+1]))
		}
		queue.Flush()
		if end%2 == 1 {
			parents[end/2] = children[end-1]
		}
		start, end = start/2, (end+1)/2
	}
}

// GetRoot returns the root hash, which is zero for an empty tree.
func (t *MerkleTree) GetRoot() Hash {
	if top := t.levels[len(t.levels)-1]; len(top) > 0 {
		return top[0]
	}
	return Hash{}
}

// GetNode returns the hash at index among the nodes of level. The leaves have level 0.
func (t *MerkleTree) GetNode(level, index int) Hash { return t.levels[level][index] }

// BuildPath returns the sibling hashes from leaf index to the root.
func (t *MerkleTree) BuildPath(index int) (path []Hash) {
	for _, level := range t.levels {
		if index^1 < len(level) {
			path = append(path, level[index^1])
		}
		index /= 2
	}
	return path
}

// VerifyMerklePath reports whether path places leaf at index among leafCount leaves under root.
func VerifyMerklePath(root, leaf Hash, index, leafCount int, path []Hash) bool {
	return index >= 0 && index < leafCount && verifyMerklePath(root, leaf, uint64(index), uint64(leafCount), path)
}

func verifyMerklePath(root, leaf Hash, index, leafCount uint64, path []Hash) bool {
	for width := leafCount; width > 1; index, width = index/2, (width+1)/2 {
		switch {
		case index^1 >= width:
			continue
		case len(path) == 0:
			return false
		case index%2 == 0:
			leaf = HashInterior(leaf, path[0])
		default:
			leaf = HashInterior(path[0], leaf)
		}
		path = path[1:]
	}
	return len(path) == 0 && leaf == root
}

// HashInterior returns the parent of two nodes.
func HashInterior(left, right Hash) Hash {
	var buffer [1 + 2*len(left)]byte
	return sha256.Sum256(appendInterior(buffer[:0], &left, &right))
}

func appendInterior(input []byte, left, right *Hash) []byte {
	return append(append(append(input, merkleInteriorPrefix), left[:]...), right[:]...)
}
