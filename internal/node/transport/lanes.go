package transport

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// When a link becomes slow, the kernels hold megabytes of frames for it, which are obsolete before they arrive. Only a
// reset removes them, and a new session would cost the link two handshakes. So SetThrottled resets one connection of
// the session, and the other carries both lanes. The session's dialer connects the lane again once the link is no longer
// throttled. See journal/decisions/consensus/paced-forwarding.md.
const (
	// The backlog of a lane is what it was given before the throttle, and has not had acknowledged within one and a
	// quarter of its least round trip and backlogMargin. Even one small frame is retransmitted several times.
	backlogMargin = 50 * time.Millisecond
	// A session ends if that alone removes maxSessionBacklogBytes, which are more than its handshakes.
	maxSessionBacklogBytes = 16 << 10
	// A lane is dialed one to two periods of defaultLaneRedialDelay after the throttle, or its reset by the other end.
	defaultLaneRedialDelay = 5 * time.Second
)

// A lane is closed above maxBacklogBytes. The bulk lane is closed less readily, so that the two ends rarely close different lanes.
var maxBacklogBytes = [laneCount]uint64{LaneConsensus: 0, LaneBulk: 8 << 10}

var (
	errBacklog   = errors.New("its link is throttled, and its backlog is obsolete")
	errCancelled = errors.New("its link is throttled, and its answers are no longer needed")
)

// SlowLinks takes the replica's verdicts on the links of a Mesh.
type SlowLinks struct{ Mesh *Mesh }

type throttleChange struct {
	isThrottled bool
	changedAt   time.Time
}

func (p *peer) isThrottled() bool {
	change := p.throttle.Load()
	return change != nil && change.isThrottled
}

// SetThrottled says whether the link to peer is too slow for consensus. The start of a throttle discards the backlog
// that the kernel's acknowledgements show, so a wrong verdict discards nothing.
func (l SlowLinks) SetThrottled(name string, isThrottled bool) {
	p := l.Mesh.findPeer(name)
	if p == nil {
		return
	}
	p.throttle.Store(&throttleChange{isThrottled, time.Now()})
	if !isThrottled {
		return
	}
	p.getRecord().gate.recordFrame(time.Now())
	if current := p.session.Load(); current != nil {
		current.markBacklog()
	}
}

// SetSelfPaced says whether the caller paces its frames to peer and controls congestion itself. The connections then
// use reno. BBR would hold a frame for a round trip every 10 s, and pace the others at the rate that it has last seen.
// See journal/decisions/consensus/needed-slow-site.md.
func (l SlowLinks) SetSelfPaced(name string, isSelfPaced bool) {
	if p := l.Mesh.findPeer(name); p != nil {
		p.isSelfPaced.Store(isSelfPaced)
	}
}

// ResetSession ends the session with peer, and with it what the peer has queued for this validator.
func (l SlowLinks) ResetSession(name string) {
	if p := l.Mesh.findPeer(name); p != nil {
		if current := p.session.Load(); current != nil {
			current.reset(errCancelled)
		}
	}
}

// markBacklog records what each lane has been given, and schedules discardBacklog.
func (s *session) markBacklog() {
	var connections [laneCount]*connection
	var markedBytes [laneCount]uint64
	var delay time.Duration
	for lane, c := range s.listConnections() {
		if state := readDeliveryState(c.socket.TCPConn); state.writtenBytes > state.acknowledgedBytes {
			connections[lane] = c
			markedBytes[lane] = state.writtenBytes
			delay = max(delay, state.minRoundTrip*5/4+backlogMargin)
		}
	}
	if delay == 0 {
		return
	}
	time.AfterFunc(delay, func() {
		var backlogBytes [laneCount]uint64
		for lane, c := range s.listConnections() {
			if state := readDeliveryState(c.socket.TCPConn); c == connections[lane] && state.isWaitingForLink {
				backlogBytes[lane] = markedBytes[lane] - min(state.acknowledgedBytes, markedBytes[lane])
			}
		}
		s.discardBacklog(backlogBytes)
	})
}

func (s *session) discardBacklog(backlogBytes [laneCount]uint64) {
	lane := LaneConsensus
	if backlogBytes[LaneBulk] > max(backlogBytes[LaneConsensus], maxBacklogBytes[LaneBulk]) {
		lane = LaneBulk
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if backlogBytes[lane] > maxBacklogBytes[lane] && s.canCloseLanes() && s.closeLane(lane) {
		backlogBytes[lane] = 0
	}
	if backlogBytes[LaneConsensus]+backlogBytes[LaneBulk] > maxSessionBacklogBytes {
		s.reset(errBacklog)
	}
}

func (s *session) canCloseLanes() bool {
	return s.consensus.getPeerVersion().PeerProtocol >= wire.PacingPeerProtocol
}

// closeLane resets the connection of lane and reports true, unless the other lane has none. The caller holds the mutex.
// A bulk connection gets no keepalive for that: after a long idle time, one lost probe would end it.
func (s *session) closeLane(lane Lane) bool {
	closed := s.senders[lane].Load()
	c, other := closed.getConnection(), s.senders[lane.getOther()].Load().getConnection()
	if c == nil || other == nil || s.ctx.Err() != nil {
		return false
	}
	s.senders[lane].Store(nil)
	closed.discard()
	c.stopClosing()
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
	if s.consensus.isDialer {
		go s.redialLane(lane)
	}
	return true
}

// survivesError reports whether the session continues after a read error from the connection of laneSender. It does if that is
// closed already, or if the peer has reset only that one. After the end of the peer's process, the other ends too.
func (s *session) survivesError(lane Lane, laneSender *sender, err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.senders[lane].Load() != laneSender ||
		errors.Is(err, syscall.ECONNRESET) && s.canCloseLanes() && s.closeLane(lane)
}

// redialLane returns once lane has a connection, or the session has ended.
func (s *session) redialLane(lane Lane) {
	delay := s.peer.mesh.config.laneRedialDelay
	for s.senders[lane].Load() == nil {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(delay + rand.N(delay)):
		}
		change, gate := s.peer.throttle.Load(), s.peer.getRecord().gate
		isDue := change == nil || !change.isThrottled && time.Since(change.changedAt) >= delay
		if isDue && gate != nil && gate.tryEnter(s.peer, 0) {
			_ = s.dialFurtherLane(s.ctx, lane) // The next period repeats it.
			gate.leave(s.peer)
		}
	}
}
