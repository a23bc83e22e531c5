package api

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
)

const (
	recentBlockCount = 4
	// locationGenerationSize bounds each of the two generations of committed batches. One generation
	// outlasts the mempool's memory of committed IDs, so a batch that the mempool drops as already
	// committed is always found here.
	locationGenerationSize = 80_000
	// expirySweepIntervalMs is the block time between scans for expired batches.
	expirySweepIntervalMs = 1000
)

// batchLocation is where a batch executed. The zero value means that it expired instead.
type batchLocation struct {
	height                 uint64
	batchIndex, firstIndex uint32
}

// batchEvent ends the wait for a batch. It holds no block, so a slow reader retains none.
type batchEvent struct {
	batchID  chain.Hash
	location batchLocation
	// isResubmission means that the batch had committed before the wait began.
	isResubmission bool
	// isBlockMissing means that only the height of location is known.
	isBlockMissing bool
	// forwarded, if not nil, replaces the block. Only the height of location is then set.
	forwarded *forwardedResult
}

// inbox collects the events of one Submit or SubmitStream call. commitFeed.mutex guards it.
type inbox struct {
	signal chan struct{}
	// resubmissions holds the events whose block may take long to read, and events all others.
	events, resubmissions []batchEvent
	// slots holds the counter to release for each batch that is waited for or has an event.
	slots    map[chain.Hash]*slotCounter
	isClosed bool
	// acceptsAncestry is that of the caller.
	acceptsAncestry bool
}

func newInbox(acceptsAncestry bool) *inbox {
	return &inbox{acceptsAncestry: acceptsAncestry, signal: make(chan struct{}, 1), slots: map[chain.Hash]*slotCounter{}}
}

func (b *inbox) addEvent(event batchEvent) {
	if event.isResubmission {
		b.resubmissions = append(b.resubmissions, event)
	} else {
		b.events = append(b.events, event)
	}
	select {
	case b.signal <- struct{}{}:
	default:
	}
}

type batchWaiters struct {
	deadlineMs int64
	inboxes    []*inbox
}

// commitFeed passes committed blocks from the consensus thread to the calls that wait for them.
type commitFeed struct {
	mutex        sync.Mutex
	recentBlocks [recentBlockCount]*chain.CommittedBlock
	latestBlock  *chain.CommittedBlock
	// firstHeader begins the blocks that have been published without a gap, since the start or a snapshot.
	firstHeader  *chain.Header
	commitSignal chan struct{} // nil unless a call waits for the next commit.
	waiters      map[chain.Hash]batchWaiters
	// locations is keyed by the first 8 bytes of the batch ID; its reader checks the full ID.
	locations recent.Map[uint64, batchLocation]
	scan      locationScan
	sweptAtMs int64
	// forwardedHeight is the highest of a forwarded result.
	forwardedHeight atomic.Uint64
}

func newCommitFeed() *commitFeed {
	return &commitFeed{waiters: map[chain.Hash]batchWaiters{}}
}

func getLocationKey(batchID chain.Hash) uint64 { return binary.BigEndian.Uint64(batchID[:]) }

// iterateLocations yields the ID and the location of each batch of block.
func iterateLocations(block *chain.CommittedBlock) iter.Seq2[chain.Hash, batchLocation] {
	return func(yield func(chain.Hash, batchLocation) bool) {
		firstIndex := 0
		for batchIndex, batch := range block.Batches {
			if !yield(batch.ID, batchLocation{block.Header.Height, uint32(batchIndex), uint32(firstIndex)}) {
				return
			}
			firstIndex += len(batch.Operations)
		}
	}
}

func (f *commitFeed) publishBlock(block *chain.CommittedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	header := block.Header
	if f.latestBlock == nil || header.Height != f.latestBlock.Header.Height+1 {
		f.firstHeader = header
		f.scan = locationScan{lowestHeader: header}
	}
	f.scan.batchCount += len(block.Batches)
	f.recentBlocks[header.Height%recentBlockCount], f.latestBlock = block, block
	f.locations.Rotate(locationGenerationSize)
	for batchID, location := range iterateLocations(block) {
		f.locations.Put(getLocationKey(batchID), location)
		f.notifyWaiters(batchEvent{batchID: batchID, location: location})
	}
	if header.TimeMs >= f.sweptAtMs+expirySweepIntervalMs {
		f.sweptAtMs = header.TimeMs
		for batchID, waiters := range f.waiters {
			if waiters.deadlineMs < header.TimeMs {
				f.notifyWaiters(batchEvent{batchID: batchID})
			}
		}
	}
	if f.commitSignal != nil {
		close(f.commitSignal)
		f.commitSignal = nil
	}
}

