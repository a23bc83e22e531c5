package wan

import (
	"slices"
	"time"
)

// A machine's queue holds at least minMachineQueueDuration of its share.
const minMachineQueueDuration = 50 * time.Millisecond

// machineQueue holds the packets of one sending machine that wait for a link's rate limit.
type machineQueue struct {
	machine   int
	packets   []*packet
	byteCount int
	// servedBytes orders the queues: the one with the least sends next.
	servedBytes int
}

// machineQueues gives each machine that has waiting packets an equal share of a link, by start-time fair queueing.
type machineQueues struct {
	busy []*machineQueue
	// servedBytes is that of the queue that sent last, before its packet. A queue that becomes busy starts there.
	servedBytes int
	// idle holds the queues without packets, by machine.
	idle map[int]*machineQueue
}

// addPacket reports false if the queue of machine is full. Its limit follows the machine's share of the rate.
func (m *machineQueues) addPacket(machine int, added *packet, c *Conditions) bool {
	index := slices.IndexFunc(m.busy, func(q *machineQueue) bool { return q.machine == machine })
	if index < 0 {
		q := m.idle[machine]
		if q == nil {
			q = &machineQueue{machine: machine}
		}
		q.servedBytes = max(q.servedBytes, m.servedBytes)
		index = len(m.busy)
		m.busy = append(m.busy, q)
	}
	q := m.busy[index]
	if q.byteCount+added.byteCount > c.GetMachineQueueBytes(len(m.busy)) {
		return false
	}
	q.packets = append(q.packets, added)
	q.byteCount += added.byteCount
	return true
}

// takePacket removes the next packet to send. Some queue must be busy.
func (m *machineQueues) takePacket() *packet {
	q := slices.MinFunc(m.busy, func(a, b *machineQueue) int { return a.servedBytes - b.servedBytes })
	taken := q.packets[0]
	q.packets = q.packets[1:]
	q.byteCount -= taken.byteCount
	m.servedBytes = q.servedBytes
	q.servedBytes += taken.byteCount
	if len(q.packets) == 0 {
		m.busy = slices.DeleteFunc(m.busy, func(other *machineQueue) bool { return other == q })
		if m.idle == nil {
			m.idle = map[int]*machineQueue{}
		}
		m.idle[q.machine] = q
	}
	return taken
}

// GetMachineQueueBytes returns the size of one machine's queue while busyCount machines share the link.
func (c *Conditions) GetMachineQueueBytes(busyCount int) int {
	shareBytes := c.RateMbit * 125_000 * max(c.QueueDuration, minMachineQueueDuration).Seconds() / float64(busyCount)
	return max(c.MachineQueuePackets*linkMTU, int(shareBytes))
}

// releasePackets passes to onSent the packets whose transmission starts by now, with their delivery times set.
func (l *link) releasePackets(now time.Duration, onSent func(*packet)) {
	for len(l.queues.busy) > 0 && l.busyUntil <= now {
		next := l.queues.takePacket()
		l.transmitPacket(l.busyUntil, next)
		onSent(next)
	}
}
