// Package inbox shares the consensus thread between the sources of its inputs.
//
// Each peer has a bounded queue of its own, and the local clients share one. The queues are served by
// start-time fair queueing on the measured cost of each input: the next input comes from the source that
// has used the least thread time since it was last idle. A source that sends little therefore waits for
// about one input, whatever the others have queued. A peer is also limited to a share of the thread's
// time. Past its limits its reader blocks, and TCP slows the peer down; no input is dropped.
package inbox

import (
	"container/heap"
	"sync"
	"time"
)

const (
	// A queue admits an input while it holds less than both limits, so one frame of any size fits.
	maxQueuedInputs = 256
	maxQueuedBytes  = 1 << 20

	// A peer may use one peerShareDivisor-th of the thread's time, and peerBurst at once.
	peerShareDivisor = 4
	peerBurst        = 500 * time.Millisecond
	// inputOverhead is the unmeasured cost of an input: its read, the wake-up and the driver's next step.
	inputOverhead = 30 * time.Microsecond
	// idleCredit is the thread time that a source which was idle gets before the sources with a backlog.
	idleCredit = time.Millisecond
	// maxInputCost keeps a pause of the process during one input from rate-limiting its sender.
	maxInputCost = peerBurst / 2
	// minThrottleDelay lets a rate-limited peer's reader wake once for many frames.
	minThrottleDelay = 5 * time.Millisecond
)

// Input is a frame from Peer, or else a function to run.
type Input struct {
	Peer  string
	Frame []byte
	Run   func()
}

// queue is the inputs of one source, in order.
type queue struct {
	inputs    []Input
	head      int
	byteCount int
	hasSpace  sync.Cond

	// isActive means that the queue is in the heap, or that its input is running.
	isActive bool
	// virtualTime is the start tag of the next input.
	virtualTime time.Duration
	// repaidAt is when the thread time that the source has used is earned back.
	repaidAt      time.Duration
	isRateLimited bool
	rateLimitedAt time.Duration
}

func (q *queue) countInputs() int { return len(q.inputs) - q.head }

func (q *queue) isFull() bool {
	return q.countInputs() >= maxQueuedInputs || q.byteCount >= maxQueuedBytes
}

func (q *queue) push(input Input) {
	if q.head > 0 && len(q.inputs) == cap(q.inputs) {
		count := copy(q.inputs, q.inputs[q.head:])
		clear(q.inputs[count:])
		q.inputs, q.head = q.inputs[:count], 0
	}
	q.inputs = append(q.inputs, input)
	q.byteCount += len(input.Frame)
}

func (q *queue) pop() Input {
	input := q.inputs[q.head]
	q.inputs[q.head] = Input{}
	q.byteCount -= len(input.Frame)
	if q.head++; q.head == len(q.inputs) {
		q.inputs, q.head = q.inputs[:0], 0
	}
	return input
}

func (q *queue) chargeShare(cost, now time.Duration) {
	q.repaidAt = max(q.repaidAt, now) + cost*peerShareDivisor
	if q.repaidAt-now > peerBurst*peerShareDivisor {
		q.isRateLimited, q.rateLimitedAt = true, now
	}
}

// queueHeap orders the queues that have inputs by virtual time.
type queueHeap []*queue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(a, b int) bool { return h[a].virtualTime < h[b].virtualTime }
func (h queueHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *queueHeap) Push(value any)    { *h = append(*h, value.(*queue)) }

func (h *queueHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// Inbox takes inputs from any goroutine. One goroutine consumes them, with Serve.
type Inbox struct {
	getTime func() time.Duration
	ready   chan struct{}

	mutex    sync.Mutex
	peers    map[string]*queue
	clients  *queue
	active   queueHeap
	isClosed bool
	// completions come from the consumer's own jobs, which bound their number. They are served first.
	completions queue
	// virtualTime is the highest start tag that has been served.
	virtualTime time.Duration
	// isSignalled means that ready holds a value or that Serve is running, so that no wake-up is needed.
	isSignalled bool
}

// New returns an empty Inbox. getTime is a monotonic clock.
func New(getTime func() time.Duration) *Inbox {
	b := &Inbox{getTime: getTime, ready: make(chan struct{}, 1), peers: map[string]*queue{}}
	b.clients = b.newQueue()
	return b
}

func (b *Inbox) newQueue() *queue { return &queue{hasSpace: sync.Cond{L: &b.mutex}} }

// PushFromPeer queues input after the earlier ones of input.Peer. It blocks while that peer is past a limit.
func (b *Inbox) PushFromPeer(input Input) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	q := b.peers[input.Peer]
	if q == nil {
		q = b.newQueue()
		b.peers[input.Peer] = q
	}
	for q.isRateLimited && !b.isClosed {
		delay := q.repaidAt - peerBurst*peerShareDivisor - b.getTime()
		if q.isRateLimited = delay > 0; q.isRateLimited {
			b.mutex.Unlock()
			time.Sleep(min(max(delay, minThrottleDelay), peerBurst))
			b.mutex.Lock()
		}
	}
	b.pushWhenNotFull(q, input)
}

