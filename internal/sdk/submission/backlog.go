package submission

import (
	"fmt"
	"time"
)

const (
	// A backlog is urgent once its oldest call has waited for one part in urgencyDivisor of the time to its deadline.
	urgencyDivisor = 8
	// An endpoint is slow once the standbys have promised minSpeedup times its rate for slowEvidenceDuration.
	slowEvidenceDuration = 2 * time.Second
	// maxBacklogMoves bounds the fallbacks that one backlog leaves. If they are slow too, the client's own link is.
	maxBacklogMoves = 1
	maxUploadDelay  = time.Second
)

// backlogState follows a backlog that waits in the client.
type backlogState struct {
	// slowSince is the start of the evidence against slowSession.
	slowSession *session
	slowSince   time.Time
	moveCount   int
	// uploadDelay is the time that one batch took on the last slow link, which may be the client's own.
	uploadDelay time.Duration
	// draining is the session that was last left as slow. Payments wait for its results, and so keep their order.
	draining *session
}

// checkDraining reports whether payments must still wait.
func (b *backlogState) checkDraining() bool {
	if b.draining != nil && b.draining.outstandingBatches == 0 {
		b.draining = nil
	}
	return b.draining != nil
}

// checkBacklog follows a result from sender. It leaves the current endpoint if an urgent backlog would drain faster
// elsewhere. The outstanding batches stay, so a wrong decision uploads nothing twice.
func (m *Machine[Token]) checkBacklog(now time.Time, sender *session) {
	b, e, oldest := &m.backlog, sender.endpoint, m.queue.getFirst(&m.queue.waiting)
	if e != m.pool.current {
		return
	}
	if len(m.queue.unsent) == 0 {
		b.uploadDelay = 0
	}
	if len(m.queue.unsent) == 0 || oldest == nil ||
		now.Sub(oldest.openedAt) < oldest.callerDeadline.Sub(oldest.openedAt)/urgencyDivisor {
		b.slowSession, b.moveCount = nil, 0
		return
	}
	if !sender.isPingPending && now.Sub(sender.pingedAt) >= pingInterval {
		m.pool.sendPing(now, sender) // It waits behind the batches, and so measures the link.
		sender.isProbePending = true
		sender.pingHeight = 0 // The height of a busy session is judged with lagTimeout.
	}
	switch speedup := m.pool.estimateSpeedup(now, sender, m.latency.mean); {
	case speedup < minSpeedup || e.rank > 0 && b.moveCount >= maxBacklogMoves:
		b.slowSession = nil
	case b.slowSession != sender:
		b.slowSession, b.slowSince = sender, now
	case now.Sub(b.slowSince) >= slowEvidenceDuration:
		b.moveCount += min(e.rank, 1)
		b.slowSession, b.draining = nil, sender
		b.uploadDelay = min(sender.getPingDelay(now)/time.Duration(max(sender.outstandingBatches, 1)), maxUploadDelay)
		m.pool.failEndpoint(now, e, failureSlow, fmt.Errorf("%s is %.0f times slower than its standbys", e.address, speedup))
	}
}

// estimateSpeedup returns by how much the slowest healthy standby would outpace current, whose results take latency, or
// 0 without one. A session carries one send window per latency, of which the delay of its pings is the link's part. On
// a saturated chain, or behind one shared queue, all sessions are equal.
func (p *pool) estimateSpeedup(now time.Time, current *session, latency time.Duration) (speedup float64) {
	chainLatency := max(latency-current.getPingDelay(now), minResultTimeout)
	for _, standby := range p.sessions {
		if standby == current || !standby.endpoint.isHealthy() {
			continue
		}
		// A plaintext session states its signer's send window only after a batch, so a lower one says nothing.
		windowRatio := max(1, float64(standby.window.ByteCount)/float64(max(current.window.ByteCount, minWindowBytes)))
		ratio := windowRatio * float64(chainLatency+current.getPingDelay(now)) /
			float64(chainLatency+standby.getPingDelay(now))
		if speedup == 0 || ratio < speedup {
			speedup = ratio
		}
	}
	return speedup
}
