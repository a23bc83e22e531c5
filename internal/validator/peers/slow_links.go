package peers

import (
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// progressWindow is the period over which a validator compares its progress with the network's.
	progressWindow = time.Second
	// Within onsetDuration all members of a slow site have declared, and the other sites know that.
	onsetDuration = 5 * time.Second
	// After a withdrawal the site has trialDuration to empty its links' queues and to gain on the chain.
	trialDuration = 2 * progressWindow
	// A frame may be dropped, so the next answers to a peer's probes repeat a change of the declaration.
	declarationRepeatCount = 8
)

// declaration is the state of wire.SlowLinks on one connection.
type declaration struct {
	isReceived, isSent bool
	// repeatCount is the number of further messages that state isSent.
	repeatCount int
}

// progressSample holds the own height and the network's at one time.
type progressSample struct {
	takenAt               time.Duration
	height, networkHeight uint64
}

func (s progressSample) getLag() uint64 { return max(s.networkHeight, s.height) - s.height }

// SlowLinks finds the sites whose links do not carry the chain, whatever their round trips.
//
// A validator declares its links slow if it falls behind, or the chain stops, while most of them are congested. One that
// catches up gains on the chain, an overloaded one knows that from its executions, and a cut link has no queue. A
// site is slow while all its members declare that, so a false declaration has no effect on an honest validator.
type SlowLinks struct {
	table                   *Table
	isDeclared, isPublished bool
	// slowAt is the last tick at which the own site was slow, which a throttle hides within a second.
	slowAt                 monotonic.Optional
	onsetUntil, trialUntil time.Duration
	// samples cover the last progressWindow, oldest first.
	samples []progressSample
	// declaredAt holds, by the names of the slow sites, when all their members have last been found to declare.
	declaredAt map[string]time.Duration
	bandwidth  bandwidthProbe
}

// RunTick makes or withdraws this validator's declaration.
func (s *SlowLinks) RunTick(view component.View) {
	t := s.table
	s.updateDeclaration(view)
	s.publishDeclaration(view)
	for site := range t.links {
		if site == t.site && s.isSiteDeclared(site) {
			s.bandwidth.sendRequest(view, t)
		} else if site != t.site && !s.isSiteDeclared(site) {
			s.probeUndeclaredMembers(view, site)
		}
	}
}

// recordProgress returns the samples of now and of progressWindow ago.
func (s *SlowLinks) recordProgress(view component.View) (current, earlier progressSample) {
	current = progressSample{view.Now, view.Height, s.table.networkHeight}
	s.samples = append(s.samples, current)
	for len(s.samples) > 1 && s.samples[1].takenAt <= view.Now-progressWindow {
		s.samples = s.samples[1:]
	}
	return current, s.samples[0]
}

func (s *SlowLinks) updateDeclaration(view component.View) {
	t := s.table
	current, earlier := s.recordProgress(view)
	state, maxGap := t.GetSiteState(t.site), getMinBlockInterval(view)+progressWindow
	if state == SiteNormal && !s.isDeclared {
		s.onsetUntil = view.Now + component.TickInterval + onsetDuration
	}
	if state != SiteNormal {
		s.slowAt.Set(view.Now)
	}
	isBehind := view.Height < earlier.networkHeight
	isOverdue := view.Now >= view.ProgressAt+maxGap
	isLagging := isBehind && current.getLag() >= earlier.getLag() || isOverdue && t.claimedHeight > view.Height
	wasSlow := s.slowAt.IsSet() && !s.slowAt.IsReached(view.Now-progressWindow)
	isTipRecent := t.env.GetWallMs() < view.TimeMs+maxGap.Milliseconds()
	switch {
	case s.bandwidth.hasDelayEnded(view.Now, s.onsetUntil, &t.detector) && s.isDeclared:
		s.startTrial(view.Now)
	case t.self == component.NoValidator || view.Fence > view.Height || view.IsSuspended || view.Now < s.trialUntil ||
		s.areDeclarationsUnsupported():
		s.isDeclared = false
	case s.areLinksCongested(view.Now):
		// One overloaded member must not keep its site from being slow.
		isPlausible := !t.env.IsOverloaded(view.Now) || s.hasNeighborDeclared()
		s.isDeclared = s.isDeclared || isPlausible && (isLagging || isOverdue || wasSlow)
	case !s.isDeclared || isLagging || view.Height == earlier.height:
	case !wasSlow:
		s.isDeclared = false
	case state == SiteBypassed && s.isSiteDeclared(t.site) && isTipRecent && s.bandwidth.isTrialAllowed(view.Now):
		s.startTrial(view.Now) // The load has fallen so far that the download keeps up.
	}
	t.needsSamples = isLagging || wasSlow
}

