package sim

import (
	"math"
	"time"
)

// Properties of Linux TCP, with the socket options of package transport.
const (
	packetPayloadBytes = 1448
	// packetOverheadBytes covers IP, TCP and TLS; acknowledgmentBytes travel back for every second packet.
	packetOverheadBytes, acknowledgmentBytes = 74, 52
	initialWindowBytes                       = 10 * packetPayloadBytes
	minWindowBytes, maxWindowBytes           = 2 * packetPayloadBytes, 4 << 20
	minRetransmissionTimeout                 = 200 * time.Millisecond
	maxRetransmissionTimeout                 = 4 * time.Second
	// A burst that waits at most maxInterfaceLead for the interface is passed to the link at once, to save an event.
	maxInterfaceLead = 2 * time.Millisecond
	// receiveBufferBytes is what the kernel accepts for a process that does not read.
	receiveBufferBytes = 256 << 10
	// blockedQueueDelay replaces a longer maxQueueDelay once a write has been blocked for blockedWriteTimeout.
	blockedQueueDelay, blockedWriteTimeout = time.Second, 3 * time.Second
	// idleConnectionTimeout is the time in which keepalive probes find a dead connection.
	idleConnectionTimeout = 14 * time.Second
)

// streamLimits describe the send side of a connection.
type streamLimits struct {
	// The application's queue drops its oldest frames beyond maxQueueDelay or maxQueueBytes. It cannot drop the
	// kernelBytes that it has written already.
	maxQueueDelay              time.Duration
	maxQueueBytes, kernelBytes int
	// timeout closes the connection if data stays unacknowledged.
	timeout time.Duration
}

// peerLaneLimits are those of package transport, by lane.
var peerLaneLimits = [2]streamLimits{
	{maxQueueDelay: blockedQueueDelay, maxQueueBytes: 4 << 20, kernelBytes: 16 << 10, timeout: 13 * time.Second},
	{maxQueueDelay: maxQueueDelays[1], maxQueueBytes: 24 << 20, kernelBytes: 128 << 10, timeout: 30 * time.Second},
}

var apiStreamLimits = streamLimits{kernelBytes: math.MaxInt32, timeout: 30 * time.Second}

// streamOwner is the connection that a stream belongs to, as its sender sees it.
type streamOwner interface {
	isOpen() bool
	isReceiverPaused() bool
	handleTimeout()
}

type queuedFrame struct {
	remainingBytes int
	queuedAt       time.Duration
	// readyAt is when the sender's processor has produced the frame.
	readyAt    time.Duration
	isInKernel bool
	onArrival  func()
}

// tcpStream is one direction of a TCP connection. Frames arrive in order, so a lost packet, a full link or a full
// receive buffer delays all that follow. Neither end is told.
type tcpStream struct {
	network  *wideArea
	from, to *host
	limits   *streamLimits
	owner    streamOwner

	queue       []queuedFrame
	queuedBytes int
	// windowBytes may leave in the round trip that ends at windowEnd.
	windowBytes, sentBytes int
	windowEnd, lastArrival time.Duration
	// sentAt is when the stream last made progress.
	sentAt      time.Duration
	unreadBytes int
	// reservedBytes have waited for the sender's interface already.
	reservedBytes int

	// resumeAt is the time of the next attempt to send, or 0 if the stream is not waiting.
	resumeAt time.Duration
	// failureCount counts the consecutive attempts, from failingSince, that were not acknowledged.
	failureCount int
	failingSince time.Duration
}

func (w *wideArea) newStream(from, to *host, limits *streamLimits, owner streamOwner) *tcpStream {
	return &tcpStream{network: w, from: from, to: to, limits: limits, owner: owner, windowBytes: w.initialWindowBytes}
}

func (s *tcpStream) sendFrame(byteCount int, readyAt time.Duration, onArrival func()) {
	now := s.network.now
	if len(s.queue) == 0 {
		s.sentAt = now
	}
	isInKernel := s.queuedBytes < s.limits.kernelBytes
	s.queue = append(s.queue, queuedFrame{byteCount, now, readyAt, isInKernel, onArrival})
	s.queuedBytes += byteCount
	if s.resumeAt == 0 {
		s.sendQueue()
	} else if s.failureCount == 1 {
		// The acknowledgment of this frame reveals the loss before the retransmission timeout.
		s.scheduleResume(s.network.getRoundTrip(s.from, s.to) * 5 / 4)
	}
}

func (s *tcpStream) scheduleResume(delay time.Duration) {
	resumeAt := s.network.now + delay
	if s.resumeAt != 0 && s.resumeAt <= resumeAt {
		return
	}
	s.resumeAt = resumeAt
	s.network.scheduleAfter(delay, func() {
		if s.resumeAt == resumeAt && s.owner.isOpen() {
			s.resumeAt = 0
			s.sendQueue()
		}
	})
}

