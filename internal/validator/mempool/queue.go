package mempool

import (
	"cmp"
	"slices"
)

// queueSlot is an element of an entryQueue. entry is nil after its removal.
type queueSlot[S any] struct {
	sequence uint64
	entry    *Entry[S]
}

// entryQueue holds entries in order of their sequence numbers, and removes any in amortized logarithmic time. Its first
// and last slots, and at least half of all, have an entry.
type entryQueue[S any] struct {
	slots        []queueSlot[S]
	removedCount int
}

func (q *entryQueue[S]) appendEntry(e *Entry[S]) {
	q.slots = append(q.slots, queueSlot[S]{e.Sequence, e})
}

// listFrom returns the slots whose sequence numbers are at least sequence.
func (q *entryQueue[S]) listFrom(sequence uint64) []queueSlot[S] {
	if len(q.slots) == 0 || q.slots[0].sequence >= sequence {
		return q.slots
	}
	index, _ := slices.BinarySearchFunc(q.slots, sequence, func(slot queueSlot[S], sequence uint64) int {
		return cmp.Compare(slot.sequence, sequence)
	})
	return q.slots[index:]
}

func (q *entryQueue[S]) removeEntry(e *Entry[S]) {
	q.listFrom(e.Sequence)[0].entry = nil
	q.removedCount++
	for ; len(q.slots) > 0 && q.slots[0].entry == nil; q.removedCount-- {
		q.slots = q.slots[1:]
	}
	for ; len(q.slots) > 0 && q.slots[len(q.slots)-1].entry == nil; q.removedCount-- {
		q.slots = q.slots[:len(q.slots)-1]
	}
	if 2*q.removedCount > len(q.slots) {
		q.slots = slices.DeleteFunc(q.slots, func(slot queueSlot[S]) bool { return slot.entry == nil })
		q.removedCount = 0
	}
}

// deadlineSlot repeats the deadline of entry, so that a comparison causes no cache miss.
type deadlineSlot[S any] struct {
	deadlineMs int64
	entry      *Entry[S]
}

// deadlineHeap implements heap.Interface, with the earliest deadline first.
type deadlineHeap[S any] []deadlineSlot[S]

func (h deadlineHeap[S]) Len() int           { return len(h) }
func (h deadlineHeap[S]) Less(a, b int) bool { return h[a].deadlineMs < h[b].deadlineMs }

func (h deadlineHeap[S]) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].entry.heapIndex = a
	h[b].entry.heapIndex = b
}

func (h *deadlineHeap[S]) Push(value any) {
	e := value.(*Entry[S])
	e.heapIndex = len(*h)
	*h = append(*h, deadlineSlot[S]{e.Batch.DeadlineMs, e})
}

func (h *deadlineHeap[S]) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex].entry
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return last
}
