package replica

import (
	"maps"

	"github.com/wickerline/wickerline/internal/validator/batches"
)

// advanceForwarding gives both ends of forwarding a turn, and carries their batches to the pool.
func advanceForwarding(r *Replica) {
	discardBacklogs(r)
	r.pacer.Advance(r.getView())
	for _, batch := range r.forwardServer.TakeBatches() {
		_ = submitToPool(r, batches.PrepareBatches(r.GetLedger(), batch)[0])
	}
	for _, batch := range r.forwardServer.TakeDelegated() {
		r.forwarder.SubmitDelegated(r.getView(), batch)
	}
	for _, batch := range r.forwarder.Advance(r.getView(), r.forwarder.IsNeeded() && AcceptsBatches(r), r.admission) {
		if submitToPool(r, batches.PrepareBatches(r.GetLedger(), batch)[0]) != nil {
			r.host.OnForwardExpired(batch.ID)
		} else {
			r.forwarder.RecordLocalBatch(r.now, batch)
		}
	}
}

// discardBacklogs clears a slow link of what was sent or requested before its throttle. That would take it a minute.
func discardBacklogs(r *Replica) {
	throttled, isNeeded := r.peers.Throttle.GetSlowPeers(), r.peers.Mesh.HasNeededLinks()
	if !maps.Equal(throttled, r.throttledPeers) || isNeeded != r.hadNeededLinks {
		r.hadNeededLinks = isNeeded
		for _, validator := range r.getView().Epoch.Validators {
			r.host.SetSelfPaced(validator.Name, isNeeded && throttled[validator.Name])
			if name := validator.Name; throttled[name] != r.throttledPeers[name] {
				r.host.SetThrottled(name, throttled[name])
			}
		}
		r.throttledPeers = maps.Clone(throttled)
	}
	if r.forwarder.IsDownloadPaused(r.now) {
		for _, name := range r.downloader.TakeRemoteSources() {
			r.host.ResetSession(name)
		}
	}
}

func submitToPool(r *Replica, batch batches.PreparedBatch) error {
	if !AcceptsBatches(r) {
		return ErrNotReady
	}
	broadcast, err := r.admission.Submit(r.getView(), batch)
	r.unsent.Join(broadcast)
	return err
}