func (s *tcpStream) sendQueue() {
	doneCount := 0
	for doneCount < len(s.queue) && s.resumeAt == 0 {
		frame := &s.queue[doneCount]
		if s.isDropped(frame) {
			s.queuedBytes, frame.remainingBytes = s.queuedBytes-frame.remainingBytes, 0
		} else {
			s.sendBurst(frame)
		}
		if frame.remainingBytes == 0 {
			frame.onArrival = nil
			doneCount++
		}
	}
	if doneCount == len(s.queue) {
		s.queue = s.queue[:0]
		s.reservedBytes = 0
	} else {
		s.queue = s.queue[doneCount:]
	}
}

// discardQueue drops the frames that have not left. s may be nil.
func (s *tcpStream) discardQueue() {
	if s != nil {
		s.queue = nil
		s.queuedBytes = 0
		s.reservedBytes = 0
		s.failureCount = 0
	}
}

func (s *tcpStream) isDropped(frame *queuedFrame) bool {
	maxDelay := s.limits.maxQueueDelay
	if s.network.now-s.sentAt > blockedWriteTimeout {
		maxDelay = blockedQueueDelay
	}
	return !frame.isInKernel &&
		(s.network.now-frame.queuedAt > maxDelay || s.queuedBytes > s.limits.maxQueueBytes+frame.remainingBytes)
}

// getLag returns how long the oldest frame has waited for the link. isStalled means that none of it is acknowledged.
func (s *tcpStream) getLag() (lag time.Duration, isStalled bool) {
	switch {
	case s == nil || len(s.queue) == 0 || s.unreadBytes >= receiveBufferBytes:
		return 0, false
	case s.failureCount > 0:
		return s.network.now - s.failingSince, true
	}
	return s.network.now - s.queue[0].queuedAt, false
}

// sendBurst sends as much of frame as the congestion window and the link accept, or makes the stream wait.
func (s *tcpStream) sendBurst(frame *queuedFrame) {
	w, byteCount := s.network, frame.remainingBytes
	frame.isInKernel = true
	if s.from.site != s.to.site {
		if byteCount = min(byteCount, s.computeAvailableWindow()); byteCount <= 0 {
			s.scheduleResume(s.windowEnd - w.now)
			return
		}
	}
	// A link sees a burst only once that has passed the interface, so one machine cannot fill it at a higher rate.
	var interfaceWait time.Duration
	if s.reservedBytes > 0 {
		byteCount = min(byteCount, s.reservedBytes)
		s.reservedBytes -= byteCount
	} else if interfaceWait = w.reserveInterface(s.from, byteCount); interfaceWait > maxInterfaceLead {
		s.reserveQueue(byteCount)
		s.scheduleResume(interfaceWait)
		return
	}
	isPaused, delay := s.owner.isReceiverPaused(), time.Duration(0)
	if !isPaused {
		s.unreadBytes = 0
	}
	if s.unreadBytes >= receiveBufferBytes {
		byteCount = 0
	} else {
		byteCount, delay = w.transmitBurst(s.from, s.to, byteCount)
	}
	if byteCount == 0 {
		s.recordFailure()
		return
	}
	if isPaused {
		s.unreadBytes += byteCount
	}
	s.sentAt = w.now
	s.failureCount, s.sentBytes, s.queuedBytes = 0, s.sentBytes+byteCount, s.queuedBytes-byteCount
	s.lastArrival = max(s.lastArrival, max(w.now+interfaceWait, frame.readyAt)+delay)
	if frame.remainingBytes -= byteCount; frame.remainingBytes == 0 {
		w.scheduleAfter(s.lastArrival-w.now, frame.onArrival)
	}
}

// reserveQueue extends the reservation of burstBytes to the queued frames that the window allows.
func (s *tcpStream) reserveQueue(burstBytes int) {
	s.reservedBytes = max(burstBytes, min(s.queuedBytes, s.windowBytes-s.sentBytes))
	s.network.reserveInterface(s.from, s.reservedBytes-burstBytes)
}

// computeAvailableWindow starts a new round trip if the last has ended. A window that was used doubles.
func (s *tcpStream) computeAvailableWindow() int {
	if now := s.network.now; now >= s.windowEnd {
		s.windowBytes = min(max(s.windowBytes, 2*s.sentBytes), maxWindowBytes)
		s.sentBytes, s.windowEnd = 0, now+s.network.getRoundTrip(s.from, s.to)
	}
	return s.windowBytes - s.sentBytes
}

func (s *tcpStream) recordFailure() {
	now := s.network.now
	if s.failureCount++; s.failureCount == 1 {
		s.failingSince = now
	} else {
		s.windowBytes, s.sentBytes = minWindowBytes, 0
	}
	remaining := s.failingSince + s.limits.timeout - now
	if remaining <= 0 {
		s.resumeAt = math.MaxInt64
		s.network.scheduleAfter(0, s.owner.handleTimeout)
		return
	}
	timeout := (minRetransmissionTimeout + s.network.getRoundTrip(s.from, s.to)) << min(s.failureCount-1, 8)
	s.scheduleResume(min(timeout, maxRetransmissionTimeout, remaining))
}
