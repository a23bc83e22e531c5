// Package statetree is an immutable Merkle tree over entries in key order. Its shape follows from its
// keys alone: a set that fits one leaf is a leaf, and a larger one splits at the first bit in which its
// keys differ. Every validator therefore rebuilds the same tree from the same entries, and no choice of
// keys makes a leaf larger. chain.VerifyRecord and chain.VerifyAccount check its proofs.
package statetree

import (
	"iter"
	"math/bits"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Node is the root of a tree whose entries are represented by values of E. Nil is the empty tree.
type Node[E any] struct {
	hash             chain.Hash
	left, right      *Node[E] // Nil in a leaf.
	entries          []E      // Only in a leaf.
	first, last      E
	count, byteCount int
}

// Schema says how to read the entries of a tree.
type Schema[E any] struct {
	// LeafEntries is the most entries of a leaf.
	LeafEntries int
	// EntryBytes is about the size of an encoded entry, if that exceeds 32.
	EntryBytes int
	// GetKey returns a key of 1 to 255 bytes.
	GetKey func(E) string
	// PutValue appends the entry's value as a string16.
	PutValue func(*codec.Writer, E)
}

// Change inserts or replaces Entry, or deletes the entry with its key.
type Change[E any] struct {
	Entry     E
	IsDeleted bool
}

// GetHash returns the root hash.
func (n *Node[E]) GetHash() chain.Hash {
	if n == nil {
		return chain.HashStateLeaf(nil)
	}
	return n.hash
}

// GetCount returns the number of entries.
func (n *Node[E]) GetCount() int {
	if n == nil {
		return 0
	}
	return n.count
}

// GetByteCount returns the size of the encoded entries of a tree that is not empty.
func (n *Node[E]) GetByteCount() int { return n.byteCount }

// IterateFrom yields the entries in order, from the one with index.
func (n *Node[E]) IterateFrom(index int) iter.Seq[E] {
	return func(yield func(E) bool) { n.visitEntries(index, yield) }
}

func (n *Node[E]) visitEntries(index int, yield func(E) bool) (isComplete bool) {
	if index >= n.GetCount() {
		return true
	}
	if n.left != nil {
		return n.left.visitEntries(index, yield) && n.right.visitEntries(max(0, index-n.left.count), yield)
	}
	return !slices.ContainsFunc(n.entries[index:], func(entry E) bool { return !yield(entry) })
}

// AppendSubtrees appends, in order, the largest subtrees that are leaves or have at most maxBytes.
func (n *Node[E]) AppendSubtrees(subtrees []*Node[E], maxBytes int) []*Node[E] {
	switch {
	case n == nil:
		return subtrees
	case n.left == nil || n.byteCount <= maxBytes:
		return append(subtrees, n)
	}
	return n.right.AppendSubtrees(n.left.AppendSubtrees(subtrees, maxBytes), maxBytes)
}

// symbolBits is the width of a key's byte in the tree's order: a bit for its presence, then its value.
const symbolBits = 9

func getSymbol(key string, index int) uint {
	if index < len(key) {
		return 1<<(symbolBits-1) | uint(key[index])
	}
	return 0
}

// findSplit returns whether a key belongs to the right of the first bit in which low and high differ.
func findSplit(low, high string) (isRight func(key string) bool) {
	index := 0
	for index < len(low) && low[index] == high[index] {
		index++
	}
	mask := uint(1) << (bits.Len(getSymbol(low, index)^getSymbol(high, index)) - 1)
	return func(key string) bool { return getSymbol(key, index)&mask != 0 }
}

// EncodeEntries returns the concatenated entries of n.
func (s *Schema[E]) EncodeEntries(n *Node[E]) []byte {
	w := &codec.Writer{Buffer: make([]byte, 0, max(n.byteCount, max(s.EntryBytes, 32)*n.count))}
	for entry := range n.IterateFrom(0) {
		w.PutString8(s.GetKey(entry))
		s.PutValue(w, entry)
	}
	return w.Buffer
}

func (s *Schema[E]) newLeaf(entries []E) *Node[E] {
	leaf := &Node[E]{entries: entries, first: entries[0], last: entries[len(entries)-1], count: len(entries)}
	encoded := s.EncodeEntries(leaf)
	leaf.hash, leaf.byteCount = chain.HashStateLeaf(encoded), len(encoded)
	return leaf
}

func newInterior[E any](left, right *Node[E]) *Node[E] {
	return &Node[E]{
		hash: chain.HashInterior(left.hash, right.hash), left: left, right: right, first: left.first, last: right.last,
		count: left.count + right.count, byteCount: left.byteCount + right.byteCount,
	}
}

// Build returns the tree of entries, whose keys ascend strictly. It retains the slice.
func (s *Schema[E]) Build(entries []E) *Node[E] {
	switch {
	case len(entries) == 0:
		return nil
	case len(entries) <= s.LeafEntries:
		return s.newLeaf(entries)
	}
	return newInterior(s.buildHalves(entries))
}

func (s *Schema[E]) buildHalves(entries []E) (left, right *Node[E]) {
	isRight := findSplit(s.GetKey(entries[0]), s.GetKey(entries[len(entries)-1]))
	middle := sort.Search(len(entries), func(index int) bool { return isRight(s.GetKey(entries[index])) })
	return s.Build(entries[:middle]), s.Build(entries[middle:])
}

// split divides a tree of at least two entries at the first bit in which its keys differ.
func (s *Schema[E]) split(n *Node[E]) (left, right *Node[E]) {
	if n.left == nil {
		return s.buildHalves(n.entries)
	}
	return n.left, n.right
}

// Join returns the tree with the entries of low and high. Every key of low precedes those of high.
func (s *Schema[E]) Join(low, high *Node[E]) *Node[E] {
	switch {
	case low == nil:
		return high
	case high == nil:
		return low
	case low.count+high.count <= s.LeafEntries:
		return s.newLeaf(slices.Concat(low.entries, high.entries))
	}
	switch isRight := findSplit(s.GetKey(low.first), s.GetKey(high.last)); {
	case isRight(s.GetKey(low.last)):
		left, right := s.split(low)
		return newInterior(left, s.Join(right, high))
	case !isRight(s.GetKey(high.first)):
		left, right := s.split(high)
		return newInterior(s.Join(low, left), right)
	}
	return newInterior(low, high)
}

// Update returns n with changes, whose keys ascend strictly. It shares the unchanged subtrees.
func (s *Schema[E]) Update(n *Node[E], changes []Change[E]) *Node[E] {
	if len(changes) == 0 {
		return n
	}
	if n != nil && n.left != nil {
		boundary := s.GetKey(n.right.first)
		middle := sort.Search(len(changes), func(index int) bool { return s.GetKey(changes[index].Entry) >= boundary })
		return s.Join(s.Update(n.left, changes[:middle]), s.Update(n.right, changes[middle:]))
	}
	var remaining []E
	if n != nil {
		remaining = n.entries
	}
	merged := make([]E, 0, len(remaining)+len(changes))
	for _, change := range changes {
		key := s.GetKey(change.Entry)
		count := s.countBelow(remaining, key)
		merged, remaining = append(merged, remaining[:count]...), remaining[count:]
		if len(remaining) > 0 && s.GetKey(remaining[0]) == key {
			remaining = remaining[1:]
		}
		if !change.IsDeleted {
			merged = append(merged, change.Entry)
		}
	}
	return s.Build(append(merged, remaining...))
}

func (s *Schema[E]) countBelow(entries []E, key string) int {
	return sort.Search(len(entries), func(index int) bool { return s.GetKey(entries[index]) >= key })
}

// FindIndex returns the number of entries whose keys precede key.
func (s *Schema[E]) FindIndex(n *Node[E], key string) (index int) {
	if n == nil {
		return 0
	}
	for n.left != nil {
		if key < s.GetKey(n.right.first) {
			n = n.left
		} else {
			index, n = index+n.left.count, n.right
		}
	}
	return index + s.countBelow(n.entries, key)
}

// Find returns the entry with key.
func (s *Schema[E]) Find(n *Node[E], key string) (entry E, found bool) {
	if n == nil {
		return entry, false
	}
	for n.left != nil {
		if key < s.GetKey(n.right.first) {
			n = n.left
		} else {
			n = n.right
		}
	}
	if index := s.countBelow(n.entries, key); index < len(n.entries) && s.GetKey(n.entries[index]) == key {
		return n.entries[index], true
	}
	return entry, false
}

// List returns the first limit entries whose keys are at least start and below end.
func (s *Schema[E]) List(n *Node[E], start, end string, limit int) (entries []E) {
	for entry := range n.IterateFrom(s.FindIndex(n, start)) {
		if len(entries) >= limit || s.GetKey(entry) >= end {
			break
		}
		entries = append(entries, entry)
	}
	return entries
}

// PutProof appends the proof of count entries from index. It shows their two neighbours too, which
// prove that nothing is left out.
func (s *Schema[E]) PutProof(w *codec.Writer, n *Node[E], index, count int) {
	switch {
	case n == nil:
		w.PutUint8(chain.ProofLeaf)
		w.PutBytes32(nil)
	case index > n.count || index+count < 0:
		w.PutUint8(chain.ProofHash)
		n.hash.EncodeTo(w)
	case n.left == nil:
		w.PutUint8(chain.ProofLeaf)
		w.PutBytes32(s.EncodeEntries(n))
	default:
		w.PutUint8(chain.ProofInterior)
		s.PutProof(w, n.left, index, count)
		s.PutProof(w, n.right, index-n.left.count, count)
	}
}
