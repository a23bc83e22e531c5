package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// siteLink is one direction between two sites. Its connections share one queue, or those of each machine do.
type siteLink struct {
	wan.Conditions
	// cutSince is 0 unless the link loses every packet.
	cutSince, changedAt time.Duration
	// busyUntil describes the one queue.
	busyUntil time.Duration
	// backlogs are the machines' queues at drainedAt, smallest first. They drain at equal rates.
	backlogs  []machineBacklog
	drainedAt time.Duration
}

type machineBacklog struct {
	sender    *host
	byteCount float64
}

// drainBacklogs advances the machines' queues to now, and returns the bytes in that of sender.
func (l *siteLink) drainBacklogs(now time.Duration, sender *host) (ownBytes float64) {
	capacityBytes := (now - l.drainedAt).Seconds() * l.RateMbit * 125_000
	l.drainedAt = now
	remaining := l.backlogs[:0]
	for index, backlog := range l.backlogs {
		drainedBytes := min(backlog.byteCount, capacityBytes/float64(len(l.backlogs)-index))
		capacityBytes -= drainedBytes
		if backlog.byteCount -= drainedBytes; backlog.byteCount > 0 {
			remaining = append(remaining, backlog)
		}
		if backlog.sender == sender {
			ownBytes = backlog.byteCount
		}
	}
	l.backlogs = remaining
	return ownBytes
}

// getQueueDelay returns the time until the bytes of sender have passed the rate limit, if no others follow.
func (l *siteLink) getQueueDelay(now time.Duration, sender *host) time.Duration {
	if l.MachineQueuePackets == 0 {
		return max(l.busyUntil-now, 0)
	}
	ownBytes := l.drainBacklogs(now, sender)
	var earlierBytes float64
	for _, backlog := range l.backlogs {
		earlierBytes += min(backlog.byteCount, ownBytes)
	}
	return l.GetTransmissionTime(int(earlierBytes))
}

// getFreeBytes returns the payload of the whole packets that the queue of sender accepts now.
func (l *siteLink) getFreeBytes(now time.Duration, sender *host) int {
	if l.MachineQueuePackets > 0 {
		ownBytes := int(l.drainBacklogs(now, sender))
		return countPackets(max(l.GetMachineQueueBytes(max(len(l.backlogs), 1))-ownBytes, 0)) * packetPayloadBytes
	}
	freeTime := l.GetQueueLimit() - l.getQueueDelay(now, sender)
	if freeTime < 0 {
		return 0
	}
	return int(1+freeTime/max(l.GetTransmissionTime(packetPayloadBytes), 1)) * packetPayloadBytes
}

func (l *siteLink) addBytes(now time.Duration, sender *host, byteCount int) {
	if l.MachineQueuePackets == 0 {
		l.busyUntil = max(l.busyUntil, now) + l.GetTransmissionTime(byteCount)
		return
	}
	added := machineBacklog{sender, l.drainBacklogs(now, sender) + float64(byteCount)}
	l.backlogs = slices.DeleteFunc(l.backlogs, func(b machineBacklog) bool { return b.sender == sender })
	index := slices.IndexFunc(l.backlogs, func(b machineBacklog) bool { return b.byteCount > added.byteCount })
	if index < 0 {
		index = len(l.backlogs)
	}
	l.backlogs = slices.Insert(l.backlogs, index, added)
}