// areDeclarationsUnsupported reports whether the other sites run a release without wire.SlowLinks. It answers no
// bandwidth probe, so nothing would end a declaration. Faulty members cannot simulate that with under a third of stake.
// A member without a connection counts as supporting, since slow links end connections.
func (s *SlowLinks) areDeclarationsUnsupported() bool {
	t := s.table
	var supportingStake, otherStake uint64
	for index, p := range t.members {
		switch {
		case t.epoch.GetSiteIndex(index) == t.site:
		case p == nil || p.Protocol >= wire.SlowLinksPeerProtocol:
			supportingStake += t.epoch.Validators[index].Stake
		default:
			otherStake += t.epoch.Validators[index].Stake
		}
	}
	return t.epoch.ExceedsOneThird(otherStake) && !t.epoch.ExceedsOneThird(supportingStake)
}

// areLinksCongested takes a neighbor's word that the links are not cut, since lost packets can block all connections of
// one validator for seconds.
func (s *SlowLinks) areLinksCongested(now time.Duration) bool {
	margin := s.table.GetMargin()
	hasNeighborDeclared := s.hasNeighborDeclared()
	return s.table.matchesMostLinks(func(l *link) bool {
		return l.isCongested(now, margin) || hasNeighborDeclared && l.findLateSample(margin) != nil
	})
}

func (s *SlowLinks) hasNeighborDeclared() bool {
	t := s.table
	return slices.ContainsFunc(t.epoch.GetSiteMembers(t.site), func(index int) bool {
		return t.members[index] != nil && t.members[index].declaration.isReceived
	})
}

// IsAtOnset reports whether the own site has just become slow, or may be about to, and is not needed. The answers to a
// request for blocks would then fill its links for a long time.
func (s *SlowLinks) IsAtOnset(now time.Duration) bool {
	state := s.table.GetSiteState(s.table.site)
	return now < s.onsetUntil && (state == SiteBypassed || state == SiteNormal && s.isDeclared)
}

func getMinBlockInterval(view component.View) time.Duration {
	return time.Duration(view.Epoch.Parameters.MinBlockIntervalMs) * time.Millisecond
}

// publishDeclaration skips a peer behind a link whose round trip may show it to be slow. That one learns by its probes.
func (s *SlowLinks) publishDeclaration(view component.View) {
	t := s.table
	if s.isDeclared != s.isPublished {
		s.isPublished = s.isDeclared
		if !s.isDeclared {
			delete(s.declaredAt, t.epoch.Sites[t.site])
		}
		t.env.Emit(event.SlowLinksDeclared{IsDeclared: s.isDeclared})
	}
	for index, p := range t.members {
		if p != nil && p.declaration.isSent != s.isDeclared &&
			(!s.isDeclared || t.links[t.epoch.GetSiteIndex(index)].hasShortRoundTrip(view.Now)) {
			s.sendDeclaration(p)
		}
	}
	s.updateDeclaredSites(view)
}

// HandleConnect declares in the first frame to p, which would otherwise take this validator for a member without slow
// links.
func (s *SlowLinks) HandleConnect(p *Peer) { s.sendDeclaration(p) }

// sendDeclaration tells p of a change, up to declarationRepeatCount times.
func (s *SlowLinks) sendDeclaration(p *Peer) {
	if p.declaration.isSent != s.isDeclared {
		p.declaration.isSent = s.isDeclared
		p.declaration.repeatCount = declarationRepeatCount
	}
	if p.declaration.repeatCount > 0 && p.Protocol >= wire.SlowLinksPeerProtocol {
		p.declaration.repeatCount--
		s.table.env.SendControl(p.Name, &wire.SlowLinks{IsDeclared: s.isDeclared})
	}
}

// probeUndeclaredMembers probes the rest of a site of which most members have declared. A declaration may wait for
// seconds in a connection that has lost packets, and the probe then shows that member to be silent.
func (s *SlowLinks) probeUndeclaredMembers(view component.View, site int) {
	t := s.table
	members := t.epoch.GetSiteMembers(site)
	var undeclared []*Peer
	var declaredCount int
	for _, index := range members {
		if p := t.members[index]; p != nil && p.declaration.isReceived {
			declaredCount++
		} else if p != nil && !p.hasFailedProbe && (p.check == nil || view.Now >= p.check.sentAt+backgroundInterval) {
			undeclared = append(undeclared, p)
		}
	}
	if 2*declaredCount > len(members) && t.links[site].measured < SlowRoundTrip {
		for _, p := range undeclared {
			t.checkPeer(view, p)
		}
	}
}

