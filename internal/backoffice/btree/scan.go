package btree

import (
	"bytes"
	"slices"
	"time"
)

// Visitor receives each pair of a scan, which ends at false or an error. It may keep both slices, and must not
// modify them or commit.
type Visitor func(key, value []byte) (continues bool, err error)

// Get returns the value of key, or nil.
func (t *Tree) Get(key []byte) (value []byte, err error) {
	for _, changes := range [...]*layer{t.staged, t.committing} {
		if changes == nil {
			continue
		}
		if staged, isStaged := changes.Get(newStagedPair(pair{key: key})); isStaged {
			return staged.value, nil
		}
	}
	s := scan{key, key, +1, func(foundKey, foundValue []byte) (bool, error) {
		if len(foundKey) == len(key) {
			value = foundValue
		}
		return false, nil
	}}
	// The main tree has all but the latest deferred keys, and no other tree has another value.
	if err = t.scanTrees([]reference{t.header.root}, s); err == nil && value == nil {
		err = t.scanFile(s)
	}
	return value, err
}

// Ascend visits the keys that start with prefix and are not less than first, in ascending order.
func (t *Tree) Ascend(prefix, first []byte, visit Visitor) error {
	if bytes.Compare(first, prefix) < 0 {
		first = prefix
	}
	return t.scanLayers(scan{prefix, first, +1, visit}, t.staged, t.committing)
}

// Descend visits the keys that start with prefix and are less than end, which has that prefix, in descending order.
func (t *Tree) Descend(prefix, end []byte, visit Visitor) error {
	return t.scanLayers(scan{prefix, end, -1, visit}, t.staged, t.committing)
}

type scan struct {
	prefix, bound []byte
	step          int
	visit         Visitor
}

// scanFile runs s on the main tree and on the other trees that may have its prefix.
func (t *Tree) scanFile(s scan) error {
	roots := []reference{t.header.root}
	if len(s.prefix) == 0 || slices.Contains(t.runs.deferredFirstBytes, s.prefix[0]) {
		roots = append(roots, t.runs.deferredRoots...)
	}
	if len(s.prefix) == 0 || slices.Contains(t.runs.hashedFirstBytes, s.prefix[0]) {
		startedAt := time.Now()
		isPrefetched := false
		for root := range t.runs.iterateRoots {
			if !isPrefetched && time.Since(startedAt) > coldProbeDuration {
				t.prefetchFilters(s.prefix)
				isPrefetched = true
			}
			if isCandidate, err := t.mayHavePrefix(root, s.prefix); err != nil {
				return err
			} else if isCandidate {
				roots = append(roots, root)
			}
		}
	}
	visit := s.visit
	s.visit = func(key, value []byte) (bool, error) {
		if string(key) == runListKey {
			return true, nil
		}
		return visit(key, value)
	}
	return t.scanTrees(roots, s)
}

// mayHavePrefix reads only the branches of a run. It is false only if no key of the run starts with prefix.
func (t *Tree) mayHavePrefix(target reference, prefix []byte) (bool, error) {
	for {
		branch, err := t.readNode(target)
		if err != nil {
			return false, err
		}
		index := branch.countBelow(prefix)
		if index < branch.getCount() && bytes.HasPrefix(branch.getPair(index).key, prefix) {
			return true, nil
		} else if index == 0 {
			return false, nil
		}
		child := branch.getPair(index - 1).value
		if branch.getLevel() <= 1 {
			return filter(child[min(referenceBytes, len(child)):]).mayHavePrefix(prefix), nil
		}
		target = decodeReference(child)
	}
}

// scanTrees runs s on the union of the trees at roots. It visits a key that several of them have once.
func (t *Tree) scanTrees(roots []reference, s scan) error {
	cursors := make([]cursor, len(roots))
	for index, root := range roots {
		cursors[index].path = cursors[index].shortPath[:0]
		if err := cursors[index].enterTree(t, root, &s); err != nil {
			return err
		}
	}
	var previousKey []byte
	for {
		var next *cursor
		for index := range cursors {
			c := &cursors[index]
			if len(c.path) > 0 && (next == nil || s.step*bytes.Compare(c.key, next.key) < 0) {
				next = c
			}
		}
		if next == nil || !bytes.HasPrefix(next.key, s.prefix) {
			return nil
		}
		if previousKey == nil || !bytes.Equal(previousKey, next.key) {
			if continues, err := s.visit(next.key, next.value); err != nil || !continues {
				return err
			}
		}
		previousKey = next.key
		next.path[len(next.path)-1].index += s.step
		if err := next.loadPair(t, &s); err != nil {
			return err
		}
	}
}

// cursor is at a pair of one tree, or past its end if path is empty.
type cursor struct {
	pair
	// path leads from the root to the pair. It uses shortPath while it fits.
	path      []nodePosition
	shortPath [6]nodePosition
}

type nodePosition struct {
	node  node
	index int
}

// enterTree moves the cursor to the first pair of s.
func (c *cursor) enterTree(t *Tree, root reference, s *scan) error {
	if err := c.enterNode(t, root, s); err != nil {
		return err
	}
	return c.loadPair(t, s)
}

func (c *cursor) enterNode(t *Tree, target reference, s *scan) error {
	current, err := t.readNode(target)
	if err != nil {
		return err
	}
	index := current.countBelow(s.bound)
	if s.step < 0 {
		index--
	} else if current.getLevel() > 0 {
		index = max(index-1, 0)
	}
	c.path = append(c.path, nodePosition{current, index})
	return nil
}

// loadPair moves the cursor in the direction of s until its path ends at a pair of a leaf.
func (c *cursor) loadPair(t *Tree, s *scan) error {
	for len(c.path) > 0 {
		last := c.path[len(c.path)-1]
		if last.index < 0 || last.index >= last.node.getCount() {
			if c.path = c.path[:len(c.path)-1]; len(c.path) > 0 {
				c.path[len(c.path)-1].index += s.step
			}
		} else if c.pair = last.node.getPair(last.index); last.node.getLevel() == 0 {
			return nil
		} else if err := c.enterNode(t, decodeReference(c.value), s); err != nil {
			return err
		}
	}
	return nil
}
