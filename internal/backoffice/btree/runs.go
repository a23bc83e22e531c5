package btree

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// In the main tree, each hashed key would cost the read and the write of a leaf. So the hashed keys of a commit form a
// run: a further tree in the same file, which is written in order and has a filter for each leaf. Runs of similar size
// are merged, over as many commits as that needs. Hashed keys never change, so runs have no order of age.
// See journal/decisions/clients/index-growth.md.
const (
	// runListKey is the key of the main tree whose value is the runList. Scans skip it.
	runListKey = "\x00wickerline-runs"
	// runLeafBytes makes the reads of a merge large, and keeps them out of the cache.
	runLeafBytes = 4 * pageBytes
	// A merge has mergeWidth inputs of one tier. The runs of the lowest tier have fewer than mergeWidth<<lowestTierBits
	// keys.
	mergeWidthBits = 3
	mergeWidth     = 1 << mergeWidthBits
	lowestTierBits = 8
	// A commit merges up to mergedKeysPerAddedKey times the keys that it adds, and extraMergedKeys. Each key passes
	// each tier once, so merges keep pace with that many tiers.
	mergedKeysPerAddedKey = 8
	extraMergedKeys       = 16 << 10
)

type run struct {
	root     reference
	keyCount uint64
}

func (r run) EncodeTo(w *codec.Writer) {
	r.root.EncodeTo(w)
	w.PutUint64(r.keyCount)
}

func readRun(r *codec.Reader) run { return run{readReference(r), r.ReadUint64()} }

func (r run) getTier() int { return max(bits.Len64(r.keyCount>>lowestTierBits)-1, 0) / mergeWidthBits }

// merge has moved the keys below nextKey to output. Each input keeps its first keyCount, and may still have some of
// those keys.
type merge struct {
	inputs  []run
	output  run
	nextKey []byte
}

func (m merge) EncodeTo(w *codec.Writer) {
	codec.PutList(w, m.inputs)
	m.output.EncodeTo(w)
	w.PutBytes32(m.nextKey)
}

func readMerge(r *codec.Reader) merge {
	m := merge{codec.ReadList(r, 1, readRun), readRun(r), r.ReadBytes32()}
	if len(m.inputs) == 0 {
		r.Fail("a merge has no inputs")
	}
	return m
}

// runList holds the trees of a commit besides the main one. Its slices are not modified.
type runList struct {
	// hashedFirstBytes and deferredFirstBytes hold the first byte of every such key.
	hashedFirstBytes, deferredFirstBytes []byte
	idleRuns                             []run
	merges                               []merge
	deferredRoots                        []reference
	deferredBytes                        uint64
}

func addFirstByte(firstBytes, key []byte) []byte {
	if slices.Contains(firstBytes, key[0]) {
		return firstBytes
	}
	return append(slices.Clip(firstBytes), key[0])
}

func (l runList) EncodeTo(w *codec.Writer) {
	w.PutBytes32(l.hashedFirstBytes)
	w.PutBytes32(l.deferredFirstBytes)
	codec.PutList(w, l.idleRuns)
	codec.PutList(w, l.merges)
	codec.PutList(w, l.deferredRoots)
	w.PutUint64(l.deferredBytes)
}

func readRunList(r *codec.Reader) runList {
	return runList{
		r.ReadBytes32(), r.ReadBytes32(), codec.ReadList(r, 1, readRun), codec.ReadList(r, 1, readMerge),
		codec.ReadList(r, referenceBytes, readReference), r.ReadUint64(),
	}
}

// iterateRoots yields the roots of the runs.
func (l *runList) iterateRoots(yield func(reference) bool) {
	yieldRuns := func(runs ...run) bool {
		return !slices.ContainsFunc(runs, func(r run) bool { return !yield(r.root) })
	}
	continues := yieldRuns(l.idleRuns...)
	for _, m := range l.merges {
		continues = continues && yieldRuns(m.inputs...) && yieldRuns(m.output)
	}
}

func (t *Tree) loadRunList() error {
	key := []byte(runListKey)
	return t.scanTrees([]reference{t.header.root}, scan{key, key, +1, func(_, value []byte) (_ bool, err error) {
		if t.runs, err = codec.Decode(value, readRunList); err != nil {
			return false, fmt.Errorf("%w: the list of runs has a %w", ErrDamaged, err)
		}
		return false, nil
	}})
}

// addRunList adds the list of runs to sorted changes, if it has changed.
func (x *transaction) addRunList(changes []change) []change {
	key, encoded := []byte(runListKey), codec.Encode(x.runs)
	if bytes.Equal(encoded, codec.Encode(x.tree.runs)) {
		return changes
	}
	return slices.Insert(changes, countChangesBelow(changes, key), change{pair: pair{key, encoded}})
}

// writeRuns stores the hashed ones of changes, which are sorted, and returns the others.
func (x *transaction) writeRuns(changes []change) []change {
	added := runBuilder{transaction: x}
	changes = slices.DeleteFunc(changes, func(next change) bool {
		if next.placement == placementHashed {
			added.addPair(next.pair)
			x.runs.hashedFirstBytes = addFirstByte(x.runs.hashedFirstBytes, next.key)
		}
		return next.placement == placementHashed
	})
	if added.keyCount == 0 {
		return changes
	}
	// A transaction cannot read what it has written, so the new run joins a merge in a later one.
	addedRun := added.finishRun()
	x.continueMerges(mergedKeysPerAddedKey*addedRun.keyCount + extraMergedKeys)
	x.runs.idleRuns = append(x.runs.idleRuns, addedRun)
	return changes
}

