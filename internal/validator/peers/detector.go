package peers

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// An answer may be late by minMargin, and by more while this validator's own timers or its neighbors are late.
const minMargin = 50 * time.Millisecond

// liveness is the detector's record of one connected peer.
type liveness struct {
	heardAt time.Duration
	// returnedAt is when the first frame arrived after the connection's start or the peer's last silence.
	returnedAt monotonic.Optional
	// check is the latest probe to the peer. Earlier ones may be in flight too: a monitor probes a site's only
	// validator several times per round trip.
	check *probe
	// answeredProbeAt is when the latest probe that the peer has answered was sent.
	answeredProbeAt time.Duration
	// hasFailedProbe ends with a timely answer to a probe that was sent at or after suspectedFrom.
	hasFailedProbe bool
	suspectedFrom  time.Duration
	// reporter is the peer whose hint is the only reason for hasFailedProbe.
	reporter *Peer
	// reportedRoundTrips holds, by site, the last round trip below LateRoundTrip that the peer has reported.
	reportedRoundTrips []time.Duration
	// confirmedID is the latest detector.confirmation.id that the peer has answered, at confirmedHeight.
	confirmedID     uint32
	confirmedHeight uint64
	probeTimer      probeTimer
}

// detector is the one failure detector. It works by time, so a stalled chain does not blind it.
//
// A peer is suspected from when a probe to it is overdue until it answers one in time, and a link has
// failed after several such probes in a row. Probing everyone often would cost more than consensus, so
// each failure has one validator that looks for it closely:
//
//   - The validators of a site form a ring, and each sends heartbeats to the next. One that misses a
//     heartbeat probes its whole site, since failures come in groups.
//   - Each link to another site has a monitor at this end, which probes it every watchInterval.
//
// Whoever finds a failure sends a hint to everyone. A receiver acts on the hint at once and checks it
// with its own probes, so a false report lasts one round trip, and its sender is soon ignored. Everyone also probes
// each site every backgroundInterval, which covers a silent watcher. See journal/decisions/consensus/failure-detector.md.
type detector struct {
	Mesh
	blockLog BlockLog

	links []link // By site. The own site's gives only its round trip.
	// declaredLinks holds the sites whose links are slow by SlowLinks.
	declaredLinks chain.Bitmap
	// needsSamples means that SlowLinks may declare, and so needs current round trips.
	needsSamples bool
	pending      []*probe
	lastID       uint32
	// peakDelay is the decaying peak of the delays inside the site, which follows the load of the machines.
	peakDelay time.Duration

	// watched is the predecessor in the ring, since watchedAt.
	watched                        *Peer
	watchedAt, nextSweep, nextBeat time.Duration
	// nextDeadline is the earliest timer. needsEvaluation means that the state has changed since it was computed.
	nextDeadline    time.Duration
	needsEvaluation bool
	// hint gathers the failures that this validator has found since the last advance.
	hint wire.Suspicion

	confirmation confirmation
}

func (d *detector) setEpoch(view component.View, byName map[string]*Peer) {
	previous, previousSite := d.epoch, d.site
	d.epoch, d.self, d.site = view.Epoch, view.Self, 0
	if view.Self != component.NoValidator {
		d.site = view.Epoch.GetSiteIndex(view.Self)
	}
	if previous == nil || !slices.Equal(previous.Sites, d.epoch.Sites) || previousSite != d.site {
		d.links, d.pending = make([]link, len(d.epoch.Sites)), nil
		d.Links = newLinks(d.site, len(d.epoch.Sites))
		d.declaredLinks = nil
		d.slowSites = nil
		d.slowLinks = nil
		for _, p := range byName {
			p.reportedRoundTrips = nil
		}
	}
	d.members, d.hint = make([]*Peer, len(d.epoch.Validators)), wire.Suspicion{}
	for _, name := range slices.Sorted(maps.Keys(byName)) { // The order decides which peer is probed first.
		d.addPeer(byName[name])
	}
}

func (d *detector) addPeer(p *Peer) {
	if p.index = component.FindIndex(d.epoch, p.Name); p.index != component.NoValidator {
		d.members[p.index] = p
		if l := &d.links[d.epoch.GetSiteIndex(p.index)]; l.state == linkSlow && !l.hasSlowAnswer() {
			l.nextProbe, l.newPeer = 0, p
		}
	}
	d.recordChange()
}

// recordChange follows each change of who is connected or answers.
func (d *detector) recordChange() {
	d.revision++
	d.needsEvaluation = true
}

