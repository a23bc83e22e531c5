package submission

import (
	"cmp"
	"container/list"
	"slices"
	"sort"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxOpenDuration bounds how long after its own timeout an operation may be signed, along with a later one.
const maxOpenDuration = 4 * time.Second

// submission is a group of operations that is signed, sent and resent as one batch.
type submission[Token any] struct {
	operations []chain.Operation
	tokens     []Token // Nil once the callers are answered.
	// demands has an element for each operation, and weight is their sum. Both are empty in classIsolated.
	demands []callDemand
	weight  int
	// originals holds those of operations to which a retry can attach.
	originals []*original[Token]
	batchLoad
	// isVersion2 is the version of each of its batches.
	isVersion2 bool
	// lastBlockTimeMs is that of each of its calls.
	lastBlockTimeMs int64
	// The timeout runs from the last operation, and a submission stays open for a bounded time, so
	// that no operation times out early and none much too late.
	openedAt, expiresAt time.Time
	// callerDeadline is when the caller of its first operation stops waiting.
	callerDeadline time.Time
	element        *list.Element // In queue.waiting, abandoned or suspended; nil once finished.
	isSuspended    bool

	// batches holds every signed form, the current one last. A result for any of them finishes it.
	batches []*chain.Batch
	// signedAt is when the latest signature was requested, or zero while calls can be added.
	signedAt time.Time
	// receivers holds the sessions that have received the current batch and not refused it.
	receivers []*session
	// session is where the submission is outstanding; nil while it waits to be sent.
	session   *session
	sentAt    time.Time
	isExpired bool // A validator reported that the current batch's deadline has passed.

	sendCount, refusalCount int
	// refusingEndpoints holds the distinct endpoints that have refused it permanently.
	refusingEndpoints []*endpoint
	// volumeWitnesses holds those that have just refused it for the member's volume.
	volumeWitnesses []*endpoint
}

func (s *submission[Token]) getBatch() *chain.Batch { return s.batches[len(s.batches)-1] }

func (s *submission[Token]) limitDeadline(deadlineMs int64) int64 {
	return min(deadlineMs, cmp.Or(s.lastBlockTimeMs, deadlineMs))
}

func (s *submission[Token]) appendCall(operation *chain.Operation, token Token, demand callDemand) {
	s.operations = append(s.operations, *operation)
	s.tokens = append(s.tokens, token)
	s.demands = append(s.demands, demand)
	s.weight += demand.weight
	s.byteCount += demand.weight - operationWeightBytes
}

// compareKinds orders submissions by the rank of their class.
func compareKinds[Token any](a, b *submission[Token]) int {
	return a.class.getRank() - b.class.getRank()
}

// queue owns the submissions that have no result yet.
type queue[Token any] struct {
	waiting   list.List            // Those whose callers wait, oldest first.
	abandoned list.List            // Those that have timed out after they were sent.
	suspended list.List            // Abandoned ones that only a retry sends again.
	unsent    []*submission[Token] // Those without a session, in sending order; finished ones are skipped.
	isolated  []*submission[Token] // Those of classIsolated that were never sent.
	byBatchID map[chain.Hash]*submission[Token]
	// pendingCount counts the operations whose callers wait.
	pendingCount       int
	pendingClassCounts [classCount]int
	pendingWeights     [classCount]int
	completions        []Completion[Token]
	scratch            codec.Writer
	// lastLength is the number of operations in the latest submission, and so the likely one of the next.
	lastLength int
}

// addCall appends to the last submission while that is unsigned and has space, or else to a new one. Cancels and
// withdraws have submissions of their own, ahead of the others. A change is alone in its submission, since it may
// replace the key. A batch's version selects the form of its results, so operations that need different versions share
// none.
func (q *queue[Token]) addCall(
	config *Config, maxBatchBytes int, call *Call[Token], class quotaClass, latestSendAt time.Time,
) *submission[Token] {
	operation, receivedAt, isVersion2 := &call.Operation, call.ReceivedAt, call.IsVersion2
	q.scratch.Buffer = q.scratch.Buffer[:0]
	operation.EncodeTo(&q.scratch)
	var last *submission[Token]
	endIndex := len(q.unsent)
	if rank := class.getRank(); rank < lastRank {
		endIndex = q.countUnsentThrough(rank)
	}
	if endIndex > 0 && q.unsent[endIndex-1].class == class && class != classChanges &&
		q.unsent[endIndex-1].isVersion2 == isVersion2 && q.unsent[endIndex-1].lastBlockTimeMs == call.LastBlockTimeMs {
		last = q.unsent[endIndex-1]
	}
	if last == nil || last.element == nil || !last.signedAt.IsZero() ||
		len(last.operations) >= config.MaxBatchOperations || last.byteCount+len(q.scratch.Buffer) > maxBatchBytes ||
		receivedAt.Before(last.openedAt) || receivedAt.Sub(last.openedAt) > min(config.Timeout/16, maxOpenDuration) {
		last = &submission[Token]{
			openedAt: receivedAt, callerDeadline: call.getDeadline(config.Timeout),
			batchLoad: batchLoad{class: class}, isVersion2: isVersion2, lastBlockTimeMs: call.LastBlockTimeMs,
		}
		last.operations, last.tokens = make([]chain.Operation, 0, q.lastLength+1), make([]Token, 0, q.lastLength+1)
		last.demands = make([]callDemand, 0, q.lastLength+1)
		q.insertWaiting(last)
		q.unsent = slices.Insert(q.unsent, endIndex, last)
	}
	demand := callDemand{weight: len(q.scratch.Buffer) + operationWeightBytes, latestSendAt: latestSendAt}
	last.appendCall(operation, call.Token, demand)
	q.lastLength = len(last.operations)
	if expiresAt := receivedAt.Add(config.Timeout); expiresAt.After(last.expiresAt) {
		last.expiresAt = expiresAt
	}
	q.addPending(class, 1, demand.weight)
	return last
}

// addPending accounts for calls that begin to wait or, with negative values, end.
func (q *queue[Token]) addPending(class quotaClass, callCount, weight int) {
	q.pendingCount += callCount
	q.pendingClassCounts[class] += callCount
	q.pendingWeights[class] += weight
}

// countUnsentThrough returns the number of submissions with at most rank, which lead unsent.
func (q *queue[Token]) countUnsentThrough(rank int) int {
	return sort.Search(len(q.unsent), func(index int) bool { return q.unsent[index].class.getRank() > rank })
}

// removeUnsent takes time in proportion to index, which is usually 0.
func (q *queue[Token]) removeUnsent(index int) {
	copy(q.unsent[1:], q.unsent[:index])
	q.unsent[0] = nil
	q.unsent = q.unsent[1:]
}

// splitSubmission replaces sub, whose callers wait and which is not outstanding, by one submission per operation.
func (q *queue[Token]) splitSubmission(sub *submission[Token]) {
	q.removeSubmission(sub)
	q.addPending(sub.class, -len(sub.operations), -sub.weight)
	q.addPending(classIsolated, len(sub.operations), 0)
	for index, operation := range sub.operations {
		q.scratch.Buffer = q.scratch.Buffer[:0]
		operation.EncodeTo(&q.scratch)
		single := &submission[Token]{
			operations:      []chain.Operation{operation},
			tokens:          []Token{sub.tokens[index]},
			batchLoad:       batchLoad{byteCount: len(q.scratch.Buffer), class: classIsolated},
			isVersion2:      sub.isVersion2,
			lastBlockTimeMs: sub.lastBlockTimeMs,
			openedAt:        sub.openedAt,
			expiresAt:       sub.expiresAt,
			callerDeadline:  sub.callerDeadline,
			sendCount:       sub.sendCount,
			refusalCount:    sub.refusalCount,
		}
		q.insertWaiting(single)
		q.isolated = append(q.isolated, single)
	}
}

func (q *queue[Token]) insertWaiting(sub *submission[Token]) {
	for element := q.waiting.Back(); element != nil; element = element.Prev() {
		if !element.Value.(*submission[Token]).openedAt.After(sub.openedAt) {
			sub.element = q.waiting.InsertAfter(sub, element)
			return
		}
	}
	sub.element = q.waiting.PushFront(sub)
}

// getFirst returns the first submission of source, or nil.
func (q *queue[Token]) getFirst(source *list.List) *submission[Token] {
	if front := source.Front(); front != nil {
		return front.Value.(*submission[Token])
	}
	return nil
}

// listOutstanding returns the submissions that are outstanding on receiver, oldest first.
func (q *queue[Token]) listOutstanding(receiver *session) (found []*submission[Token]) {
	for _, source := range []*list.List{&q.abandoned, &q.waiting} {
		for element := source.Front(); element != nil; element = element.Next() {
			if sub := element.Value.(*submission[Token]); sub.session == receiver {
				found = append(found, sub)
			}
		}
	}
	return found
}

// insertUnsent queues sub again, at the position of its kind and age.
func (q *queue[Token]) insertUnsent(sub *submission[Token]) {
	index := sort.Search(len(q.unsent), func(index int) bool {
		return cmp.Or(compareKinds(q.unsent[index], sub), q.unsent[index].openedAt.Compare(sub.openedAt)) > 0
	})
	q.unsent = slices.Insert(q.unsent, index, sub)
}

// answerCallers completes the operations of sub, unless they have timed out before.
func (q *queue[Token]) answerCallers(sub *submission[Token], completion Completion[Token]) {
	if sub.tokens != nil {
		completion.Tokens, completion.Operations, sub.tokens = sub.tokens, sub.operations, nil
		q.addPending(sub.class, -len(completion.Tokens), -sub.weight)
		q.completions = append(q.completions, completion)
	}
}

func (q *queue[Token]) abandonSubmission(sub *submission[Token], cause error) {
	q.answerCallers(sub, Completion[Token]{Cause: cause, IsPending: true})
	q.waiting.Remove(sub.element)
	sub.element = q.abandoned.PushBack(sub)
}

// resumeSubmission queues sub if it is suspended.
func (q *queue[Token]) resumeSubmission(sub *submission[Token]) {
	if sub.isSuspended {
		q.suspended.Remove(sub.element)
		sub.element, sub.isSuspended = q.abandoned.PushBack(sub), false
		q.insertUnsent(sub)
	}
}

func (q *queue[Token]) removeSubmission(sub *submission[Token]) {
	q.waiting.Remove(sub.element)
	q.abandoned.Remove(sub.element)
	q.suspended.Remove(sub.element)
	sub.element = nil
	q.forgetBatches(sub)
}

// forgetBatches makes the queue ignore the answers to the batches of sub.
func (q *queue[Token]) forgetBatches(sub *submission[Token]) {
	for _, batch := range sub.batches {
		delete(q.byBatchID, batch.ID)
	}
}
