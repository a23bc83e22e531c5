package transport

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

// drainTimeout is how long the consensus lane is still read after a write or the bulk lane has
// failed, so that the last frames of a departing peer arrive.
const drainTimeout = 500 * time.Millisecond

// session is the pair of connections to one process of a peer.
type session struct {
	peer     *peer
	id       uint64
	openedAt time.Time
	// consensus is the connection that has opened the session, and firstSender its sender.
	consensus   *connection
	firstSender *sender
	// senders holds nil for a lane that is closed; see lanes.go.
	senders   [laneCount]atomic.Pointer[sender]
	ctx       context.Context // Its cancellation closes the connections.
	cancel    context.CancelCauseFunc
	drainOnce sync.Once
	// announced is closed after HandlePeerUp, and done after HandlePeerDown.
	announced, done chan struct{}
	// locationRequestCount counts the location requests that have no answer yet.
	locationRequestCount atomic.Int64

	mutex   sync.Mutex
	readers sync.WaitGroup
}

func newSession(c *connection, id uint64) *session {
	s := &session{peer: c.peer, id: id, openedAt: time.Now(), consensus: c}
	s.announced, s.done = make(chan struct{}), make(chan struct{})
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	for lane := range laneCount {
		s.senders[lane].Store(s.newSender(lane))
	}
	s.firstSender = s.senders[LaneConsensus].Load()
	c.stopClosing = context.AfterFunc(s.ctx, func() { _ = c.socket.Close() })
	return s
}

func (s *session) newSender(lane Lane) *sender {
	added := &sender{limit: queueLimits[lane], counters: &s.peer.mesh.counters}
	added.onError = func(err error) {
		time.AfterFunc(drainTimeout, func() {
			if s.senders[lane].Load() == added { // Its reader has not closed the lane.
				s.cancel(err)
			}
		})
	}
	return added
}

// getSender returns the sender of lane, or that of the other lane while it is closed.
func (s *session) getSender(lane Lane) *sender {
	for ; ; lane = lane.getOther() { // At most one is closed.
		if open := s.senders[lane].Load(); open != nil {
			return open
		}
	}
}

// listConnections returns the connections of the open lanes.
func (s *session) listConnections() iter.Seq2[Lane, *connection] {
	return func(yield func(Lane, *connection) bool) {
		for lane := range laneCount {
			if c := s.senders[lane].Load().getConnection(); c != nil && !yield(lane, c) {
				return
			}
		}
	}
}

func (s *session) startDraining(cause error) {
	s.drainOnce.Do(func() { time.AfterFunc(drainTimeout, func() { s.cancel(cause) }) })
}

// reset ends the session and discards what the kernel has not sent, which would otherwise still use the link.
func (s *session) reset(cause error) {
	for _, c := range s.listConnections() {
		_ = c.socket.SetLinger(0)
	}
	s.cancel(cause)
}

// run delivers the session's events. previousDone is closed after the events of the one before.
func (s *session) run(previousDone <-chan struct{}) {
	defer close(s.done)
	mesh, name := s.peer.mesh, s.peer.name
	s.consensus.finishHandshake(LaneConsensus)
	s.firstSender.attach(s.consensus)
	<-previousDone
	mesh.counters.sessionsOpened.Add(1)
	mesh.config.Logger.Debug("peer connected", "peer", name)
	if mesh.ctx.Err() == nil {
		mesh.config.Handler.HandlePeerUp(name)
	}
	close(s.announced)

	s.readLane(LaneConsensus, s.firstSender)
	<-s.ctx.Done()
	s.mutex.Lock() // No reader starts after this.
	for lane := range laneCount {
		s.getSender(lane).discard()
	}
	s.mutex.Unlock()
	s.peer.detachSession(s)
	s.readers.Wait()
	if mesh.ctx.Err() == nil {
		mesh.config.Logger.Info("peer disconnected", "peer", name, "cause", context.Cause(s.ctx).Error())
		mesh.config.Handler.HandlePeerDown(name)
	}
}

func (s *session) deliverFrame(frame []byte) {
	if mesh := s.peer.mesh; mesh.ctx.Err() == nil && s.ctx.Err() == nil {
		mesh.counters.received.addFrame(frame)
		if s.peer.isThrottled() {
			s.peer.getRecord().gate.recordFrame(time.Now())
		}
		if !s.handleLocationFrame(frame) {
			mesh.config.Handler.HandleFrame(s.peer.name, frame)
		}
	}
}

// readLane delivers the frames of the connection of laneSender until that ends.
func (s *session) readLane(lane Lane, laneSender *sender) {
	switch err := readFrames(laneSender.getConnection().tls, s.deliverFrame); {
	case s.survivesError(lane, laneSender, err):
	case s.getSender(LaneConsensus) == laneSender:
		s.cancel(err)
	default:
		s.startDraining(fmt.Errorf("bulk lane: %w", err))
	}
}

// attachLane makes c the connection of lane: its first, or the successor of one that an end has closed.
func (s *session) attachLane(lane Lane, c *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	laneSender := s.senders[lane].Load()
	isFirst := laneSender != nil && laneSender != s.firstSender && laneSender.getConnection() == nil
	if s.ctx.Err() != nil || !isFirst && (!s.canCloseLanes() || laneSender != nil && !s.closeLane(lane)) {
		return errors.New("connection belongs to no open session")
	}
	if !isFirst {
		laneSender = s.newSender(lane)
	}
	c.finishHandshake(lane)
	c.stopClosing = context.AfterFunc(s.ctx, func() { _ = c.socket.Close() })
	laneSender.attach(c)
	s.senders[lane].Store(laneSender)
	s.readers.Go(func() {
		<-s.announced
		s.readLane(lane, laneSender)
	})
	return nil
}
