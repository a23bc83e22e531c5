package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// nameTree holds the slots in order of their accounts' names. Listings read it under either protocol,
// so it is ready when protocol 2 adds its root to the state hash.
type nameTree = statetree.Node[uint32]

// nameIndex returns the nameTree of a state. After a start, the first call builds it: that takes seconds
// for millions of accounts, and transfers do not wait for it.
type nameIndex func() *nameTree

func newNameIndex(names nameList, runner chain.ParallelRunner) nameIndex {
	return sync.OnceValue(func() (tree *nameTree) {
		items := make([]sortItem, names.getCount())
		for index := range items {
			items[index].slot = uint32(index)
		}
		schema, ranges := newNameSchema(names.getRecord), slices.Collect(sortByWord(names, items, 0))
		subtrees := make([]*nameTree, len(ranges))
		runner.RunJobs(len(items), len(ranges), func(index int) {
			subtrees[index] = schema.Build(
				appendSortedSlots(make([]uint32, 0, len(ranges[index])), names, ranges[index], wordBytes),
			)
		})
		for _, subtree := range subtrees {
			tree = schema.Join(tree, subtree)
		}
		return tree
	})
}

// newNameSchema returns the schema of a nameTree. An entry's value is the currency and the slot.
func newNameSchema(getRecord func(slot int) []byte) *statetree.Schema[uint32] {
	return &statetree.Schema[uint32]{
		LeafEntries: 32,
		GetKey: func(slot uint32) string {
			name := getRecordName(getRecord(int(slot))) // A record never changes.
			return unsafe.String(unsafe.SliceData(name), len(name))
		},
		PutValue: func(w *codec.Writer, slot uint32) {
			w.PutUint16(currencyBytes + 4)
			w.PutFixed(getRecordCurrency(getRecord(int(slot))))
			w.PutUint32(slot)
		},
	}
}

// addSlots returns the index with the slots from start to end - 1.
func (x nameIndex) addSlots(schema *statetree.Schema[uint32], start, end int) nameIndex {
	changes := make([]statetree.Change[uint32], end-start)
	for index := range changes {
		changes[index].Entry = uint32(start + index)
	}
	slices.SortFunc(changes, func(a, b statetree.Change[uint32]) int {
		return strings.Compare(schema.GetKey(a.Entry), schema.GetKey(b.Entry))
	})
	tree := schema.Update(x(), changes)
	return func() *nameTree { return tree }
}

const wordBytes = 8

// sortItem is a slot with wordBytes of its name, so that a comparison causes no cache miss.
type sortItem struct {
	word uint64
	slot uint32
}

// appendSortedSlots appends the slots of items, whose names agree in their first offset bytes, in order.
func appendSortedSlots(slots []uint32, names nameList, items []sortItem, offset int) []uint32 {
	if len(items) == 1 {
		return append(slots, items[0].slot)
	}
	for equalItems := range sortByWord(names, items, offset) {
		slots = appendSortedSlots(slots, names, equalItems, offset+wordBytes)
	}
	return slots
}

// sortByWord sorts items by the wordBytes of their names from offset, and yields the ranges that agree in them.
func sortByWord(names nameList, items []sortItem, offset int) iter.Seq[[]sortItem] {
	for index := range items {
		var word [wordBytes]byte
		name := names.getName(int(items[index].slot))
		copy(word[:], name[min(offset, len(name)):])
		items[index].word = binary.BigEndian.Uint64(word[:])
	}
	slices.SortFunc(items, func(a, b sortItem) int { return cmp.Compare(a.word, b.word) })
	return func(yield func([]sortItem) bool) {
		for start, end := 0, 1; start < len(items); end++ {
			if end == len(items) || items[end].word != items[start].word {
				if !yield(items[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
