package idindex

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
)

// tableSeed keeps signers from choosing IDs that collide in a Table. It affects no result.
var tableSeed = maphash.MakeSeed()

// Table holds consecutive records of the log in memory, with an open-addressing hash table over
// their distinct keys. It contains no pointers for the garbage collector to follow.
type Table struct {
	first uint64 // The ordinal of the first record.
	data  []byte
	// A bucket is 0, or 8 bits of the key's hash above 24 bits of the record's index plus 1.
	buckets []uint32
}

const bucketIndexMask = 1<<24 - 1

// NewTable returns an empty table whose first record will have ordinal first.
func NewTable(first uint64, expectedCount int) *Table {
	return &Table{first: first, data: make([]byte, 0, expectedCount*RecordBytes), buckets: makeBuckets(expectedCount)}
}

func makeBuckets(recordCount int) []uint32 { return make([]uint32, 1<<bits.Len(uint(recordCount*3/2))) }

// GetCount returns the number of records.
func (t *Table) GetCount() int { return len(t.data) / RecordBytes }

// Add appends a record whose key is not in the table.
func (t *Table) Add(record *Record) {
	t.data = record.appendTo(t.data)
	t.indexFrom(t.GetCount() - 1)
}

func (t *Table) addEncoded(records []byte) {
	start := t.GetCount()
	t.data = append(t.data, records...)
	t.indexFrom(start)
}

func (t *Table) indexFrom(start int) {
	count := t.GetCount()
	if count*3/2 >= len(t.buckets) {
		t.buckets, start = makeBuckets(count), 0
	}
	mask := uint32(len(t.buckets) - 1)
	for index := start; index < count; index++ {
		hash := uint32(maphash.Comparable(tableSeed, Key(t.data[index*RecordBytes:])))
		bucket := hash & mask
		for t.buckets[bucket] != 0 {
			bucket = (bucket + 1) & mask
		}
		t.buckets[bucket] = hash&^bucketIndexMask | uint32(index+1)
	}
}

// prefetch reads the first bucket of each of keys, in a loop short enough for the cache misses to overlap.
func (t *Table) prefetch(keys []Key) {
	var sum uint32
	for index := 0; index < len(keys) && len(t.data) > 0; index++ {
		sum += t.buckets[uint32(maphash.Comparable(tableSeed, keys[index]))&uint32(len(t.buckets)-1)]
	}
	runtime.KeepAlive(sum)
}

// Find returns the record of key from the last of tables that has one, unless its ordinal is below firstLive.
func Find(tables []*Table, key Key, firstLive uint64) (record Record, found bool) {
	if len(tables) == 1 && len(tables[0].data) == 0 {
		return Record{}, false
	}
	hash := uint32(maphash.Comparable(tableSeed, key))
	for _, t := range slices.Backward(tables) {
		mask := uint32(len(t.buckets) - 1)
		for bucket := hash & mask; t.buckets[bucket] != 0; bucket = (bucket + 1) & mask {
			if (t.buckets[bucket]^hash)&^bucketIndexMask != 0 {
				continue
			}
			index := int(t.buckets[bucket]&bucketIndexMask) - 1
			if data := t.data[index*RecordBytes:]; Key(data) == key && t.first+uint64(index) >= firstLive {
				return decodeRecord(data, t.first+uint64(index)), true
			}
		}
	}
	return Record{}, false
}

// getData returns the present records. Later appends do not change them.
func (t *Table) getData() []byte { return slices.Clip(t.data) }
