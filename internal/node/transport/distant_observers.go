package transport

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/chain"
)

// An observer that has missed the replacement of every validator of its site knows no address there. While it has no
// session, it therefore dials one validator of another site at a time, which proves later epochs to it as to a dialer
// that does not know its key. That connection never starts a session.
const (
	epochRequestInterval = 2 * maxBackoff
	epochRequestBurst    = 4
)

var errEpochsServed = errors.New("the connection has only proved epochs to an observer of another site")

type distantObserver struct {
	key     chain.PublicKey
	limiter *rate.Limiter
}

// SetDistantObservers lets the observers of other sites, by name with their keys, read the epoch changes.
func (m *Mesh) SetDistantObservers(keys map[string]chain.PublicKey) {
	observers := map[string]*distantObserver{}
	for name, key := range keys {
		observers[name] = &distantObserver{key, rate.NewLimiter(rate.Every(epochRequestInterval), epochRequestBurst)}
	}
	m.distantObservers.Store(&observers)
}

// findDistantObserver returns the observer whose key remote has proved for tlsKey, or nil.
func (m *Mesh) findDistantObserver(remote *identity, tlsKey ed25519.PublicKey) *distantObserver {
	observers := m.distantObservers.Load()
	if observers == nil {
		return nil
	}
	observer := (*observers)[remote.name]
	if observer == nil || !slices.Contains(remote.listKeys(), observer.key) || remote.verifyProofs(tlsKey) != nil {
		return nil
	}
	return observer
}

// serveDistantObserver answers the first greeting of observer, and returns the error that ends the connection.
func (m *Mesh) serveDistantObserver(c *connection, observer *distantObserver) error {
	_, err := c.readHandshake()
	request, isRequest := errors.AsType[notAdmittedError](err)
	if !isRequest { // It takes this validator for one of its site, and may know a later epoch.
		return m.receiveEpochChanges(c)
	}
	if !observer.limiter.Allow() {
		return fmt.Errorf("it exceeds one request for epochs in %s", epochRequestInterval)
	}
	_ = m.sendEpochChanges(c, request)
	return errEpochsServed
}

// requestEpochsPeriodically runs on an observer.
func (m *Mesh) requestEpochsPeriodically() {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(epochRequestInterval):
		}
		sources := m.listEpochSources()
		if len(sources) == 0 {
			continue
		}
		source := sources[rand.IntN(len(sources))]
		address := source.PeerAddress
		if override := m.config.PeerAddresses[source.Name]; override != "" && rand.IntN(2) == 0 {
			address = override
		}
		// The mesh does not admit source, so the handshake ends in receiveEpochChanges.
		p := newPeer(m, source.Name)
		err := p.dialLane(p.ctx, address, LaneConsensus, new(dialGate), func(*connection) error { return errRedundant })
		p.cancel()
		m.config.Logger.Debug("asked another site for later epochs", "peer", source.Name, "result", err)
	}
}

// listEpochSources returns the known validators of other sites, or nothing while the observer has a session.
func (m *Mesh) listEpochSources() (sources []chain.Validator) {
	for _, p := range *m.peers.Load() {
		if p.session.Load() != nil {
			return nil
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, epoch := range slices.Concat(m.epochs, m.ListProvenEpochs()) {
		for _, validator := range epoch.Validators {
			if validator.Site != m.config.OnlySite {
				sources = append(sources, validator)
			}
		}
	}
	return sources
}
