package peers

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	// servedBytesPerSecond limits the answers to one peer.
	servedBytesPerSecond = 32 << 20
	// RequestCostBytes is what an answer counts at least if it takes a search or a read from the disk.
	RequestCostBytes = 256 << 10
	// wastedCheckCost allows 100 wasted checks a second in each budget, and wasteBurst's worth at once.
	wastedCheckCost = 10 * time.Millisecond
	wasteBurst      = time.Second
	// ignoredRelayDuration is how long a peer that has spent a budget gets no relay work, or stays a poor source.
	ignoredRelayDuration = time.Minute
)

// CheckBudget limits the signature checks that a peer may cause in vain.
type CheckBudget struct{ budget component.Budget }

// IsSpent reports whether the peer may cause no further check now.
func (b *CheckBudget) IsSpent(now time.Duration) bool { return b.budget.IsSpent(now, wasteBurst) }

// ChargeChecks charges checkCount checks that failed or added nothing.
func (b *CheckBudget) ChargeChecks(now time.Duration, checkCount int) {
	b.budget.Charge(now, time.Duration(checkCount)*wastedCheckCost)
}

// RateLimits is a peer's use of this validator's resources.
//
// Signature checks that fail or add nothing are charged to the peer that caused them, and a peer whose
// budget is spent is ignored. An honest relay may verify with
// a guessed epoch, so relayed content has a budget of its own. The first-hand budget covers what the peer has signed
// or verified itself, and liveness needs only first-hand messages. See journal/decisions/consensus/peer-budgets.md.
type RateLimits struct {
	env      *component.Environment
	peerName string

	served                         component.Budget
	firstHandChecks, relayedChecks CheckBudget
	// heightChecks is separate because an honest quorum fails them after an epoch change that this validator lacks.
	heightChecks CheckBudget
	// BatchChecks is charged only for invalid signatures of batches, which no honest validator passes on.
	BatchChecks CheckBudget

	// unansweredUntil is set while the peer counts as one that leaves requests for batches unanswered.
	unansweredUntil time.Duration

	nextRejectionLog, ignoredUntil time.Duration
	// hintDebtUntil is when the peer's budget of hints is full again, and lastWrongHint when the last one arrived.
	hintDebtUntil, lastWrongHint time.Duration
}

// chargeWrongHint charges once for the hint that arrived at arrivedAt, however many failures it reported.
func (l *RateLimits) chargeWrongHint(now, arrivedAt time.Duration) {
	if arrivedAt != l.lastWrongHint {
		l.hintDebtUntil, l.lastWrongHint = max(l.hintDebtUntil, now)+wrongHintCost, arrivedAt
	}
}

// TryServe reports whether the peer may have an answer of byteCount bytes now, and if so charges it.
func (l *RateLimits) TryServe(now time.Duration, byteCount int) bool {
	return l.served.TryCharge(now, byteCount, servedBytesPerSecond)
}

// GetNextDownloadTime returns the time from which the peer may have blocks. They leave half of its burst for TryServe.
func (l *RateLimits) GetNextDownloadTime() time.Duration { return l.served.GetHalfBurstTime() }

// ChargeServedBytes charges an answer that is already sent.
func (l *RateLimits) ChargeServedBytes(now time.Duration, byteCount int) {
	l.served.Charge(now, time.Duration(byteCount)*time.Second/servedBytesPerSecond)
}

// RecordUnansweredRequest takes a request for batches that has timed out.
func (l *RateLimits) RecordUnansweredRequest(now time.Duration) {
	l.unansweredUntil = now + ignoredRelayDuration
}

// RecordAnswer takes a requested batch that the peer was the first to deliver.
func (l *RateLimits) RecordAnswer(now time.Duration) { l.unansweredUntil = now }

// HasRecentTimeout reports whether the peer's last request for batches has timed out lately.
func (l *RateLimits) HasRecentTimeout(now time.Duration) bool { return now < l.unansweredUntil }

// RejectMessage records a malformed or invalid message.
func (l *RateLimits) RejectMessage(now time.Duration, err error) {
	isThrottled := now < l.nextRejectionLog
	if !isThrottled {
		l.nextRejectionLog = now + component.TickInterval
	}
	l.env.Emit(event.MessageRejected{Peer: l.peerName, Err: err, IsThrottled: isThrottled})
}

// isIgnoredAsRelay reports whether what the peer relays has been dropped unverified within ignoredRelayDuration.
func (l *RateLimits) isIgnoredAsRelay(now time.Duration) bool {
	if l.relayedChecks.IsSpent(now) || l.firstHandChecks.IsSpent(now) || l.BatchChecks.IsSpent(now) {
		l.ignoredUntil = now + ignoredRelayDuration
	}
	return now < l.ignoredUntil
}

// Source is the peer that delivered a proposal, votes or evidence, and whether it vouches for them.
type Source struct {
	*Peer
	IsFirstHand bool
}

func (s Source) getCheckBudget() *CheckBudget {
	if s.IsFirstHand {
		return &s.firstHandChecks
	}
	return &s.relayedChecks
}

// IsRateLimited reports whether the source's messages are ignored now.
func (s Source) IsRateLimited(now time.Duration) bool { return s.getCheckBudget().IsSpent(now) }

// ChargeUselessChecks charges checks that added nothing.
func (s Source) ChargeUselessChecks(now time.Duration, checkCount int) {
	s.getCheckBudget().ChargeChecks(now, checkCount)
}

// ChargeFailedChecks charges a failed batch of checks, which is then repeated one by one.
func (s Source) ChargeFailedChecks(now time.Duration, checkCount int) {
	s.ChargeUselessChecks(now, 2*checkCount)
	if s.IsFirstHand {
		s.firstHandChecks.budget.Charge(now, component.MaxBudgetDebt) // The signature proves its sender faulty.
		s.env.Emit(event.PeerFaulty{Peer: s.Name})
	}
}
