package disk

import (
	"slices"
	"sort"
)

// extent is immutable data at an offset of a file.
type extent struct {
	offset int
	data   []byte
}

func (e extent) getEnd() int { return e.offset + len(e.data) }

// extentList is the contents of a file. Its extents are sorted and disjoint, and the other bytes below size are zero.
// Files share the data of their extents.
type extentList struct {
	extents []extent
	size    int
}

func (l extentList) cloneExtents() extentList { return extentList{slices.Clone(l.extents), l.size} }

// findExtent returns the index of the first extent that ends after offset.
func (l *extentList) findExtent(offset int) int {
	return sort.Search(len(l.extents), func(index int) bool { return l.extents[index].getEnd() > offset })
}

// splitAt ends the extent that holds offset there, and returns the index of the first extent from offset on.
func (l *extentList) splitAt(offset int) int {
	index := l.findExtent(offset)
	if index == len(l.extents) || l.extents[index].offset >= offset {
		return index
	}
	whole := l.extents[index]
	l.extents[index].data = whole.data[:offset-whole.offset]
	l.extents = slices.Insert(l.extents, index+1, extent{offset, whole.data[offset-whole.offset:]})
	return index + 1
}

// writeAt keeps data, which must never change.
func (l *extentList) writeAt(data []byte, offset int) {
	l.size = max(l.size, offset+len(data))
	if len(data) > 0 {
		first := l.splitAt(offset)
		end := l.splitAt(offset + len(data))
		l.extents = slices.Replace(l.extents, first, end, extent{offset, data})
	}
}

func (l *extentList) setSize(size int) {
	first := l.splitAt(size)
	l.extents = slices.Delete(l.extents, first, len(l.extents))
	l.size = size
}

// readAt fills destination as far as the file reaches, and returns the number of bytes.
func (l *extentList) readAt(destination []byte, offset int) int {
	destination = destination[:max(0, min(len(destination), l.size-offset))]
	clear(destination)
	for _, e := range l.extents[l.findExtent(offset):] {
		if e.offset >= offset+len(destination) {
			break
		}
		copy(destination[max(0, e.offset-offset):], e.data[max(0, offset-e.offset):])
	}
	return len(destination)
}
