package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxWriteBytes is the most frame data that is encrypted for one write.
const maxWriteBytes = 256 << 10

const (
	// A peer is silent or crawling once one write has blocked for blockedWriteTime. Its queue then keeps
	// frames for at most blockedQueueAge, so that it reads recent ones when it returns.
	blockedWriteTime = 3 * time.Second
	blockedQueueAge  = time.Second
)

// queueLimit bounds a send queue. The oldest frames are dropped first, since newer messages
// supersede them and the protocol retransmits what it still needs. One frame of any size fits.
type queueLimit struct {
	byteCount, frameCount int
	age                   time.Duration
	// directBytes is the largest frame that bypasses an empty queue. Bulk frames never do: a site's
	// copies of one would hold the caller for milliseconds.
	directBytes int
}

var queueLimits = [laneCount]queueLimit{
	LaneConsensus: {byteCount: 4 << 20, frameCount: 4096, age: time.Second, directBytes: maxWriteBytes},
	LaneBulk:      {byteCount: 24 << 20, frameCount: 4096, age: 10 * time.Second},
}

var ciphertextPool = sync.Pool{New: func() any { return new([]byte) }}

type queuedFrame struct {
	frame    []byte
	queuedAt time.Time
}

// sender writes the frames of one lane. It writes on the caller's goroutine, which costs no wake-up,
// and runs a writer goroutine only while the socket is full or a frame is large.
type sender struct {
	limit    queueLimit
	counters *counters
	onError  func(error) // Must not block.

	mutex       sync.Mutex
	connection  *connection // Nil until attach.
	queue       []queuedFrame
	queuedBytes int
	isWriting   bool // The writer goroutine owns the connection.
	isFinished  bool

	// writeStartedAt is when the writer goroutine began its latest write, or nil while there is none.
	writeStartedAt atomic.Pointer[time.Time]
}

func (s *sender) send(frame []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.isFinished:
		s.counters.dropped.addFrame(frame)
	case s.connection != nil && !s.isWriting && len(frame) <= s.limit.directBytes:
		s.writeDirectly(frame)
	default:
		now := time.Now()
		s.queue, s.queuedBytes = append(s.queue, queuedFrame{frame, now}), s.queuedBytes+len(frame)
		s.trimQueue(now)
		s.startWriter(nil)
	}
}

func (s *sender) writeDirectly(frame []byte) {
	ciphertext := ciphertextPool.Get().(*[]byte)
	*ciphertext = (*ciphertext)[:0]
	if err := s.connection.encrypt(ciphertext, frame, 0, len(frame)); err != nil {
		s.onError(err)
		return
	}
	s.counters.sent.addFrame(frame)
	if count := s.connection.socket.WriteAvailable(*ciphertext); count < len(*ciphertext) {
		s.startWriter(append([]byte(nil), (*ciphertext)[count:]...))
	}
	ciphertextPool.Put(ciphertext)
}

func (s *sender) trimQueue(now time.Time) {
	maxAge := s.limit.age
	if startedAt := s.writeStartedAt.Load(); startedAt != nil && now.Sub(*startedAt) > blockedWriteTime {
		maxAge = blockedQueueAge
	}
	for len(s.queue) > 0 && now.Sub(s.queue[0].queuedAt) > maxAge ||
		len(s.queue) > 1 && (s.queuedBytes > s.limit.byteCount || len(s.queue) > s.limit.frameCount) {
		s.counters.dropped.addFrame(s.popFrame())
	}
}

func (s *sender) popFrame() []byte {
	frame := s.queue[0].frame
	s.queue[0] = queuedFrame{}
	s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-len(frame)
	return frame
}

// attach supplies the connection and writes the frames that were waiting for it.
func (s *sender) attach(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection = c
	if len(s.queue) > 0 || s.isFinished {
		s.startWriter(nil)
	}
}

// getConnection returns nil before attach, and for a nil sender.
func (s *sender) getConnection() *connection {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection
}

// finish refuses further frames and ends the stream after the queued ones.
func (s *sender) finish() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinished = true
	s.startWriter(nil)
}

// discard refuses further frames and drops the queued ones.
func (s *sender) discard() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFinished = true
	for len(s.queue) > 0 {
		s.counters.dropped.addFrame(s.popFrame())
	}
}

func (s *sender) startWriter(unwritten []byte) {
	if s.connection == nil || s.isWriting {
		return
	}
	s.isWriting = true
	go func() {
		if err := s.writeQueue(unwritten); err != nil {
			s.onError(err)
		}
	}()
}

// writeQueue writes unwritten and then the queue, with blocking writes, until the queue is empty.
func (s *sender) writeQueue(unwritten []byte) error {
	buffer := ciphertextPool.Get().(*[]byte)
	ciphertext, frame := append((*buffer)[:0], unwritten...), []byte(nil)
	defer func() {
		*buffer = ciphertext
		ciphertextPool.Put(buffer)
	}()
	for offset := 0; ; {
		if len(ciphertext) > 0 {
			s.writeStartedAt.Store(new(time.Now()))
			if err := s.connection.writeCiphertext(ciphertext); err != nil {
				return err
			}
			ciphertext = ciphertext[:0]
		}
		if offset == len(frame) {
			var found bool
			if frame, found = s.takeFrame(); !found {
				return nil
			}
			offset = 0
		}
		end := min(offset+maxWriteBytes, len(frame))
		if err := s.connection.encrypt(&ciphertext, frame, offset, end); err != nil {
			return err
		}
		offset = end
	}
}

// takeFrame returns the next frame to write. If there is none, the writer goroutine must end.
func (s *sender) takeFrame() (frame []byte, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trimQueue(time.Now())
	s.writeStartedAt.Store(nil)
	if len(s.queue) > 0 {
		s.counters.sent.addFrame(s.queue[0].frame)
		return s.popFrame(), true
	}
	s.queue, s.isWriting = nil, false
	if s.isFinished {
		_ = s.connection.socket.CloseWrite()
	}
	return nil, false
}
