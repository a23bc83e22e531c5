package transport

import "github.com/wickerline/wickerline/chain"

// SetObservers admits observers, by name with their keys. They dial; the mesh never does. A validator of the same name
// takes precedence.
func (m *Mesh) SetObservers(keys map[string]chain.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.observerKeys = keys; m.hasPeers.Load() {
		m.updatePeers()
	}
}

// IsValidator reports whether the mesh admits name as a validator. A session ends when that changes.
func (m *Mesh) IsValidator(name string) bool {
	p := m.findPeer(name)
	return p != nil && !p.getRecord().isObserver
}

// IsAuthenticated reports whether name has a session with a key that the chain names. Only a stale observer has others.
func (m *Mesh) IsAuthenticated(name string) bool {
	p := m.findPeer(name)
	if p == nil {
		return false
	}
	record := p.getRecord()
	record.admitsAnyKey = false
	current := p.session.Load()
	return current != nil && record.admits(current.consensus.remote)
}

// SetStale says whether an observer is behind the chain. It may then have missed a rotation of its validators' keys, so
// it admits any key at the addresses that it dials. That is safe because it sends them only requests, verifies every
// block and answers no client. When it is current again, the sessions of keys that the chain does not name end.
func (m *Mesh) SetStale(isStale bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isStale == isStale {
		return
	}
	m.isStale = isStale
	if m.hasPeers.Load() {
		m.updatePeers()
	}
}

func (m *Mesh) addObserverRecords(records map[string]peerRecord) {
	for name, key := range m.observerKeys {
		if _, isValidator := records[name]; !isValidator {
			records[name] = peerRecord{keys: []chain.PublicKey{key}, gate: new(dialGate), isObserver: true}
		}
	}
}
