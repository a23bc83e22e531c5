package idindex

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

// entry locates one record in a run.
type entry struct {
	// prefix holds the highest bits of the key's salted hash, as many as the run's layout stores.
	prefix uint64
	// offset is the record's ordinal minus the run's first.
	offset uint64
}

func (e entry) isBelow(other entry) bool {
	return e.prefix < other.prefix || e.prefix == other.prefix && e.offset < other.offset
}

func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.prefix, b.prefix), cmp.Compare(a.offset, b.offset))
}

// runLayout is the part of a run's format that depends on its version.
type runLayout struct {
	prefixBits, offsetBits uint
	pageBytes              int
}

var (
	// narrowLayout is that of versions 1 to 3. Among 12 billion records, 9% of new keys match one of its prefixes.
	narrowLayout = runLayout{prefixBits: 37, offsetBits: 27, pageBytes: 1024}
	wideLayout   = runLayout{prefixBits: 48, offsetBits: 32, pageBytes: 4096}
)

// pageTrailerBytes hold the page index and a CRC-32C.
const pageTrailerBytes = 8

func (l runLayout) getEntryBytes() int { return int(l.prefixBits+l.offsetBits) / 8 }

func (l runLayout) getPageEntries() int { return (l.pageBytes - pageTrailerBytes) / l.getEntryBytes() }

func (l runLayout) getMaxOffset() uint64 { return 1<<l.offsetBits - 1 }

func (l runLayout) getPrefix(hash uint64) uint64 { return hash >> ((64 - l.prefixBits) & 63) }

// putEntry writes the prefix and then the offset as one big-endian integer. Its two stores may overlap.
func (l runLayout) putEntry(data []byte, e entry) {
	binary.BigEndian.PutUint64(data, e.prefix<<((64-l.prefixBits)&63))
	binary.BigEndian.PutUint64(data[l.getEntryBytes()-8:], e.prefix<<(l.offsetBits&63)|e.offset)
}

func (l runLayout) readEntry(data []byte) entry {
	return entry{
		l.getPrefix(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[l.getEntryBytes()-8:]) & l.getMaxOffset(),
	}
}

// findLastEntry returns the index of the last of count sorted entries in data that is at most limit, or -1.
func (l runLayout) findLastEntry(data []byte, count int, limit entry) int {
	low, entryBytes := 0, l.getEntryBytes()
	for low < count {
		if middle := (low + count) / 2; limit.isBelow(l.readEntry(data[middle*entryBytes:])) {
			count = middle
		} else {
			low = middle + 1
		}
	}
	return low - 1
}

// entrySorter sorts entries whose prefixes are spread evenly, in linear time. It reuses its buffers.
type entrySorter struct {
	sorted     []entry
	bucketEnds []uint32
}

// sortEntries returns a sorted copy of entries, which is valid until the next call.
func (s *entrySorter) sortEntries(entries []entry) []entry {
	// A longer bucket has one key's renewals, which an insertion sort could take quadratic time for.
	const maxInsertionSortEntries = 32
	lowest, highest := ^uint64(0), uint64(0)
	for _, e := range entries {
		lowest, highest = min(lowest, e.prefix), max(highest, e.prefix)
	}
	bucketBits := bits.Len(uint(len(entries)))
	shift := max(0, bits.Len64(highest-lowest)-bucketBits) & 63
	ends := slices.Grow(s.bucketEnds[:0], 1<<bucketBits)[:1<<bucketBits]
	clear(ends)
	for _, e := range entries {
		ends[(e.prefix-lowest)>>shift]++
	}
	var start, maxCount uint32
	for bucket, count := range ends {
		ends[bucket] = start
		start, maxCount = start+count, max(maxCount, count)
	}
	sorted := slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	for _, e := range entries {
		end := &ends[(e.prefix-lowest)>>shift]
		sorted[*end] = e
		*end++
	}
	s.sorted, s.bucketEnds = sorted, ends
	if maxCount > maxInsertionSortEntries {
		start = 0
		for _, end := range ends {
			slices.SortFunc(sorted[start:end], compareEntries)
			start = end
		}
		return sorted
	}
	for index := 1; index < len(sorted); index++ {
		for position := index; position > 0 && sorted[position].isBelow(sorted[position-1]); position-- {
			sorted[position], sorted[position-1] = sorted[position-1], sorted[position]
		}
	}
	return sorted
}
