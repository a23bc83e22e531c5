package wan

import (
	"math/rand/v2"
	"time"
)

const (
	linkMTU = 1500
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
	// MachineQueuePackets, if not 0, gives each sending machine its own queue of at least that many full packets.
	MachineQueuePackets int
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

// packet is an IP packet of byteCount bytes on its way over a link.
type packet struct {
	frame     []byte
	byteCount int
	delivery  time.Duration
}

// link models one direction between two sites. Times are offsets from any fixed instant.
type link struct {
	conditions Conditions
	counters   LinkCounters
	random     *rand.Rand
	// queues is used only with MachineQueuePackets. The one queue of other links is the time until busyUntil.
	queues machineQueues
	// busyUntil is the time at which the packets that have a delivery time have passed the rate limit.
	busyUntil time.Duration
	// lastDelivery is the delivery time of the latest packet that was not reordered.
	lastDelivery time.Duration
}

func (l *link) setConditions(updated Conditions) {
	if updated.RateMbit != l.conditions.RateMbit && updated.MachineQueuePackets == 0 {
		l.busyUntil = 0 // A backlog timed at the previous rate would look like an overflow at a higher one.
	}
	l.conditions = updated
}

// offerPacket takes a packet that machine sends at arrival, and reports false if it is dropped. Otherwise this call or a
// later one, or releasePackets, passes it to onSent.
func (l *link) offerPacket(arrival time.Duration, machine int, offered *packet, onSent func(*packet)) bool {
	c := &l.conditions
	l.releasePackets(arrival, onSent)
	switch hasMachineQueues := c.MachineQueuePackets > 0; {
	case l.random.Float64() < c.LossProbability:
		l.counters.LostPackets++
		return false
	case l.busyUntil <= arrival, !hasMachineQueues && l.busyUntil-arrival <= c.GetQueueLimit():
		l.transmitPacket(max(l.busyUntil, arrival), offered)
		onSent(offered)
	case !hasMachineQueues || !l.queues.addPacket(machine, offered, c):
		l.counters.QueueDrops++
		return false
	}
	return true
}

// transmitPacket sets the delivery time of a packet that begins to pass the rate limit at start.
func (l *link) transmitPacket(start time.Duration, sent *packet) {
	c := &l.conditions
	l.counters.Packets++
	l.counters.Bytes += uint64(sent.byteCount)
	l.busyUntil = start + c.GetTransmissionTime(sent.byteCount)
	// The added nanosecond keeps delivery times distinct, so that they alone define the order.
	sent.delivery = max(l.busyUntil+c.Delay+time.Duration(l.random.Int64N(int64(c.Jitter)+1)), l.lastDelivery+1)
	if l.random.Float64() < c.ReorderProbability {
		sent.delivery += ReorderDelay
	} else {
		l.lastDelivery = sent.delivery
	}
}
