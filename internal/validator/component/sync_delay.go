package component

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// syncSampleCount syncs in a row must be slow, so that one pause of the disk lengthens no timeout.
	syncSampleCount = 2
	// The margins of the timeouts cover a sync of up to usualSyncTime. maxSyncTime bounds a wait for a dead proposer.
	usualSyncTime = 100 * time.Millisecond
	maxSyncTime   = 8 * time.Second
)

// syncDelayEstimate takes this validator's own syncs as the measure of the others', so no peer can influence it.
type syncDelayEstimate struct {
	samplesByLog map[string][]time.Duration
	syncDelay    time.Duration
}

func (e *syncDelayEstimate) recordSyncTime(logName string, duration time.Duration) {
	if e.samplesByLog == nil {
		e.samplesByLog = map[string][]time.Duration{}
	}
	e.samplesByLog[logName] = recent.Append(e.samplesByLog[logName], duration, syncSampleCount)
	e.syncDelay = 0
	for _, samples := range e.samplesByLog {
		if len(samples) == syncSampleCount {
			e.syncDelay = max(e.syncDelay, 2*(min(slices.Min(samples), maxSyncTime)-usualSyncTime))
		}
	}
}

// GetSyncDelay returns the time that slow disks add to a vote or proposal, which waits for the running sync and then
// for its own. It is 0 with usual disks.
func (e *syncDelayEstimate) GetSyncDelay() time.Duration { return e.syncDelay }
