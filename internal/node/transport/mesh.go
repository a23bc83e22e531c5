// Package transport connects validators in a full mesh of mutually authenticated TLS 1.3
// connections and carries opaque frames between them.
//
// Two validators share at most one session, which is a pair of TCP connections, one per Lane. Within
// a session the frames of a lane arrive in order, and are lost only when a send queue drops them, or with the
// backlog of a throttled link (lanes.go). Any other failure of a connection ends the session, and both sides then dial
// until there is a new one.
package transport

import (
	"cmp"
	"context"
	"crypto"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/connlimit"
)

// Lane selects the connection that carries a frame, so that votes never queue behind bulk data.
type Lane uint8

// The lanes.
const (
	LaneConsensus Lane = iota
	LaneBulk
	laneCount
)

func (l Lane) getOther() Lane { return LaneConsensus + LaneBulk - l }

// MaxFrameBytes is the size limit of a frame.
const MaxFrameBytes = 10 << 20

// closeTimeout bounds the time that Close spends on delivering queued frames.
const closeTimeout = time.Second

// Handler receives the events of a Mesh, from several goroutines. For one peer, HandlePeerUp and
// HandlePeerDown alternate, and every HandleFrame lies between them. Events stop when Close is called.
type Handler interface {
	HandlePeerUp(peer string)
	HandlePeerDown(peer string)
	// HandleFrame owns frame. It may block, which stops reading from that peer's lane.
	HandleFrame(peer string, frame []byte)
}

// Config is the local end of a Mesh.
type Config struct {
	ListenAddress string
	ChainID       chain.Hash
	// Restarts are the restart records of the genesis file. A peer must have the same ones.
	Restarts []*chain.RestartRecord
	Name     string
	// Keys are the consensus keys, current and staged. A peer admits the validator if it knows any.
	Keys []crypto.Signer
	// BootNonce is random per process. It tells a restart from a reconnection. See also maintainIdentity.
	BootNonce uint64
	// APIAddresses are published in the certificate.
	APIAddresses []*chain.APIAddress
	// PeerAddresses, by firm, are dialed before the addresses on chain.
	PeerAddresses map[string]string
	// OnlySite, if not empty, limits the peers to the validators of that site. An observer sets it.
	OnlySite string
	Logger   *slog.Logger
	Handler  Handler
	// OnRejectedChange, if not nil, takes the commit of an epoch change that an unknown dialer has sent, and that does
	// not continue the local chain, and that dialer's other conflicting commits. They may be invalid.
	OnRejectedChange func(chain.Commit)
	// OnRefusalFrame, if not nil, takes a frame from an authenticated validator that does not know the local keys.
	OnRefusalFrame func(peer string, frame []byte)
	// laneRedialDelay, if not 0, replaces defaultLaneRedialDelay.
	laneRedialDelay time.Duration
	// dialInNamespace, if set, replaces dialer.DialContext, so that one process can hold meshes in several sites.
	dialInNamespace func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error)
}

// Counters are totals since Listen. Bytes are those of frames, without TLS and TCP overhead.
type Counters struct {
	FramesSent, BytesSent         uint64
	FramesReceived, BytesReceived uint64
	// FramesDropped counts frames without a session, and frames that were too old or too many to queue.
	FramesDropped, BytesDropped uint64
	SessionsOpened              uint64
	// SessionsReset counts sessions that were replaced because their data was not acknowledged.
	SessionsReset uint64
	// HandshakesEvicted counts unauthenticated connections that were closed to make room for others.
	HandshakesEvicted uint64
	// HandshakesFailed counts inbound connections that did not authenticate.
	HandshakesFailed uint64
	// DuplicateInstances counts connections refused because a peer runs as two processes.
	DuplicateInstances uint64
	// RefusedAsDuplicate counts refusals by peers that are connected to another process with this key.
	RefusedAsDuplicate uint64
}

type trafficCounter struct{ frames, bytes atomic.Uint64 }

