package component

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// The usual lateness is a quantile of latenessSampleCount proposals that a third of the proposers cannot raise.
	latenessSampleCount = 24
	latenessPercent     = 40
	maxLateness         = 2 * time.Second
	// A paused process says nothing about load, so a late timer counts only up to maxSchedulingDelay. The peak falls
	// to a third in about schedulingDecayTime.
	maxSchedulingDelay  = 200 * time.Millisecond
	schedulingDecayTime = 3 * time.Second
	// Delays up to minOverloadDelay are no sign of an overload.
	minOverloadDelay = 20 * time.Millisecond
	// overloadDuration exceeds the time between two executions in an overload.
	overloadDuration = 8 * time.Second
)

// latenessEstimate is the one estimate of how much longer than propagation the network's work takes. Each timer that
// starts a repair adds it to its own expected time: slow messages are not lost, and a repair would delay them further.
type latenessEstimate struct {
	samples       []time.Duration
	usualLateness time.Duration
	// schedulingDelay is the decaying peak of how late this validator has met its own deadlines.
	schedulingDelay time.Duration
	sampledAt       time.Duration
	overloadedUntil time.Duration
}

// RecordSlowExecution starts or prolongs an overload if this validator's timers are late too. Any member can make blocks
// costly, and any pause makes a timer late.
func (e *latenessEstimate) RecordSlowExecution(now time.Duration) {
	if e.schedulingDelay > minOverloadDelay {
		e.overloadedUntil = now + overloadDuration
	}
}

// IsOverloaded reports whether this validator lacks processor time. A late probe then says nothing about a link.
func (e *latenessEstimate) IsOverloaded(now time.Duration) bool { return now < e.overloadedUntil }

// RecordProposalLateness takes the time by which a valid proposal has followed its expected arrival.
func (e *latenessEstimate) RecordProposalLateness(lateness time.Duration) {
	e.samples = recent.Append(e.samples, lateness, latenessSampleCount)
	sorted := slices.Sorted(slices.Values(e.samples))
	e.usualLateness = sorted[len(sorted)*latenessPercent/100]
}

func (e *latenessEstimate) recordSchedulingDelay(now, delay time.Duration) {
	decay := e.schedulingDelay * min(now-e.sampledAt, schedulingDecayTime) / schedulingDecayTime
	e.schedulingDelay = max(e.schedulingDelay-decay, min(delay, maxSchedulingDelay))
	e.sampledAt = now
}

// GetPeakSchedulingDelay returns the part of the lateness that no peer can influence.
func (e *latenessEstimate) GetPeakSchedulingDelay() time.Duration { return e.schedulingDelay }

// GetLateness returns the time to add to a timeout. It is twice the measured one, to cover the slower messages too.
func (e *latenessEstimate) GetLateness() time.Duration {
	return min(2*(e.usualLateness+e.schedulingDelay), maxLateness)
}
