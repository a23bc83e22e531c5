package submission

import "time"

// A slow validator delays its clients twice, with their batches and with their results. So a client makes a detour
// through a validator that is as near and not slow. That one belongs to another firm and may be faulty, so a detour
// that fails or does worse ends all detours for a time. See journal/decisions/consensus/where-the-time-goes.md.

// detourSuspension is that time.
const detourSuspension = 5 * time.Minute

type detourState struct {
	// avoided is the session of the slow validator, and target the one in its place. Both are nil without a detour.
	avoided, target *session
	suspendedUntil  time.Time
}

func (d *detourState) suspend(now time.Time) {
	*d = detourState{suspendedUntil: now.Add(detourSuspension)}
}

// checkLatency ends a detour whose mean latency exceeds what the slow validator expects.
func (d *detourState) checkLatency(now time.Time, latency time.Duration) {
	if d.avoided != nil && d.avoided.window.ExpectedLatency > 0 && latency > d.avoided.window.ExpectedLatency {
		d.suspend(now)
	}
}

// avoidSlowValidator returns the endpoint to use in place of the healthy endpoint best, or best itself.
func (p *pool) avoidSlowValidator(now time.Time, best *endpoint) *endpoint {
	d := &p.detour
	if d.target != nil && (d.target.isSuspected || d.target.endpoint.failure != nil) {
		d.suspend(now)
	}
	d.avoided, d.target = nil, nil
	if !best.session.isSlow || now.Before(d.suspendedUntil) {
		return best
	}
	for _, e := range p.ranked {
		if e.isHealthy() && !e.session.isSlow && getDistance(e) <= getDistance(best) {
			d.avoided, d.target = best.session, e.session
			return e
		}
	}
	return best
}