func (f *commitFeed) notifyWaiters(event batchEvent) {
	waiters, found := f.waiters[event.batchID]
	if !found {
		return
	}
	waiters.inboxes = slices.DeleteFunc(waiters.inboxes, func(b *inbox) bool {
		isAccepted := b.acceptsAncestry || event.forwarded == nil || !event.forwarded.hasAncestry
		if isAccepted {
			b.addEvent(event)
		}
		return isAccepted
	})
	if len(waiters.inboxes) == 0 {
		delete(f.waiters, event.batchID)
	} else {
		f.waiters[event.batchID] = waiters
	}
}

// getFirstHeader returns firstHeader, which is nil until a block is published.
func (f *commitFeed) getFirstHeader() *chain.Header {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.firstHeader
}

// hasLocation reports whether the batch is known to have committed.
func (f *commitFeed) hasLocation(batchID chain.Hash) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, found := f.locations.Get(getLocationKey(batchID))
	return found
}

// publishEarlierBatch ends the waits for a batch of a block that has not been published.
func (f *commitFeed) publishEarlierBatch(batchID chain.Hash, location batchLocation) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addEarlierLocation(batchID, location)
}

// publishMissingBlock ends the waits for a batch that has committed in the block at height, which cannot be read.
func (f *commitFeed) publishMissingBlock(batchID chain.Hash, height uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.notifyWaiters(batchEvent{batchID: batchID, location: batchLocation{height: height}, isBlockMissing: true})
}

func (f *commitFeed) addEarlierLocation(batchID chain.Hash, location batchLocation) {
	f.locations.Put(getLocationKey(batchID), location)
	f.notifyWaiters(batchEvent{batchID: batchID, location: location, isResubmission: true})
}

// getCommitSignal returns a channel that the next block closes.
func (f *commitFeed) getCommitSignal() <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.commitSignal == nil {
		f.commitSignal = make(chan struct{})
	}
	return f.commitSignal
}

// getRecentBlock returns nil unless height is among the last published.
func (f *commitFeed) getRecentBlock(height uint64) *chain.CommittedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if block := f.recentBlocks[height%recentBlockCount]; block != nil && block.Header.Height == height {
		return block
	}
	return nil
}

// getLatestBlock returns nil until a block is published.
func (f *commitFeed) getLatestBlock() *chain.CommittedBlock {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.latestBlock
}

// hasWaiters reports whether b waits for a batch or holds an event.
func (f *commitFeed) hasWaiters(b *inbox) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(b.slots) > 0
}

// addWaiter makes b receive one event for batch, and takes over a slot acquired from slots. It returns
// false if the batch need not be submitted: it has committed, or b is closed. A batch for which b already waits is
// submitted again, since the mempool may have dropped it.
func (f *commitFeed) addWaiter(b *inbox, batch *chain.Batch, slots *slotCounter) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if b.isClosed || b.slots[batch.ID] != nil {
		slots.release()
		return slices.Contains(f.waiters[batch.ID].inboxes, b)
	}
	b.slots[batch.ID] = slots
	if location, found := f.locations.Get(getLocationKey(batch.ID)); found {
		b.addEvent(batchEvent{batchID: batch.ID, location: location, isResubmission: true})
		return false
	}
	f.waiters[batch.ID] = batchWaiters{batch.DeadlineMs, append(f.waiters[batch.ID].inboxes, b)}
	return true
}

// removeWaiter undoes addWaiter. It returns false if the batch's event has already occurred.
func (f *commitFeed) removeWaiter(b *inbox, batchID chain.Hash) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.detachInbox(b, batchID) {
		return false
	}
	b.slots[batchID].release()
	delete(b.slots, batchID)
	return true
}

func (f *commitFeed) detachInbox(b *inbox, batchID chain.Hash) bool {
	waiters := f.waiters[batchID]
	index := slices.Index(waiters.inboxes, b)
	if index < 0 {
		return false
	}
	if waiters.inboxes = slices.Delete(waiters.inboxes, index, index+1); len(waiters.inboxes) == 0 {
		delete(f.waiters, batchID)
	} else {
		f.waiters[batchID] = waiters
	}
	return true
}

// takeEvents removes the oldest events that share one height from queue, which is one of b's, and releases their slots.
func (f *commitFeed) takeEvents(b *inbox, queue *[]batchEvent) []batchEvent {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	events, count := *queue, 0
	for ; count < len(events) && events[count].location.height == events[0].location.height; count++ {
		b.slots[events[count].batchID].release()
		delete(b.slots, events[count].batchID)
	}
	*queue = events[count:]
	return events[:count:count]
}

// hasResubmissions reports whether b holds such an event.
func (f *commitFeed) hasResubmissions(b *inbox) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(b.resubmissions) > 0
}

func (f *commitFeed) closeInbox(b *inbox) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for batchID, slots := range b.slots {
		f.detachInbox(b, batchID)
		slots.release()
	}
	b.isClosed, b.slots, b.events = true, nil, nil
	b.resubmissions = nil
}
