package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	connectTimeout = 4 * time.Second
	minBackoff     = 100 * time.Millisecond
	maxBackoff     = 2 * time.Second
	// nonArbiterRedialDelay delays the non-arbiter's first dial after a session ends, so that one handshake is usual.
	nonArbiterRedialDelay = time.Second
	// stableSessionAge is how long a session must last to reset the backoff.
	stableSessionAge = 5 * time.Second
	// congestedRoundTrip exceeds the round trip of any healthy terrestrial path.
	congestedRoundTrip = 600 * time.Millisecond
	// recentDelayPeriod spans the times in which no connection over a slow link has unacknowledged data.
	recentDelayPeriod = 5 * time.Second
)

var errCongested = errors.New("link to the site is congested and another handshake is in progress")

// dialGate keeps redials from filling a congested link: while the last TCP handshake with a site was
// slow, one dial to that site runs at a time.
type dialGate struct {
	mutex       sync.Mutex
	isCongested bool
	holder      *peer
	// delayedAt is when monitorLinks last found a connection to the site unhealthy or backed off.
	delayedAt time.Time
	// frameAt is when the site's link was throttled, or has last carried a frame since then.
	frameAt time.Time
}

// tryEnter reports whether p may dial now. A positive roundTrip is a new measurement.
func (g *dialGate) tryEnter(p *peer, roundTrip time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if roundTrip > 0 && time.Since(g.frameAt) >= throttledSilence {
		g.isCongested = roundTrip > congestedRoundTrip
	}
	if g.isCongested && g.holder == nil {
		g.holder = p
	}
	return !g.isCongested || g.holder == p
}

// setCongested records the verdict of the probes. The holder can wait in TCP backoff long after the link has recovered,
// and no handshake completes in a deep queue.
func (g *dialGate) setCongested(isCongested bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isCongested = isCongested
}

func (g *dialGate) recordDelay(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.delayedAt = now
}

// recordFrame has no effect on the nil gate of an observer.
func (g *dialGate) recordFrame(now time.Time) {
	if g != nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.frameAt = now
	}
}

func (g *dialGate) hasRecentFrame(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Sub(g.frameAt) < throttledSilence
}

// hasRecentDelay reports whether the round trip to the site may exceed an idle connection's retransmission timeout. g is
// nil for an observer.
func (g *dialGate) hasRecentDelay(now time.Time) bool {
	if g == nil {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Sub(g.delayedAt) < recentDelayPeriod
}

func (g *dialGate) leave(p *peer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.holder == p {
		g.holder = nil
	}
}

// dialUntilRemoved dials whenever the peer has no session.
func (p *peer) dialUntilRemoved() {
	var delay time.Duration
	loggedLevel := slog.LevelDebug
	for attempt := 0; p.ctx.Err() == nil; {
		current, changed := p.watchSession()
		if current != nil {
			if p.waitForEnd(current) > stableSessionAge {
				loggedLevel, attempt = slog.LevelDebug, 0
			}
			if delay = backoff.ComputeDelay(minBackoff, maxBackoff, attempt); !p.isArbiter() {
				delay += nonArbiterRedialDelay
			}
			continue
		}
		select {
		case <-p.ctx.Done():
			return
		case <-changed:
			delay = 0
			continue
		case <-p.redial:
		case <-time.After(delay/2 + rand.N(delay/2+1)):
		}
		start := time.Now()
		// A failure is logged once per outage, and again only if a more severe one follows.
		if err := p.dialSession(attempt); getFailureLevel(err) > loggedLevel && p.ctx.Err() == nil {
			loggedLevel = getFailureLevel(err)
			p.mesh.config.Logger.Log(p.ctx, loggedLevel, "cannot connect to peer", "peer", p.name, "error", err)
		}
		// A paused peer leaves a handshake waiting, so the next one starts at once and is answered when it resumes.
		delay, attempt = max(backoff.ComputeDelay(minBackoff, maxBackoff, attempt)-time.Since(start), 0), attempt+1
	}
}

// restartDial abandons the current dial or backoff and dials now, unless the peer has a session.
func (p *peer) restartDial() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.Load() != nil {
		return
	}
	p.cancelDial()
	p.unansweredSince.Store(nil)
	select {
	case p.redial <- struct{}{}:
	default:
	}
}

