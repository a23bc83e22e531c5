package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	peertransport "github.com/wickerline/wickerline/internal/node/transport"
)

// refusedRedialDelay is the transport's longest backoff.
const refusedRedialDelay = 2 * time.Second

// proveEpochs models the exchange of package transport: a dialer that listener does not know sends the epoch changes
// that listener lacks. Their verification and the choice of peers are the production code.
func proveEpochs(dialer, listener *process) {
	c := dialer.cluster
	if dialer.isObserver() || listener.isObserver() || !dialer.acceptsPeer(listener.machine) ||
		!listener.canReach(dialer.machine) || listener.acceptsPeer(dialer.machine) {
		return
	}
	if listener.provenEpochs == nil {
		var err error
		listener.provenEpochs, err = peertransport.NewProvenEpochs(
			c.chainID, listener.genesis, listener.replica.GetStore(), fakeVerifier{})
		c.checkSetup(err)
	}
	if epochs := listener.provenEpochs; !dialer.isPaused && !listener.isPaused {
		changes := dialer.replica.GetStore().ListEpochChanges(epochs.GetLatestNumber())
		for _, change := range changes {
			c.writeTrace("%s proves epoch %d to %s", dialer, change.Epoch.Number, listener)
			c.coverage["epochs proved to a validator that did not know the dialer"]++
			c.checkSetup(epochs.AddChange(change))
		}
		if len(changes) > 0 {
			listener.setPeerEpochs(listener.replicaEpochs...)
		}
	}
	// The dialer's block log may not have synced the change yet. Otherwise only a new epoch changes the outcome.
	latestNumber := listener.provenEpochs.GetLatestNumber()
	isLater := func(epoch *chain.Epoch) bool { return epoch.Number > latestNumber }
	if slices.ContainsFunc(dialer.replicaEpochs, isLater) && !slices.Contains(dialer.redialedPeers, listener) {
		dialer.redialedPeers = append(dialer.redialedPeers, listener)
		c.scheduleAfter(refusedRedialDelay, func() {
			dialer.redialedPeers = slices.DeleteFunc(dialer.redialedPeers, func(other *process) bool {
				return other == listener
			})
			c.updateConnection(dialer.process, listener.process)
		})
	}
}
