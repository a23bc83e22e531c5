package ancestry

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// stepInterval paces the tiles: 50,000 blocks and 3 MB per second.
	stepInterval = 20 * time.Millisecond
	// idleInterval separates the checks of new blocks, which also write their nodes. A proof writes any others.
	idleInterval = time.Second
	// scanInterval separates the checks of the whole file.
	scanInterval    = 24 * time.Hour
	responseTimeout = 3 * time.Second
	// maxPeersPerTile bounds the time for which a tile that nobody has delays the others.
	maxPeersPerTile = 8
	// The heights of the incomplete tiles are checked again after a delay that doubles between these bounds.
	minRetryDelay = time.Second
	maxRetryDelay = time.Minute
	// maxRetryRanges bounds the separate ranges of such heights. Further ones are joined.
	maxRetryRanges = 256
)

// tileRequest is a request that awaits its response.
type tileRequest struct {
	peer string
	root chain.Subtree
}

// Backfill keeps the store's MountainRangeFile complete. It checks one tile per stepInterval, from the newest, and asks peers
// for one that the block log cannot supply. All disk access is in background jobs, one at a time.
type Backfill struct {
	env      *component.Environment
	state    *ledger.Ledger
	blockLog *blocklog.Store

	isRunning bool
	// queuedHeight is the highest that has entered pending since beginScan.
	queuedHeight           uint64
	nextStepAt, nextScanAt time.Duration
	// pending holds the heights to check, from the end of its first range. failed holds those to check at nextRetryAt.
	pending, failed []blocklog.Gap
	nextRetryAt     time.Duration
	retryCount      int

	request *tileRequest
	// peerIndex selects the next peer, and attemptCount counts those that have not completed the present tile.
	peerIndex, attemptCount int
}

// NewBackfill returns a Backfill that starts with a check of the whole file. Validators with different values of
// firstPeerIndex ask different peers first.
func NewBackfill(
	env *component.Environment, state *ledger.Ledger, blockLog *blocklog.Store, firstPeerIndex int,
) *Backfill {
	return &Backfill{env: env, state: state, blockLog: blockLog, peerIndex: firstPeerIndex}
}

// Advance starts the job that is due, if any.
func (b *Backfill) Advance(view component.View, table *peers.Table) {
	if b.isRunning || view.IsSuspended || !b.env.HasReached(view.Now, b.nextStepAt) {
		return
	}
	b.nextStepAt = view.Now + idleInterval
	mountains := b.state.GetMountainRange()
	if mountains.LeafCount == 0 {
		return
	}
	lastHeight := mountains.FirstHeight + mountains.LeafCount - 1
	switch {
	case len(b.pending) > 0:
	case view.Now >= b.nextScanAt:
		b.beginScan(view, mountains)
	case len(b.failed) > 0 && view.Now >= b.nextRetryAt:
		b.pending = b.failed
		b.failed = nil
		b.retryCount++
	}
	if lastHeight > b.queuedHeight && len(b.pending) == 0 || b.queuedHeight == 0 {
		b.pending = append(b.pending, blocklog.Gap{First: max(b.queuedHeight+1, mountains.FirstHeight), Last: lastHeight})
		b.queuedHeight = lastHeight
	}
	if len(b.pending) > 0 {
		b.checkTile(table, nil)
	}
}

// beginScan makes all heights due. The block below each gap comes first, since clients wait for its confirmation.
func (b *Backfill) beginScan(view component.View, mountains chain.MountainRange) {
	b.nextScanAt = view.Now + scanInterval
	b.failed = nil
	b.queuedHeight = 0
	for _, gap := range b.blockLog.ListGaps() {
		if height := gap.First - 1; mountains.ContainsHeight(height) {
			b.pending = append(b.pending, blocklog.Gap{First: height, Last: height})
		}
	}
}

// checkTile repairs the next tile with peerTile, which is nil unless it answers the request for that tile.
func (b *Backfill) checkTile(table *peers.Table, peerTile []chain.Hash) {
	if b.request != nil { // It is answered or expired.
		b.request = nil
		b.attemptCount++
	}
	mountains, height := b.state.GetMountainRange(), b.pending[0].Last
	b.isRunning = true
	b.env.RunAsync(func() func(component.View) {
		status, err := b.blockLog.MountainRange.RepairTile(mountains, height, peerTile)
		return func(view component.View) {
			b.isRunning = false
			if err != nil {
				b.env.RecordFailure(fmt.Errorf("store the hashes of earlier blocks: %w", err))
				return
			}
			start, _ := status.Root.GetLeafBounds()
			b.nextStepAt = view.Now + stepInterval
			b.handleStatus(view, table.ListPeers(), status, mountains.FirstHeight+start)
		}
	})
}

// handleStatus moves on below tileHeight, the first height of the tile, unless a peer can be asked for it.
func (b *Backfill) handleStatus(
	view component.View, connected []*peers.Peer, status blocklog.TileStatus, tileHeight uint64,
) {
	if status.HasChanged {
		b.retryCount = 0
		b.attemptCount = 0
	}
	switch {
	case status.IsComplete:
	case b.attemptCount < min(len(connected), maxPeersPerTile):
		if b.attemptCount > 0 {
			b.peerIndex++
		}
		b.request = &tileRequest{connected[b.peerIndex%len(connected)].Name, status.Root}
		b.nextStepAt = view.Now + responseTimeout
		b.env.SendControl(b.request.peer, &wire.TileRequest{Root: status.Root})
		return
	case status.HasChanged:
		return
	default:
		b.recordFailedRange(view, blocklog.Gap{First: max(tileHeight, b.pending[0].First), Last: b.pending[0].Last})
	}
	b.attemptCount = 0
	if tileHeight > b.pending[0].First {
		b.pending[0].Last = tileHeight - 1
	} else if b.pending = b.pending[1:]; len(b.pending) == 0 {
		b.nextStepAt = view.Now + idleInterval
	}
}

func (b *Backfill) recordFailedRange(view component.View, heights blocklog.Gap) {
	b.peerIndex++
	if len(b.failed) == 0 {
		b.nextRetryAt = view.Now + backoff.ComputeDelay(minRetryDelay, maxRetryDelay, b.retryCount)
	}
	if len(b.failed) < maxRetryRanges {
		b.failed = append(b.failed, heights)
		return
	}
	last := &b.failed[len(b.failed)-1]
	*last = blocklog.Gap{First: min(last.First, heights.First), Last: max(last.Last, heights.Last)}
}

// HandleResponse takes a tile from sender, and ignores one that it has not requested.
func (b *Backfill) HandleResponse(table *peers.Table, sender string, response *wire.TileResponse) {
	if b.request != nil && b.request.peer == sender && b.request.root == response.Root {
		b.checkTile(table, response.Nodes)
	}
}
