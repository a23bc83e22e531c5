package btree

import (
	"bytes"
	"cmp"
	"slices"
)

// A key that extends one of many sequences, such as an account's entries, rewrites the path to that sequence's last
// leaf. So a small commit stores its deferred keys in a tree of their own, and a later commit moves the keys of all
// those trees to the main tree at once.
const (
	// maxDeferredTrees bounds the trees that a scan merges, and maxDeferredBytes the memory of the move.
	maxDeferredTrees = 12
	maxDeferredBytes = 12 << 20
)

// writeDeferred takes sorted changes without hashed ones, and returns the changes to the main tree.
func (x *transaction) writeDeferred(changes []change) []change {
	var deferred []change
	var byteCount uint64
	for _, next := range changes {
		if next.placement == placementDeferred {
			deferred = append(deferred, next)
			byteCount += uint64(next.countBytes())
		}
	}
	switch {
	case len(deferred) == 0:
		return changes
	case len(x.runs.deferredRoots) >= maxDeferredTrees, x.runs.deferredBytes+byteCount > maxDeferredBytes,
		byteCount > maxDeferredBytes/2: // Deferring a large commit saves less than it writes.
		return x.takeDeferred(changes)
	}
	x.runs.deferredRoots = append(slices.Clip(x.runs.deferredRoots), x.writeRoot(x.rewriteNode(reference{}, deferred)))
	x.runs.deferredBytes += byteCount
	for _, next := range deferred {
		x.runs.deferredFirstBytes = addFirstByte(x.runs.deferredFirstBytes, next.key)
	}
	return slices.DeleteFunc(changes, func(next change) bool { return next.placement == placementDeferred })
}

// takeDeferred releases the trees of deferred keys, and returns changes with those keys.
func (x *transaction) takeDeferred(changes []change) []change {
	if len(x.runs.deferredRoots) == 0 {
		return changes
	}
	merged := make([]change, 0, 2*len(changes))
	err := x.tree.scanTrees(x.runs.deferredRoots, scan{step: +1, visit: func(key, value []byte) (bool, error) {
		for ; len(changes) > 0 && bytes.Compare(changes[0].key, key) < 0; changes = changes[1:] {
			merged = append(merged, changes[0])
		}
		if len(changes) == 0 || !bytes.Equal(changes[0].key, key) {
			merged = append(merged, change{pair: pair{key, value}})
		}
		return true, nil
	}})
	x.err = cmp.Or(x.err, err)
	for _, root := range x.runs.deferredRoots {
		x.trimTree(root, nil)
	}
	x.runs.deferredRoots = nil
	x.runs.deferredBytes = 0
	return append(merged, changes...)
}