// PushFromClient queues a call of the API or the admin listener. It blocks while their queue is full.
func (b *Inbox) PushFromClient(run func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pushWhenNotFull(b.clients, Input{Run: run})
}

// PushCompletion queues the result of a job that the consumer started. It does not block.
func (b *Inbox) PushCompletion(run func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.completions.push(Input{Run: run})
	b.signalReady()
}

func (b *Inbox) pushWhenNotFull(q *queue, input Input) {
	for q.isFull() && !b.isClosed {
		q.hasSpace.Wait()
	}
	if b.isClosed {
		return
	}
	q.push(input)
	if !q.isActive {
		q.isActive, q.virtualTime = true, max(q.virtualTime, b.virtualTime-idleCredit)
		heap.Push(&b.active, q)
	}
	b.signalReady()
}

func (b *Inbox) signalReady() {
	if !b.isSignalled {
		b.isSignalled = true
		b.ready <- struct{}{}
	}
}

// GetReadySignal returns a channel that delivers a value while inputs wait. Call Serve after each value.
func (b *Inbox) GetReadySignal() <-chan struct{} { return b.ready }

// Serve passes inputs to handle until none is left, or until they have taken maxDuration.
func (b *Inbox) Serve(maxDuration time.Duration, handle func(Input)) {
	now := b.getTime()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for end := now + maxDuration; b.hasInputs() && now < end; {
		q, input := b.takeInput()
		b.mutex.Unlock()
		handle(input)
		start := now
		now = b.getTime()
		b.mutex.Lock()
		if q != nil {
			b.chargeQueue(q, min(now-start, maxInputCost)+inputOverhead, now)
		}
	}
	if b.isSignalled = false; b.hasInputs() {
		b.signalReady()
	}
}

func (b *Inbox) hasInputs() bool { return len(b.active) > 0 || b.completions.countInputs() > 0 }

// takeInput returns the next input, and the queue to charge for it, which is nil for a completion.
func (b *Inbox) takeInput() (*queue, Input) {
	if b.completions.countInputs() > 0 {
		return nil, b.completions.pop()
	}
	q := heap.Pop(&b.active).(*queue)
	b.virtualTime = max(b.virtualTime, q.virtualTime)
	input := q.pop()
	// Waking the producers at half the limit costs one wake-up for many inputs.
	if q.countInputs() <= maxQueuedInputs/2 && !q.isFull() {
		q.hasSpace.Broadcast()
	}
	return q, input
}

func (b *Inbox) chargeQueue(q *queue, cost, now time.Duration) {
	q.virtualTime += cost
	q.chargeShare(cost, now)
	if q.isActive = q.countInputs() > 0; q.isActive {
		heap.Push(&b.active, q)
	}
}

// ChargePeer counts cost, which an input of the peer with name has caused after its turn, toward that peer's share.
func (b *Inbox) ChargePeer(name string, cost time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if q := b.peers[name]; q != nil {
		q.chargeShare(min(cost, maxInputCost), b.getTime())
	}
}

// ListRateLimitedPeers returns the peers that have exceeded their share of the thread within period.
func (b *Inbox) ListRateLimitedPeers(period time.Duration) (names []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.getTime()
	for name, q := range b.peers {
		if q.rateLimitedAt > 0 && now-q.rateLimitedAt < period {
			names = append(names, name)
		}
	}
	return names
}

// Close releases the blocked producers. Later inputs from peers and clients are discarded.
func (b *Inbox) Close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	b.clients.hasSpace.Broadcast()
	for _, q := range b.peers {
		q.hasSpace.Broadcast()
	}
}