// suspectPeer suspects p until it answers, in time, a probe that is sent at or after from. reporter may be nil.
func (d *detector) suspectPeer(p *Peer, from time.Duration, reporter *Peer) {
	if !p.hasFailedProbe {
		d.recordChange()
	}
	p.hasFailedProbe = true
	p.suspectedFrom = max(p.suspectedFrom, from)
	p.reporter = reporter
}

// GetMargin returns how late an answer may be, at the present load of the machines, before that means a failure.
func (d *detector) GetMargin() time.Duration {
	return minMargin + d.peakDelay + 2*d.env.GetPeakSchedulingDelay()
}

// recordFrame takes a frame from p as a heartbeat, and as a reason to check a suspicion again.
func (d *detector) recordFrame(view component.View, p *Peer) {
	if p == d.watched && p.heardAt >= d.watchedAt && d.isActive(view) {
		d.recordDelay(view, p, view.Now-p.heardAt-watchInterval)
	}
	if !p.returnedAt.IsSet() || p.IsSilent(view) {
		p.returnedAt.Set(view.Now)
	}
	p.heardAt = view.Now
	if p.index != component.NoValidator {
		d.links[d.epoch.GetSiteIndex(p.index)].recordFrame(view.Now)
	}
	if p.hasFailedProbe && p.index != component.NoValidator && view.Now >= p.check.deadline+d.GetMargin() &&
		!d.isThrottled(p) {
		d.checkPeer(view, p)
	}
}

// recordDelay ignores a peer that is catching up, and a delay of a whole tick, which is a failure and not load.
func (d *detector) recordDelay(view component.View, p *Peer, delay time.Duration) {
	if delay < component.TickInterval && p.Height+d.env.PipelineDepth >= view.AppliedHeight {
		d.peakDelay = max(d.peakDelay, delay)
	}
}

func (d *detector) buildProbe(view component.View) wire.Probe {
	baseHeight, _ := d.blockLog.GetRange()
	return wire.Probe{
		ClockMs: d.env.GetWallMs(), BaseHeight: baseHeight, FenceHeight: view.Fence, IsStopping: view.IsStopping,
		RoundTrips: d.Links.ListRoundTrips(),
	}
}

// checkPeer probes p, which must be in the epoch.
func (d *detector) checkPeer(view component.View, p *Peer) *probe {
	sent := d.startProbe(view.Now, d.epoch.GetSiteIndex(p.index))
	sent.peer, p.check = p, sent
	p.probeTimer.recordProbe(sent)
	request := d.buildProbe(view)
	request.RequestID = sent.id
	d.env.SendControl(p.Name, &request)
	return sent
}

func (d *detector) startProbe(now time.Duration, site int) *probe {
	d.lastID = max(d.lastID+1, 1)
	sent := &probe{id: d.lastID, site: site, sentAt: now, deadline: now + d.links[site].getTimeout() + d.GetMargin()}
	d.pending, d.nextDeadline = append(d.pending, sent), min(d.nextDeadline, sent.deadline)
	return sent
}

// probeSite samples the link to site, through a validator that the previous samples did not use.
func (d *detector) probeSite(view component.View, site int) {
	l := &d.links[site]
	l.probeCount++
	if p := l.newPeer; p != nil {
		if l.newPeer = nil; p.index != component.NoValidator && d.epoch.GetSiteIndex(p.index) == site {
			l.addSample(d.checkPeer(view, p))
			return
		}
	}
	var candidates, suspects []*Peer
	for _, index := range d.epoch.GetSiteMembers(site) {
		if p := d.members[index]; p != nil && p.hasFailedProbe {
			suspects = append(suspects, p)
		} else if p != nil {
			candidates = append(candidates, p)
		}
	}
	if len(candidates) == 0 {
		candidates = suspects
	}
	if len(candidates) == 0 {
		l.addSample(d.startProbe(view.Now, site)) // It stays unanswered, so the site counts as unreachable.
		return
	}
	// Validators that fail together often have consecutive indexes, so consecutive probes are spread over the site.
	_, fraction := math.Modf(float64(d.self+1+l.probeCount) * math.Phi)
	index := int(fraction * float64(len(candidates)))
	l.addSample(d.checkPeer(view, candidates[index]))
}

