package component

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Timers are up to unloadedSchedulingDelay late on an idle machine.
	unloadedSchedulingDelay, overloadedSchedulingDelay = 1500 * time.Microsecond, 5 * time.Millisecond
	// loadMarginFactor relates the mean wait for the thread to the longest delay of a message over several hops.
	loadMarginFactor = 60
)

// Environment is a validator's identity, and the sinks for its components' effects. It holds no
// component's state.
type Environment struct {
	Name          string
	ChainID       chain.Hash
	PipelineDepth uint64

	Clock    relay.Clock
	Verifier chain.Verifier
	Outbox   *relay.Outbox
	Router   *relay.Router
	// Emit reports an event.
	Emit func(event.Event)
	// RunAsync runs job off the validator's thread, and then the completion that job returns, if not
	// nil, on it.
	RunAsync func(job func() (completion func(View)))

	deadline, schedulingDelay time.Duration
	failure                   error
}

// ClearDeadline forgets the deadlines so far, and measures how late the earliest is met. Each component names its
// own again as it advances.
func (e *Environment) ClearDeadline() {
	const gainDivisor, maxSample = 64, 20 * time.Millisecond // A paused process says nothing about load.
	if now := e.Clock.GetMonotonic(); e.deadline != 0 && now >= e.deadline {
		e.schedulingDelay += (min(now-e.deadline, maxSample) - e.schedulingDelay) / gainDivisor
	}
	e.deadline = relay.Never
}

// GetSchedulingDelay returns the mean time for which work that is due waits for the validator's thread, whether
// that is busy or the machine is.
func (e *Environment) GetSchedulingDelay() time.Duration { return e.schedulingDelay }

// GetLoadMargin returns the time to add to a timeout that starts a repair. Validators that share a machine are short
// of CPU together. Their messages are then late but not lost, and each repair would delay them further. The margin
// comes from this validator's own timers, so no peer's answers can raise it. See journal/cpu.md.
func (e *Environment) GetLoadMargin() time.Duration {
	return loadMarginFactor * max(0, e.schedulingDelay-unloadedSchedulingDelay)
}

// IsOverloaded reports whether the CPU is so short that optional copies of messages would cost more than they save.
func (e *Environment) IsOverloaded() bool { return e.schedulingDelay > overloadedSchedulingDelay }

// GetDeadline returns the earliest deadline since ClearDeadline.
func (e *Environment) GetDeadline() time.Duration { return e.deadline }

// WakeAt asks the driver to advance the components again at deadline.
func (e *Environment) WakeAt(deadline time.Duration) { e.deadline = min(e.deadline, deadline) }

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
	e.Outbox.Send(peer, relay.ClassControl, message)
}

// RunInBackground runs job off the validator's thread.
func (e *Environment) RunInBackground(job func()) {
	e.RunAsync(func() func(View) {
		job()
		return nil
	})
}
