package peers

import (
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// reachabilityInterval is the minimum time between two announcements of unreachable peers.
const reachabilityInterval = 2 * time.Second

// unreachableRoundTrip is the round trip from which a peer is reported as unreachable.
const unreachableRoundTrip = time.Second

// probeTimer measures the round trip to one peer, one probe at a time. The detector cannot: it replaces an overdue
// probe, and then ignores the answer.
type probeTimer struct {
	pendingProbe  *probe
	lastRoundTrip time.Duration
}

func (t *probeTimer) recordProbe(sent *probe) {
	if t.pendingProbe == nil {
		t.pendingProbe = sent
	}
}

// recordAnswer also accepts the id of a later probe, since pendingProbe may have been dropped. IDs wrap around.
func (t *probeTimer) recordAnswer(now time.Duration, id uint32) {
	if t.pendingProbe != nil && id-t.pendingProbe.id <= math.MaxInt32 {
		t.lastRoundTrip = now - t.pendingProbe.sentAt
		t.pendingProbe = nil
	}
}

// getRoundTrip returns lastRoundTrip, or the age of pendingProbe if that is greater.
func (t *probeTimer) getRoundTrip(now time.Duration) time.Duration {
	if t.pendingProbe == nil {
		return t.lastRoundTrip
	}
	return max(t.lastRoundTrip, now-t.pendingProbe.sentAt)
}

// isOverdue reports whether a probe has had no answer for backgroundInterval.
func (t *probeTimer) isOverdue(now time.Duration) bool {
	return t.pendingProbe != nil && now >= t.pendingProbe.sentAt+backgroundInterval
}

// hasSlowRoundTrip reports whether the round trip to p or to its site is at least unreachableRoundTrip. Only a
// suspected peer is probed often enough for its own measurement to be current.
func (d *detector) hasSlowRoundTrip(now time.Duration, p *Peer) bool {
	if p.index == component.NoValidator {
		return false
	}
	return d.links[d.epoch.GetSiteIndex(p.index)].getRoundTrip(now) >= unreachableRoundTrip ||
		p.hasFailedProbe && p.probeTimer.getRoundTrip(now) >= unreachableRoundTrip
}

// isBehindFailingLink reports whether the link to p has failed, and has not answered since. Its connections then send
// each frame several times.
func (d *detector) isBehindFailingLink(p *Peer) bool {
	if p.index == component.NoValidator {
		return false
	}
	l := &d.links[d.epoch.GetSiteIndex(p.index)]
	return l.state != linkHealthy && !l.hasSlowAnswer()
}

// reachability is the latest sample of the validators that this one does not reach. Only operators' reports use it.
type reachability struct {
	epochNumber        uint64
	unreachablePeers   chain.Bitmap
	version            uint64 // Counts the changes of the sample.
	nextAnnouncementAt monotonic.Optional
}

// SampleUnreachablePeers records and returns the validators of view.Epoch that are disconnected, silent or slow.
func (t *Table) SampleUnreachablePeers(view component.View) (unreachablePeers chain.Bitmap) {
	for index, validator := range view.Epoch.Validators {
		p := t.FindPeer(validator.Name)
		if index != view.Self && (p == nil || p.IsSilent(view) || t.hasSlowRoundTrip(view.Now, p)) {
			unreachablePeers.Set(index)
		}
	}
	sample := &t.reachability
	if !slices.Equal(unreachablePeers, sample.unreachablePeers) ||
		len(unreachablePeers) > 0 && view.Epoch.Number != sample.epochNumber {
		sample.version++
	}
	sample.epochNumber = view.Epoch.Number
	sample.unreachablePeers = unreachablePeers
	return unreachablePeers
}

// AnnounceUnreachablePeers sends a changed sample to the peers. One with an active stop reservation gets it in the
// answer to each renewal instead, which an announcement would replace.
func (t *Table) AnnounceUnreachablePeers(view component.View) {
	isStarting := !t.reachability.nextAnnouncementAt.IsSet()
	if !isStarting && !t.reachability.nextAnnouncementAt.IsReached(view.Now) {
		return
	}
	t.reachability.nextAnnouncementAt.Set(view.Now + reachabilityInterval)
	if isStarting || view.Self == component.NoValidator {
		return
	}
	message := &wire.StopAcknowledgement{EpochNumber: view.Epoch.Number, UnreachablePeers: t.SampleUnreachablePeers(view)}
	for _, p := range t.ListPeers() {
		if p.announcedVersion != t.reachability.version && view.Now >= p.StopReservedUntil && !t.isThrottled(p) &&
			!t.isBehindFailingLink(p) {
			p.announcedVersion = t.reachability.version
			t.env.SendControl(p.Name, message)
		}
	}
}
