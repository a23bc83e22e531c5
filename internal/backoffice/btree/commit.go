package btree

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxWriteBytes bounds the consecutive pages that a commit collects into one write.
const maxWriteBytes = 1 << 20

// Batch is a set of changes. The zero value is empty. Of two changes to one key, the later applies.
type Batch struct {
	changes   []change
	byteCount int
}

// change deletes its key if its value is nil.
type change struct {
	pair
	sequence  int32
	placement placement
}

// placement selects the tree that takes a key.
type placement uint8

const (
	placementMain placement = iota
	placementHashed
	placementDeferred
)

// Put sets key to a value that is not nil. The batch keeps both slices.
func (b *Batch) Put(key, value []byte) {
	b.changes = append(b.changes, change{pair: pair{key, value}, sequence: int32(len(b.changes))})
	b.byteCount += len(key) + len(value)
}

// PutHashed is Put for a key whose first HashedKeyBytes bytes end with a hash, which is far cheaper in a large file.
// The key must never be deleted or get another value.
func (b *Batch) PutHashed(key, value []byte) {
	b.Put(key, value)
	if len(key) >= HashedKeyBytes {
		b.changes[len(b.changes)-1].placement = placementHashed
	}
}

// PutDeferred is Put for a key, not empty, that extends one of many ascending sequences, which is cheaper in small
// commits. The key must never be deleted or get another value.
func (b *Batch) PutDeferred(key, value []byte) {
	b.Put(key, value)
	b.changes[len(b.changes)-1].placement = placementDeferred
}

// Delete removes key, if it exists.
func (b *Batch) Delete(key []byte) { b.Put(key, nil) }

// CountBytes returns the size of the batch's keys and values.
func (b *Batch) CountBytes() int { return b.byteCount }

// Commit applies the staged changes and batch atomically and durably, and empties batch.
func (t *Tree) Commit(batch *Batch) error {
	if t.staged != nil {
		t.Stage(batch)
		write, finish := t.StartCommit()
		write()
		return finish()
	}
	changes := batch.changes
	*batch = Batch{}
	if t.commitErr != nil || len(changes) == 0 {
		return t.commitErr
	}
	slices.SortFunc(changes, func(a, b change) int {
		return cmp.Or(bytes.Compare(a.key, b.key), int(b.sequence-a.sequence))
	})
	changes = slices.CompactFunc(changes, func(a, b change) bool { return bytes.Equal(a.key, b.key) })
	t.commitErr = wrapCommitError(t.commitChanges(changes))
	return t.commitErr
}

// transaction writes the nodes of one commit. It never overwrites a page that the current header reaches.
type transaction struct {
	tree *Tree
	next header
	runs runList
	freeList
	// released holds the pages that this commit no longer reaches.
	released []pageRange
	// unwritten holds consecutive pages that start at unwrittenPage.
	unwritten     []byte
	unwrittenPage uint64
	scratch       []byte
	err           error
}

func (t *Tree) commitChanges(changes []change) error {
	x := &transaction{
		tree: t, next: header{commitCount: t.header.commitCount + 1, pageCount: t.header.pageCount}, runs: t.runs,
	}
	err := x.loadFreeList()
	if err == nil && !t.isHeaderDurable { // The header on the disk may still reach the free pages.
		err = t.storage.Sync()
	}
	if err == nil && t.hasOutdatedCopy {
		err = t.writeSecondCopy()
	}
	if err != nil {
		return err
	}
	var newMirror mirrorPointer
	if t.mirror == 0 {
		newMirror = x.reserveMirror()
	}
	changes = x.addRunList(x.writeDeferred(x.writeRuns(changes)))
	x.next.root = t.header.root
	if len(changes) > 0 {
		t.prefetchChangedNodes(changes)
		x.next.root = x.writeRoot(x.rewriteNode(t.header.root, changes))
	}
	if err := x.finish(); err != nil || newMirror == 0 {
		return err
	}
	return t.startMirror(newMirror)
}

// writeRoot returns the root of the tree whose nodes of level are children.
func (x *transaction) writeRoot(children []pair, level uint8) reference {
	for len(children) > 1 {
		level++
		children = x.writeNodes(level, children, 0)
	}
	if len(children) == 0 {
		return reference{}
	}
	return decodeReference(children[0].value)
}

// takeNode reads a node that the commit replaces. After an error it returns an empty leaf.
func (x *transaction) takeNode(target reference) node {
	if x.err != nil {
		return emptyLeaf
	}
	current, err := x.tree.readNode(target)
	if x.err = err; err != nil {
		return emptyLeaf
	}
	x.releasePages(target)
	return current
}

