package forwarding

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

const (
	// Once the links work again, clients with more than maxHealedBytes pending are faster through another site's API.
	maxHealedBytes = creditBytes / 2
	// minTipAge tells a slow site from a validator whose neighbors have working links, and so deliver every block.
	minTipAge = 900 * time.Millisecond
	// silenceTimeout without a frame from another site means that the links are cut. Once a frame has arrived that long
	// after their failure, they are known to be slow, and slowSilenceTimeout applies.
	silenceTimeout, slowSilenceTimeout = 1500 * time.Millisecond, 10 * time.Second
	// After resultTimeout without any result the validator refuses submissions for retryDelay, as if it could not
	// forward. Servers of release 0.4.0 supply no new epoch, and do not serve a site that only declares slow links.
	resultTimeout = 20 * time.Second
	retryDelay    = 15 * time.Second
)

// activation is the state from which a Forwarder decides when to start and to end.
type activation struct {
	isActive      atomic.Bool
	wasIsolated   bool
	isolatedAt    time.Duration
	inactiveUntil time.Duration
}

// IsActive reports whether Submit takes the clients' batches. It is safe from any goroutine.
func (f *Forwarder) IsActive() bool { return f.activation.isActive.Load() }

// IsNeeded reports whether the forwarder is active, or may become so.
func (f *Forwarder) IsNeeded() bool { return f.IsActive() || f.peers.Throttle.IsIsolated() }

// updateActivation starts or ends forwarding.
func (f *Forwarder) updateActivation(view component.View, isReady bool, pool LocalPool) {
	if f.activation.wasIsolated && !f.peers.Throttle.IsIsolated() {
		f.sender.resetTimeouts(view.Now)
	} else if !f.activation.wasIsolated && f.peers.Throttle.IsIsolated() {
		f.activation.isolatedAt = view.Now
	}
	f.activation.wasIsolated = f.peers.Throttle.IsIsolated()
	if len(f.pending) > 0 && view.Now >= f.waitingSince+resultTimeout {
		f.activation.inactiveUntil = view.Now + retryDelay
		f.waitingSince = view.Now
	}
	if isActive := f.shouldForward(view, isReady); isActive != f.activation.isActive.Swap(isActive) {
		f.env.Emit(event.ForwardingChanged{IsActive: isActive})
		f.takeRecentBatches(view, pool)
	}
}

func (f *Forwarder) shouldForward(view component.View, isReady bool) bool {
	switch isIsolated := f.peers.Throttle.IsIsolated(); {
	case !isIsolated && (!f.IsActive() || isReady || f.pendingBytes > maxHealedBytes),
		view.IsStopping, view.IsSuspended, view.Now < f.activation.inactiveUntil:
		return false
	case !f.IsActive() && isReady && f.env.GetWallMs() < view.TimeMs+minTipAge.Milliseconds():
		f.env.WakeAt(view.Now + time.Duration(view.TimeMs-f.env.GetWallMs())*time.Millisecond + minTipAge)
		return false
	}
	return slices.ContainsFunc(f.peers.ListPeers(), func(p *peers.Peer) bool {
		timeout := silenceTimeout
		if f.activation.wasIsolated && p.GetHeardAt() >= f.activation.isolatedAt+silenceTimeout {
			timeout = slowSilenceTimeout
		}
		return f.sender.canServe(p) && view.Now < max(p.GetHeardAt(), f.activation.isolatedAt)+timeout
	})
}
