package idindex

import (
	"encoding/binary"
	"math/bits"
	"runtime"
)

const (
	filterBlockBytes  = 64
	filterBytesPerKey = 2
)

// filter is a split-block Bloom filter over key prefixes: a key sets one bit in each of the eight
// words of one cache line. About 0.1% of absent keys pass. Blocks are in prefix order, so a sorted
// run fills its filter sequentially.
type filter []byte

func getFilterBytes(keyCount int) int {
	return (keyCount*filterBytesPerKey/filterBlockBytes + 1) * filterBlockBytes
}

// probe is what a prefix selects in a filter of any size.
type probe struct {
	// position is the block's, as a fraction of 2^64.
	position uint64
	// bitIndexes has six bits per word.
	bitIndexes uint64
}

func (l runLayout) buildProbe(prefix uint64) probe {
	mixed := prefix * 0x9e3779b97f4a7c15
	return probe{prefix << ((64 - l.prefixBits) & 63), (mixed ^ mixed>>32) * 0xd6e8feb86659fd93 >> 16}
}

func (f filter) locateBlock(p probe) *[filterBlockBytes]byte {
	blockIndex, _ := bits.Mul64(p.position, uint64(len(f))/filterBlockBytes)
	return (*[filterBlockBytes]byte)(f[blockIndex*filterBlockBytes:])
}

func setFilterBit(word []byte, bitIndex uint64) {
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(bitIndex&63))
}

func (f filter) add(p probe) {
	block := f.locateBlock(p)
	setFilterBit(block[0:], p.bitIndexes)
	setFilterBit(block[8:], p.bitIndexes>>6)
	setFilterBit(block[16:], p.bitIndexes>>12)
	setFilterBit(block[24:], p.bitIndexes>>18)
	setFilterBit(block[32:], p.bitIndexes>>24)
	setFilterBit(block[40:], p.bitIndexes>>30)
	setFilterBit(block[48:], p.bitIndexes>>36)
	setFilterBit(block[56:], p.bitIndexes>>42)
}

// appendMatches appends the index of each of probes whose prefix the filter may contain.
func (f filter) appendMatches(matches []int, probes []probe) []int {
	var sum byte
	for _, p := range probes { // This loop is short enough for the cache misses to overlap.
		sum += f.locateBlock(p)[0]
	}
	runtime.KeepAlive(sum)
	words := binary.LittleEndian
	for index, p := range probes {
		block, bitIndexes := f.locateBlock(p), p.bitIndexes
		if words.Uint64(block[0:])>>(bitIndexes&63)&
			(words.Uint64(block[8:])>>(bitIndexes>>6&63))&
			(words.Uint64(block[16:])>>(bitIndexes>>12&63))&
			(words.Uint64(block[24:])>>(bitIndexes>>18&63))&1 != 0 &&
			words.Uint64(block[32:])>>(bitIndexes>>24&63)&
				(words.Uint64(block[40:])>>(bitIndexes>>30&63))&
				(words.Uint64(block[48:])>>(bitIndexes>>36&63))&
				(words.Uint64(block[56:])>>(bitIndexes>>42&63))&1 != 0 {
			matches = append(matches, index)
		}
	}
	return matches
}
