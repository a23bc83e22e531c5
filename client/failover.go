package client

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

const (
	// initialLatency replaces the measured latency until the first receipt.
	initialLatency    = time.Second
	minSilenceTimeout = 300 * time.Millisecond
	maxSilenceTimeout = 8 * time.Second
	maxRetryBackoff   = time.Second
	// maxSilentProbeBackoff limits how often a validator that answers probes but no submissions can
	// cost a silence timeout.
	maxSilentProbeBackoff = 30 * time.Second
	// probedRouteCount is how many of the most preferred routes are probed after a failure.
	probedRouteCount = 3
	// maxPausesPerRoute is how many pauses without a result end the use of a route that accepts nothing.
	maxPausesPerRoute = 3
)

// route is the submitter's view of one endpoint.
type route struct {
	*endpoint
	session *session
	// isDown excludes the route until a probe succeeds or every route is down.
	isDown bool
	// isOnTrial limits a route that was chosen while down to one outstanding batch.
	isOnTrial    bool
	failureCount int       // Since its last result.
	probeAt      time.Time // Zero unless a probe is due.
	// activeAt is the time of its last result, or of the send that ended its idleness.
	activeAt           time.Time
	outstandingBatches int
}

// failover is the part of the submitter that chooses routes and limits the load on the network.
type failover struct {
	routes     []*route
	trialIndex int
	// silenceCount counts silence timeouts since the last result. Two in a row suggest that the whole
	// network is stalled, and then only one batch is kept outstanding.
	silenceCount int
	// backoffCount counts pauses since the last result. Nothing is sent before pausedUntil.
	backoffCount                              int
	pausedUntil                               time.Time
	window                                    sendWindow
	outstandingOperations, outstandingBatches int
	// The smoothed receipt latency and its mean deviation, as in RFC 6298. Zero before the first sample.
	latency, latencyDeviation time.Duration
	sampledHeight             uint64
	lastFailure               error
}

func newFailover(c *Client) failover {
	f := failover{window: newSendWindow(c.config.MaxPending), trialIndex: -1}
	for _, e := range c.endpoints {
		f.routes = append(f.routes, &route{endpoint: e})
	}
	return f
}

func (f *failover) isStalled() bool { return f.silenceCount >= 2 }

// selectRoute returns the route for a batch of operationCount, or nil if it must wait for an event.
func (s *submitter) selectRoute(now time.Time, operationCount int) *route {
	if now.Before(s.pausedUntil) {
		s.scheduleTimer(s.pausedUntil)
		return nil
	}
	index := slices.IndexFunc(s.routes, func(r *route) bool { return !r.isDown && !r.isOnTrial })
	if index < 0 {
		index = slices.IndexFunc(s.routes, func(r *route) bool { return !r.isDown })
	}
	if index < 0 {
		s.trialIndex = (s.trialIndex + 1) % len(s.routes)
		index = s.trialIndex
		s.routes[index].isDown, s.routes[index].isOnTrial = false, true
	}
	r := s.routes[index]
	if s.outstandingBatches > 0 && (r.isOnTrial || s.isStalled() || s.outstandingOperations+operationCount > s.window.size) {
		return nil
	}
	return r
}

func (s *submitter) getSession(r *route) *session {
	if r.session == nil {
		r.session = s.startSession(r)
	}
	return r.session
}

func (s *submitter) assignRoute(sub *submission, r *route, now time.Time) {
	if r.outstandingBatches == 0 {
		r.activeAt = now
		s.scheduleTimer(now.Add(s.getSilenceTimeout()))
	}
	sub.route, sub.sentAt = r, now
	r.outstandingBatches++
	s.outstandingBatches++
	s.outstandingOperations += len(sub.operations)
}

func (s *submitter) releaseRoute(sub *submission) {
	if sub.route != nil {
		sub.route.outstandingBatches--
		s.outstandingBatches--
		s.outstandingOperations -= len(sub.operations)
		sub.route = nil
	}
}

// getSilenceTimeout returns how long a route may hold a batch without delivering any result.
func (s *submitter) getSilenceTimeout() time.Duration {
	timeout := 2 * initialLatency
	if s.latency > 0 {
		timeout = max(s.latency*3/2+2*s.latencyDeviation, minSilenceTimeout)
	}
	return min((timeout+s.getMinBlockInterval())<<min(s.silenceCount, 8), maxSilenceTimeout)
}

func (s *submitter) getMinBlockInterval() time.Duration {
	return time.Duration(s.client.config.Verifier.GetLatestEpoch().Parameters.MinBlockIntervalMs) * time.Millisecond
}

// sampleLatency takes one sample per block, from the first batch that it answers. The later batches of
// a block waited less, and would pull the estimate below the interval between blocks.
func (s *submitter) sampleLatency(r *route, sub *submission, now time.Time) {
	// A resent batch gives no sample (Karn's rule), unless the answer is to its first send: then the
	// network has become slower, and the estimate must follow.
	isFirstSend := sub.sendCount == 1 || len(sub.sessions) > 0 && sub.sessions[0].route == r
	height, sample := s.client.height.Load(), min(now.Sub(sub.sentAt), maxSilenceTimeout)
	if !isFirstSend || height == s.sampledHeight {
		return
	}
	if s.sampledHeight = height; s.latency == 0 {
		s.latency, s.latencyDeviation = sample, sample/4
	}
	s.latencyDeviation += ((sample - s.latency).Abs() - s.latencyDeviation) / 8
	s.latency += (sample - s.latency) / 8
}

