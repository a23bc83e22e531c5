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
	minSilenceTimeout  = 700 * time.Millisecond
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
}

// watchConnection calls fail once e has sent nothing, not even the reply to a ping, for too long. The timeout doubles
// doublingCount times, since the link may be slow. It returns when ctx ends.
func (m *silenceMonitor) watchConnection(ctx context.Context, e *endpoint, doublingCount int, fail func(error)) {
	minTimeout := backoff.ComputeDelay(minSilenceTimeout, maxBlockTimeout, doublingCount)
	var silence time.Duration
	receivedBytes := e.connections.receivedBytes.Load()
	for ticks := time.Tick(silenceTickInterval); ; silence += silenceTickInterval {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		peak := time.Duration(m.peakSilence.Load())
		if byteCount := e.connections.receivedBytes.Load(); byteCount != receivedBytes {
			m.peakSilence.Store(int64(max(peak-peak/64, silence)))
			receivedBytes, silence = byteCount, 0
		} else if silence >= max(minTimeout, 2*peak) {
			fail(fmt.Errorf("it has not responded for %s", silence))
			return
		}
	}
}
