package btree

import (
	"encoding/binary"
	"math/bits"
)

const (
	// HashedKeyBytes is the length of the start of a key that filters cover: a byte for its kind, and a hash.
	HashedKeyBytes = 1 + 8
	// About 0.4% of absent keys pass a filter.
	filterBitsPerKey = 12
	filterProbeCount = 6
)

// filter is the Bloom filter of one leaf of a run. It follows the reference to that leaf. An empty one passes any key.
type filter []byte

// hashKey mixes the bits of key, since those of one leaf share the start of their hash.
func hashKey(key []byte) uint64 {
	high, low := bits.Mul64(binary.BigEndian.Uint64(key[1:HashedKeyBytes])^uint64(key[0]), 0x9e3779b97f4a7c15)
	return high ^ low
}

// locateBit returns the position of the bit that hash selects, and the hash of the next probe.
func (f filter) locateBit(hash uint64) (byteIndex uint64, mask byte, nextHash uint64) {
	bitIndex, _ := bits.Mul64(hash, 8*uint64(len(f)))
	return bitIndex / 8, 1 << (bitIndex % 8), hash*0xd6e8feb86659fd93 + 1
}

func buildFilter(pairs []pair) filter {
	f := make(filter, len(pairs)*filterBitsPerKey/8+8)
	for _, p := range pairs {
		hash := hashKey(p.key)
		for range filterProbeCount {
			byteIndex, mask, nextHash := f.locateBit(hash)
			f[byteIndex] |= mask
			hash = nextHash
		}
	}
	return f
}

// mayHavePrefix is false only if no key of the leaf starts with prefix.
func (f filter) mayHavePrefix(prefix []byte) bool {
	if len(f) == 0 || len(prefix) < HashedKeyBytes {
		return true
	}
	hash := hashKey(prefix)
	for range filterProbeCount {
		byteIndex, mask, nextHash := f.locateBit(hash)
		if f[byteIndex]&mask == 0 {
			return false
		}
		hash = nextHash
	}
	return true
}
