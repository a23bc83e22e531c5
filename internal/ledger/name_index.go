package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// nameTree holds the slots in order of their accounts' names. Listings read it under either protocol,
// so it is ready when protocol 2 adds its root to the state hash.
type nameTree = statetree.Node[uint32]

// nameIndex returns the nameTree of a state. After a start, the first call builds it: that takes seconds
// for millions of accounts, and transfers do not wait for it.
type nameIndex func() *nameTree

func newNameIndex(names nameList) nameIndex {
	return sync.OnceValue(func() *nameTree { return newNameSchema(names.getRecord).Build(sortSlots(names)) })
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

// sortItem is a slot with eight bytes of its name, so that a comparison causes no cache miss.
type sortItem struct {
	word uint64
	slot uint32
}

func sortSlots(names nameList) []uint32 {
	items, slots := make([]sortItem, names.getCount()), make([]uint32, names.getCount())
	for index := range items {
		items[index].slot = uint32(index)
	}
	sortFromOffset(names, items, 0)
	for index, item := range items {
		slots[index] = item.slot
	}
	return slots
}

// sortFromOffset sorts items whose names are distinct and agree in their first offset bytes.
func sortFromOffset(names nameList, items []sortItem, offset int) {
	for index := range items {
		var word [8]byte
		name := names.getName(int(items[index].slot))
		copy(word[:], name[min(offset, len(name)):])
		items[index].word = binary.BigEndian.Uint64(word[:])
	}
	slices.SortFunc(items, func(a, b sortItem) int { return cmp.Compare(a.word, b.word) })
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].word == items[0].word {
			count++
		}
		if count > 1 && offset < maxNameRecordBytes {
			sortFromOffset(names, items[:count], offset+8)
		}
		items = items[count:]
	}
}
