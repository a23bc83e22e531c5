package btree

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/internal/codec"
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
	sequence int32
	isHashed bool
}

// Put sets key to a value that is not nil. The batch keeps both slices.
func (b *Batch) Put(key, value []byte) {
	b.changes = append(b.changes, change{pair: pair{key, value}, sequence: int32(len(b.changes))})
	b.byteCount += len(key) + len(value)
}

// PutHashed is Put for a key whose first HashedKeyBytes bytes end with a hash, which is far cheaper in a large file.
// The key must never be deleted or get another value.
func (b *Batch) PutHashed(key, value []byte) {
	b.Put(key, value)
	b.changes[len(b.changes)-1].isHashed = len(key) >= HashedKeyBytes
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
	t.commitErr = t.commitChanges(changes)
	return t.commitErr
}

// transaction writes the nodes of one commit. It never overwrites a page that the current header reaches.
type transaction struct {
	tree *Tree
	next header
	runs runList
	// free holds the pages that may be overwritten, and released those that may be after this commit.
	free, released []pageRange
	// unwritten holds consecutive pages that start at unwrittenPage.
	unwritten     []byte
	unwrittenPage uint64
	scratch       []byte
	err           error
}

func (t *Tree) commitChanges(changes []change) error {
	free, err := t.readFreeList()
	if err == nil && t.hasOutdatedCopy {
		err = t.writeSecondCopy()
	}
	if err != nil {
		return err
	}
	x := &transaction{
		tree: t, next: header{commitCount: t.header.commitCount + 1, pageCount: t.header.pageCount}, free: free,
		runs: t.runs,
	}
	var newMirror mirrorPointer
	if t.mirror == 0 {
		newMirror = x.reserveMirror()
	}
	x.next.root = x.writeRoot(x.rewriteNode(t.header.root, x.writeRuns(changes)))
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
	countBefore := func(key []byte) int {
		return sort.Search(len(changes), func(index int) bool { return bytes.Compare(changes[index].key, key) >= 0 })
	}
	if level == 0 {
		return x.writeNodes(0, mergeLeaf(current, changes), current.countBelow(changes[0].key)), 0
	}
	children := make([]pair, 0, count+1)
	for index := range count {
		changeCount := len(changes)
		if index+1 < count {
			changeCount = countBefore(current.getPair(index + 1).key)
		}
		if child := current.getPair(index); changeCount == 0 {
			children = append(children, child)
		} else {
			replacements, _ = x.rewriteNode(decodeReference(child.value), changes[:changeCount])
			children, changes = append(children, replacements...), changes[changeCount:]
		}
	}
	return x.writeNodes(level, children, 0), level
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

type pageRange struct{ first, count uint64 }

const pageRangeBytes = 16

func (r pageRange) EncodeTo(w *codec.Writer) {
	w.PutUint64(r.first)
	w.PutUint64(r.count)
}

func countPages(byteCount int) uint64 { return uint64(byteCount+pageBytes-1) / pageBytes }

func (t *Tree) readFreeList() ([]pageRange, error) {
	if t.header.freeList == (reference{}) {
		return nil, nil
	}
	data, err := t.readVerified(t.header.freeList)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(data)
	ranges := codec.ReadList(r, pageRangeBytes, func(r *codec.Reader) pageRange {
		return pageRange{r.ReadUint64(), r.ReadUint64()}
	})
	if err := r.GetError(); err != nil {
		return nil, fmt.Errorf("%w: the list of free pages has a %w", ErrDamaged, err)
	}
	if slices.ContainsFunc(ranges, func(r pageRange) bool { return !t.header.hasPages(r) }) {
		return nil, fmt.Errorf("%w: the list of free pages has one outside the file", ErrDamaged)
	}
	return ranges, nil
}

// allocatePages takes the first free range that is large enough, or else extends the file.
func (x *transaction) allocatePages(count uint64) (first uint64) {
	for len(x.free) > 0 && x.free[0].count == 0 {
		x.free = x.free[1:]
	}
	if index := slices.IndexFunc(x.free, func(r pageRange) bool { return r.count >= count }); index >= 0 {
		first = x.free[index].first
		x.free[index] = pageRange{first + count, x.free[index].count - count}
		return first
	}
	x.next.pageCount += count
	return x.next.pageCount - count
}

func (x *transaction) releasePages(target reference) {
	if target != (reference{}) {
		x.released = append(x.released, pageRange{target.page, countPages(int(target.byteCount))})
	}
}

// writeFreeList pads the list to the size that it had before its own pages were taken from it.
func (x *transaction) writeFreeList() {
	x.releasePages(x.tree.header.freeList)
	data := make([]byte, 4+pageRangeBytes*(len(mergeRanges(x.free, x.released))+1))
	page := x.allocatePages(countPages(len(data)))
	codec.PutList(&codec.Writer{Buffer: data[:0]}, mergeRanges(x.free, x.released))
	x.next.freeList = x.writePages(page, data)
}

func mergeRanges(lists ...[]pageRange) (merged []pageRange) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b pageRange) int { return cmp.Compare(a.first, b.first) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].first+merged[last].count == next.first {
			merged[last].count += next.count
		} else if next.count > 0 {
			merged = append(merged, next)
		}
	}
	return merged
}
