package wan

import (
	"container/heap"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minWakeInterval makes a busy forwarder deliver packets in groups, because waking a thread costs
	// more than forwarding a packet. journal/decisions/testing/link-emulator.md has the measurements.
	minWakeInterval = 500 * time.Microsecond
	// maxWakeInterval keeps the capture ring from filling.
	maxWakeInterval = 4 * time.Millisecond
	// idleTimeout bounds the time that an idle forwarder takes to notice Close.
	idleTimeout = 50 * time.Millisecond
	// maxPacketsInFlight bounds a forwarder's memory to about 200 MB.
	maxPacketsInFlight = 1 << 17
	// lateThreshold is the timing error above which a packet counts in Accuracy.LatePackets.
	lateThreshold = 2 * time.Millisecond
	// threadNiceness keeps busy validators from slowing the emulated network.
	threadNiceness = -15
)

// packetHeap orders packets by delivery time.
type packetHeap []*packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(a, b int) bool { return h[a].delivery < h[b].delivery }
func (h packetHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *packetHeap) Push(value any)    { *h = append(*h, value.(*packet)) }

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// forwarder carries the packets of every link into one site, on a thread of its own.
type forwarder struct {
	socket      *packetSocket
	start       time.Time
	inFlight    packetHeap
	freePackets []*packet
	// minDelay is the lowest healthy one-way delay into the site; changes only ever add delay.
	minDelay time.Duration

	mutex    sync.Mutex
	links    []link // By source site.
	accuracy Accuracy
}

func newForwarder(socket *packetSocket, topology *Topology, destination int) *forwarder {
	f := &forwarder{
		socket: socket, start: time.Now(), links: make([]link, len(topology.Sites)), minDelay: maxWakeInterval,
	}
	for source, name := range topology.Sites {
		f.links[source].random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		f.links[source].counters = LinkCounters{Source: name, Destination: topology.Sites[destination]}
		f.links[source].setConditions(NewLinkState(topology).ComputeConditions(source, destination))
		if source != destination {
			f.minDelay = min(f.minDelay, f.links[source].conditions.Delay)
		}
	}
	return f
}

func (f *forwarder) run(isClosed *atomic.Bool) {
	runtime.LockOSThread() // Never unlocked: the thread ends with the goroutine, and its priority with it.
	// Without CAP_SYS_NICE the thread keeps the default priority, and Accuracy shows any effect.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), threadNiceness)
	for !isClosed.Load() {
		wokenAt := time.Since(f.start)
		f.scheduleCapturedPackets()
		f.deliverDuePackets()
		if len(f.inFlight) == 0 {
			f.socket.waitForFrame(idleTimeout)
			continue
		}
		// A packet captured after wokenAt is not due before wokenAt+minDelay.
		wakeAt := max(min(f.inFlight[0].delivery, wokenAt+f.minDelay), wokenAt+minWakeInterval)
		if remaining := wakeAt - time.Since(f.start); remaining > 0 {
			timeout := unix.NsecToTimespec(int64(remaining)) // Go's timers are up to 1 ms late.
			_ = unix.Nanosleep(&timeout, nil)                // An interrupted sleep only repeats the loop.
		}
	}
}

func (f *forwarder) scheduleCapturedPackets() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	onSent := func(sent *packet) { heap.Push(&f.inFlight, sent) }
	for frame, capturedAt := range f.socket.readFrames() {
		source, machine := parseMachineAddress(frame[ipOffset+ipSourceOffset:])
		if source < 0 || source >= len(f.links) {
			continue
		}
		if len(f.inFlight) >= maxPacketsInFlight {
			f.accuracy.OverloadDrops++
			continue
		}
		// capturedAt is on the wall clock; only its distance from now is used.
		arrival := now.Sub(f.start) + capturedAt.Sub(now)
		offered := f.allocatePacket()
		offered.frame = append(offered.frame[:0], frame...)
		offered.byteCount = len(frame) - ipOffset
		if !f.links[source].offerPacket(arrival, machine, offered, onSent) {
			f.freePackets = append(f.freePackets, offered)
		}
	}
	// A link with waiting packets has one in flight, so run calls this again before the next is due.
	for source := range f.links {
		f.links[source].releasePackets(now.Sub(f.start), onSent)
	}
}

func (f *forwarder) allocatePacket() *packet {
	if len(f.freePackets) == 0 {
		return &packet{frame: make([]byte, 0, maxFrameBytes)}
	}
	last := f.freePackets[len(f.freePackets)-1]
	f.freePackets = f.freePackets[:len(f.freePackets)-1]
	return last
}

func (f *forwarder) deliverDuePackets() {
	var accuracy Accuracy
	// The limit on one pass lets an overloaded forwarder keep draining the capture ring.
	for len(f.inFlight) > 0 && accuracy.Packets < ringSlotCount/8 {
		lateness := time.Since(f.start) - f.inFlight[0].delivery
		if lateness < 0 {
			break
		}
		due := heap.Pop(&f.inFlight).(*packet)
		if err := f.socket.writeFrame(due.frame); err != nil {
			accuracy.OverloadDrops++
		}
		f.freePackets = append(f.freePackets, due)
		accuracy.add(Accuracy{Packets: 1, TotalLateness: lateness, MaxLateness: lateness})
		if lateness > lateThreshold {
			accuracy.LatePackets++
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.accuracy.add(accuracy)
}
