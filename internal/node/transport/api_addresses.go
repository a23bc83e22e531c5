package transport

import "github.com/wickerline/wickerline/chain"

// ListAPIAddresses returns the unverified records of the local validator, or of a peer's latest session.
func (m *Mesh) ListAPIAddresses(name string) []*chain.APIAddress {
	if name == m.config.Name {
		return m.local.Load().apiAddresses
	}
	p := m.findPeer(name)
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.apiAddresses
}
