package component

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// syncSampleCount syncs in a row must be slow, so that one pause of the disk lengthens no timeout.
	syncSampleCount = 2
	// The margins of the timeouts cover a sync of up to usualSyncTime.
	usualSyncTime = 100 * time.Millisecond
	// A log's samples count for syncMemory after its last sync, so a healed disk soon lengthens no timeout. That time
	// doubles with each round, since a wait for a slower sync has no sync of its own.
	syncMemory = 30 * time.Second
)

// syncDelayEstimate takes this validator's own syncs as the measure of the others', so no peer can influence it.
type syncDelayEstimate struct {
	slowLogs map[string]syncSamples
}

type syncSamples struct {
	durations []time.Duration
	endedAt   time.Duration
}

// RecordSyncTime takes a sync of the log with logName, or a call of the remote signer, that has ended at now.
func (e *syncDelayEstimate) RecordSyncTime(now time.Duration, logName string, duration time.Duration) {
	if duration <= usualSyncTime {
		delete(e.slowLogs, logName)
		return
	}
	if e.slowLogs == nil {
		e.slowLogs = map[string]syncSamples{}
	}
	e.slowLogs[logName] = syncSamples{recent.Append(e.slowLogs[logName].durations, duration, syncSampleCount), now}
}

// GetSyncDelay returns the time that slow disks or signers add to a vote or proposal of round, which waits for the
// running sync and then for its own. It is 0 with usual ones.
func (e *Environment) GetSyncDelay(now time.Duration, round int32) (delay time.Duration) {
	for _, samples := range e.slowLogs {
		expiresAt := samples.endedAt + backoff.ComputeDelay(syncMemory, Never/2, int(round))
		if len(samples.durations) == syncSampleCount && !e.HasReached(now, expiresAt) {
			delay = max(delay, 2*(slices.Min(samples.durations)-usualSyncTime))
		}
	}
	return delay
}
