package idindex

import (
	"encoding/binary"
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

func (f filter) locateBlock(prefix uint64) (block *[filterBlockBytes]byte, bitIndexes uint64) {
	blockIndex := prefix * uint64(len(f)/filterBlockBytes) >> prefixBits
	mixed := prefix * 0x9e3779b97f4a7c15
	return (*[filterBlockBytes]byte)(f[blockIndex*filterBlockBytes:]), (mixed ^ mixed>>32) * 0xd6e8feb86659fd93 >> 16
}

func (f filter) add(prefix uint64) {
	block, bitIndexes := f.locateBlock(prefix)
	for offset := 0; offset < filterBlockBytes; offset, bitIndexes = offset+8, bitIndexes>>6 {
		block[offset+int(bitIndexes&63)/8] |= 1 << (bitIndexes & 7)
	}
}

// prefetch reads the block of each of keys, in a loop short enough for the cache misses to overlap.
func (f filter) prefetch(keys []Key, salt runSalt) {
	var sum byte
	for index := range keys {
		block, _ := f.locateBlock(salt.getPrefix(keys[index][:]))
		sum += block[0]
	}
	runtime.KeepAlive(sum)
}

func (f filter) mayContain(prefix uint64) bool {
	block, bitIndexes := f.locateBlock(prefix)
	words := binary.LittleEndian
	return words.Uint64(block[0:])>>(bitIndexes&63)&
		(words.Uint64(block[8:])>>(bitIndexes>>6&63))&
		(words.Uint64(block[16:])>>(bitIndexes>>12&63))&
		(words.Uint64(block[24:])>>(bitIndexes>>18&63))&
		(words.Uint64(block[32:])>>(bitIndexes>>24&63))&
		(words.Uint64(block[40:])>>(bitIndexes>>30&63))&
		(words.Uint64(block[48:])>>(bitIndexes>>36&63))&
		(words.Uint64(block[56:])>>(bitIndexes>>42&63))&1 != 0
}