func (c *trafficCounter) addFrame(frame []byte) {
	c.frames.Add(1)
	c.bytes.Add(uint64(len(frame)))
}

type counters struct {
	sent, received, dropped                                                  trafficCounter
	sessionsOpened, handshakesFailed, duplicateInstances, refusedAsDuplicate atomic.Uint64
	sessionsReset                                                            atomic.Uint64
}

// Mesh maintains a session with every peer. It is safe for concurrent use.
type Mesh struct {
	// incarnationMismatchAt is the time of the last handshake that named another incarnation, or nil.
	incarnationMismatchAt atomic.Pointer[time.Time]
	// outdatedPeerAt is the time of the last handshake with a release before 0.3.0, or nil.
	outdatedPeerAt atomic.Pointer[time.Time]

	config      Config
	local       atomic.Pointer[localIdentity]
	listener    net.Listener
	inboundGate *connlimit.Gate
	ctx         context.Context // Cancelled by Close.
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	counters    counters
	// refusedAsDuplicateAt is when a peer last refused this process as a duplicate, or nil.
	refusedAsDuplicateAt atomic.Pointer[time.Time]
	// refusals passes such a refusal to maintainIdentity.
	refusals chan struct{}
	// lastSessionID numbers the sessions that this process arbitrates.
	lastSessionID   atomic.Uint64
	lastSessionDone sync.Map                      // See swapLastSession.
	exchange        atomic.Pointer[epochExchange] // nil before StartEpochExchange.
	// distantObservers is nil before SetDistantObservers.
	distantObservers atomic.Pointer[map[string]*distantObserver]

	peers     atomic.Pointer[map[string]*peer] // Replaced under mutex.
	hasPeers  atomic.Bool                      // Set by the first SetPeers.
	mutex     sync.Mutex
	dialGates map[string]*dialGate // By site.
	// The last arguments of SetPeers, SetObservers and SetStale.
	epochs       []*chain.Epoch
	observerKeys map[string]chain.PublicKey
	isStale      bool
}

// Listen opens the peer port. No peer is admitted before SetPeers.
func Listen(config Config) (*Mesh, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.laneRedialDelay = cmp.Or(config.laneRedialDelay, defaultLaneRedialDelay)
	if len(config.Keys) == 0 || len(config.Keys) > MaxIdentityKeys {
		return nil, fmt.Errorf("validator has %d consensus keys; expected 1 to %d", len(config.Keys), MaxIdentityKeys)
	}
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: buildSocketControl(LaneConsensus)}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets lack options that the lanes set.
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("open the peer port: %w", err)
	}
	m := &Mesh{config: config, listener: listener, dialGates: map[string]*dialGate{}, refusals: make(chan struct{}, 1)}
	local, err := m.createIdentity(config.BootNonce)
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	m.local.Store(local)
	m.inboundGate = connlimit.NewGate(connlimit.GetBudget().PeerHandshakes)
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.peers.Store(&map[string]*peer{})
	m.goroutines.Go(m.acceptConnections)
	m.goroutines.Go(m.monitorLinks)
	if config.OnlySite != "" {
		m.goroutines.Go(m.requestEpochsPeriodically)
	}
	if key := config.getRemoteKey(); key != nil {
		m.goroutines.Go(func() { m.maintainIdentity(key) })
		m.goroutines.Go(m.requestLocationsPeriodically)
	}
	return m, nil
}

// GetAddress returns the address of the peer port.
func (m *Mesh) GetAddress() string { return m.listener.Addr().String() }

// SetPeers admits the members of epochs, with every key that those give them, and dials them at
// their addresses, the first epoch's first. A session survives while one of the keys that its peer
// proved is admitted.
func (m *Mesh) SetPeers(epochs ...*chain.Epoch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.epochs = epochs
	m.updatePeers()
}

