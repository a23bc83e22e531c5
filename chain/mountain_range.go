package chain

import (
	"math/bits"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// MountainRangeKey is the key of the record that holds the MountainRange, from protocol 5 on.
	MountainRangeKey = "mountain-range"
	// MountainRangeLag is the distance from a block to the ancestor that it appends. That ancestor is decided before the
	// block executes, whereas a proposer may execute before it knows the hash of the parent.
	MountainRangeLag = MaxPipelineDepth

	// maxLeafCount keeps the file offsets of all nodes far from overflow.
	maxLeafCount = 1 << 48
)

// Subtree identifies a node of a MountainRange: the root over the 2^Level leaves from leaf Index * 2^Level.
type Subtree struct {
	Level uint8
	Index uint64
}

// GetLeafBounds returns the index of the first leaf, and the index after the last.
func (s Subtree) GetLeafBounds() (start, end uint64) {
	return s.Index << s.Level, (s.Index + 1) << s.Level
}

// GetChildren returns both halves of a subtree that is no leaf.
func (s Subtree) GetChildren() (left, right Subtree) {
	return Subtree{s.Level - 1, 2 * s.Index}, Subtree{s.Level - 1, 2*s.Index + 1}
}

// MountainRange commits to the hashes of consecutive blocks. It holds only the peaks of their MerkleTree: the roots of
// the largest complete subtrees, from the left. The zero value is empty.
type MountainRange struct {
	FirstHeight uint64
	LeafCount   uint64
	// Peaks has one element for each set bit of LeafCount, from the highest.
	Peaks []Hash
}

// EncodeTo appends the value of the record.
func (m MountainRange) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.FirstHeight)
	w.PutUint64(m.LeafCount)
	for _, peak := range m.Peaks {
		peak.EncodeTo(w)
	}
}

// ReadMountainRange decodes a MountainRange.
func ReadMountainRange(r *codec.Reader) MountainRange {
	m := MountainRange{FirstHeight: r.ReadUint64(), LeafCount: r.ReadUint64()}
	if m.LeafCount > maxLeafCount {
		r.Fail("mountain range has %d leaves; the limit is %d", m.LeafCount, uint64(maxLeafCount))
	}
	for range bits.OnesCount64(m.LeafCount) {
		m.Peaks = append(m.Peaks, ReadHash(r))
	}
	return m
}

// AppendBlock returns the range with the block at height, which must follow its last one.
func (m MountainRange) AppendBlock(height uint64, hash Hash) MountainRange {
	retainedCount := len(m.Peaks) - bits.TrailingZeros64(^m.LeafCount)
	for _, peak := range slices.Backward(m.Peaks[retainedCount:]) {
		hash = HashInterior(peak, hash)
	}
	peaks := append(slices.Clip(m.Peaks[:retainedCount]), hash)
	return MountainRange{FirstHeight: height - m.LeafCount, LeafCount: m.LeafCount + 1, Peaks: peaks}
}

// ContainsHeight reports whether the block at height is a leaf.
func (m MountainRange) ContainsHeight(height uint64) bool {
	return height >= m.FirstHeight && height-m.FirstHeight < m.LeafCount
}

// GetPeakSubtree returns the node of Peaks[index].
func (m MountainRange) GetPeakSubtree(index int) Subtree {
	remainingCount := m.LeafCount
	for range index {
		remainingCount -= 1 << (bits.Len64(remainingCount) - 1)
	}
	level := uint8(bits.Len64(remainingCount) - 1)
	return Subtree{level, m.LeafCount>>level - 1}
}

// FindPeak returns the index in Peaks of the one above the block at height, which the range must contain.
func (m MountainRange) FindPeak(height uint64) int {
	commonPrefix := m.LeafCount >> bits.Len64(m.LeafCount^(height-m.FirstHeight))
	return bits.OnesCount64(commonPrefix)
}

// FindWindow returns the subtree of 256 leaves with the block at height. The range may end within it.
func (m MountainRange) FindWindow(height uint64) Subtree {
	const level = 8
	return Subtree{level, (height - m.FirstHeight) >> level}
}

// ExtendPath completes the path from a leaf to Peaks[index], so that it leads to the root.
func (m MountainRange) ExtendPath(path []Hash, index int) []Hash {
	if index+1 < len(m.Peaks) {
		path = append(path, combinePeaks(m.Peaks[index+1:]))
	}
	for _, peak := range slices.Backward(m.Peaks[:index]) {
		path = append(path, peak)
	}
	return path
}

// VerifyPath reports whether path shows hash as the leaf of height.
func (m MountainRange) VerifyPath(height uint64, hash Hash, path []Hash) bool {
	return m.ContainsHeight(height) &&
		verifyMerklePath(combinePeaks(m.Peaks), hash, height-m.FirstHeight, m.LeafCount, path)
}

// combinePeaks returns the root of the tree with peaks, which is not empty.
func combinePeaks(peaks []Hash) Hash {
	root := peaks[len(peaks)-1]
	for _, peak := range slices.Backward(peaks[:len(peaks)-1]) {
		root = HashInterior(peak, root)
	}
	return root
}
