package relay

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Every block has batches of every carrier, so one that is slow, frozen or faulty would delay its site at each height.
// The second copy of a batch therefore goes to a backup, which carries it unless the carrier's distribution
// arrives in time. That needs no verdict on the carrier, and while it is timely adds no copy inside the site.

type backupState struct {
	// requests are those that this validator holds as a backup, oldest first.
	requests []heldRequest
	// distributed holds the checksums of the batches that members of the local site have sent to this validator.
	distributed recent.Set[uint32]
	// isFirstChecked means that no batch of the first request is in distributed.
	isFirstChecked bool
}

type heldRequest struct {
	request wire.Relayed
	batches []*chain.Batch
	heldAt  time.Duration
}

// RecordDistribution takes the batches that sender has sent without a request. They need not be decoded or verified.
func (r *Router) RecordDistribution(sender *peers.Peer, message *wire.Batches) {
	if r.mesh.IsRemote(sender) || r.collector.isHighLoad && len(r.backup.requests) == 0 { // No origin sends second copies.
		return
	}
	r.backup.isFirstChecked = false
	r.backup.distributed.Rotate(wire.MaxBlockBatches)
	for _, encoded := range message.Encoded {
		r.backup.distributed.Put(crc32.ChecksumIEEE(encoded), struct{}{})
	}
}

func (r *Router) holdBatches(request wire.Relayed, batches []*chain.Batch) {
	if request.Path == pathBackup {
		request.Path = pathStriped
	} else {
		request.Path = pathFastest
	}
	if len(batches) > 0 {
		r.backup.requests = append(r.backup.requests, heldRequest{request, batches, r.env.Clock.GetMonotonic()})
	}
}

// carryOverdueBatches carries the held batches that their carriers have not distributed. A backup that is short of CPU
// waits longer, so overload adds few copies.
func (r *Router) carryOverdueBatches(now time.Duration) {
	state, timeout := &r.backup, 3*stripedDelay/2+r.env.GetPeakSchedulingDelay()
	if r.collector.isHighLoad {
		timeout += highLoadDelay - stripedDelay
	}
	for len(state.requests) > 0 {
		held := &state.requests[0]
		if !state.isFirstChecked {
			state.isFirstChecked = true
			held.batches = slices.DeleteFunc(held.batches, func(batch *chain.Batch) bool {
				return state.distributed.Has(crc32.ChecksumIEEE(batch.Encoded))
			})
		}
		if len(held.batches) > 0 {
			if !r.env.HasReached(now, held.heldAt+timeout) {
				return
			}
			r.env.Emit(event.BatchesTakenOver{Count: len(held.batches)})
			r.carryBatches(held.request, held.batches)
		}
		state.requests = slices.Delete(state.requests, 0, 1)
		state.isFirstChecked = false
	}
}
