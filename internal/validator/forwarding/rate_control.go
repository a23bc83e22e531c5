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
	// For congestionMemory after a decrease, the rate rises slowly near the one that was too high.
	congestionMemory = 20 * time.Second
	// The least delay of one to two periods of baseDelayPeriod counts as that of an empty queue.
	baseDelayPeriod = 15 * time.Second
)

// getTimestamp returns now as a wire.Timing holds it. It is never 0.
func getTimestamp(now time.Duration) uint32 { return max(uint32(now.Milliseconds()), 1) }

// rateController sets the rate to one peer by the queue delay that the peer reports. A retransmission looks like a long
// delay. The peer's reports affect only what is sent to it.
type rateController struct {
	bytesPerSecond int
	// changedAt keeps the reports on earlier frames from changing the rate again.
	changedAt time.Duration
	isLimited bool
	// congestedRate is the rate before the last decrease, at congestedAt.
	congestedRate int
	congestedAt   time.Duration
}

func (c *rateController) getDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(c.bytesPerSecond)
}

func getHighDelay(bytesPerSecond int) time.Duration {
	return highQueueDelay + burstBytes*time.Second/time.Duration(bytesPerSecond)
}

// computeReducedRate returns a half to three quarters of a rate that has caused delay.
func computeReducedRate(bytesPerSecond int, delay time.Duration) int {
	factor := min(max(float64(getHighDelay(bytesPerSecond))/float64(delay), 0.5), 0.75)
	return max(int(float64(bytesPerSecond)*factor), minBytesPerSecond)
}

func (c *rateController) handleReport(now time.Duration, report *wire.Timing) {
	age := time.Duration(getTimestamp(now)-report.EchoMs) * time.Millisecond
	delay := time.Duration(report.QueueDelayMs) * time.Millisecond
	switch isCurrent := now-age > c.changedAt; {
	case report.EchoMs == 0:
		return
	case !isCurrent:
		if c.congestedAt == c.changedAt && c.congestedRate > 0 { // The same congestion may prove worse.
			c.bytesPerSecond = min(c.bytesPerSecond, computeReducedRate(c.congestedRate, delay))
		}
		return
	case delay > getHighDelay(c.bytesPerSecond):
		c.congestedRate = c.bytesPerSecond
		c.congestedAt = now
		c.bytesPerSecond = computeReducedRate(c.congestedRate, delay)
	case delay < lowQueueDelay+c.getDuration(packetBytes)*3/4 && c.isLimited:
		raised := c.bytesPerSecond * 3 / 2
		if c.congestedRate > 0 && now < c.congestedAt+congestionMemory {
			raised = max(min(raised, c.congestedRate*3/4), c.bytesPerSecond*17/16)
		}
		c.bytesPerSecond = min(raised, maxBytesPerSecond)
	default:
		return
	}
	c.changedAt = now
	c.isLimited = false
}

// delayMeter measures the queue delay of one peer's frames. A delay includes the offset between the two clocks, so
// delays compare modulo 2^32.
type delayMeter struct {
	// leastDelays are those of the current period, which ends at periodEnd, and of the one before.
	leastDelays [2]uint32
	periodEnd   time.Duration
	report      wire.Timing
}

func (m *delayMeter) recordFrame(now time.Duration, sentMs uint32) {
	delay := getTimestamp(now) - sentMs
	if m.periodEnd == 0 || now >= m.periodEnd+baseDelayPeriod {
		m.leastDelays[0] = delay
	}
	if now >= m.periodEnd {
		m.leastDelays = [2]uint32{delay, m.leastDelays[0]}
		m.periodEnd = now + baseDelayPeriod
	}
	if int32(delay-m.leastDelays[0]) < 0 {
		m.leastDelays[0] = delay
	}
	excess := max(int32(delay-m.leastDelays[0]), int32(delay-m.leastDelays[1]))
	m.report.EchoMs = sentMs
	m.report.QueueDelayMs = max(m.report.QueueDelayMs, uint16(min(excess, math.MaxUint16)))
}

// takeTiming returns the wire.Timing of a frame that leaves now.
func (m *delayMeter) takeTiming(now time.Duration) *wire.Timing {
	timing := m.report
	timing.SentMs = getTimestamp(now)
	m.report = wire.Timing{}
	return &timing
}
