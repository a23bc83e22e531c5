package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A validator's lag is how long work waits on its machine. One that lags its site declares itself slow. It then votes
// and sends its clients' batches, but has no role for which others wait. Only its own declaration makes a validator
// slow, so a false one takes roles from its sender alone. See journal/decisions/consensus/slow-validators.md.

const (
	// The lag is a moving average over lagSampleCount ticks.
	lagSampleCount = 32
	// A validator is slow above 1.5 times its site's median plus lagMargin. It recovers at half of that excess.
	lagMargin = 15 * time.Millisecond
	// Without its roles a slow validator lags less. So a declaration lasts at least firstSlowPeriod, and four times as
	// long if it follows the last within maxSlowPeriod.
	firstSlowPeriod, maxSlowPeriod = 20 * time.Second, 10 * time.Minute
	// The local site gets the lag every lagInterval, and the other sites get a declaration every declarationInterval.
	// Both wait for another frame to the same peer for up to lagInterval, and expire after lagLifetime.
	lagInterval, declarationInterval, lagLifetime = time.Second, 5 * time.Second, 12 * time.Second
	// At most one part in slowMemberDivisor of a site, rounded up, is slow.
	slowMemberDivisor = 3
)

// lagReport is a peer's latest wire.Lag.
type lagReport struct {
	wire.Lag
	expiresAt time.Duration
}

func (r lagReport) getDeclared(now time.Duration) time.Duration {
	if now >= r.expiresAt {
		return 0
	}
	return r.Declared
}

// LagTracker measures this validator's lag, exchanges it, and finds the slow validators.
type LagTracker struct {
	mesh                            *Mesh
	own                             wire.Lag
	slowPeriod                      backoff.Period
	nextReportAt, nextDeclarationAt time.Duration
	slowest                         []int
}

// GetOwnLag returns this validator's lag.
func (l *LagTracker) GetOwnLag() time.Duration { return l.own.Current }

// IsSelfSlow reports whether this validator has declared itself slow.
func (l *LagTracker) IsSelfSlow() bool { return l.own.Declared > 0 }

// ListSlow returns the slow validators of the epoch after the tip, slowest first. The caller must not change the slice.
func (l *LagTracker) ListSlow(epoch *chain.Epoch) []int {
	if epoch != l.mesh.epoch {
		return nil
	}
	return l.slowest
}

// RunTick takes one sample of this validator's lag, and sends what is due.
func (l *LagTracker) RunTick(view component.View, sample time.Duration) {
	l.own.Current += (min(sample, wire.MaxLag) - l.own.Current) / lagSampleCount
	if l.mesh.self == component.NoValidator || !l.mesh.epoch.Parameters.GetProtocol().HasSlowValidators {
		return
	}
	switch hasChanged := l.updateDeclaration(view.Now); {
	case hasChanged:
		l.sendLag(view.Now, true, 0)
	case l.own.Declared > 0 && view.Now >= l.nextDeclarationAt:
		l.sendLag(view.Now, true, lagInterval)
	case view.Now >= l.nextReportAt:
		l.sendLag(view.Now, false, lagInterval)
	}
}

// updateDeclaration reports whether it has changed the declared lag. That ranks the slow validators, so it follows the
// current lag only in steps, which all receivers take together.
func (l *LagTracker) updateDeclaration(now time.Duration) bool {
	current, declared := wire.RoundLag(l.own.Current), l.own.Declared
	median, hasMedian := l.computeSiteMedian(now)
	allowedExcess := median/2 + lagMargin
	switch {
	case declared == 0 && hasMedian && current > median+allowedExcess:
		l.own.Declared = current
		l.slowPeriod.Start(now, firstSlowPeriod, maxSlowPeriod, maxSlowPeriod)
	case declared > 0 && now >= l.slowPeriod.Until && (!hasMedian || current <= median+allowedExcess/2):
		l.own.Declared = 0
		l.slowPeriod.Until = now
	case declared > 0 && (current > 3*declared/2 || current < declared/2 && current > lagMargin):
		l.own.Declared = current
		return true
	default:
		return false
	}
	l.mesh.env.Emit(event.SlownessDeclared{IsSlow: l.own.Declared > 0, Lag: current, SiteLag: median})
	return true
}

// computeSiteMedian returns the median lag of the other members of the local site.
func (l *LagTracker) computeSiteMedian(now time.Duration) (median time.Duration, found bool) {
	var lags []time.Duration
	for _, index := range l.mesh.epoch.GetSiteMembers(l.mesh.site) {
		if p := l.mesh.members[index]; p != nil && now < p.lag.expiresAt {
			lags = append(lags, p.lag.Current)
		}
	}
	if slices.Sort(lags); len(lags) == 0 {
		return 0, false
	}
	return lags[len(lags)/2], true
}

func (l *LagTracker) sendLag(now time.Duration, includesOtherSites bool, maxDelay time.Duration) {
	if l.nextReportAt = now + lagInterval; includesOtherSites {
		l.nextDeclarationAt = now + declarationInterval
	}
	encoded := wire.EncodeMessage(&l.own)
	for _, p := range l.mesh.members {
		if p != nil && p.Protocol >= wire.LagPeerProtocol && (includesOtherSites || !l.mesh.IsRemote(p)) {
			l.mesh.env.Outbox.Enqueue(p.Name, component.ClassControl, encoded, now+maxDelay)
		}
	}
}

// HandleConnect tells a newly connected peer of this validator's declaration.
func (l *LagTracker) HandleConnect(p *Peer) {
	if l.own.Declared > 0 && p.Protocol >= wire.LagPeerProtocol {
		l.mesh.env.SendControl(p.Name, &l.own)
	}
}

// HandleLag records the lag of sender. It takes effect at the next Table.UpdateRelays, which follows each height.
func (l *LagTracker) HandleLag(now time.Duration, sender *Peer, lag *wire.Lag) {
	sender.lag = lagReport{*lag, now + lagLifetime}
}

func (l *LagTracker) getDeclaredLag(now time.Duration, index int) time.Duration {
	if p := l.mesh.members[index]; p != nil {
		return p.lag.getDeclared(now)
	} else if index == l.mesh.self {
		return l.own.Declared
	}
	return 0
}

// updateSlow applies the bound of each site to the declarations, and returns the slow validators.
func (l *LagTracker) updateSlow(now time.Duration) (slow chain.Bitmap) {
	epoch := l.mesh.epoch
	if l.slowest = nil; !epoch.Parameters.GetProtocol().HasSlowValidators {
		return nil
	}
	var declarers []int
	for index := range epoch.Validators {
		if l.getDeclaredLag(now, index) > 0 {
			declarers = append(declarers, index)
		}
	}
	slices.SortStableFunc(declarers, func(a, b int) int {
		return cmp.Compare(l.getDeclaredLag(now, b), l.getDeclaredLag(now, a))
	})
	countsBySite := map[int]int{}
	for _, index := range declarers {
		site := epoch.GetSiteIndex(index)
		if slowMemberDivisor*countsBySite[site] < len(epoch.GetSiteMembers(site)) {
			countsBySite[site]++
			l.slowest = append(l.slowest, index)
			slow.Set(index)
		}
	}
	return slow
}
