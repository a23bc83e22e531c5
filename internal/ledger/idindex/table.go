package idindex

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
)

// tableSeeds keep signers from choosing IDs that collide in a Table. They affect no result.
var tableSeeds = [2]uint64{maphash.String(maphash.MakeSeed(), "0"), maphash.String(maphash.MakeSeed(), "1")}

const (
	bucketIndexMask      = 1<<24 - 1
	bucketsPerFilterWord = 8
	// chunkKeys is the number of keys whose cache misses overlap.
	chunkKeys = 256
)

// keyHash selects a key's bucket and filter word by its lowest bits, and its filter bits by its highest.
type keyHash uint64

func hashKey(key *Key) keyHash { return hashWithSeeds(key, tableSeeds[0], tableSeeds[1]) }

func hashWithSeeds(key *Key, firstSeed, secondSeed uint64) keyHash {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^firstSeed,
		binary.LittleEndian.Uint64(key[8:])^secondSeed)
	return keyHash(high ^ low)
}

func (h keyHash) getFilterBits() uint64 {
	return 1<<(h>>40&63) | 1<<(h>>46&63) | 1<<(h>>52&63) | 1<<(h>>58)
}

// Table holds consecutive records of the log in memory, with an open-addressing hash table over
// their distinct keys. It contains no pointers for the garbage collector to follow.
type Table struct {
	first uint64 // The ordinal of the first record.
	data  []byte
	// A bucket is 0, or 8 bits of the key's hash above 24 bits of the record's index plus 1.
	buckets []uint32
	// filter is a Bloom filter with four bits of one word per key. It rejects over 99% of absent keys with a
	// predictable branch, and takes a quarter of the cache lines of buckets.
	filter []uint64
}

// NewTable returns an empty table whose first record will have ordinal first.
func NewTable(first uint64, expectedCount int) *Table {
	t := &Table{first: first, data: make([]byte, 0, expectedCount*RecordBytes)}
	t.allocateBuckets(expectedCount)
	return t
}

func (t *Table) allocateBuckets(recordCount int) {
	t.buckets = make([]uint32, 1<<bits.Len(uint(recordCount*3/2)))
	t.filter = make([]uint64, max(1, len(t.buckets)/bucketsPerFilterWord))
}

// GetCount returns the number of records.
func (t *Table) GetCount() int { return len(t.data) / RecordBytes }

func (t *Table) getKey(index int) *Key { return (*Key)(t.data[index*RecordBytes:]) }

func (t *Table) getFilterWord(hash keyHash) *uint64 { return &t.filter[int(hash)&(len(t.filter)-1)] }

// Add appends a record, which supersedes any earlier one with its key.
func (t *Table) Add(record *Record) {
	t.data = record.appendTo(t.data)
	if count := t.GetCount(); t.hasRoomFor(count) {
		t.insertKey(hashKey(&record.Key), count-1)
	} else {
		t.indexFrom(count - 1)
	}
}

// PrefetchBuckets loads what an Add of each of keys will read into the CPU cache, so that the misses overlap.
func (t *Table) PrefetchBuckets(keys []Key) {
	var sum uint64
	for index := range keys {
		sum += t.loadBucket(hashKey(&keys[index]))
	}
	runtime.KeepAlive(sum)
}

// loadBucket returns a value that depends on the first bucket and the filter word of hash.
func (t *Table) loadBucket(hash keyHash) uint64 {
	return uint64(t.buckets[int(hash)&(len(t.buckets)-1)]) + *t.getFilterWord(hash)
}

func (t *Table) addEncoded(records []byte) {
	start := t.GetCount()
	t.data = append(t.data, records...)
	t.indexFrom(start)
}

func (t *Table) hasRoomFor(recordCount int) bool { return recordCount*3/2 < len(t.buckets) }

