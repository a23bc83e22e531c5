package btree

import (
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A disk serves many reads at once almost as fast as one. A prefetch ignores errors, which the read after it reports.
const (
	maxParallelReads = 16
	// coldProbeDuration is more than the probes of all runs take in memory.
	coldProbeDuration = 100 * time.Microsecond
)

// prefetchChangedNodes reads the nodes of the main tree that changes, which are sorted, will replace.
func (t *Tree) prefetchChangedNodes(changes []change) {
	var readers errgroup.Group
	readers.SetLimit(maxParallelReads)
	var prefetchNode func(target reference, changes []change)
	prefetchNode = func(target reference, changes []change) {
		branch, err := t.readNode(target)
		if err != nil || branch.getLevel() == 0 {
			return
		}
		splitChanges(branch, changes, func(child pair, changes []change) {
			prefetchChild := func() error {
				prefetchNode(decodeReference(child.value), changes)
				return nil
			}
			if len(changes) > 0 && !readers.TryGo(prefetchChild) {
				_ = prefetchChild()
			}
		})
	}
	prefetchNode(t.header.root, changes)
	_ = readers.Wait()
}

// prefetchFilters reads the branches of all runs that lead to prefix.
func (t *Tree) prefetchFilters(prefix []byte) {
	var readers sync.WaitGroup
	for root := range t.runs.iterateRoots {
		readers.Go(func() { _, _ = t.mayHavePrefix(root, prefix) })
	}
	readers.Wait()
}
