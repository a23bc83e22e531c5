package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
)

const (
	// An idle chain commits a block every 2 s, so a stream's connection is pinged after streamPingInterval of silence.
	streamPingInterval = 200 * time.Millisecond
	minSilenceTimeout  = 600 * time.Millisecond
	// A new connection to the URL that has just failed gets openingTimeoutFactor times as long as the last took for its
	// first byte, since a load balancer may have chosen the frozen validator again.
	openingTimeoutFactor = 4
	minOpeningTimeout    = 200 * time.Millisecond
	// Silence is counted in ticks, which a paused or starved client misses.
	silenceTickInterval = 50 * time.Millisecond
)

// takeStreamEndpoint returns an endpoint with the URL of e for one block stream, whose backlog then delays no other
// call.
func (e *endpoint) takeStreamEndpoint() *endpoint {
	if idle := e.idleStream.Swap(nil); idle != nil {
		return idle
	}
	return e.set.newEndpoint(e.url, streamPingInterval)
}

// releaseStreamEndpoint keeps one connection for the next stream. A failed one is closed: its buffered blocks would
// share the link with the next attempt, and a load balancer would keep it on its validator.
func (e *endpoint) releaseStreamEndpoint(own *endpoint, isFailed bool) {
	if isFailed || !e.idleStream.CompareAndSwap(nil, own) {
		own.connections.retire()
	}
}

// silenceMonitor detects a frozen validator, or a lost route, under the attempts of one stream.
type silenceMonitor struct {
	// peakSilence is a time.Duration: the decaying maximum of the silences that have ended.
	peakSilence atomic.Int64
	// nextOpening is nil unless the latest attempt has ended in silence.
	nextOpening atomic.Pointer[openingLimit]
}

// openingLimit is the time that a new connection to url has for its first byte.
type openingLimit struct {
	url     string
	timeout time.Duration
}

// watchConnection calls fail once e has sent nothing, not even the reply to a ping, for too long. The timeout doubles
// doublingCount times, since the link may be slow. It returns when ctx ends.
func (m *silenceMonitor) watchConnection(ctx context.Context, e *endpoint, doublingCount int, fail func(error)) {
	minTimeout := backoff.ComputeDelay(minSilenceTimeout, maxBlockTimeout, doublingCount)
	openingTimeout := maxBlockTimeout
	if limit := m.nextOpening.Swap(nil); limit != nil && limit.url == e.url {
		openingTimeout = limit.timeout
	}
	nextOpeningTimeout := min(2*openingTimeout, maxBlockTimeout)
	var silence time.Duration
	var receivedBytes int64
	for ticks := time.Tick(silenceTickInterval); ; silence += silenceTickInterval {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		peak := time.Duration(m.peakSilence.Load())
		if byteCount := e.connections.receivedBytes.Load(); byteCount != receivedBytes {
			if receivedBytes == 0 {
				nextOpeningTimeout = max(openingTimeoutFactor*silence, minOpeningTimeout)
			}
			m.peakSilence.Store(int64(max(peak-peak/64, silence)))
			receivedBytes, silence = byteCount, 0
		} else if silence >= max(minTimeout, 2*peak) || receivedBytes == 0 && silence >= openingTimeout {
			m.nextOpening.Store(&openingLimit{e.url, nextOpeningTimeout})
			fail(fmt.Errorf("it has not responded for %s", silence))
			return
		}
	}
}
