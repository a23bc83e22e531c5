package sim

import (
	"math"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

const (
	// localDelay is the one-way delay inside a site.
	localDelay = 150 * time.Microsecond
	// machineBitsPerSecond limits each direction of a machine's network interface.
	machineBitsPerSecond = 1_000_000_000
	// fastRecoveryPackets in one burst let TCP repair a loss without a timeout.
	fastRecoveryPackets = 4
)

// host is the network interface of a validator or a client.
type host struct {
	site int
	// sendingUntil and receivingUntil are when the interface has passed the bytes given to it so far.
	sendingUntil, receivingUntil time.Duration
}

// wideArea is the network of a latency run. It has the links of package wan, and works in bursts of packets.
type wideArea struct {
	*scheduler
	state *wan.LinkState
	links [][]siteLink
	// initialWindowBytes exceeds TCP's by two sampled transfers, since those of a real run are not sent in lumps.
	initialWindowBytes int
	crossSiteBytes     int64
	// hasChanged means that some link has had a fault.
	hasChanged bool
}

func newWideArea(s *scheduler, topology *wan.Topology, sampledTransferBytes int) *wideArea {
	w := &wideArea{
		scheduler:          s,
		state:              wan.NewLinkState(topology),
		initialWindowBytes: initialWindowBytes + 2*sampledTransferBytes,
	}
	for range topology.Sites {
		w.links = append(w.links, make([]siteLink, len(topology.Sites)))
	}
	w.updateLinks()
	return w
}

func (w *wideArea) updateLinks() {
	for source := range w.links {
		for destination := range w.links {
			link, conditions := &w.links[source][destination], w.state.ComputeConditions(source, destination)
			if conditions != link.Conditions {
				link.changedAt, w.hasChanged = w.now, w.now > 0
			}
			if conditions.RateMbit != link.RateMbit {
				link.busyUntil = 0
			}
			if link.Conditions = conditions; conditions.LossProbability < 1 || source == destination {
				link.cutSince = 0
			} else if link.cutSince == 0 {
				link.cutSince = w.now
			}
		}
	}
}

// getRoundTrip includes the time in the links' queues.
func (w *wideArea) getRoundTrip(from, to *host) time.Duration {
	if from.site == to.site {
		return 2 * localDelay
	}
	forward, backward := &w.links[from.site][to.site], &w.links[to.site][from.site]
	return forward.Delay + backward.Delay + forward.getQueueDelay(w.now, from) + backward.getQueueDelay(w.now, to)
}

func countPackets(byteCount int) int {
	return (byteCount + packetPayloadBytes - 1) / packetPayloadBytes
}

func computeInterfaceTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * 8 * time.Second / machineBitsPerSecond
}

// reserveInterface queues byteCount bytes at the sender's interface, and returns how long they wait for it.
func (w *wideArea) reserveInterface(from *host, byteCount int) (wait time.Duration) {
	wait = max(from.sendingUntil-w.now, 0)
	from.sendingUntil = w.now + wait + computeInterfaceTime(byteCount)
	return wait
}

// transmitBurst takes byteCount bytes from the sender's interface. It returns how many of them arrive, and after which
// delay. With 0, the sender must repeat.
func (w *wideArea) transmitBurst(from, to *host, byteCount int) (arrivedBytes int, delay time.Duration) {
	delay = localDelay + computeInterfaceTime(byteCount)
	if from.site != to.site {
		if byteCount, delay = w.crossLink(from, to, byteCount); byteCount == 0 {
			return 0, 0
		}
	}
	// The receiver's interface is charged now, so its backlog delays what is sent to it from then on.
	wait := max(to.receivingUntil-w.now, 0)
	to.receivingUntil = w.now + wait + computeInterfaceTime(byteCount)
	return byteCount, delay + wait
}

func (w *wideArea) crossLink(from, to *host, byteCount int) (arrivedBytes int, delay time.Duration) {
	link, reverse := &w.links[from.site][to.site], &w.links[to.site][from.site]
	if byteCount = min(byteCount, link.getFreeBytes(w.now, from)); byteCount == 0 || link.cutSince != 0 {
		return 0, 0
	}
	packetCount := countPackets(byteCount)
	lostCount := w.drawLostPackets(packetCount, link.LossProbability)
	if lostCount > 0 && packetCount < fastRecoveryPackets || lostCount == packetCount {
		return 0, 0
	}
	wireBytes := byteCount + packetCount*packetOverheadBytes
	w.crossSiteBytes += int64(wireBytes)
	link.addBytes(w.now, from, wireBytes)
	if reverse.getFreeBytes(w.now, to) > 0 {
		reverse.addBytes(w.now, to, (packetCount+1)/2*acknowledgmentBytes)
	}
	delay = link.getQueueDelay(w.now, from) + link.Delay + w.drawDuration(0, link.Jitter)
	if w.drawLostPackets(packetCount, link.ReorderProbability) > 0 {
		delay += wan.ReorderDelay
	}
	for ; lostCount > 0; lostCount = w.drawLostPackets(lostCount, link.LossProbability) {
		delay += w.getRoundTrip(from, to)
	}
	return byteCount, delay
}

// drawLostPackets is binomial. It draws the gaps between losses, so that a low probability costs one draw.
func (w *wideArea) drawLostPackets(packetCount int, probability float64) (lostCount int) {
	if probability <= 0 {
		return 0
	}
	rate := -math.Log1p(-probability)
	for position := w.random.ExpFloat64() / rate; position < float64(packetCount); lostCount++ {
		position = math.Floor(position) + 1 + w.random.ExpFloat64()/rate
	}
	return lostCount
}

// sendReset runs onClosed when the far end of a closed connection learns of it: by a packet, or else by keepalive.
func (w *wideArea) sendReset(from, to *host, onClosed func()) {
	arrivedBytes, delay := w.transmitBurst(from, to, 1)
	if arrivedBytes == 0 {
		delay = idleConnectionTimeout
	}
	w.scheduleAfter(delay, onClosed)
}

// hasKeepaliveFailed reports whether the link between two hosts has been cut for idleConnectionTimeout.
func (w *wideArea) hasKeepaliveFailed(from, to *host) bool {
	cutSince := w.links[from.site][to.site].cutSince
	return cutSince != 0 && w.now-cutSince >= idleConnectionTimeout
}
