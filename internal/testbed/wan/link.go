package wan

import (
	"math/rand/v2"
	"time"
)

const (
	// The queue before a link's rate limit holds at least minQueueDuration of traffic, and at least minQueueBytes.
	minQueueDuration = 100 * time.Millisecond
	minQueueBytes    = 64 << 10
	// ReorderDelay is the extra delay of a reordered packet; later packets overtake it.
	ReorderDelay = 10 * time.Millisecond
)

// Conditions are the parameters of one direction of a link.
type Conditions struct {
	RateMbit           float64
	Delay              time.Duration
	Jitter             time.Duration
	QueueDuration      time.Duration
	LossProbability    float64
	ReorderProbability float64
}

func (c *Conditions) add(action Action, value float64) {
	switch action {
	case ActionRate:
		c.RateMbit = min(c.RateMbit, value)
	case ActionDelay:
		c.Delay += convertMilliseconds(value)
	case ActionJitter:
		c.Jitter += convertMilliseconds(value)
	case ActionLoss:
		c.LossProbability += (1 - c.LossProbability) * value / 100
	case ActionReorder:
		c.ReorderProbability += (1 - c.ReorderProbability) * value / 100
	case ActionQueue:
		c.QueueDuration = max(c.QueueDuration, convertMilliseconds(value))
	case ActionCut:
		c.add(ActionLoss, 100)
	}
}

// GetQueueLimit returns the longest time that a packet waits for the rate limit; a later one is dropped.
func (c *Conditions) GetQueueLimit() time.Duration {
	return max(c.QueueDuration, minQueueDuration, c.GetTransmissionTime(minQueueBytes))
}

// GetTransmissionTime returns the time that byteCount bytes take to pass the rate limit.
func (c *Conditions) GetTransmissionTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * 8000 / c.RateMbit)
}

// link models one direction between two sites. Times are offsets from any fixed instant.
type link struct {
	conditions Conditions
	counters   LinkCounters
	// busyUntil is the time at which the queued packets have passed the rate limit.
	busyUntil time.Duration
	// lastDelivery is the delivery time of the latest packet that was not reordered.
	lastDelivery time.Duration
}

func (l *link) setConditions(updated Conditions) {
	if updated.RateMbit != l.conditions.RateMbit {
		l.busyUntil = 0 // A backlog timed at the previous rate would look like an overflow at a higher one.
	}
	l.conditions = updated
}

// schedulePacket returns the delivery time of a packet of byteCount bytes that enters the link at arrival.
func (l *link) schedulePacket(
	arrival time.Duration, byteCount int, random *rand.Rand,
) (delivery time.Duration, isDelivered bool) {
	c := &l.conditions
	if random.Float64() < c.LossProbability {
		l.counters.LostPackets++
		return 0, false
	}
	if l.busyUntil-arrival > c.GetQueueLimit() {
		l.counters.QueueDrops++
		return 0, false
	}
	l.counters.Packets++
	l.counters.Bytes += uint64(byteCount)
	l.busyUntil = max(l.busyUntil, arrival) + c.GetTransmissionTime(byteCount)
	// The added nanosecond keeps delivery times distinct, so that they alone define the order.
	delivery = max(l.busyUntil+c.Delay+time.Duration(random.Int64N(int64(c.Jitter)+1)), l.lastDelivery+1)
	if random.Float64() < c.ReorderProbability {
		return delivery + ReorderDelay, true
	}
	l.lastDelivery = delivery
	return delivery, true
}
