package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
)

// peerRecord is what the admitted epochs say about a peer.
type peerRecord struct {
	keys       []chain.PublicKey
	addresses  []string
	gate       *dialGate
	isObserver bool
	// admitsAnyKey is set by SlowLinks.SetStale.
	admitsAnyKey bool
}

func (r peerRecord) admits(remote *identity) bool {
	return r.admitsAnyKey ||
		slices.ContainsFunc(remote.proofs, func(proof keyProof) bool { return slices.Contains(r.keys, proof.key) })
}

// peer is a member of the validator set, connected or not.
type peer struct {
	mesh    *Mesh
	name    string
	ctx     context.Context // Cancelled when the peer is removed or the mesh closes.
	cancel  context.CancelFunc
	session atomic.Pointer[session] // Replaced under mutex.
	// inboundLimiter bounds the sessions, and so the events and log lines, that a faulty peer causes.
	inboundLimiter     *rate.Limiter
	locationLimiter    *rate.Limiter
	retiredKeyLimiter  *rate.Limiter
	isDialingLocations atomic.Bool
	// unansweredSince is when dials began to get no prompt answer, or nil.
	unansweredSince atomic.Pointer[time.Time]
	// duplicateRefusedAt is when a second process of the peer was last refused, or nil.
	duplicateRefusedAt atomic.Pointer[time.Time]
	// throttle is the last call of SlowLinks.SetThrottled, or nil.
	throttle atomic.Pointer[throttleChange]
	// isSelfPaced is the last value of SlowLinks.SetSelfPaced.
	isSelfPaced atomic.Bool
	// redial ends the dialer's backoff.
	redial chan struct{}
	// Only monitorLinks uses these.
	probedAt   time.Time
	probeCount int

	mutex  sync.Mutex
	record peerRecord
	// changed is closed and replaced when session or record changes.
	changed chan struct{}
	// cancelDial aborts the latest dial.
	cancelDial context.CancelFunc
	// The latest session, open or not.
	lastSessionID, lastBootNonce uint64
	apiAddresses                 []*chain.APIAddress
	// displacedNonces are the latest processes whose open session another process took over.
	displacedNonces []uint64
}

func newPeer(mesh *Mesh, name string) *peer {
	const connectionsPerSecond, connectionBurst = 4, 32
	p := &peer{
		mesh: mesh, name: name, changed: make(chan struct{}), redial: make(chan struct{}, 1), cancelDial: func() {},
		inboundLimiter:    rate.NewLimiter(connectionsPerSecond, connectionBurst),
		locationLimiter:   rate.NewLimiter(rate.Every(locationRequestInterval/2), locationRequestBurst),
		retiredKeyLimiter: rate.NewLimiter(rate.Every(epochRequestInterval), epochRequestBurst),
	}
	p.ctx, p.cancel = context.WithCancel(mesh.ctx)
	return p
}

// isArbiter reports whether the local validator chooses among concurrent connections to the peer.
func (p *peer) isArbiter() bool { return p.mesh.config.Name < p.name }

func (p *peer) signalChange() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// watchSession returns the current session, or nil, and a channel that is closed at the next change.
func (p *peer) watchSession() (*session, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.Load(), p.changed
}

func (p *peer) getRecord() peerRecord {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.record
}

func (p *peer) setRecord(record peerRecord) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isChanged := !slices.Equal(record.keys, p.record.keys) || !slices.Equal(record.addresses, p.record.addresses)
	hasNewRole := record.isObserver != p.record.isObserver
	p.record = record
	if current := p.session.Load(); current != nil && !record.admits(current.consensus.remote) {
		current.cancel(errors.New("its key is no longer in the validator set"))
	} else if current != nil && hasNewRole {
		current.cancel(errors.New("it has changed between observer and validator"))
	}
	if isChanged {
		p.signalChange()
	}
}

func (p *peer) remove() {
	p.cancel()
	p.setRecord(peerRecord{})
}

// installSession makes c the consensus lane of a new current session. The caller holds the mutex,
// and starts the session with the returned function.
func (p *peer) installSession(c *connection, id uint64) (installed *session, start func()) {
	const maxDisplacedNonces = 8
	if current := p.session.Load(); current != nil {
		current.reset(errors.New("replaced by a new connection"))
		if p.lastBootNonce != c.remote.bootNonce {
			p.displacedNonces = recent.Append(p.displacedNonces, p.lastBootNonce, maxDisplacedNonces)
		}
	}
	installed = newSession(c, id)
	p.session.Store(installed)
	p.unansweredSince.Store(nil)
	p.lastSessionID, p.lastBootNonce, p.apiAddresses = id, c.remote.bootNonce, c.remote.apiAddresses
	p.signalChange()
	previousDone := p.mesh.swapLastSession(p.name, installed.done)
	return installed, func() { p.mesh.goroutines.Go(func() { installed.run(previousDone) }) }
}

func (p *peer) detachSession(ended *session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.session.CompareAndSwap(ended, nil) {
		p.signalChange()
	}
}

// swapLastSession orders the events of a firm's sessions, even across its removal and readmission.
// It records the done channel of the newest session and returns that of the one before.
func (m *Mesh) swapLastSession(name string, done chan struct{}) <-chan struct{} {
	if previous, found := m.lastSessionDone.Swap(name, done); found {
		return previous.(chan struct{})
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}