func (t *Table) indexFrom(start int) {
	count := t.GetCount()
	if !t.hasRoomFor(count) {
		t.allocateBuckets(count)
		start = 0
	}
	var hashBuffer [chunkKeys]keyHash
	for ; start < count; start += chunkKeys {
		hashes := hashBuffer[:min(chunkKeys, count-start)]
		var sum uint64
		for offset := range hashes {
			hash := hashKey(t.getKey(start + offset))
			hashes[offset] = hash
			sum += t.loadBucket(hash)
		}
		runtime.KeepAlive(sum)
		for offset, hash := range hashes {
			t.insertKey(hash, start+offset)
		}
	}
}

func (t *Table) insertKey(hash keyHash, index int) {
	*t.getFilterWord(hash) |= hash.getFilterBits()
	mask := uint32(len(t.buckets) - 1)
	bucket := uint32(hash) & mask
	for t.buckets[bucket] != 0 && !t.hasKeyAt(bucket, t.getKey(index), hash) {
		bucket = (bucket + 1) & mask
	}
	t.buckets[bucket] = uint32(hash)&^bucketIndexMask | uint32(index+1)
}

// hasKeyAt reports whether a bucket that is not empty holds key.
func (t *Table) hasKeyAt(bucket uint32, key *Key, hash keyHash) bool {
	value := t.buckets[bucket]
	return (value^uint32(hash))&^bucketIndexMask == 0 && *t.getKey(int(value&bucketIndexMask) - 1) == *key
}

// findIndex returns the index of the newest record of key, unless its ordinal is below firstLive.
func (t *Table) findIndex(key *Key, hash keyHash, firstLive uint64) (index int, found bool) {
	mask := uint32(len(t.buckets) - 1)
	for bucket := uint32(hash) & mask; t.buckets[bucket] != 0; bucket = (bucket + 1) & mask {
		if t.hasKeyAt(bucket, key, hash) {
			index = int(t.buckets[bucket]&bucketIndexMask) - 1
			return index, t.first+uint64(index) >= firstLive
		}
	}
	return 0, false
}

func (t *Table) decodeRecord(index int) Record {
	return decodeRecord(t.data[index*RecordBytes:], t.first+uint64(index))
}

// MayContain is false for most keys that the table lacks, and true for all others.
func (t *Table) MayContain(key *Key) bool {
	hash := hashKey(key)
	return hash.getFilterBits()&^*t.getFilterWord(hash) == 0
}

// Find returns the record of key from the last of tables that has one, unless its ordinal is below firstLive.
func Find(tables []*Table, key Key, firstLive uint64) (record Record, found bool) {
	for _, t := range slices.Backward(tables) {
		if !t.MayContain(&key) {
			continue
		}
		if index, found := t.findIndex(&key, hashKey(&key), firstLive); found {
			return t.decodeRecord(index), true
		}
	}
	return Record{}, false
}

// FindEach stores the result of Find for each of keys in records, by index. It leaves the entries of absent keys.
func FindEach(tables []*Table, keys []Key, firstLive uint64, records map[int]Record) {
	if !slices.ContainsFunc(tables, func(t *Table) bool { return len(t.data) > 0 }) {
		return
	}
	var hashBuffer [chunkKeys]keyHash
	var filterBits [chunkKeys]uint64
	for start := 0; start < len(keys); start += chunkKeys {
		hashes := hashBuffer[:min(chunkKeys, len(keys)-start)]
		for offset := range hashes {
			hashes[offset] = hashKey(&keys[start+offset])
			filterBits[offset] = hashes[offset].getFilterBits()
		}
		for _, t := range tables {
			for offset, hash := range hashes {
				if filterBits[offset]&^*t.getFilterWord(hash) != 0 {
					continue
				}
				if index, found := t.findIndex(&keys[start+offset], hash, firstLive); found {
					records[start+offset] = t.decodeRecord(index)
				}
			}
		}
	}
}

// getData returns the present records. Later appends do not change them.
func (t *Table) getData() []byte { return slices.Clip(t.data) }
