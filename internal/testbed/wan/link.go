package wan

import (
	"math/rand/v2"
	"time"
)

const (
	// The queue before a link's rate limit holds queueDuration of traffic, and at least minQueueBytes.
	queueDuration = 100 * time.Millisecond
	minQueueBytes = 64 << 10
	// reorderDelay is the extra delay of a reordered packet; later packets overtake it.
	reorderDelay = 10 * time.Millisecond
)

// conditions are the parameters of one direction of a link.
type conditions struct {
	rateMbit           float64
	delay              time.Duration
	jitter             time.Duration
	lossProbability    float64
	reorderProbability float64
}

func (c *conditions) add(action Action, value float64) {
	switch action {
	case ActionRate:
		c.rateMbit = min(c.rateMbit, value)
	case ActionDelay:
		c.delay += convertMilliseconds(value)
	case ActionJitter:
		c.jitter += convertMilliseconds(value)
	case ActionLoss:
		c.lossProbability += (1 - c.lossProbability) * value / 100
	case ActionReorder:
		c.reorderProbability += (1 - c.reorderProbability) * value / 100
	case ActionCut:
		c.add(ActionLoss, 100)
	}
}

func (c *conditions) getTransmissionTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * 8000 / c.rateMbit)
}

// link models one direction between two sites. Times are offsets from any fixed instant.
type link struct {
	conditions conditions
	counters   LinkCounters
	// busyUntil is the time at which the queued packets have passed the rate limit.
	busyUntil time.Duration
	// lastDelivery is the delivery time of the latest packet that was not reordered.
	lastDelivery time.Duration
}

func (l *link) setConditions(updated conditions) {
	if updated.rateMbit != l.conditions.rateMbit {
		l.busyUntil = 0 // A backlog timed at the previous rate would look like an overflow at a higher one.
	}
	l.conditions = updated
}

// schedulePacket returns the delivery time of a packet of byteCount bytes that enters the link at arrival.
func (l *link) schedulePacket(arrival time.Duration, byteCount int, random *rand.Rand) (delivery time.Duration, isDelivered bool) {
	c := &l.conditions
	if random.Float64() < c.lossProbability {
		l.counters.LostPackets++
		return 0, false
	}
	if l.busyUntil-arrival > max(queueDuration, c.getTransmissionTime(minQueueBytes)) {
		l.counters.QueueDrops++
		return 0, false
	}
	l.counters.Packets++
	l.counters.Bytes += uint64(byteCount)
	l.busyUntil = max(l.busyUntil, arrival) + c.getTransmissionTime(byteCount)
	// The added nanosecond keeps delivery times distinct, so that they alone define the order.
	delivery = max(l.busyUntil+c.delay+time.Duration(random.Int64N(int64(c.jitter)+1)), l.lastDelivery+1)
	if random.Float64() < c.reorderProbability {
		return delivery + reorderDelay, true
	}
	l.lastDelivery = delivery
	return delivery, true
}
