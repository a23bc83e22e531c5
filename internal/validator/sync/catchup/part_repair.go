package catchup

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// repairRequestInterval keeps a repair far below the rate at which a peer serves.
	repairRequestInterval = time.Second
	repairChunkTimeout    = 30 * time.Second
	// localRepairInterval separates the attempts of a node without peers.
	localRepairInterval = 10 * time.Second
	// maxRetainedRecoveries bounds the segments whose records stay in memory between attempts.
	maxRetainedRecoveries = 16
)

// PartRepair replaces the damaged parts of a running ledger with the peers' copies, one chunk at a time.
type PartRepair struct {
	env    *component.Environment
	state  *ledger.Ledger
	logger *slog.Logger

	// transfer is nil between attempts.
	transfer *partTransfer
	// attemptCount selects the part and the peer of the next attempt, so that each part is requested from each peer.
	attemptCount  int
	nextRequestAt time.Duration
	isStoring     bool
	recoveries    map[ledger.Part]*ledger.SegmentRecovery
}

// partTransfer is one attempt to fetch part from peer.
type partTransfer struct {
	part       ledger.Part
	peer       string
	data       []byte
	isAwaiting bool
}

func (t *partTransfer) buildRequest() wire.PartRequest {
	length := min(statesync.ChunkBytes, t.part.Size-len(t.data))
	return wire.PartRequest{Digest: t.part.Digest, Offset: uint32(len(t.data)), Length: uint32(length)}
}

// NewPartRepair returns the repair of state.
func NewPartRepair(env *component.Environment, state *ledger.Ledger, logger *slog.Logger) *PartRepair {
	return &PartRepair{env: env, state: state, logger: logger, recoveries: map[ledger.Part]*ledger.SegmentRecovery{}}
}

// RunTick requests the next chunk, if that is due. sources are the connected peers.
func (r *PartRepair) RunTick(now time.Duration, sources []*peers.Peer) {
	if now < r.nextRequestAt || r.isStoring {
		return
	}
	if r.transfer == nil || r.transfer.isAwaiting {
		r.transfer = nil
		parts := ledger.ListDamagedParts(r.state)
		maps.DeleteFunc(r.recoveries, func(part ledger.Part, _ *ledger.SegmentRecovery) bool {
			return !slices.Contains(parts, part)
		})
		if len(parts) == 0 {
			return
		}
		attemptIndex := r.attemptCount
		r.attemptCount++
		r.transfer = &partTransfer{part: parts[attemptIndex%len(parts)]}
		if len(sources) == 0 { // The local copy may suffice.
			r.nextRequestAt = now + localRepairInterval
			r.finishTransfer()
			return
		}
		r.transfer.peer = sources[attemptIndex/len(parts)%len(sources)].Name
	}
	r.transfer.isAwaiting = true
	r.nextRequestAt = now + repairChunkTimeout
	r.env.SendControl(r.transfer.peer, new(r.transfer.buildRequest()))
}

// HandleChunk takes a chunk from peer, and ignores one that it has not requested.
func (r *PartRepair) HandleChunk(now time.Duration, peer string, chunk *wire.PartChunk) {
	t := r.transfer
	if t == nil || !t.isAwaiting || t.peer != peer || chunk.Request != t.buildRequest() {
		return
	}
	t.isAwaiting = false
	r.nextRequestAt = now + repairRequestInterval
	if len(chunk.Data) > int(chunk.Request.Length) {
		r.transfer = nil
		return
	}
	t.data = append(t.data, chunk.Data...)
	if len(chunk.Data) < int(chunk.Request.Length) || len(t.data) == t.part.Size {
		r.finishTransfer()
	}
}

// finishTransfer merges the received data into the recovery of its part, in the background.
func (r *PartRepair) finishTransfer() {
	t := r.transfer
	recovery := r.recoveries[t.part]
	if recovery == nil {
		recovery = ledger.NewSegmentRecovery(r.state, t.part)
		if len(r.recoveries) < maxRetainedRecoveries {
			r.recoveries[t.part] = recovery
		}
	}
	r.transfer = nil
	r.isStoring = true
	r.env.RunAsync(func() func(component.View) {
		if err := recovery.MergeCopy(t.data); err != nil {
			r.logger.Warn("damaged ledger part not repaired", "peer", t.peer, "error", err)
		} else {
			r.logger.Info("damaged ledger part repaired", "peer", t.peer, "digest", t.part.Digest)
		}
		return func(component.View) { r.isStoring = false }
	})
}
