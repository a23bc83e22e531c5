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

func (m *Mesh) addObserverRecords(records map[string]peerRecord) {
	for name, key := range m.observerKeys {
		if _, isValidator := records[name]; !isValidator {
			records[name] = peerRecord{keys: []chain.PublicKey{key}, gate: new(dialGate), isObserver: true}
		}
	}
}
