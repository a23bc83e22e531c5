package replica

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/internal/storage/signer"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// logSync runs one sync of a log at a time; requests that arrive meanwhile share the next one.
type logSync[Position ~uint64] struct {
	requested, synced Position
	isRunning         bool
	syncCount         uint64
	syncTime          time.Duration
}

func (l *logSync[Position]) requestSync(r *Replica, name string, position Position, sync func() (Position, error)) {
	l.requested = max(l.requested, position)
	if l.isRunning || l.synced >= l.requested {
		return
	}
	l.isRunning = true
	startedAt := r.env.Clock.GetMonotonic()
	r.env.RunAsync(func() func() {
		synced, err := sync()
		return func() {
			if err != nil {
				r.fail(fmt.Errorf("sync %s: %w", name, err))
			}
			if r.failure == nil {
				l.synced, l.isRunning = synced, false
				l.syncCount, l.syncTime = l.syncCount+1, l.syncTime+r.env.Clock.GetMonotonic()-startedAt
				l.requestSync(r, name, 0, sync)
			}
		}
	})
}

func (r *Replica) requestBlockSync(position store.Position) {
	r.blockLog.requestSync(r, "block log", position, r.store.Sync)
}

func (r *Replica) requestSigningSync(position signer.Position) {
	r.signingLog.requestSync(r, "signing log", position, r.signer.Sync)
}

func (r *Replica) handleSynced() {
	r.now = r.env.Clock.GetMonotonic()
	r.reportCleanLog()
	r.applySyncedBlocks()
	r.signQueuedVotes()
}

// saveEarly starts to save a block of round 0, so that it is durable by the time of a precommit. Later
// rounds may be many, and save their block only to precommit it.
func (r *Replica) saveEarly(c *candidate) {
	if c.block.Header.Round == 0 {
		r.saveBlock(c)
	}
}

// saveBlock returns the position of the block log that covers the block.
func (r *Replica) saveBlock(c *candidate) store.Position {
	position := r.store.AppendBlock(c.block)
	r.requestBlockSync(position)
	return position
}
