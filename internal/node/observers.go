package node

import (
	"maps"

	"github.com/wickerline/wickerline/chain"
)

// admitObservers lets the observers of this validator's site connect, and the others read the epoch changes. It runs on
// the replica's thread.
func (n *node) admitObservers() {
	state, _ := n.loop.replica.GetLedger().GetGovernance()
	if state == n.observerSource || n.home.Config.Observer != nil {
		return
	}
	keys, firm := map[string]chain.PublicKey{}, state.FindFirm(n.home.Config.Name)
	distantKeys := map[string]chain.PublicKey{}
	for _, observer := range state.Observers {
		if firm != nil && observer.Site == firm.Site {
			keys[observer.Name] = observer.Key
		} else {
			distantKeys[observer.Name] = observer.Key
		}
	}
	if !maps.Equal(distantKeys, n.distantObserverKeys) {
		n.distantObserverKeys = distantKeys
		n.mesh.SetDistantObservers(distantKeys)
	}
	if n.observerSource = state; !maps.Equal(keys, n.observerKeys) {
		n.observerKeys = keys
		n.mesh.SetObservers(keys)
	}
}
