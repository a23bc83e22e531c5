package node

import (
	"maps"

	"github.com/wickerline/wickerline/chain"
)

// admitObservers lets the observers of this validator's site connect. It runs on the replica's thread.
func (n *node) admitObservers() {
	state, _ := n.loop.replica.GetLedger().GetGovernance()
	if state == n.observerSource || n.home.Config.Observer != nil {
		return
	}
	keys, firm := map[string]chain.PublicKey{}, state.FindFirm(n.home.Config.Name)
	for _, observer := range state.Observers {
		if firm != nil && observer.Site == firm.Site {
			keys[observer.Name] = observer.Key
		}
	}
	if n.observerSource = state; !maps.Equal(keys, n.observerKeys) {
		n.observerKeys = keys
		n.mesh.SetObservers(keys)
	}
}
