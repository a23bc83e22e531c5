// Package waketimer is the timer of an event loop, which sets it hundreds of times a second.
//
// Each expiry of a Go timer also wakes the runtime's monitor thread, and an idle process waits for it in whole
// milliseconds, which takes two wake-ups. On Linux this timer is a timerfd instead, which needs one.
// journal/decisions/consensus/thread-wake-ups.md has the measurements.
package waketimer

import "time"

// backend calls its Timer's signalExpiry when the latest delay has passed.
type backend interface {
	// setDelay takes a positive delay.
	setDelay(delay time.Duration)
	stop()
}

// Timer signals a deadline. Its methods are called from one goroutine.
type Timer struct {
	getTime func() time.Duration
	backend backend
	expired chan struct{}
	// armedDeadline is the deadline of the latest call of setDelay.
	armedDeadline time.Duration
}

// New returns a Timer without a deadline. getTime is the time since an origin on the monotonic clock of package time.
func New(getTime func() time.Duration) *Timer { return newTimer(getTime, openSystemBackend) }

func newTimer(getTime func() time.Duration, openBackend func(onExpiry func()) backend) *Timer {
	t := &Timer{getTime: getTime, expired: make(chan struct{}, 1)}
	t.backend = openBackend(t.signalExpiry)
	return t
}

// GetSignal returns a channel that delivers a value once the deadline has passed. It may also deliver one for a
// deadline that has been replaced.
func (t *Timer) GetSignal() <-chan struct{} { return t.expired }

// SetDeadline replaces the deadline, which may be in the past.
func (t *Timer) SetDeadline(deadline time.Duration) {
	select { // This precedes the clock's reading, so it never discards the signal of a deadline that stays armed.
	case <-t.expired:
	default:
	}
	if delay := deadline - t.getTime(); delay <= 0 {
		t.signalExpiry()
	} else if deadline != t.armedDeadline {
		t.armedDeadline = deadline
		t.backend.setDelay(delay)
	}
}

// Stop releases the Timer.
func (t *Timer) Stop() { t.backend.stop() }

func (t *Timer) signalExpiry() {
	select {
	case t.expired <- struct{}{}:
	default:
	}
}

// runtimeBackend is a Go timer.
type runtimeBackend struct{ timer *time.Timer }

func openRuntimeBackend(onExpiry func()) backend {
	timer := time.AfterFunc(time.Hour, onExpiry)
	timer.Stop()
	return runtimeBackend{timer}
}

func (b runtimeBackend) setDelay(delay time.Duration) { b.timer.Reset(delay) }
func (b runtimeBackend) stop()                        { b.timer.Stop() }