// continueMerges starts the merges that are due, and moves up to keyBudget keys, those of low tiers first.
func (x *transaction) continueMerges(keyBudget uint64) {
	merges := slices.Clone(x.runs.merges)
	idleRuns := slices.Clone(x.runs.idleRuns)
	next := &x.runs
	next.merges = nil
	next.idleRuns = nil
	slices.SortStableFunc(idleRuns, func(a, b run) int { return a.getTier() - b.getTier() })
	for len(idleRuns) > 0 {
		if len(idleRuns) >= mergeWidth && idleRuns[0].getTier() == idleRuns[mergeWidth-1].getTier() {
			merges = append(merges, merge{inputs: idleRuns[:mergeWidth]})
			idleRuns = idleRuns[mergeWidth:]
		} else {
			next.idleRuns = append(next.idleRuns, idleRuns[0])
			idleRuns = idleRuns[1:]
		}
	}
	slices.SortStableFunc(merges, func(a, b merge) int { return a.inputs[0].getTier() - b.inputs[0].getTier() })
	for _, m := range merges {
		if keyBudget > 0 {
			continued := x.continueMerge(m, keyBudget)
			keyBudget -= continued.output.keyCount - m.output.keyCount
			m = continued
		}
		if len(m.inputs) > 0 {
			next.merges = append(next.merges, m)
		} else {
			next.idleRuns = append(next.idleRuns, m.output)
		}
	}
}

// continueMerge moves up to keyBudget keys, and releases the leaves that it has passed. A finished merge has no inputs.
func (x *transaction) continueMerge(m merge, keyBudget uint64) (next merge) {
	var roots []reference
	for _, input := range m.inputs {
		roots = append(roots, input.root)
	}
	output := runBuilder{transaction: x, run: m.output}
	err := x.tree.scanTrees(roots, scan{nil, m.nextKey, +1, func(key, value []byte) (bool, error) {
		if output.keyCount-m.output.keyCount == keyBudget {
			next.nextKey = bytes.Clone(key)
			return false, nil
		} else if len(key) < HashedKeyBytes {
			return false, fmt.Errorf("%w: a run has a key of %d bytes", ErrDamaged, len(key))
		}
		output.addPair(pair{key, value})
		return true, nil
	}})
	x.err = cmp.Or(x.err, err)
	next.output = output.finishRun()
	for _, input := range m.inputs {
		if input.root = x.writeRoot(x.trimTree(input.root, next.nextKey)); next.nextKey != nil {
			next.inputs = append(next.inputs, input)
		}
	}
	return next
}

// trimTree is rewriteNode for the removal of the leaves that have only keys below firstKey, or of all for nil.
func (x *transaction) trimTree(target reference, firstKey []byte) (replacements []pair, level uint8) {
	branch := x.takeNode(target)
	if level = branch.getLevel(); level == 0 { // Only a tree of deferred keys has a leaf as its root.
		return nil, 0
	}
	children := branch.listPairs()
	removedCount := len(children)
	if firstKey != nil {
		removedCount = max(branch.countBelow(firstKey)-1, 0)
	}
	for _, child := range children[:removedCount] {
		if level > 1 {
			x.trimTree(decodeReference(child.value), nil)
		} else {
			x.releasePages(decodeReference(child.value))
		}
	}
	if children = children[removedCount:]; level > 1 && len(children) > 0 {
		replacements, _ = x.trimTree(decodeReference(children[0].value), firstKey)
		children = append(replacements, children[1:]...)
	}
	return x.writeNodes(level, children, len(children)), level
}

// runBuilder appends ascending keys to a run.
type runBuilder struct {
	*transaction
	run
	// pairs holds the content of the next leaf, and leaves the written ones.
	pairs, leaves []pair
	pairBytes     int
}

func (b *runBuilder) addPair(added pair) {
	if emptyNodeBytes+b.pairBytes+added.countBytes() > runLeafBytes {
		b.writeLeaf()
	}
	b.pairs = append(b.pairs, added)
	b.pairBytes += added.countBytes()
	b.keyCount++
}

func (b *runBuilder) writeLeaf() {
	if len(b.pairs) == 0 {
		return
	}
	leaf := b.writeNode(0, b.pairs)
	leaf.value = append(leaf.value, buildFilter(b.pairs)...)
	b.leaves = append(b.leaves, leaf)
	b.pairs = b.pairs[:0]
	b.pairBytes = 0
}

// finishRun returns a run whose root is a branch.
func (b *runBuilder) finishRun() run {
	b.writeLeaf()
	return run{b.writeRoot(b.appendLeaves(b.root)), b.keyCount}
}

// appendLeaves is rewriteNode for the addition of the written leaves.
func (b *runBuilder) appendLeaves(target reference) (replacements []pair, level uint8) {
	branch := b.takeNode(target)
	children := branch.listPairs()
	appended := b.leaves
	if level = max(branch.getLevel(), 1); level > 1 {
		appended, _ = b.appendLeaves(decodeReference(children[len(children)-1].value))
		children = children[:len(children)-1]
	}
	children = append(children, appended...)
	return b.writeNodes(level, children, len(children)), level
}
