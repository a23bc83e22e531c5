package submission

import (
	"container/heap"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// original is an operation whose caller may stop waiting before its receipt arrives, and then submit it again.
type original[Token any] struct {
	id string
	// submission holds the operation at index, until receipt replaces it.
	submission *submission[Token]
	index      int
	receipt    *chain.Receipt
	isVersion2 bool
	// callerDeadline is when its latest caller stops waiting. An equal operation before then is a deliberate repeat.
	callerDeadline time.Time
	retries        []*retry[Token]
}

// retry is a call that waits for the receipt of its original, and is itself in no batch.
type retry[Token any] struct {
	Call[Token]
	original  *original[Token]
	expiresAt time.Time
	heapIndex int
}

// lateReceipt is an original whose receipt arrived while no caller waited.
type lateReceipt[Token any] struct {
	original  *original[Token]
	expiresAt time.Time
}

// retryTable makes a retry cost the network nothing: it shares the batch, or takes the late receipt, of the call that
// it repeats. See journal/decisions/clients/retry-storm.md.
type retryTable[Token any] struct {
	byID    map[string]*original[Token]
	waiting retryHeap[Token]
	late    []lateReceipt[Token] // Oldest first.
}

// addOriginal lets retries attach to the operation at index of sub, from callerDeadline on.
func (t *retryTable[Token]) addOriginal(sub *submission[Token], index int, callerDeadline time.Time) {
	if t.byID == nil {
		t.byID = map[string]*original[Token]{}
	}
	added := &original[Token]{
		id: sub.operations[index].ID, submission: sub, index: index,
		isVersion2: sub.isVersion2, callerDeadline: callerDeadline,
	}
	t.byID[added.id] = added
	sub.originals = append(sub.originals, added)
}

// addRemainingOriginals takes a submission whose callers have timed out at now.
func (t *retryTable[Token]) addRemainingOriginals(now time.Time, sub *submission[Token]) {
	isAdded := make([]bool, len(sub.operations))
	for _, added := range sub.originals {
		isAdded[added.index] = true
	}
	for index := range sub.operations {
		if !isAdded[index] {
			t.addOriginal(sub, index, now)
		}
	}
}

func (t *retryTable[Token]) removeOriginal(removed *original[Token]) {
	if t.byID[removed.id] == removed {
		delete(t.byID, removed.id)
	}
}

// findOriginal returns the original that call retries, or nil. Whatever the copies' approvals, the ledger would answer
// the later one with the outcome of the earlier, unless it refuses that.
func (t *retryTable[Token]) findOriginal(now time.Time, call *Call[Token]) *original[Token] {
	found := t.byID[call.Operation.ID]
	if found == nil || now.Before(found.callerDeadline) || found.isVersion2 != call.IsVersion2 {
		return nil
	}
	if found.getOperation().GetContent() != call.Operation.GetContent() {
		return nil
	}
	return found
}

func (o *original[Token]) getOperation() *chain.Operation {
	if o.receipt != nil {
		return &o.receipt.Operation
	}
	return &o.submission.operations[o.index]
}

func (t *retryTable[Token]) attachRetry(target *original[Token], call Call[Token], timeout time.Duration) {
	attached := &retry[Token]{Call: call, original: target, expiresAt: call.ReceivedAt.Add(timeout)}
	target.callerDeadline = call.getDeadline(timeout)
	target.retries = append(target.retries, attached)
	heap.Push(&t.waiting, attached)
}

// takeRetries removes and returns the retries that wait for source.
func (t *retryTable[Token]) takeRetries(source *original[Token]) []*retry[Token] {
	retries := source.retries
	source.retries = nil
	for _, taken := range retries {
		heap.Remove(&t.waiting, taken.heapIndex)
	}
	return retries
}

// takeExpiredRetry returns nil, and schedules timeouts, unless a retry has timed out.
func (t *retryTable[Token]) takeExpiredRetry(now time.Time, timeouts *alarm) *retry[Token] {
	if len(t.waiting) == 0 || !timeouts.checkDue(now, t.waiting[0].expiresAt) {
		return nil
	}
	expired := heap.Pop(&t.waiting).(*retry[Token])
	source := expired.original
	source.retries = slices.DeleteFunc(source.retries, func(other *retry[Token]) bool { return other == expired })
	return expired
}

// keepReceipt stores a copy of receipt for the next retry of source, until expiresAt.
func (t *retryTable[Token]) keepReceipt(source *original[Token], receipt chain.Receipt, expiresAt time.Time) {
	source.submission, source.receipt = nil, &receipt
	t.late = append(t.late, lateReceipt[Token]{source, expiresAt})
}

// dropLateReceipts removes those that have expired, and the oldest beyond maxCount.
func (t *retryTable[Token]) dropLateReceipts(now time.Time, maxCount int, timeouts *alarm) {
	for len(t.late) > maxCount || len(t.late) > 0 && timeouts.checkDue(now, t.late[0].expiresAt) {
		t.removeOriginal(t.late[0].original)
		t.late[0] = lateReceipt[Token]{}
		t.late = t.late[1:]
	}
}

func (s *submission[Token]) hasRetries() bool {
	return slices.ContainsFunc(s.originals, func(o *original[Token]) bool { return len(o.retries) > 0 })
}

// retryHeap is a heap.Interface with the earliest timeout first.
type retryHeap[Token any] []*retry[Token]

func (h retryHeap[Token]) Len() int           { return len(h) }
func (h retryHeap[Token]) Less(a, b int) bool { return h[a].expiresAt.Before(h[b].expiresAt) }

func (h retryHeap[Token]) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *retryHeap[Token]) Push(element any) {
	pushed := element.(*retry[Token])
	pushed.heapIndex = len(*h)
	*h = append(*h, pushed)
}

func (h *retryHeap[Token]) Pop() any {
	lastIndex := len(*h) - 1
	popped := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return popped
}
