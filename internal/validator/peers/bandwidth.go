package peers

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A link may have recovered if the padding of a wire.BandwidthResponse takes at most maxPaddingTime, which is
	// 3 Mbit/s. Load and queues only add to that time, so one such response suffices. Each failed trial divides the limit
	// by paddingTimeDivisor, down to minPaddingTime.
	minPaddingTime, maxPaddingTime = 5 * time.Millisecond, 32 * time.Millisecond
	paddingTimeDivisor             = 3
	// One member probes one link for bandwidthTerm. It asks each peer requestsPerPeer times, since a connection may still
	// have the window or the pace of the slow link.
	bandwidthTerm   = 4 * time.Second
	requestsPerPeer = 3
	// The padding's time is counted from the least round trip of the last routeWindow, since a link may return on a
	// longer route.
	routeWindow = 10 * time.Second
	// A site that is slow again within trialMemory waits four times as long for the next trial, up to maxTrialDelay.
	firstTrialDelay, maxTrialDelay, trialMemory = time.Second, 16 * time.Second, 2 * time.Minute
	// Round trips that stay slow for minDelayDuration are not those of the onset's queues.
	minDelayDuration = 5 * time.Second
)

// bandwidthProbe tells when a slow site should try to carry the chain again. The round trips show only the end of a
// delay: those of a throttled link that has lost only bandwidth are normal.
type bandwidthProbe struct {
	trialDelay       backoff.Period
	failedTrialCount int
	// slowSince is the last tick at which most links were not slow, and delayedSince the last at which their measured
	// round trips were not. Those follow seconds later if the onset has lost probes.
	slowSince, delayedSince time.Duration
	hasLongDelay            bool

	// peer has the unanswered request of term, whose ID is sentAt. It is nil without one.
	peer               *Peer
	sentAt             time.Duration
	term, requestCount uint64
}

// delayTrial follows the start of the own site's slowness.
func (b *bandwidthProbe) delayTrial(now time.Duration) {
	if b.trialDelay.Until > 0 {
		b.failedTrialCount++
	}
	b.forgetTrials(now)
	b.trialDelay.Start(now, firstTrialDelay, maxTrialDelay, trialMemory)
}

func (b *bandwidthProbe) forgetTrials(now time.Duration) {
	if now > b.trialDelay.Until+trialMemory {
		b.failedTrialCount = 0
	}
}

func (b *bandwidthProbe) isTrialAllowed(now time.Duration) bool { return now >= b.trialDelay.Until }

// hasDelayEnded reports whether the round trips of most links have returned from a long delay that began before
// onsetUntil. A later one, or one after a failed trial, may be a queue that drains.
func (b *bandwidthProbe) hasDelayEnded(now, onsetUntil time.Duration, d *detector) bool {
	if !d.matchesMostLinks(func(l *link) bool { return l.state == linkSlow }) {
		b.slowSince = now
	}
	if d.matchesMostLinks(func(l *link) bool { return l.measured >= SlowRoundTrip }) {
		b.hasLongDelay = b.slowSince < onsetUntil && now >= b.delayedSince+minDelayDuration || b.hasLongDelay
		return false
	}
	b.delayedSince = now
	if !b.hasLongDelay || !d.matchesMostLinks(func(l *link) bool { return l.measured < MaxRoundTrip }) {
		return false
	}
	b.hasLongDelay = false
	b.forgetTrials(now)
	return b.failedTrialCount == 0
}

// sendRequest has an effect on one member of the site, and only while the link's round trip is normal.
func (b *bandwidthProbe) sendRequest(view component.View, t *Table) {
	term := uint64(t.env.Clock.GetWallTime().UnixNano() / int64(bandwidthTerm))
	if !b.isTrialAllowed(view.Now) || b.peer != nil && term == b.term ||
		t.ChooseMember(t.site, term, component.NoValidator, t.IsAlive) != t.self {
		return
	}
	canAnswer := func(index int) bool {
		return t.members[index] != nil && t.members[index].Protocol >= wire.SlowLinksPeerProtocol
	}
	var sites []int
	for offset := 1; offset < len(t.links); offset++ {
		if site := (t.site + offset) % len(t.links); slices.ContainsFunc(t.epoch.GetSiteMembers(site), canAnswer) {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return
	}
	site := sites[term%uint64(len(sites))]
	if t.links[site].measured >= SlowRoundTrip {
		return
	}
	index := t.ChooseMember(site, DrawSeed(term, site)+b.requestCount/requestsPerPeer, component.NoValidator, canAnswer)
	b.peer = t.members[index]
	b.sentAt = view.Now
	b.term = term
	b.requestCount++
	t.env.SendControl(b.peer.Name, &wire.BandwidthRequest{ID: uint64(b.sentAt)})
}

// hasRecovered takes the response with id.
func (b *bandwidthProbe) hasRecovered(now time.Duration, t *Table, sender *Peer, id uint64) bool {
	if sender != b.peer || id != uint64(b.sentAt) || sender.index == component.NoValidator {
		return false
	}
	b.peer = nil
	b.forgetTrials(now)
	limit := maxPaddingTime
	for range b.failedTrialCount {
		limit = max(limit/paddingTimeDivisor, minPaddingTime)
	}
	// The round trip inside the site is what the load of the machines adds to any answer.
	paddingTime := now - b.sentAt - t.links[t.epoch.GetSiteIndex(sender.index)].getLeastRoundTrip(now-routeWindow)
	return paddingTime <= limit+t.links[t.site].measured
}