// recordProgress notes that r delivered the result of sub.
func (s *submitter) recordProgress(r *route, sub *submission, now time.Time) {
	s.sampleLatency(r, sub, now)
	if !r.isDown {
		r.isOnTrial, r.failureCount = false, 0
	}
	r.activeAt, s.silenceCount, s.backoffCount, s.lastFailure = now, 0, 0, nil
	s.window.recordResult(len(sub.operations), s.outstandingOperations, s.isLate(sub, now))
}

func (s *submitter) isLate(sub *submission, now time.Time) bool {
	config := &s.client.config
	return now.Sub(sub.sentAt) > max(min(config.BatchLifetime/2, config.Timeout)/lateResultDivisor, minLateDelay)+s.getMinBlockInterval()
}

// checkRoutes sends the probes that are due, and fails the routes that are silent or that hold a
// batch past its deadline while they answer others.
func (s *submitter) checkRoutes(now time.Time) {
	for _, r := range s.routes {
		if r.outstandingBatches > 0 {
			if timeout := s.getSilenceTimeout(); now.Sub(r.activeAt) >= timeout {
				if s.silenceCount++; s.isStalled() {
					s.window.restart()
				}
				s.failRoute(r, fmt.Errorf("%s delivered no result for %s", r.url, timeout.Round(time.Millisecond)), maxSilentProbeBackoff)
			} else {
				s.scheduleTimer(r.activeAt.Add(timeout))
			}
		}
		if now.Before(r.probeAt) {
			s.scheduleTimer(r.probeAt)
		} else if !r.probeAt.IsZero() {
			s.sendProbe(r)
		}
	}
	if front := cmp.Or(s.abandoned.Front(), s.submissions.Front()); front != nil {
		if oldest := front.Value.(*submission); oldest.route != nil && now.Sub(oldest.sentAt) > s.client.config.BatchLifetime/2 {
			s.failRoute(oldest.route, fmt.Errorf("%s has not answered one batch for %s", oldest.route.url, now.Sub(oldest.sentAt).Round(time.Second)), maxSilentProbeBackoff)
		}
	}
}

// failRoute marks r down and queues its outstanding submissions, oldest first, for another route. A
// result that r still delivers is accepted.
func (s *submitter) failRoute(r *route, cause error, maxProbeBackoff time.Duration) {
	s.lastFailure = cause
	r.isDown = true
	r.failureCount++
	if slices.Index(s.routes, r) < probedRouteCount {
		r.probeAt = time.Now().Add(computeBackoff(r.failureCount, maxProbeBackoff))
		s.scheduleTimer(r.probeAt)
	}
	if r.outstandingBatches == 0 {
		return
	}
	for element := s.abandoned.Front(); element != nil; {
		sub := element.Value.(*submission)
		if element = element.Next(); sub.route == r {
			s.finishPending(sub, cause)
		}
	}
	var moved []*submission
	for element := s.submissions.Front(); element != nil; element = element.Next() {
		if sub := element.Value.(*submission); sub.route == r {
			s.releaseRoute(sub)
			moved = append(moved, sub)
		}
	}
	s.unsent = append(moved, s.unsent...)
	if !slices.ContainsFunc(s.routes, func(r *route) bool { return !r.isDown }) {
		s.pauseSending()
	}
}

func (s *submitter) pauseSending() {
	if now := time.Now(); !now.Before(s.pausedUntil) {
		s.backoffCount++
		s.pausedUntil = now.Add(computeBackoff(s.backoffCount, maxRetryBackoff))
	}
}

// delaySubmission queues sub to be sent again after a pause.
func (s *submitter) delaySubmission(sub *submission, cause error) {
	s.lastFailure = cause
	if r := sub.route; r != nil {
		s.releaseRoute(sub)
		if r.outstandingBatches == 0 && s.backoffCount >= maxPausesPerRoute {
			s.failRoute(r, cause, maxSilentProbeBackoff)
		}
		if sub.isAbandoned() {
			s.finishPending(sub, cause)
		} else {
			index := sort.Search(len(s.unsent), func(index int) bool { return s.unsent[index].openedAt.After(sub.openedAt) })
			s.unsent = slices.Insert(s.unsent, index, sub)
		}
	}
	s.pauseSending()
}

func (s *submitter) handleSessionEnd(ss *session, cause error) {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	if ss.route.session = nil; !s.isClosed {
		s.failRoute(ss.route, cause, maxRetryBackoff)
	}
}

// openSession connects the most preferred route that is not down, ahead of the first batch.
func (s *submitter) openSession() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.routes, func(r *route) bool { return !r.isDown }); index >= 0 && !s.isClosed {
		s.getSession(s.routes[index])
	}
}

func (s *submitter) getLastFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastFailure
}

// listEndpoints returns the endpoints in order of preference, those that are down last.
func (s *submitter) listEndpoints() []*endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	endpoints := make([]*endpoint, 0, len(s.routes))
	for _, isDown := range []bool{false, true} {
		for _, r := range s.routes {
			if r.isDown == isDown {
				endpoints = append(endpoints, r.endpoint)
			}
		}
	}
	return endpoints
}
