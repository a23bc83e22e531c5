package component

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/internal/validator/event"
)

// LogSync runs one sync of a log at a time; requests that arrive meanwhile share the next one.
type LogSync[Sequence ~uint64] struct {
	Environment *Environment
	Name        string
	// Sync makes the log durable and returns its sequence number. It runs off the validator's thread.
	Sync func() (Sequence, error)
	// BuildEvent returns the event of a sync that took duration.
	BuildEvent func(duration time.Duration) event.Event

	Requested, Synced Sequence
	IsRunning         bool
	startedAt         time.Duration
}

// GetRunningTime returns how long the running sync has taken at now, or 0 if there is none.
func (l *LogSync[Sequence]) GetRunningTime(now time.Duration) time.Duration {
	if !l.IsRunning {
		return 0
	}
	return now - l.startedAt
}

// RequestSync makes Synced reach sequence number.
func (l *LogSync[Sequence]) RequestSync(sequence Sequence) {
	l.Requested = max(l.Requested, sequence)
	if l.IsRunning || l.Synced >= l.Requested {
		return
	}
	l.IsRunning = true
	l.startedAt = l.Environment.Clock.GetMonotonic()
	l.Environment.RunAsync(func() func(View) {
		synced, err := l.Sync()
		return func(view View) {
			if err != nil {
				l.Environment.RecordFailure(fmt.Errorf("sync %s: %w", l.Name, err))
			}
			if l.Environment.GetFailure() == nil {
				l.Synced, l.IsRunning = synced, false
				l.Environment.RecordSyncTime(view.Now, l.Name, view.Now-l.startedAt)
				l.Environment.Emit(l.BuildEvent(view.Now - l.startedAt))
				l.RequestSync(0)
			}
		}
	})
}