// finish makes the written pages durable, and then the header.
func (x *transaction) finish() error {
	t := x.tree
	x.writeFreeList()
	if x.flushPages(); x.err != nil {
		return x.err
	}
	if err := t.storage.Sync(); err != nil {
		return err
	}
	t.cache.removeAll()
	return t.writeHeader(x.next, x.runs)
}

// rewriteNode returns the nodes that replace target after changes, as pairs for their parent.
func (x *transaction) rewriteNode(target reference, changes []change) (replacements []pair, level uint8) {
	current := x.takeNode(target)
	level, count := current.getLevel(), current.getCount()
	if level == 0 {
		return x.writeNodes(0, mergeLeaf(current, changes), current.countBelow(changes[0].key)), 0
	}
	children := make([]pair, 0, count+1)
	splitChanges(current, changes, func(child pair, changes []change) {
		if len(changes) == 0 {
			children = append(children, child)
		} else {
			replacements, _ = x.rewriteNode(decodeReference(child.value), changes)
			children = append(children, replacements...)
		}
	})
	return x.writeNodes(level, children, 0), level
}

// splitChanges calls visit with each child of branch and the changes to it.
func splitChanges(branch node, changes []change, visit func(child pair, changes []change)) {
	for index := range branch.getCount() {
		changeCount := len(changes)
		if index+1 < branch.getCount() {
			changeCount = countChangesBelow(changes, branch.getPair(index+1).key)
		}
		visit(branch.getPair(index), changes[:changeCount])
		changes = changes[changeCount:]
	}
}

func countChangesBelow(changes []change, key []byte) int {
	return sort.Search(len(changes), func(index int) bool { return bytes.Compare(changes[index].key, key) >= 0 })
}

func mergeLeaf(leaf node, changes []change) []pair {
	merged, index := make([]pair, 0, leaf.getCount()+len(changes)), 0
	for _, next := range changes {
		for ; index < leaf.getCount() && bytes.Compare(leaf.getPair(index).key, next.key) <= 0; index++ {
			if existing := leaf.getPair(index); !bytes.Equal(existing.key, next.key) {
				merged = append(merged, existing)
			}
		}
		if next.value != nil {
			merged = append(merged, next.pair)
		}
	}
	for ; index < leaf.getCount(); index++ {
		merged = append(merged, leaf.getPair(index))
	}
	return merged
}

// writeNodes splits pairs into nodes of one page, or of two pairs if those are larger. Of the last two nodes, the
// first ends at half of their size or after firstChange, whichever is later: appended keys then leave full pages
// behind, and random keys leave room on both sides.
func (x *transaction) writeNodes(level uint8, pairs []pair, firstChange int) (children []pair) {
	remainingBytes := 0
	for _, p := range pairs {
		remainingBytes += p.countBytes()
	}
	const capacityBytes = pageBytes - emptyNodeBytes
	for start, end := 0, 0; start < len(pairs); start = end {
		byteCount, isLastSplit := 0, remainingBytes > capacityBytes && remainingBytes <= 2*capacityBytes
		for ; end < len(pairs); end++ {
			isFull := byteCount+pairs[end].countBytes() > capacityBytes ||
				isLastSplit && end > firstChange && 2*byteCount >= remainingBytes
			if isFull && end-start > min(int(level), 1) {
				break
			}
			byteCount += pairs[end].countBytes()
		}
		remainingBytes -= byteCount
		children = append(children, x.writeNode(level, pairs[start:end]))
	}
	return children
}

// writeNode returns the pair for the node's parent.
func (x *transaction) writeNode(level uint8, pairs []pair) pair {
	x.scratch = appendNode(x.scratch[:0], level, pairs)
	target := x.writePages(x.allocatePages(countPages(len(x.scratch))), x.scratch)
	return pair{bytes.Clone(pairs[0].key), codec.Encode(target)}
}

func (x *transaction) writePages(page uint64, data []byte) reference {
	if page != x.unwrittenPage+countPages(len(x.unwritten)) || len(x.unwritten) >= maxWriteBytes {
		x.flushPages()
		x.unwrittenPage = page
	}
	x.unwritten = append(append(x.unwritten, data...), make([]byte, -len(data)&(pageBytes-1))...)
	return reference{page, uint32(len(data)), crc32.Checksum(data, checksumTable)}
}

func (x *transaction) flushPages() {
	if x.err == nil && len(x.unwritten) > 0 {
		_, x.err = x.tree.storage.WriteAt(x.unwritten, int64(x.unwrittenPage)*pageBytes)
	}
	x.unwritten = x.unwritten[:0]
}
