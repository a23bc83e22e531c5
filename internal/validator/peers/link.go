package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
)

const (
	// The round trip to a site is the minimum of sampleCount answers, and its link has failed after as many overdue
	// probes in a row. Consecutive probes go to different validators, so one slow validator or one lost packet does
	// not make a link look slow.
	sampleCount = 4
	// maxSamples bounds the probes remembered per site.
	maxSamples = 64
	// The round trip without a queue is the minimum of the last one to two basePeriod.
	basePeriod = time.Minute
	// A failed link without a frame for cutSilence was cut, and its connections repeat their packets for cutRecoveryDuration.
	cutSilence, cutRecoveryDuration = 2 * backgroundInterval, 5 * time.Second
)

// probe is a request whose answer shows that a peer is alive, and measures the round trip to its site.
type probe struct {
	id               uint32
	peer             *Peer // nil if the site had no connected validator.
	site             int
	sentAt, deadline time.Duration
	roundTrip        time.Duration // Valid if isAnswered.
	isAnswered       bool
	// isExtended means that the deadline was moved, once, because the delay may be this validator's own.
	isExtended, isOverdue bool
}

// linkState has two degrees of failure, because the quick verdict is often wrong on overloaded machines.
// It therefore only adds traffic on other routes, and withholds none.
type linkState uint8

const (
	linkHealthy linkState = iota
	// linkLate: answers are overdue. Routes go around the link where they can.
	linkLate
	// linkSlow: answers take SlowRoundTrip or never come. Batches are not pushed over the link.
	linkSlow
)

// link is what this validator's own probes and its neighbors' hints say of the way to one site.
type link struct {
	samples []*probe // Oldest first.
	// measured is the round trip by the latest answers, or 0.
	measured time.Duration
	// minima holds the shortest round trip of the basePeriod that ends at minimumUntil, and of the one before; 0 if none.
	minima       [2]time.Duration
	minimumUntil time.Duration
	// reporter is the neighbor whose hint makes the link count as failed, until samples since reportedAt decide.
	reporter   *Peer
	reportedAt time.Duration

	state                 linkState
	hasOverdue            bool
	heldUntil             time.Duration
	answeredAt, nextProbe time.Duration
	probeCount            int
	// heardAt is when the last frame arrived from the site.
	heardAt, cutRecoveryUntil time.Duration
	// newPeer has connected over a link that was cut, and gets the next probe at once.
	newPeer *Peer
}

func (l *link) addSample(sent *probe) { l.samples = recent.Append(l.samples, sent, maxSamples) }

// measureRoundTrip follows the answer to a sample.
func (l *link) measureRoundTrip(now time.Duration) {
	l.measured = component.Never
	var answerCount int
	for _, sent := range slices.Backward(l.samples) {
		if sent.isAnswered && answerCount < sampleCount {
			l.measured = min(l.measured, sent.roundTrip)
			answerCount++
		}
	}
	if now >= l.minimumUntil {
		l.minima = [2]time.Duration{l.measured, l.minima[0]}
		l.minimumUntil = now + basePeriod
	}
	l.minima[0] = min(l.minima[0], l.measured)
}

// getBaseRoundTrip returns the round trip without a queue, or 0 if it is unknown.
func (l *link) getBaseRoundTrip() time.Duration {
	return min(l.minima[0], cmp.Or(l.minima[1], l.minima[0]))
}

// getLeastRoundTrip returns the minimum of measured and of the samples that were sent from since.
func (l *link) getLeastRoundTrip(since time.Duration) time.Duration {
	least := l.measured
	for _, sent := range l.samples {
		if sent.isAnswered && sent.sentAt >= since {
			least = min(least, sent.roundTrip)
		}
	}
	return least
}

// findLateSample returns the earlier of the last two decided probes if both were overdue, or exceeded the base round trip
// by margin. A deep queue delays probes, and a shallow one drops them.
func (l *link) findLateSample(margin time.Duration) *probe {
	var hasLateSample bool
	for _, sent := range slices.Backward(l.samples) {
		switch {
		case !sent.isAnswered && !sent.isOverdue:
		case sent.isAnswered && sent.roundTrip <= l.getBaseRoundTrip()+margin:
			return nil
		case hasLateSample:
			return sent
		default:
			hasLateSample = true
		}
	}
	return nil
}

// isCongested reports whether frames arrive while the probes are late. After a cut that is so until TCP has recovered.
func (l *link) isCongested(now, margin time.Duration) bool {
	late := l.findLateSample(margin)
	return late != nil && now >= l.cutRecoveryUntil && (late.isAnswered || l.heardAt > late.deadline) &&
		now < l.heardAt+cutSilence
}

func (l *link) recordFrame(now time.Duration) {
	if now >= l.heardAt+cutSilence && l.state != linkHealthy {
		l.cutRecoveryUntil = now + cutRecoveryDuration
	}
	l.heardAt = now
}

// countFailures returns how many probes have been overdue since the last that was not, and how many have
// taken SlowRoundTrip since the last that was answered sooner.
func (l *link) countFailures(now time.Duration) (overdueCount, slowCount int) {
	hasTimely, hasFast := false, false
	for _, sent := range slices.Backward(l.samples) {
		elapsed := now - sent.sentAt
		if sent.isAnswered {
			elapsed = sent.roundTrip
		}
		isSlow := elapsed >= SlowRoundTrip
		hasTimely = hasTimely || sent.isAnswered && !sent.isOverdue
		hasFast = hasFast || sent.isAnswered && !isSlow
		if !hasTimely && sent.isOverdue {
			overdueCount++
		}
		if !hasFast && isSlow {
			slowCount++
		}
		if hasTimely && hasFast {
			break
		}
	}
	return overdueCount, slowCount
}

// hasSlowAnswer reports whether the latest answered sample has taken SlowRoundTrip.
func (l *link) hasSlowAnswer() bool {
	for _, sent := range slices.Backward(l.samples) {
		if sent.isAnswered {
			return sent.roundTrip >= SlowRoundTrip
		}
	}
	return false
}

// hasShortRoundTrip is false from the onset of a delay, before measured shows that.
func (l *link) hasShortRoundTrip(now time.Duration) bool {
	return !l.hasSlowAnswer() && (!l.hasOverdue || now < l.answeredAt+2*component.TickInterval)
}

func (l *link) updateState(now time.Duration) {
	overdueCount, slowCount := l.countFailures(now)
	l.hasOverdue = overdueCount > 0
	switch {
	case slowCount >= sampleCount || l.measured >= SlowRoundTrip:
		l.state = linkSlow
		l.reporter = nil
		if l.hasSlowAnswer() { // It may be slow only under load. One that was cut is healthy with its first answer.
			l.heldUntil = now + SlowRoundTrip
		}
	case now < l.heldUntil:
	case overdueCount >= sampleCount:
		l.state = linkLate
		l.reporter = nil
	case l.reporter != nil:
		l.state = linkLate
	default:
		l.state = linkHealthy
	}
}

// getRoundTrip returns the round trip for routing.
func (l *link) getRoundTrip(now time.Duration) time.Duration {
	switch l.state {
	case linkHealthy:
		return l.measured
	case linkLate:
		return LateRoundTrip
	default:
		// Of several slow links, one that answers is the better.
		return max(l.measured, now-l.answeredAt, SlowRoundTrip)
	}
}

// getTimeout returns how long an answer may take, apart from the margin for scheduling.
func (l *link) getTimeout() time.Duration {
	return cmp.Or(l.measured+l.measured/8, SlowRoundTrip)
}
