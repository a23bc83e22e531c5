package submission

import (
	"cmp"
	"time"
)

const (
	// responseMargin is how late a heartbeat may be on a quiet host in the same site.
	responseMargin = 70 * time.Millisecond
	// maxPeakDelay bounds the observed lateness that widens the margin, so that one freeze does not hide the next.
	maxPeakDelay = 200 * time.Millisecond
	// handshakeRoundTrips covers TCP and TLS.
	handshakeRoundTrips = 2
	// minRoundTripSamples pings replace the estimated round trip. Fewer could all have met a busy host.
	minRoundTripSamples = 3
	// maxLagHeights is how far below the verified height a usable validator may be.
	maxLagHeights = 2
	// lagTimeout is the time that a validator gets to apply blocks that another has just committed.
	lagTimeout = 50 * time.Millisecond
)

// endpoint is the client's view of one validator's API, across sessions.
type endpoint struct {
	address string
	// primary is nil, except for the spare, which has its address.
	primary      *endpoint
	isConfigured bool
	rank         int
	// tieBreaker orders published endpoints at equal distance, differently in each client.
	tieBreaker                       uint64
	estimatedRoundTrip, minRoundTrip time.Duration
	roundTripSamples                 int
	// peakDelay is the decaying maximum by which its messages were late.
	peakDelay time.Duration

	// failure is nil unless the endpoint is down. Only the reply to a ping clears it.
	failure *failure
	// wasSlow means that its latest failure was a failureSlow.
	wasSlow bool
	// failureCount counts its failures since its last result.
	failureCount int
	session      *session
	reads        readHealth
}

// failure says why an endpoint is down and when it may return.
type failure struct {
	kind  failureKind
	cause error
	// The endpoint is pinged from retryAt on, or from fallbackRetryAt on if no other is usable.
	retryAt, fallbackRetryAt time.Time
	// minHeight, if not zero, is the height that shows that the validator commits again.
	minHeight uint64
}

// session is one stream to an endpoint.
type session struct {
	id       SessionID
	endpoint *endpoint

	outstandingBatches int
	// resultAt is the time of its last result, or of the batch that ended its idleness.
	resultAt time.Time
	// silentSince is the time of its last message, or of the request that ended its idleness.
	silentSince time.Time
	pingedAt    time.Time
	// refusedAt is the time of its last permanent refusal.
	refusedAt time.Time
	// pingHeight was the verified height at pingedAt.
	pingHeight    uint64
	isPingPending bool
	// pingDelay is the time that the reply to its last ping took.
	pingDelay time.Duration
	// isProbePending means that the pending ping is that of checkBacklog, and so gives no round-trip sample.
	isProbePending bool
	// needsCommit makes the next ping ask for the latest commit, whose time may explain an expired batch.
	needsCommit bool

	hasResponded, isNotReady, isSlow bool
	window                           SendWindow // That of its last response.
	// isVerifying means that the driver holds one of its messages, and so reads no further one.
	isVerifying bool
	// isConfirmed means that it has responded since another session was last suspected.
	isConfirmed bool
	// isSuspected means that a message is overdue.
	isSuspected bool
	// isResultOverdue means that only its validator's own statement of the latency explains the wait for a result.
	isResultOverdue bool

	height   uint64
	heightAt time.Time
	// lagHeight, if not zero, is the verified height that it was too far below at lagSince.
	lagHeight uint64
	lagSince  time.Time
}

func (e *endpoint) getPrimary() *endpoint { return cmp.Or(e.primary, e) }

func (e *endpoint) getRoundTrip() time.Duration {
	if e.roundTripSamples >= minRoundTripSamples {
		return e.minRoundTrip
	}
	return e.estimatedRoundTrip
}

// isHealthy reports whether the endpoint has shown that it can take over at once.
func (e *endpoint) isHealthy() bool {
	return e.failure == nil && e.session != nil && e.session.isConfirmed && !e.session.isSuspected
}

func (s *session) isAwaitingMessage() bool {
	return (s.isPingPending || s.outstandingBatches > 0) && !s.isVerifying
}

// getPingDelay returns pingDelay, or the age of the pending ping if that is higher.
func (s *session) getPingDelay(now time.Time) time.Duration {
	if s.isPingPending {
		return max(s.pingDelay, now.Sub(s.pingedAt))
	}
	return s.pingDelay
}

// recordRequest precedes a change that makes the validator owe a message.
func (s *session) recordRequest(now time.Time) {
	if !s.isAwaitingMessage() {
		s.silentSince = now
	}
}

func (s *session) computeResponseTimeout() time.Duration {
	roundTrips := time.Duration(1)
	if !s.hasResponded {
		roundTrips += handshakeRoundTrips
	}
	return HeartbeatInterval + responseMargin + s.endpoint.peakDelay + roundTrips*s.endpoint.getRoundTrip()
}

// recordArrival notes that a message has arrived, whatever it holds.
func (s *session) recordArrival(now time.Time) {
	if e := s.endpoint; s.isAwaitingMessage() && s.hasResponded {
		delay := now.Sub(s.silentSince) - HeartbeatInterval - e.getRoundTrip()
		e.peakDelay = min(max(e.peakDelay-e.peakDelay/64, delay), maxPeakDelay)
	}
	s.silentSince, s.isSuspected = now, false
}

// recordPingReply returns false for a reply without a ping, with which a faulty validator could end its backoff.
func (s *session) recordPingReply(now time.Time) bool {
	if !s.isPingPending {
		return false
	}
	s.isPingPending, s.pingDelay = false, now.Sub(s.pingedAt)
	if e, sample := s.endpoint, now.Sub(s.pingedAt); s.hasResponded && !s.isProbePending {
		if e.roundTripSamples++; e.roundTripSamples == 1 || sample < e.minRoundTrip {
			e.minRoundTrip = sample
		}
	}
	s.isProbePending = false
	return true
}

// recordHeight reports whether the validator has stayed too far below verifiedHeight for lagTimeout.
func (s *session) recordHeight(now time.Time, height, verifiedHeight uint64) (isLagging bool) {
	if height > s.height {
		s.height, s.heightAt = height, now
	}
	if height >= s.lagHeight {
		s.lagHeight = 0
	}
	if s.lagHeight == 0 && height+maxLagHeights < verifiedHeight {
		s.lagHeight, s.lagSince = verifiedHeight, now
	}
	return s.lagHeight != 0 && now.Sub(s.lagSince) >= lagTimeout+s.endpoint.getRoundTrip()
}