// handleAnswer returns the round trip of the probe with id to p, or 0 if there is no such probe.
func (d *detector) handleAnswer(view component.View, p *Peer, id uint32) time.Duration {
	p.probeTimer.recordAnswer(view.Now, id)
	if id == d.confirmation.id && id != p.confirmedID {
		p.confirmedID = id
		p.confirmedHeight = p.Height
	}
	site := d.epoch.GetSiteIndex(p.index)
	l, sent := &d.links[site], p.check
	sampleIndex := slices.IndexFunc(l.samples, func(sample *probe) bool { return sample.id == id })
	if sampleIndex >= 0 {
		sent = l.samples[sampleIndex]
	}
	if sent == nil || sent.id != id || sent.peer != p || sent.isAnswered {
		return 0
	}
	sent.isAnswered = true
	sent.roundTrip = max(view.Now-sent.sentAt, 1) // The peer protocol encodes an unknown round trip as 0.
	p.answeredProbeAt = max(p.answeredProbeAt, sent.sentAt)
	if site == d.site && l.measured != 0 {
		d.recordDelay(view, p, sent.roundTrip-l.measured)
	}
	if sampleIndex >= 0 {
		l.answeredAt = view.Now
		l.measureRoundTrip(view.Now)
		if l.reporter != nil && sent.sentAt >= l.reportedAt && !sent.isOverdue {
			l.reporter.chargeWrongHint(view.Now, l.reportedAt)
			l.reporter = nil
		}
		d.updateLink(view, site)
	}
	switch {
	case !p.hasFailedProbe || sent.sentAt < p.suspectedFrom:
	case sent.roundTrip > l.getTimeout()+d.GetMargin():
		if sent == p.check && !d.isThrottled(p) {
			d.checkPeer(view, p)
		}
	default:
		if p.reporter != nil {
			p.reporter.chargeWrongHint(view.Now, sent.sentAt)
		}
		p.hasFailedProbe = false
		p.reporter = nil
		d.recordChange()
	}
	return sent.roundTrip
}

func (d *detector) updateLink(view component.View, site int) {
	l := &d.links[site]
	previous := l.state
	if site != d.site {
		l.updateState(view.Now)
	}
	roundTrip := l.getRoundTrip(view.Now)
	if d.declaredLinks.Has(site) {
		roundTrip = max(roundTrip, SlowRoundTrip)
	}
	d.Links.roundTrips[d.site][site] = roundTrip
	if l.state == previous {
		return
	}
	d.needsEvaluation = true
	if previous == linkHealthy && l.reporter == nil {
		d.hint.Sites.Set(site)
	}
	if l.state == linkSlow || previous == linkSlow {
		d.env.Emit(event.LinkChanged{Site: d.epoch.Sites[site], IsSlow: l.state == linkSlow})
	}
}

// runTick lets the margin decay, and checks the suspects whose last probe may have been dropped.
func (d *detector) runTick(view component.View) {
	d.peakDelay -= d.peakDelay / 16
	d.requestConfirmations(view)
	for _, p := range d.members {
		if p != nil && p.hasFailedProbe && view.Now >= p.check.sentAt+backgroundInterval && !d.isThrottled(p) {
			d.checkPeer(view, p)
		}
	}
	d.needsEvaluation = true
}

// Advance sends the heartbeats and probes that are due, and acts on those that are overdue.
func (d *detector) Advance(view component.View) {
	if d.needsEvaluation || view.Now >= d.nextDeadline {
		d.needsEvaluation = false
		d.nextDeadline = component.Never
		d.expireProbes(view)
		d.advanceLinks(view)
		if d.isActive(view) {
			d.advanceRing(view)
		}
		d.sendHint()
	}
	if d.needsEvaluation {
		d.env.RequestAdvance(view.Now)
	} else {
		d.env.WakeAt(d.nextDeadline)
	}
}

func (d *detector) hasReached(now, deadline time.Duration) bool {
	if now < deadline {
		d.nextDeadline = min(d.nextDeadline, deadline)
	}
	return now >= deadline
}

func (d *detector) expireProbes(view component.View) {
	var expired []*probe
	d.pending = slices.DeleteFunc(d.pending, func(sent *probe) bool {
		if !sent.isExtended && view.Now > sent.deadline+watchInterval/2 {
			sent.deadline = view.Now + d.GetMargin() // The answer may wait in this validator's own queue.
			sent.isExtended = true
		}
		if !sent.isAnswered && d.hasReached(view.Now, sent.deadline) {
			sent.isOverdue = true
			expired = append(expired, sent)
		}
		return sent.isAnswered || sent.isOverdue
	})
	for _, sent := range expired {
		d.updateLink(view, sent.site)
		if p := sent.peer; p != nil && p.answeredProbeAt < sent.sentAt {
			if !p.hasFailedProbe && sent.site == d.site && p.index != component.NoValidator {
				d.hint.Validators.Set(p.index)
				d.env.Emit(event.PeerSuspected{Peer: p.Name})
			}
			d.suspectPeer(p, sent.sentAt, nil)
		}
	}
}
