package peers

import (
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A link has recovered if the padding of a wire.BandwidthResponse takes at most maxPaddingTime, which is 16 Mbit/s.
	// Load and queues only add to that time, so one such response suffices.
	maxPaddingTime = 6 * time.Millisecond
	// One member probes one peer for bandwidthTerm, in which their connection's window regains the size of the padding.
	bandwidthTerm = 4 * time.Second
	// A site that is slow again within maxTrialDelay of a trial waits four times as long for the next one.
	firstTrialDelay, maxTrialDelay = time.Second, time.Minute
)

// bandwidthProbe tells when a slow site should try to carry the chain again. The round trips cannot: those of a
// throttled link that has lost only bandwidth are normal.
type bandwidthProbe struct {
	trialDelay backoff.Period
	// peer has the unanswered request, whose ID is sentAt. It is nil without one.
	peer   *Peer
	sentAt time.Duration
	term   uint64
}

// delayTrial follows the start of the own site's slowness.
func (b *bandwidthProbe) delayTrial(now time.Duration) {
	b.trialDelay.Start(now, firstTrialDelay, maxTrialDelay, maxTrialDelay)
}

func (b *bandwidthProbe) isTrialAllowed(now time.Duration) bool { return now >= b.trialDelay.Until }

// sendRequest has an effect on one member of the site, and only while the link's round trip is normal.
func (b *bandwidthProbe) sendRequest(view component.View, t *Table) {
	term := uint64(t.env.Clock.GetWallTime().UnixNano() / int64(bandwidthTerm))
	if len(t.links) < 2 || !b.isTrialAllowed(view.Now) || b.peer != nil && term == b.term ||
		t.ChooseMember(t.site, term, component.NoValidator, t.IsAlive) != t.self {
		return
	}
	site := (t.site + 1 + int(term%uint64(len(t.links)-1))) % len(t.links)
	canAnswer := func(index int) bool { return t.members[index].Protocol >= wire.SlowLinksPeerProtocol }
	index := t.ChooseMember(site, DrawSeed(term, site), component.NoValidator, canAnswer)
	if index == component.NoValidator || !canAnswer(index) || t.links[site].measured >= SlowRoundTrip {
		return
	}
	b.peer = t.members[index]
	b.sentAt = view.Now
	b.term = term
	t.env.SendControl(b.peer.Name, &wire.BandwidthRequest{ID: uint64(b.sentAt)})
}

// hasRecovered takes the response with id.
func (b *bandwidthProbe) hasRecovered(now time.Duration, t *Table, sender *Peer, id uint64) bool {
	if sender != b.peer || id != uint64(b.sentAt) || sender.index == component.NoValidator {
		return false
	}
	b.peer = nil
	// The round trip inside the site is what the load of the machines adds to any answer.
	paddingTime := now - b.sentAt - t.links[t.epoch.GetSiteIndex(sender.index)].getBaseRoundTrip()
	return paddingTime <= maxPaddingTime+t.links[t.site].measured
}
