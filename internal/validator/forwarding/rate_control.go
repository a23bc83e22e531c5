package forwarding

import (
	"math"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A flow starts at its share of initialLinkBytesPerSecond, which leaves room for probes on a link of 1 Mbit/s.
	initialLinkBytesPerSecond            = 115_000
	minBytesPerSecond, maxBytesPerSecond = 1000, 4 << 20
	// The rate rises only while messages wait minLimitedDelay for it, so it stays near one that has been tested.
	minLimitedDelay = 100 * time.Millisecond
	// A lone packet seems to queue for its own transmission time. So the rate rises below lowQueueDelay plus three
	// quarters of that time, and falls above highQueueDelay plus the time of a burst.
	lowQueueDelay, highQueueDelay = 50 * time.Millisecond, 150 * time.Millisecond
	// A high delay must repeat within confirmationRounds times the age of its report.
	confirmationRounds = 2
	// The least delay counts as that of an empty queue. It rises with the link's, once the least delays of two consecutive
	// periods of baseDelayPeriod differ by under maxBaseDrift. Those of a queue that fills or drains do not.
	baseDelayPeriod, maxBaseDrift = 5 * time.Second, 50 * time.Millisecond
)

// getTimestamp returns now as a wire.Timing holds it. It is never 0.
func getTimestamp(now time.Duration) uint32 { return max(uint32(now.Milliseconds()), 1) }

// rateController sets the rate to one peer by the queue delay that the peer reports. A retransmission looks like a long
// delay. The peer's reports affect only what is sent to it.
type rateController struct {
	// Only a confirmed delay takes bytesPerSecond below initialRate.
	bytesPerSecond, initialRate int
	// changedAt keeps the reports on earlier frames from changing the rate again.
	changedAt time.Duration
	isLimited bool
	// congestedRate is the rate before the last decrease, at congestedAt.
	congestedRate int
	congestedAt   time.Duration
	// Another high delay before suspectedUntil confirms suspectedDelay.
	suspectedUntil, suspectedDelay time.Duration
}

func (c *rateController) getDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(c.bytesPerSecond)
}

func getHighDelay(bytesPerSecond int) time.Duration {
	return highQueueDelay + burstBytes*time.Second/time.Duration(bytesPerSecond)
}

// computeReducedRate returns a half to three quarters of congestedRate, and at least half of initialRate. BBR learns a
// lowered rate and then delays frames itself, so the two would follow each other down on an idle link.
func (c *rateController) computeReducedRate(delay time.Duration) int {
	factor := min(max(float64(getHighDelay(c.congestedRate))/float64(delay), 0.5), 0.75)
	return max(int(float64(c.congestedRate)*factor), c.initialRate/2, minBytesPerSecond)
}

func (c *rateController) handleReport(now time.Duration, report *wire.Timing) {
	age := time.Duration(getTimestamp(now)-report.EchoMs) * time.Millisecond
	delay := time.Duration(report.QueueDelayMs) * time.Millisecond
	// The delays of a stalled connection fall from the first frame on, and those of a growing queue rise.
	isRising := c.suspectedDelay > 0 && delay > c.suspectedDelay*5/4
	switch isCurrent := now-age > c.changedAt || isRising && now < c.suspectedUntil; {
	case report.EchoMs == 0:
		return
	case !isCurrent:
		if c.congestedAt == c.changedAt && c.congestedRate > 0 { // The same congestion may prove worse.
			c.bytesPerSecond = min(c.bytesPerSecond, c.computeReducedRate(delay))
		}
		return
	case delay > getHighDelay(c.bytesPerSecond) && now >= c.suspectedUntil:
		// One lost packet, or BBR's probe of the round trip, delays the frames of one round too.
		c.bytesPerSecond = max(c.bytesPerSecond*3/4, min(c.bytesPerSecond, c.initialRate))
		c.suspectedUntil = now + confirmationRounds*age
		c.suspectedDelay = delay
		c.changedAt = now
		return
	case delay > getHighDelay(c.bytesPerSecond):
		c.suspectedUntil = now + confirmationRounds*age
		c.suspectedDelay = 0
		c.congestedRate = c.bytesPerSecond
		c.congestedAt = now
		c.bytesPerSecond = c.computeReducedRate(delay)
	case delay < lowQueueDelay+c.getDuration(packetBytes)*3/4 && c.isLimited && now >= c.suspectedUntil &&
		now-age > c.changedAt+c.getDuration(burstBytes): // The first packets at a rate show no queue.
		raised := c.bytesPerSecond * 3 / 2
		if c.bytesPerSecond < c.congestedRate*5/4 { // It rises slowly near a rate that was too high.
			raised = max(min(raised, c.congestedRate*3/4), c.bytesPerSecond*17/16)
		}
		c.bytesPerSecond = min(raised, maxBytesPerSecond)
	default:
		return
	}
	c.changedAt = now
	c.isLimited = false
}

// delayMeter measures the queue delay of one peer's frames.
type delayMeter struct {
	// offset is the first frame's delay, modulo 2^32. It includes that between the two clocks, and the other delays are
	// relative to it.
	offset uint32
	// periodDelay and previousDelay are the least of the period that ends at periodEnd, and of the one before.
	baseDelay, periodDelay, previousDelay time.Duration
	periodEnd                             time.Duration
	report                                wire.Timing
}

func (m *delayMeter) recordFrame(now time.Duration, sentMs uint32) {
	if m.periodEnd == 0 {
		m.offset = getTimestamp(now) - sentMs
	}
	delay := time.Duration(int32(getTimestamp(now)-sentMs-m.offset)) * time.Millisecond
	if now >= m.periodEnd {
		if (m.periodDelay - m.previousDelay).Abs() < maxBaseDrift {
			m.baseDelay = min(m.periodDelay, m.previousDelay)
		}
		m.previousDelay = m.periodDelay
		m.periodDelay = delay
		m.periodEnd = now + baseDelayPeriod
	}
	m.periodDelay = min(m.periodDelay, delay)
	m.baseDelay = min(m.baseDelay, delay)
	m.report.EchoMs = sentMs
	m.report.QueueDelayMs = max(m.report.QueueDelayMs, uint16(min((delay-m.baseDelay).Milliseconds(), math.MaxUint16)))
}

// takeTiming returns the wire.Timing of a frame that leaves now.
func (m *delayMeter) takeTiming(now time.Duration) *wire.Timing {
	timing := m.report
	timing.SentMs = getTimestamp(now)
	m.report = wire.Timing{}
	return &timing
}
