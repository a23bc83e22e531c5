package wan

import "time"

// LinkCounters are the totals of one direction of a link. Bytes count whole IP packets.
type LinkCounters struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
	Packets     uint64 `json:"packets"`
	Bytes       uint64 `json:"bytes"`
	// LostPackets were dropped by random loss or a cut, and QueueDrops at the rate limit's full queue.
	LostPackets uint64 `json:"lost_packets"`
	QueueDrops  uint64 `json:"queue_drops"`
}

// Accuracy reports how far the emulator itself departed from the link model.
type Accuracy struct {
	Packets uint64 `json:"packets"`
	// LatePackets were delivered more than 2 ms after the time that the model gave them.
	LatePackets   uint64        `json:"late_packets"`
	TotalLateness time.Duration `json:"total_lateness_ns"`
	MaxLateness   time.Duration `json:"max_lateness_ns"`
	// OverloadDrops counts the packets lost because the emulator could not keep up.
	OverloadDrops uint64 `json:"overload_drops"`
}

func (a *Accuracy) add(other Accuracy) {
	a.Packets += other.Packets
	a.LatePackets += other.LatePackets
	a.TotalLateness += other.TotalLateness
	a.MaxLateness = max(a.MaxLateness, other.MaxLateness)
	a.OverloadDrops += other.OverloadDrops
}
