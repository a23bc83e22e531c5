package replica

import (
	"github.com/wickerline/wickerline/internal/validator/batches"
)

// advanceForwarding gives both ends of forwarding a turn, and carries their batches to the pool.
func advanceForwarding(r *Replica) {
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

func submitToPool(r *Replica, batch batches.PreparedBatch) error {
	if !AcceptsBatches(r) {
		return ErrNotReady
	}
	broadcast, err := r.admission.Submit(r.getView(), batch)
	r.unsent.Join(broadcast)
	return err
}