// HandleDeclaration records the declaration of sender, or its withdrawal.
func (s *SlowLinks) HandleDeclaration(view component.View, sender *Peer, message *wire.SlowLinks) {
	if sender.index == component.NoValidator || sender.declaration.isReceived == message.IsDeclared {
		return
	}
	sender.declaration.isReceived = message.IsDeclared
	if !message.IsDeclared {
		delete(s.declaredAt, s.table.epoch.Sites[s.table.epoch.GetSiteIndex(sender.index)])
	}
	s.updateDeclaredSites(view)
}

func (s *SlowLinks) isSiteDeclared(site int) bool {
	_, isDeclared := s.declaredAt[s.table.epoch.Sites[site]]
	return isDeclared
}

// updateDeclaredSites gives a silent member that is heard again backgroundInterval to declare. A withdrawal acts at once.
func (s *SlowLinks) updateDeclaredSites(view component.View) {
	t := s.table
	maps.DeleteFunc(s.declaredAt, func(_ string, declaredAt time.Duration) bool {
		return view.Now >= declaredAt+backgroundInterval
	})
	for site, name := range t.epoch.Sites {
		if !s.haveAllMembersDeclared(view, site) {
			continue
		}
		if site == t.site && !s.isSiteDeclared(site) {
			s.bandwidth.delayTrial(view.Now)
		}
		s.declaredAt[name] = view.Now
	}
	var declaredSites, declaredLinks chain.Bitmap
	for site := range t.epoch.Sites {
		if s.isSiteDeclared(site) {
			declaredSites.Set(site)
		}
		if site != t.site && (s.isSiteDeclared(site) || s.isSiteDeclared(t.site)) {
			declaredLinks.Set(site)
		}
	}
	if len(declaredSites) > 0 && !t.Throttle.isMinority(declaredSites) { // The whole network is overloaded.
		declaredLinks = nil
	}
	t.setDeclaredLinks(view, declaredLinks)
}

// haveAllMembersDeclared ignores the members that cannot declare, since they are down or do not yet sign. A new
// connection ends no slowness before its first frame.
func (s *SlowLinks) haveAllMembersDeclared(view component.View, site int) (hasDeclaration bool) {
	for _, index := range s.table.epoch.GetSiteMembers(site) {
		isDeclared, canDeclare := s.isDeclared, view.Fence <= view.Height
		if p := s.table.members[index]; index != s.table.self {
			canDeclare = p != nil && p.canDeclare(view) && (p.returnedAt.IsSet() || !s.isSiteDeclared(site))
			isDeclared = p != nil && p.declaration.isReceived
		}
		if canDeclare && !isDeclared {
			return false
		}
		hasDeclaration = hasDeclaration || isDeclared
	}
	return hasDeclaration
}

// canDeclare is false only on current evidence: a fence that was claimed lately, or a probe that stays unanswered.
func (p *Peer) canDeclare(view component.View) bool {
	if view.Now < p.heardAt+backgroundInterval {
		return p.FenceHeight <= p.Height
	}
	return !p.hasFailedProbe || !p.probeTimer.isOverdue(view.Now)
}

// HandleBandwidthRequest answers whether or not this validator finds the site of sender slow. That site may have an
// earlier epoch, with other members, and learns of the present one only after an answer.
func (s *SlowLinks) HandleBandwidthRequest(now time.Duration, sender *Peer, request *wire.BandwidthRequest) {
	if sender.index != component.NoValidator && now >= sender.nextBandwidthResponseAt &&
		sender.TryServe(now, wire.BandwidthPaddingBytes) {
		sender.nextBandwidthResponseAt = now + component.TickInterval/2
		s.table.env.SendControl(sender.Name, &wire.BandwidthResponse{ID: request.ID})
	}
}

// HandleBandwidthResponse withdraws the declaration if the link has recovered. That ends the slowness of the whole site.
func (s *SlowLinks) HandleBandwidthResponse(view component.View, sender *Peer, response *wire.BandwidthResponse) {
	if s.bandwidth.hasRecovered(view.Now, s.table, sender, response.ID) {
		s.startTrial(view.Now)
		s.publishDeclaration(view)
	}
}

func (s *SlowLinks) startTrial(now time.Duration) {
	s.isDeclared = false
	s.trialUntil = now + trialDuration
}

// matchesMostLinks reports whether over half of the links to other sites match.
func (d *detector) matchesMostLinks(matches func(*link) bool) bool {
	var matchCount int
	for site := range d.links {
		if site != d.site && matches(&d.links[site]) {
			matchCount++
		}
	}
	return 2*matchCount > len(d.links)-1
}

// setDeclaredLinks makes the links to sites count as slow in all routes, and in this validator's reports.
func (d *detector) setDeclaredLinks(view component.View, sites chain.Bitmap) {
	if slices.Equal(d.declaredLinks, sites) {
		return
	}
	d.declaredLinks = sites
	for site := range d.links {
		d.updateLink(view, site)
	}
	d.recordChange()
}
