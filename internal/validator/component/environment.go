package component

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Clock is a validator's time.
type Clock interface {
	// GetMonotonic returns the time since an arbitrary origin. It never decreases.
	GetMonotonic() time.Duration
	// GetWallTime returns the time of day, which may be wrong and may jump.
	GetWallTime() time.Time
}

// Environment is a validator's identity, and the sinks for its components' effects. It holds no
// component's state.
type Environment struct {
	Name          string
	ChainID       chain.Hash
	PipelineDepth uint64
	// Restarts are the restart records of the genesis file.
	Restarts []*chain.RestartRecord

	Clock    Clock
	Verifier chain.Verifier
	Outbox   *Outbox
	// RemoteSigner is nil if the consensus keys are in this process.
	RemoteSigner RemoteSigner
	// DecodeBatch returns a batch that does not alias encoded. It is called from background jobs too.
	DecodeBatch func(encoded []byte) (*chain.Batch, error)
	// Emit reports an event.
	Emit func(event.Event)
	// RunAsync runs job off the validator's thread, and then the completion that job returns, if not
	// nil, on it.
	RunAsync func(job func() (completion func(View)))

	latenessEstimate
	syncDelayEstimate
	deadline     monotonic.Optional
	isAdvanceDue bool
	failure      error
}

// GetIncarnation returns the incarnation in which votes are signed and verified.
func (e *Environment) GetIncarnation() chain.Incarnation {
	return chain.Incarnation{ChainID: e.ChainID, Restarts: e.Restarts}
}

// ClearDeadline forgets the deadlines so far, and measures how late the earliest is met. Each component names its
// own again as it advances.
func (e *Environment) ClearDeadline() {
	if now := e.Clock.GetMonotonic(); !e.isAdvanceDue && e.deadline.IsReached(now) {
		e.recordSchedulingDelay(now, now-e.deadline.GetOr(now))
	}
	e.deadline.Clear()
	e.isAdvanceDue = false
}

// GetDeadline returns the earliest deadline since ClearDeadline. It may be in the past.
func (e *Environment) GetDeadline() time.Duration { return e.deadline.GetOr(Never) }

// WakeAt asks the driver to advance the components again at deadline.
func (e *Environment) WakeAt(deadline time.Duration) { e.deadline.Set(min(e.GetDeadline(), deadline)) }

// CaptureDeadline calls work, and returns the earliest deadline that work has named.
func (e *Environment) CaptureDeadline(work func()) time.Duration {
	earlier := e.GetDeadline()
	e.deadline.Clear()
	work()
	captured := e.GetDeadline()
	e.WakeAt(earlier)
	return captured
}

// RequestAdvance asks the driver to advance the components again without delay. Unlike a timer, that gives no sample
// of the scheduling delay.
func (e *Environment) RequestAdvance(now time.Duration) {
	e.WakeAt(now)
	e.isAdvanceDue = true
}

// HasReached reports whether deadline has passed at now, and otherwise calls WakeAt for it.
func (e *Environment) HasReached(now, deadline time.Duration) bool {
	if now < deadline {
		e.WakeAt(deadline)
	}
	return now >= deadline
}

// RecordFailure ends the validator, for a failed sync, a diverged ledger or an unsupported protocol
// version. The first error that is not nil stands.
func (e *Environment) RecordFailure(err error) {
	if e.failure == nil {
		e.failure = err
	}
}

// GetFailure returns the error that has ended the validator, or nil.
func (e *Environment) GetFailure() error { return e.failure }

// GetWallMs returns the time of day in Unix milliseconds.
func (e *Environment) GetWallMs() int64 { return e.Clock.GetWallTime().UnixMilli() }

// SendControl sends a message that carries neither votes nor batches.
func (e *Environment) SendControl(peer string, message wire.Message) {
	e.Outbox.Send(peer, ClassControl, message)
}

// RunInBackground runs job off the validator's thread.
func (e *Environment) RunInBackground(job func()) {
	e.RunAsync(func() func(View) {
		job()
		return nil
	})
}