// beginDial returns a context that restartDial cancels.
func (p *peer) beginDial() (ctx context.Context, cancel context.CancelFunc) {
	p.unansweredSince.CompareAndSwap(nil, new(time.Now()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ctx, p.cancelDial = context.WithCancel(p.ctx)
	return ctx, p.cancelDial
}

// waitForEnd returns how long it waited for current to stop being the peer's session.
func (p *peer) waitForEnd(current *session) time.Duration {
	start := time.Now()
	for latest, changed := p.watchSession(); latest == current &&
		p.ctx.Err() == nil; latest, changed = p.watchSession() {
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
	}
	return time.Since(start)
}

// dialSession opens both lanes. The dialer of the consensus lane also dials the bulk lane, since its
// direction is known to work.
func (p *peer) dialSession(attempt int) error {
	record := p.getRecord()
	if len(record.addresses) == 0 {
		return nil // The peer is an observer, or was just removed.
	}
	ctx, cancel := p.beginDial()
	defer cancel()
	return p.dialSessionAt(ctx, record.gate, record.addresses[attempt%len(record.addresses)])
}

func (p *peer) dialSessionAt(ctx context.Context, gate *dialGate, address string) error {
	if !gate.tryEnter(p, 0) {
		return errCongested
	}
	defer gate.leave(p)
	var opened *session
	var resolvedAddress string
	err := p.dialLane(ctx, address, LaneConsensus, gate, func(c *connection) (err error) {
		resolvedAddress = c.socket.RemoteAddr().String()
		opened, err = c.greetAsDialer()
		if refusal, isRefused := errors.AsType[notAdmittedError](err); isRefused {
			return p.mesh.sendEpochChanges(c, refusal)
		}
		return err
	})
	if refusal, isRefused := errors.AsType[notAdmittedError](err); isRefused {
		p.requestMissedEpochs(ctx, gate, resolvedAddress, refusal)
	}
	// The session depends on its bulk lane, so a lost packet or a slow link gets a second attempt.
	for bulkAttempt := 0; opened != nil && opened.ctx.Err() == nil; bulkAttempt++ {
		err = opened.dialFurtherLane(ctx, LaneBulk)
		if err == nil {
			break
		} else if bulkAttempt > 0 {
			opened.startDraining(fmt.Errorf("dial the bulk lane: %w", err))
			break
		}
	}
	return err
}

// dialFurtherLane connects lane to the address that has opened the session.
func (s *session) dialFurtherLane(ctx context.Context, lane Lane) error {
	kind := [laneCount]greetingKind{LaneConsensus: greetingConsensus, LaneBulk: greetingBulk}[lane]
	return s.peer.dialLane(ctx, s.consensus.socket.RemoteAddr().String(), lane, nil, func(c *connection) error {
		if err := c.writeHandshake(greeting{kind, s.id}); err != nil {
			return err
		}
		return s.attachLane(lane, c)
	})
}

// dialLane connects to address, which it resolves anew, and passes the connection to greet. gate is nil for a further
// lane of a session.
func (p *peer) dialLane(
	ctx context.Context, address string, lane Lane, gate *dialGate, greet func(*connection) error,
) (err error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: buildSocketControl(lane)}
	start := time.Now()
	dialed, err := p.mesh.dialAddress(ctx, &dialer, address)
	if (err == nil || errors.Is(err, syscall.ECONNREFUSED)) && time.Since(start) < congestedRoundTrip {
		p.unansweredSince.Store(nil)
	}
	if err != nil {
		return err
	}
	tcp := dialed.(*net.TCPConn)
	defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()
	defer func() {
		if err != nil {
			_ = tcp.Close()
		}
	}()
	if lane == LaneConsensus && gate != nil {
		if !gate.tryEnter(p, getRoundTrip(tcp)) {
			return errCongested
		} else if p.session.Load() != nil {
			return errRedundant
		}
	}
	c, err := p.mesh.openConnection(ctx, tcp, p)
	if err != nil {
		return fmt.Errorf("handshake with %s: %w", address, err)
	}
	return greet(c)
}

func (m *Mesh) dialAddress(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if m.config.dialInNamespace != nil {
		return m.config.dialInNamespace(ctx, dialer, address)
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// getFailureLevel ranks the outcome of a handshake for the log.
func getFailureLevel(err error) slog.Level {
	switch {
	case err == nil || errors.Is(err, errRedundant) || errors.Is(err, errCongested) || errors.Is(err, io.EOF),
		errors.Is(err, context.Canceled):
		return slog.LevelDebug
	case errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET):
		return slog.LevelInfo
	case errors.Is(err, errDuplicateInstance) || errors.Is(err, errRefusedAsDuplicate):
		return slog.LevelError
	default:
		return slog.LevelWarn
	}
}
