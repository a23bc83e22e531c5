package observation

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

const (
	// MaxBlockAge covers the interval of an idle chain and a slow commit.
	MaxBlockAge = chain.IdleBlockIntervalMs*time.Millisecond + 3*time.Second
	// announcementTimeout is how long a validator's word that it is current holds.
	announcementTimeout = time.Second
	// maxLag is how long an announced block may stay unapplied.
	maxLag = time.Second
	// maxDriftDivisor allows a validator's clock to run a tenth slower than the observer's, as while it is slewed.
	maxDriftDivisor = 10
)

// Follower decides whether an observer is current. It has no quorum of peers to ask, so it needs both a recent
// certified block time, which no peer can forge, and the word of a validator that is current itself, which fails
// sooner.
type Follower struct {
	env     *component.Environment
	sources map[string]*source
}

// source is a validator that says that it is current.
type source struct {
	// confirmedAt is when it sent its latest announcement whose height the observer has applied.
	confirmedAt monotonic.Optional
	// pendingHeight is the oldest announced height that is not applied, or 0. It was sent at pendingAt.
	pendingHeight uint64
	pendingAt     monotonic.Optional
	// announcedAt is when it sent its latest announcement, which had clockMs and was read at readAt.
	announcedAt, readAt time.Duration
	clockMs             int64
}

// recordSendTime estimates when an announcement was sent. One may have waited in a socket for long, so its age follows
// from the sender's clock. The two clocks need not agree: only the differences between announcements count.
func (s *source) recordSendTime(now time.Duration, clockMs int64) {
	sentAt := now
	if elapsedMs := clockMs - s.clockMs; s.clockMs != 0 && elapsedMs >= 0 {
		elapsed := time.Duration(min(elapsedMs, (now-s.announcedAt).Milliseconds()+1)) * time.Millisecond
		sentAt = min(s.announcedAt+elapsed+min(elapsed, now-s.readAt)/maxDriftDivisor, now)
	}
	s.announcedAt = sentAt
	s.readAt = now
	s.clockMs = clockMs
}

// NewFollower returns the state of an observer that has heard nobody.
func NewFollower(env *component.Environment) *Follower {
	return &Follower{env: env, sources: map[string]*source{}}
}

// RecordAnnouncement takes a validator's announcement, whose other fields are in sender.
func (f *Follower) RecordAnnouncement(view component.View, sender *peers.Peer, clockMs int64) {
	s := f.sources[sender.Name]
	if s == nil {
		s = new(source)
		f.sources[sender.Name] = s
	}
	s.recordSendTime(view.Now, clockMs)
	if sender.IsStopping {
		s.confirmedAt.Clear()
		s.pendingAt.Clear()
		s.pendingHeight = 0
	} else if s.pendingHeight <= view.AppliedHeight {
		s.confirmedAt = s.pendingAt
		s.pendingHeight = sender.Height
		s.pendingAt.Set(s.announcedAt)
	}
}

// ForgetSource records that a validator has disconnected.
func (f *Follower) ForgetSource(name string) { delete(f.sources, name) }

// IsCurrent reports whether the observer may answer clients. blockTimeMs is the time of its last applied block.
func (f *Follower) IsCurrent(view component.View, blockTimeMs int64) bool {
	return view.Now <= f.GetExpiry(view, blockTimeMs)
}

// GetExpiry returns the time through which IsCurrent holds without a further input.
func (f *Follower) GetExpiry(view component.View, blockTimeMs int64) time.Duration {
	return min(f.getConfirmationExpiry(view), view.Now+MaxBlockAge-f.getBlockAge(view, blockTimeMs))
}

// DescribeStaleness returns why IsCurrent is false, or "".
func (f *Follower) DescribeStaleness(view component.View, blockTimeMs int64) string {
	hasSource := false
	for _, s := range f.sources {
		hasSource = hasSource || s.pendingAt.IsSet() && view.Now <= s.announcedAt+announcementTimeout
	}
	switch {
	case f.IsCurrent(view, blockTimeMs):
		return ""
	case !hasSource:
		return "no ready validator of its site answers: they are down, governance has not admitted this observer " +
			"there, or it has missed a change of their addresses"
	case view.Now > f.getConfirmationExpiry(view):
		return "it is catching up with the validators of its site"
	}
	return fmt.Sprintf("its latest block is %s old; the chain is stalled, or this clock is ahead",
		f.getBlockAge(view, blockTimeMs).Round(100*time.Millisecond))
}

// getConfirmationExpiry returns the time through which the observer holds what some current validator held at most
// maxLag before.
func (f *Follower) getConfirmationExpiry(view component.View) time.Duration {
	expiry := view.Now - 1
	for _, s := range f.sources {
		confirmedAt := s.confirmedAt
		if s.pendingHeight <= view.AppliedHeight {
			confirmedAt = s.pendingAt
		}
		if sentAt, isConfirmed := confirmedAt.Get(); isConfirmed {
			expiry = max(expiry, sentAt+maxLag)
		}
	}
	return expiry
}

// getBlockAge counts from the block's arrival if its time is later than that.
func (f *Follower) getBlockAge(view component.View, blockTimeMs int64) time.Duration {
	return max(f.env.Clock.GetWallTime().Sub(time.UnixMilli(blockTimeMs)), view.Now-view.ProgressAt)
}
