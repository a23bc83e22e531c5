package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// drainTimeout is how long the consensus lane is still read after a write or the bulk lane has
// failed, so that the last frames of a departing peer arrive.
const drainTimeout = 500 * time.Millisecond

// session is the pair of connections to one process of a peer.
type session struct {
	peer      *peer
	id        uint64
	openedAt  time.Time
	consensus *connection
	senders   [laneCount]*sender
	ctx       context.Context // Its cancellation closes the connections.
	cancel    context.CancelCauseFunc
	drainOnce sync.Once
	// announced is closed after HandlePeerUp, and done after HandlePeerDown.
	announced, done chan struct{}
	// locationRequestCount counts the location requests that have no answer yet.
	locationRequestCount atomic.Int64

	mutex      sync.Mutex
	hasBulk    bool
	bulkReader sync.WaitGroup
}

func newSession(c *connection, id uint64) *session {
	s := &session{peer: c.peer, id: id, openedAt: time.Now(), consensus: c}
	s.announced, s.done = make(chan struct{}), make(chan struct{})
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	for lane := range laneCount {
		s.senders[lane] = &sender{limit: queueLimits[lane], counters: &c.peer.mesh.counters, onError: s.startDraining}
	}
	context.AfterFunc(s.ctx, func() { _ = c.socket.Close() })
	return s
}

func (s *session) startDraining(cause error) {
	s.drainOnce.Do(func() { time.AfterFunc(drainTimeout, func() { s.cancel(cause) }) })
}

// reset ends the session and discards what the kernel has not sent, which would otherwise still use the link.
func (s *session) reset(cause error) {
	for _, laneSender := range s.senders {
		if c := laneSender.getConnection(); c != nil {
			_ = c.socket.SetLinger(0)
		}
	}
	s.cancel(cause)
}

// run delivers the session's events. previousDone is closed after the events of the one before.
func (s *session) run(previousDone <-chan struct{}) {
	defer close(s.done)
	mesh, name := s.peer.mesh, s.peer.name
	s.consensus.finishHandshake(LaneConsensus)
	s.senders[LaneConsensus].attach(s.consensus)
	<-previousDone
	mesh.counters.sessionsOpened.Add(1)
	mesh.config.Logger.Debug("peer connected", "peer", name)
	if mesh.ctx.Err() == nil {
		mesh.config.Handler.HandlePeerUp(name)
	}
	close(s.announced)

	err := readFrames(s.consensus.tls, s.deliverFrame)
	s.mutex.Lock()
	s.cancel(err)
	s.mutex.Unlock()
	s.peer.detachSession(s)
	for _, laneSender := range s.senders {
		laneSender.discard()
	}
	s.bulkReader.Wait()
	if mesh.ctx.Err() == nil {
		mesh.config.Logger.Info("peer disconnected", "peer", name, "cause", context.Cause(s.ctx).Error())
		mesh.config.Handler.HandlePeerDown(name)
	}
}

func (s *session) deliverFrame(frame []byte) {
	if mesh := s.peer.mesh; mesh.ctx.Err() == nil && s.ctx.Err() == nil {
		mesh.counters.received.addFrame(frame)
		if !s.handleLocationFrame(frame) {
			mesh.config.Handler.HandleFrame(s.peer.name, frame)
		}
	}
}

// attachBulk makes c the session's bulk lane.
func (s *session) attachBulk(c *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasBulk || s.ctx.Err() != nil {
		return errors.New("bulk connection belongs to no open session")
	}
	s.hasBulk = true
	c.finishHandshake(LaneBulk)
	context.AfterFunc(s.ctx, func() { _ = c.socket.Close() })
	s.senders[LaneBulk].attach(c)
	s.bulkReader.Go(func() {
		<-s.announced
		s.startDraining(fmt.Errorf("bulk lane: %w", readFrames(c.tls, s.deliverFrame)))
	})
	return nil
}
