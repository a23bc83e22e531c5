package submission

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	// demotionDuration is how long an endpoint is asked last after it has failed a read or was too slow.
	demotionDuration = 10 * time.Second
	// The delay between two reconnections to one address doubles up to maxReconnectDelay.
	maxReconnectDelay = 4 * time.Second
)

// readHealth is what reads have shown of an endpoint.
type readHealth struct {
	demotedUntil time.Time
	// reconnectCount counts the recent reconnections. The next is allowed from reconnectAt on.
	reconnectCount int
	reconnectAt    time.Time
}

// ListReadEndpoints returns all addresses in order of preference for a read: first those that work, then those that
// have failed a submission, and last those that have failed a read.
func (m *Machine[Token]) ListReadEndpoints(now time.Time) []string {
	getTier := func(e *endpoint) int {
		switch open := e.session; {
		case now.Before(e.reads.demotedUntil):
			return 2
		case open != nil && open.isSuspected:
			return 1
		case e.failure == nil || e.isConfigured && open != nil && open.isNotReady: // An observer serves reads.
			return 0
		}
		return 1
	}
	ranked := slices.Clone(m.pool.ranked)
	slices.SortStableFunc(ranked, func(a, b *endpoint) int { return cmp.Compare(getTier(a), getTier(b)) })
	addresses := make([]string, len(ranked))
	for index, e := range ranked {
		addresses[index] = e.address
	}
	return addresses
}

// GetHedgeDelay returns the least time after which a read asks a further validator. While all expect seconds of latency,
// the links or the processors are saturated, and each hedge would add a handshake and a response to their load.
func (m *Machine[Token]) GetHedgeDelay() time.Duration {
	return max(MinHedgeDelay, min(m.pool.getCongestedLatency(), m.config.Timeout/2))
}

// DemoteForReads makes reads ask address last, since it has failed one or was too slow.
func (m *Machine[Token]) DemoteForReads(now time.Time, address string) {
	if e := m.pool.findEndpoint(address); e != nil {
		e.reads.demotedUntil = now.Add(demotionDuration)
	}
}

// AdmitReconnection reports whether reads may replace their connection to address, whose validator is unready or
// silent. A configured address may be that of a load balancer.
func (m *Machine[Token]) AdmitReconnection(now time.Time, address string) bool {
	e := m.pool.findEndpoint(address)
	if e == nil || !e.isConfigured || now.Before(e.reads.reconnectAt) {
		return false
	}
	if now.Sub(e.reads.reconnectAt) > demotionDuration {
		e.reads.reconnectCount = 0
	}
	e.reads.reconnectAt = now.Add(backoff.ComputeDelay(minRetryDelay/2, maxReconnectDelay, e.reads.reconnectCount))
	e.reads.reconnectCount++
	return true
}
