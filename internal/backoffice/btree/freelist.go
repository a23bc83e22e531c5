package btree

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxReclaimedLists bounds the work of a commit, and the size of its free list, after a long read has ended.
const maxReclaimedLists = 4

type pageRange struct{ first, count uint64 }

const pageRangeBytes = 16

func (r pageRange) EncodeTo(w *codec.Writer) {
	w.PutUint64(r.first)
	w.PutUint64(r.count)
}

func countPages(byteCount int) uint64 { return uint64(byteCount+pageBytes-1) / pageBytes }

// retiredList refers to the ranges that a commit has released, which earlier commits still reach.
type retiredList struct {
	commitCount uint64
	ranges      reference
}

const retiredListBytes = 8 + referenceBytes

func (l retiredList) EncodeTo(w *codec.Writer) {
	w.PutUint64(l.commitCount)
	l.ranges.EncodeTo(w)
}

// freeList holds the pages that no node of a commit uses.
type freeList struct {
	// free holds the pages that may be overwritten.
	free []pageRange
	// retired is in commit order. Earlier releases wrote none.
	retired []retiredList
}

func (l freeList) EncodeTo(w *codec.Writer) {
	codec.PutList(w, l.free)
	codec.PutList(w, l.retired)
}

// readFreeList also reads the ranges of a retiredList.
func (t *Tree) readFreeList(target reference) (list freeList, err error) {
	if target == (reference{}) {
		return list, nil
	}
	data, err := t.readVerified(target)
	if err != nil {
		return list, err
	}
	r := codec.NewReader(data)
	list.free = codec.ReadList(r, pageRangeBytes, func(r *codec.Reader) pageRange {
		return pageRange{r.ReadUint64(), r.ReadUint64()}
	})
	if r.CountRemainingBytes() > 0 {
		list.retired = codec.ReadList(r, retiredListBytes, func(r *codec.Reader) retiredList {
			return retiredList{r.ReadUint64(), readReference(r)}
		})
	}
	if err := r.GetError(); err != nil {
		return list, fmt.Errorf("%w: the list of free pages has a %w", ErrDamaged, err)
	}
	if slices.ContainsFunc(list.free, func(r pageRange) bool { return !t.header.hasPages(r) }) {
		return list, fmt.Errorf("%w: the list of free pages has one outside the file", ErrDamaged)
	}
	return list, nil
}

// loadFreeList adds to the free pages of the last commit the retired ones that no reader reaches.
func (x *transaction) loadFreeList() (err error) {
	t := x.tree
	if x.freeList, err = t.readFreeList(t.header.freeList); err != nil {
		return err
	}
	x.releasePages(t.header.freeList)
	for range min(len(x.retired), maxReclaimedLists) {
		if t.hasReaderBefore(x.retired[0].commitCount) {
			break
		}
		reclaimed, err := t.readFreeList(x.retired[0].ranges)
		if err != nil {
			return err
		}
		x.free = mergeRanges(x.free, reclaimed.free)
		x.releasePages(x.retired[0].ranges)
		x.retired = x.retired[1:]
	}
	return nil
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

// writeFreeList retires the released pages. It pads the list to the size that it had before its own pages were taken
// from it.
func (x *transaction) writeFreeList() {
	released := codec.Encode(freeList{free: mergeRanges(x.released)})
	target := x.writePages(x.allocatePages(countPages(len(released))), released)
	x.retired = append(x.retired, retiredList{x.next.commitCount, target})
	x.free = mergeRanges(x.free)
	data := codec.Encode(x.freeList)
	page := x.allocatePages(countPages(len(data)))
	x.free = mergeRanges(x.free)
	encoded := codec.Encode(x.freeList)
	clear(data[copy(data, encoded):])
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
