package mempool

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/recent"
)

const (
	// Consensus is congested while each of the last delaySampleCount heights has taken maxQueueingDelay longer than the
	// base delay. That exceeds what full blocks cost, and one failed round delays fewer heights.
	delaySampleCount = 8
	maxQueueingDelay = 250 * time.Millisecond
	// The base delay is the least mean delay, and rises by one part in baseDriftDivisor of the time that passes. A
	// lasting change of the network so ends the congestion.
	baseDriftDivisor = 200
	// Each height takes this part from the limit while consensus is congested, and adds half as much otherwise.
	decreaseDivisor = 12
)

// congestionDetector limits the pending bytes by the time from a proposal to its decision. That time rises for every
// firm when links or processors are saturated, wherever they are.
type congestionDetector struct {
	samples     []time.Duration
	sampledAt   time.Duration
	baseDelay   time.Duration
	isCongested bool
	// maxBytes is 0 while congestion sets no limit.
	maxBytes int
}

func (d *congestionDetector) recordDelay(now, delay time.Duration, pendingBytes int, network Network) {
	d.samples = recent.Append(d.samples, delay, delaySampleCount)
	var sum time.Duration
	for _, sample := range d.samples {
		sum += sample
	}
	meanDelay := sum / time.Duration(len(d.samples))
	if len(d.samples) < delaySampleCount || d.baseDelay == 0 {
		d.baseDelay = meanDelay
	}
	d.baseDelay = min(meanDelay, d.baseDelay+(now-d.sampledAt)/baseDriftDivisor)
	d.sampledAt = now
	if d.isCongested = d.getShortestDelay() > d.baseDelay+maxQueueingDelay; d.isCongested {
		limit := d.limitBytes(pendingBytes)
		d.maxBytes = max(limit-limit/decreaseDivisor, network.MaxBlockBytes)
	} else if d.maxBytes += d.maxBytes / (2 * decreaseDivisor); d.maxBytes >= network.GetPoolLimits().SharedBytes {
		d.maxBytes = 0
	}
}

// getShortestDelay returns the least of the recent delays, or 0 without a sample.
func (d *congestionDetector) getShortestDelay() time.Duration {
	if len(d.samples) == 0 {
		return 0
	}
	return slices.Min(d.samples)
}

func (d *congestionDetector) getLongestDelay() time.Duration {
	if len(d.samples) == 0 {
		return 0
	}
	return slices.Max(d.samples)
}

func (d *congestionDetector) limitBytes(byteCount int) int {
	if d.maxBytes == 0 {
		return byteCount
	}
	return min(byteCount, d.maxBytes)
}
