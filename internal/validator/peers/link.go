package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/relay"
)

const (
	// The round trip to a site is the minimum of roundTripSampleCount answers, and its link has failed after
	// failedSampleCount overdue probes in a row. Consecutive probes go to different validators, so one slow
	// validator or one lost packet does not make a link look slow.
	roundTripSampleCount, failedSampleCount = 3, 4
	// maxSamples bounds the probes remembered per site.
	maxSamples = 64

	// A link that has failed stays out of use for a hold-down time. That doubles if the link fails again
	// within stableDuration, as one does that is slow only under load.
	minHoldDown, maxHoldDown = 500 * time.Millisecond, 8 * time.Second
	stableDuration           = 10 * time.Second
)

// probe is a request whose answer shows that a peer is alive, and measures the round trip to its site.
type probe struct {
	id               uint32
	peer             *Peer // nil if the site had no connected validator.
	site             int
	sentAt, deadline time.Duration
	roundTrip        time.Duration // 0 until answered.
	// isExtended means that the deadline was moved, once, because this validator was not listening.
	isExtended, isOverdue bool
}

// link is what this validator's own probes and its neighbours' hints say of the way to one site.
type link struct {
	samples []*probe // Oldest first.
	// measured is the round trip by the latest answers, or 0.
	measured time.Duration
	// accuser is the neighbour whose hint makes the link count as failed, until samples since accusedAt decide.
	accuser   *Peer
	accusedAt time.Duration

	hasFailed              bool
	holdDown, heldUntil    time.Duration
	recoveredAt, nextProbe time.Duration
	probeCount             int
}

func (l *link) addSample(sent *probe) {
	l.samples = append(l.samples, sent)
	l.samples = slices.Delete(l.samples, 0, max(0, len(l.samples)-maxSamples))
}

func (l *link) findSample(id uint32) *probe {
	for _, sent := range slices.Backward(l.samples) {
		if sent.id == id {
			return sent
		}
	}
	return nil
}

func (l *link) measureRoundTrip() {
	shortest, answerCount := relay.Never, 0
	for _, sent := range slices.Backward(l.samples) {
		if sent.roundTrip != 0 && answerCount < roundTripSampleCount {
			shortest, answerCount = min(shortest, sent.roundTrip), answerCount+1
		}
	}
	if answerCount > 0 {
		l.measured = shortest
	}
}

// countOverdue returns how many of the latest probes that have had their time are unanswered.
func (l *link) countOverdue() (count int) {
	for _, sent := range slices.Backward(l.samples) {
		if sent.roundTrip != 0 {
			break
		}
		if sent.isOverdue {
			count++
		}
	}
	return count
}

func (l *link) updateFailure(now time.Duration) {
	hadFailed := l.hasFailed
	l.hasFailed = l.countOverdue() >= failedSampleCount || l.measured >= relay.SlowRoundTrip
	switch {
	case l.hasFailed && !hadFailed:
		if l.holdDown = min(2*l.holdDown, maxHoldDown); l.holdDown == 0 || now >= l.recoveredAt+stableDuration {
			l.holdDown = minHoldDown
		}
		l.accuser, l.heldUntil = nil, now+l.holdDown
	case hadFailed && !l.hasFailed:
		l.recoveredAt = max(now, l.heldUntil)
	}
}

func (l *link) isSlow(now time.Duration) bool {
	return l.hasFailed || l.accuser != nil || now < l.heldUntil
}

// getRoundTrip returns the round trip for routing, which is at least relay.SlowRoundTrip if the link is slow.
func (l *link) getRoundTrip(now time.Duration) time.Duration {
	switch {
	case !l.isSlow(now):
		return l.measured
	case l.countOverdue() >= failedSampleCount:
		return max(l.measured, unreachableRoundTrip)
	}
	return max(l.measured, relay.SlowRoundTrip)
}

// getTimeout returns how long an answer may take, apart from the margin for scheduling.
func (l *link) getTimeout() time.Duration {
	return cmp.Or(l.measured+l.measured/8, relay.SlowRoundTrip)
}
