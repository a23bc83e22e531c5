package replica

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// maxTurnDelay bounds the time from any input to a turn of the heights.
const maxTurnDelay = 10 * time.Millisecond

// turnPacer decides which calls of Advance give the heights a turn. Most inputs are batches and votes on their way
// through a relay, which change nothing that a height waits for. An input that is wrongly taken for such a one costs at
// most maxTurnDelay. See journal/decisions/consensus/fixed-costs.md.
type turnPacer struct {
	// hasUrgentInput is set by the inputs since the last turn.
	hasUrgentInput bool
	// lastTurnAt is the time of that turn, and deadline the earliest of its timers.
	lastTurnAt, deadline time.Duration
	// meshRevision is that of the failure detector's verdicts at that turn.
	meshRevision uint64
}

// recordMessage leaves it to Pipeline.NeedsTurn to judge votes, proposals and batches.
func (t *turnPacer) recordMessage(message wire.Message) {
	switch message.(type) {
	case *wire.Relayed, *wire.Votes, *wire.Proposal, *wire.Batches, *wire.Voters, *wire.Inventory, *wire.Probe, *wire.Lag:
	default:
		t.hasUrgentInput = true
	}
}

// runIfDue calls turn now, or asks for an Advance at which it will.
func (t *turnPacer) runIfDue(env *component.Environment, now time.Duration, meshRevision uint64, turn func()) {
	if t.hasUrgentInput || meshRevision != t.meshRevision ||
		env.HasReached(now, min(t.deadline, t.lastTurnAt+maxTurnDelay)) {
		*t = turnPacer{lastTurnAt: now, meshRevision: meshRevision}
		t.deadline = env.CaptureDeadline(turn)
	}
}
