package transport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// After the TLS handshake, greetings decide whether a connection starts a session. Both validators
// may dial at once, so the one with the lower name arbitrates:
//
//  1. The other sends greetingOffer, with the ID of the session that it last lost.
//  2. The arbiter answers greetingAccept with a new, higher ID, unless it holds a session with the
//     same process that the offer does not report as lost. Then it answers greetingRedundant.
//
// A connection from another process of the same firm replaces the session at once, because a peer
// that lost power sends no reset. If the displaced process connects again, both are alive; it gets
// greetingDuplicate for as long as its successor stays connected, unless it holds a remote signer's session.
//
// A dialer's first greeting names the lane: greetingBulk, or one of the above. An arbiter that dials
// sends greetingOpen for that purpose.
type greetingKind uint8

const (
	greetingOpen greetingKind = iota + 1
	greetingOffer
	greetingAccept
	greetingRedundant
	greetingDuplicate
	greetingBulk
	greetingUnknown   // Its sessionID is an epoch number; see epoch_exchange.go.
	greetingCompare   // Its sessionID is a height; see branch_comparison.go.
	greetingConsensus // As greetingBulk, for a consensus lane that an end has closed; see lanes.go.
)

const greetingBytes = 9

var (
	errRedundant          = errors.New("another connection to the peer is open")
	errDuplicateInstance  = errors.New("peer runs as two processes with one key")
	errRefusedAsDuplicate = errors.New("peer is connected to another process with this validator's key")
)

type greeting struct {
	kind      greetingKind
	sessionID uint64
}

func (c *connection) writeHandshake(g greeting) error {
	w := codec.Writer{Buffer: []byte{byte(g.kind)}}
	w.PutUint64(g.sessionID)
	_, err := c.tls.Write(w.Buffer)
	return err
}

// readHandshake returns a greeting of one of expectedKinds, and turns a refusal into an error.
func (c *connection) readHandshake(expectedKinds ...greetingKind) (greeting, error) {
	data := make([]byte, greetingBytes)
	if _, err := io.ReadFull(c.tls, data); err != nil {
		return greeting{}, err
	}
	r := codec.NewReader(data)
	switch g := (greeting{greetingKind(r.ReadUint8()), r.ReadUint64()}); {
	case slices.Contains(expectedKinds, g.kind):
		return g, nil
	case g.kind == greetingRedundant:
		return g, errRedundant
	case g.kind == greetingUnknown:
		return g, notAdmittedError{g.sessionID}
	case g.kind == greetingDuplicate && c.peer != nil:
		c.recordRefusal()
		return g, errRefusedAsDuplicate
	default:
		return g, fmt.Errorf("greeting has kind %d; expected one of %d", g.kind, expectedKinds)
	}
}

// greetAsDialer starts a session on an outbound connection.
func (c *connection) greetAsDialer() (*session, error) {
	if !c.peer.isArbiter() {
		return c.offerSession()
	}
	if err := c.writeHandshake(greeting{kind: greetingOpen}); err != nil {
		return nil, err
	}
	offer, err := c.readHandshake(greetingOffer)
	if err != nil {
		return nil, err
	}
	return c.arbitrateSession(offer.sessionID)
}

// greetAsListener starts a session on an inbound connection, or adds it to one as a lane.
func (c *connection) greetAsListener() error {
	expectedKind := greetingOpen
	if c.peer.isArbiter() {
		expectedKind = greetingOffer
	}
	first, err := c.readHandshake(expectedKind, greetingBulk, greetingConsensus)
	refusal, isDialerBehind := errors.AsType[notAdmittedError](err)
	switch {
	case isDialerBehind:
		err = c.peer.mesh.sendEpochChanges(c, refusal)
	case err != nil:
	case first.kind == greetingBulk:
		err = c.joinSession(first.sessionID, LaneBulk)
	case first.kind == greetingConsensus:
		err = c.joinSession(first.sessionID, LaneConsensus)
	case first.kind == greetingOffer:
		_, err = c.arbitrateSession(first.sessionID)
	default:
		_, err = c.offerSession()
	}
	return err
}

// checkProcess reports why the process behind c cannot have a session. The caller holds the peer's mutex.
func (c *connection) checkProcess() error {
	p := c.peer
	switch {
	case p.ctx.Err() != nil || !p.record.admits(c.remote):
		return fmt.Errorf("peer %s is no longer admitted", p.name)
	case p.session.Load() != nil && p.lastBootNonce != c.remote.bootNonce &&
		slices.Contains(p.displacedNonces, c.remote.bootNonce):
		p.mesh.counters.duplicateInstances.Add(1)
		p.duplicateRefusedAt.Store(new(time.Now()))
		return errDuplicateInstance
	}
	return nil
}

// sendRefusal tells the peer about cause, if a greeting expresses it, and returns cause.
func (c *connection) sendRefusal(cause error) error {
	if errors.Is(cause, errRedundant) {
		_ = c.writeHandshake(greeting{kind: greetingRedundant})
	} else if errors.Is(cause, errDuplicateInstance) {
		_ = c.writeHandshake(greeting{kind: greetingDuplicate})
	}
	return cause
}

func (c *connection) arbitrateSession(lostSessionID uint64) (*session, error) {
	p := c.peer
	p.mutex.Lock()
	err := c.checkProcess()
	if err == nil && p.session.Load() != nil && p.lastBootNonce == c.remote.bootNonce &&
		p.lastSessionID != lostSessionID {
		err = errRedundant
	}
	if err != nil {
		p.mutex.Unlock()
		return nil, c.sendRefusal(err)
	}
	installed, start := p.installSession(c, p.mesh.lastSessionID.Add(1))
	p.mutex.Unlock()
	if err := c.writeHandshake(greeting{greetingAccept, installed.id}); err != nil {
		installed.cancel(err)
	}
	start()
	return installed, nil
}

func (c *connection) offerSession() (*session, error) {
	p, offer := c.peer, greeting{kind: greetingOffer}
	p.mutex.Lock()
	err := c.checkProcess()
	if p.session.Load() == nil && p.lastBootNonce == c.remote.bootNonce {
		offer.sessionID = p.lastSessionID
	}
	p.mutex.Unlock()
	if err != nil {
		return nil, c.sendRefusal(err)
	}
	if err := c.writeHandshake(offer); err != nil {
		return nil, err
	}
	acceptance, err := c.readHandshake(greetingAccept)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := c.checkProcess(); err != nil {
		return nil, err
	}
	if p.lastBootNonce == c.remote.bootNonce && acceptance.sessionID <= p.lastSessionID {
		return nil, errRedundant // The arbiter's later acceptance arrived first.
	}
	installed, start := p.installSession(c, acceptance.sessionID)
	start()
	return installed, nil
}

// joinSession makes c a lane of the session with id, whose acceptance may still be in flight.
// A restarted arbiter numbers its sessions from 1 again, so the session of its previous process may have that id.
func (c *connection) joinSession(id uint64, lane Lane) error {
	for timeout := time.After(handshakeTimeout); ; {
		current, changed := c.peer.watchSession()
		if current != nil && current.id == id && current.consensus.remote.bootNonce == c.remote.bootNonce {
			return current.attachLane(lane, c)
		}
		select {
		case <-changed:
		case <-timeout:
			return fmt.Errorf("connection names session %d, which is not open", id)
		case <-c.peer.ctx.Done():
			return c.peer.ctx.Err()
		}
	}
}