// updatePeers is called under the mutex.
func (m *Mesh) updatePeers() {
	if m.ctx.Err() != nil {
		return
	}
	previous, next := *m.peers.Load(), map[string]*peer{}
	for name, record := range m.buildPeerRecords(slices.Concat(m.epochs, m.ListProvenEpochs())) {
		if next[name] = previous[name]; next[name] == nil {
			next[name] = newPeer(m, name)
		}
		next[name].setRecord(record)
	}
	m.peers.Store(&next)
	m.hasPeers.Store(true)
	for name, p := range next {
		if previous[name] == nil {
			m.goroutines.Go(p.dialUntilRemoved)
		}
	}
	for name, p := range previous {
		if next[name] == nil {
			p.remove()
		}
	}
}

func (m *Mesh) buildPeerRecords(epochs []*chain.Epoch) map[string]peerRecord {
	records := map[string]peerRecord{}
	for _, epoch := range epochs {
		for _, validator := range epoch.Validators {
			if m.config.OnlySite != "" && validator.Site != m.config.OnlySite {
				continue
			}
			if m.dialGates[validator.Site] == nil {
				m.dialGates[validator.Site] = new(dialGate)
			}
			record := records[validator.Name]
			if record.gate == nil {
				record.gate = m.dialGates[validator.Site]
			}
			record.admitsAnyKey = m.isStale && m.config.OnlySite != ""
			record.keys = appendUnique(record.keys, validator.ConsensusKey)
			if address := m.config.PeerAddresses[validator.Name]; address != "" {
				record.addresses = appendUnique(record.addresses, address)
			}
			record.addresses = appendUnique(record.addresses, validator.PeerAddress)
			records[validator.Name] = record
		}
	}
	m.addObserverRecords(records)
	delete(records, m.config.Name)
	return records
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

func (m *Mesh) findPeer(name string) *peer { return (*m.peers.Load())[name] }

// Send passes frame to peer without blocking. The caller must not modify frame afterwards. The frame
// is dropped if there is no session or if it exceeds MaxFrameBytes.
func (m *Mesh) Send(peer string, lane Lane, frame []byte) {
	if p := m.findPeer(peer); p != nil && len(frame) <= MaxFrameBytes {
		if current := p.session.Load(); current != nil {
			current.getSender(lane).send(frame)
			return
		}
	}
	m.counters.dropped.addFrame(frame)
}

// ListServicePeers returns the connected validators and observers. They all accept service frames, which are those that
// the node handles outside the replica.
func (m *Mesh) ListServicePeers() (names []string) {
	for name, p := range *m.peers.Load() {
		if p.session.Load() != nil {
			names = append(names, name)
		}
	}
	return names
}

// GetCounters returns the current totals.
func (m *Mesh) GetCounters() Counters {
	c := &m.counters
	return Counters{
		FramesSent: c.sent.frames.Load(), BytesSent: c.sent.bytes.Load(),
		FramesReceived: c.received.frames.Load(), BytesReceived: c.received.bytes.Load(),
		FramesDropped: c.dropped.frames.Load(), BytesDropped: c.dropped.bytes.Load(),
		SessionsOpened: c.sessionsOpened.Load(), HandshakesFailed: c.handshakesFailed.Load(),
		SessionsReset: c.sessionsReset.Load(), HandshakesEvicted: m.inboundGate.CountEvictions(),
		DuplicateInstances: c.duplicateInstances.Load(), RefusedAsDuplicate: c.refusedAsDuplicate.Load(),
	}
}

// Close stops events, gives the consensus lanes up to a second to deliver their frames, and closes
// every connection. It does not wait longer for a Handler call that is blocked.
func (m *Mesh) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	_ = m.listener.Close()
	peers := *m.peers.Load()
	for _, p := range peers {
		if current := p.session.Load(); current != nil {
			current.getSender(LaneConsensus).finish()
		}
	}
	done := make(chan struct{})
	go func() {
		m.goroutines.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(closeTimeout):
	}
	for _, p := range peers {
		p.remove()
	}
}
