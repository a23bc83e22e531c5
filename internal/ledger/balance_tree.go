package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/shorthash"
)

const (
	balanceBytes = 8
	hashBytes    = sha256.Size
	// nodeBytes is the input of one hash: 16 balances, or the hashes of 4 children.
	nodeBytes = chain.BalanceNodeBytes
	// treeDepth levels of hashing reduce the balances of a group to one root.
	treeDepth     = 7
	groupAccounts = hashBytes << (2 * treeDepth) / balanceBytes
	closedBalance = chain.ClosedBalance
	// One job hashes the lowest jobDepth levels of whole subtrees, and of at least jobLeaves changed leaves.
	jobDepth      = 5
	subtreeLeaves = 1 << (2 * (jobDepth - 1))
	jobLeaves     = 256
)

// balanceTree holds every balance by slot, below one Merkle tree per account group. The depth is
// fixed and the state hash covers the account count, so nodes need no domain separation.
type balanceTree struct {
	// levels[0] holds the big-endian balances; levels[k+1] one hash per nodeBytes of levels[k].
	levels [treeDepth + 1][]byte
	// dirtyLeaves has one bit per nodeBytes of levels[0].
	dirtyLeaves []uint64
	dirtyBuffer []uint32
}

func decodeBalance(data []byte) int64 { return int64(binary.BigEndian.Uint64(data)) }

func (t *balanceTree) getCount() int { return len(t.levels[0]) / balanceBytes }

func (t *balanceTree) getBalance(slot int) int64 {
	return decodeBalance(t.levels[0][slot*balanceBytes:])
}

// setBalance sets an existing slot, or appends the next one.
func (t *balanceTree) setBalance(slot int, balance int64) {
	if slot == t.getCount() {
		t.levels[0] = append(t.levels[0], make([]byte, balanceBytes)...)
	}
	binary.BigEndian.PutUint64(t.levels[0][slot*balanceBytes:], uint64(balance))
	t.markDirty(slot)
}

func (t *balanceTree) markDirty(slot int) {
	leaf := uint(slot) / (nodeBytes / balanceBytes)
	for leaf/64 >= uint(len(t.dirtyLeaves)) {
		t.dirtyLeaves = append(t.dirtyLeaves, 0)
	}
	t.dirtyLeaves[leaf/64] |= 1 << (leaf % 64)
}

func (t *balanceTree) appendEncoded(balances []byte) {
	start := t.getCount()
	t.levels[0] = append(t.levels[0], balances...)
	for slot := start; slot < t.getCount(); slot++ {
		t.markDirty(slot)
	}
}

func (t *balanceTree) truncate(count int) {
	t.levels[0] = t.levels[0][:count*balanceBytes]
	t.markDirty(max(0, count-1))
}

// takeDirtyLeaves returns the changed leaves in order, in one list per job, and marks them as unchanged.
func (t *balanceTree) takeDirtyLeaves() (jobs [][]uint32, leafCount int) {
	leaves := t.dirtyBuffer[:0]
	jobStart := 0
	for wordIndex, word := range t.dirtyLeaves {
		if wordIndex%(subtreeLeaves/64) == 0 && len(leaves)-jobStart >= jobLeaves {
			jobs = append(jobs, leaves[jobStart:])
			jobStart = len(leaves)
		}
		for ; word != 0; word &= word - 1 {
			leaves = append(leaves, uint32(wordIndex*64+bits.TrailingZeros64(word)))
		}
	}
	clear(t.dirtyLeaves)
	t.dirtyBuffer = leaves
	return append(jobs, leaves[jobStart:]), len(leaves)
}

// computeRoots rehashes the changed paths and returns the concatenated root of each group.
func (t *balanceTree) computeRoots(runner chain.ParallelRunner) []byte {
	for level := range treeDepth {
		parents := t.levels[level+1]
		parentBytes := (len(t.levels[level]) + nodeBytes - 1) / nodeBytes * hashBytes
		t.levels[level+1] = slices.Grow(parents, max(0, parentBytes-len(parents)))[:parentBytes]
	}
	jobs, leafCount := t.takeDirtyLeaves()
	runner.RunJobs(leafCount, len(jobs), func(index int) { jobs[index] = t.hashLevels(jobs[index], 0, jobDepth) })
	t.hashLevels(slices.Concat(jobs...), jobDepth, treeDepth)
	return t.levels[treeDepth]
}

// hashLevels rehashes the sorted nodes of firstLevel and their ancestors below endLevel. It returns the changed nodes
// of endLevel, in the memory of nodes.
func (t *balanceTree) hashLevels(nodes []uint32, firstLevel, endLevel int) []uint32 {
	queue := shorthash.AcquireQueue()
	defer queue.Finish()
	for level := firstLevel; level < endLevel; level++ {
		children, parents := t.levels[level], t.levels[level+1]
		nodes = slices.Compact(nodes)
		prefetchNodes(children, nodes)
		for index, node := range nodes {
			if start := int(node) * nodeBytes; start < len(children) {
				data := children[start:min(start+nodeBytes, len(children))]
				queue.Add(parents[int(node)*hashBytes:][:hashBytes], append(queue.GetBuffer(), data...))
			}
			nodes[index] = node / (nodeBytes / hashBytes)
		}
		queue.Flush()
	}
	return nodes
}

// buildLevels returns data and the depth levels of hashes above it.
func buildLevels(data []byte, depth int) [][]byte {
	levels := append(make([][]byte, 0, depth+1), data)
	for level := range depth {
		parents := make([]byte, 0, (len(levels[level])/nodeBytes+1)*hashBytes)
		for node := range slices.Chunk(levels[level], nodeBytes) {
			hash := sha256.Sum256(node)
			parents = append(parents, hash[:]...)
		}
		levels = append(levels, parents)
	}
	return levels
}

// prefetchNodes reads both cache lines of each of nodes in level.
func prefetchNodes(level []byte, nodes []uint32) {
	var sum byte
	for _, node := range nodes {
		if start := int(node) * nodeBytes; start+nodeBytes <= len(level) {
			sum += level[start] + level[start+nodeBytes-1]
		}
	}
	runtime.KeepAlive(sum)
}
