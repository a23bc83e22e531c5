package peers

import (
	"time"

	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// MinUptime is how long a peer must have been connected and responsive before a stop may rely on it.
	MinUptime = 15 * time.Second
	// Each connection that ended unannounced within crashMemory, except the first, multiplies MinUptime by crashFactor.
	crashMemory = 15 * time.Minute
	crashFactor = 3
	// maxCrashCount crashes require an uptime above crashMemory.
	maxCrashCount = 5
)

// RecordCrash notes that the connection to p has ended, unless p has announced a stop.
func (t *Table) RecordCrash(now time.Duration, p *Peer) {
	if !p.IsStopping {
		t.crashTimes[p.Name] = recent.Append(t.crashTimes[p.Name], now, maxCrashCount)
	}
}

// HasMinUptime reports whether p has run long enough, for its recent crashes, that a stop may rely on it.
func (t *Table) HasMinUptime(now time.Duration, p *Peer) bool {
	requiredUptime := MinUptime / crashFactor
	for _, crashedAt := range t.crashTimes[p.Name] {
		if now < crashedAt+crashMemory {
			requiredUptime *= crashFactor
		}
	}
	return p.returnedAt.IsReached(now - max(requiredUptime, MinUptime))
}

// HasAnsweredReservation reports whether p has acknowledged this validator's active stop reservation.
func (t *Table) HasAnsweredReservation(now time.Duration, p *Peer) bool {
	return now < t.OwnStopReservedUntil && p.StopAcknowledgement.ID == t.OwnStopReservationID
}

// HasReservedStop reports whether the operator of p may stop it now.
func (t *Table) HasReservedStop(now time.Duration, p *Peer) bool {
	return now < p.StopReservedUntil || t.HasAnsweredReservation(now, p) && p.StopAcknowledgement.HasReservation
}
