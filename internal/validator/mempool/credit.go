package mempool

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// The validators together aim at baseTargetBlocks blocks of pending batches, plus what they commit in
	// targetHorizon, up to the pool's shared limit.
	baseTargetBlocks = 4
	targetHorizon    = time.Second
	// maxInitialBytes is the credit of a signer without pending batches. A small network has larger shares, but fewer
	// connections to carry them. See journal/decisions/storage/quotas.md.
	maxInitialBytes = 72 << 10
	// A credit exceeds the recent peak of the signer's pending bytes by the initial credit, and by twice that peak or,
	// if less, by a quarter of it plus maxGrowthBytes. The peak halves in targetHorizon.
	maxGrowthBytes = 768 << 10
	// After stallTimeout without a commit of pending batches, every credit is the initial one.
	stallTimeout = time.Second
	// For slowStartDuration after a long stall, or a decision that has taken stallTimeout, credits grow only with commits.
	slowStartDuration = 5 * time.Second
	// batchWeightBytes stands for the work per batch in the shared rate, so that 9,000 singly signed transfers a second
	// count as high load. A network that is too busy for more would otherwise never shed its second copies.
	batchWeightBytes = 384

	defaultUnitBatchGap = 14 * time.Millisecond
	// Each signer sends a batch per gap. Beyond unitGapSigners with pending batches, the gap therefore grows with their
	// number, but not beyond maxSharedBatchGap. See journal/decisions/storage/participants.md.
	unitGapSigners    = 200
	maxSharedBatchGap = 100 * time.Millisecond
	// linkBatchGap applies while the quorum needs a slow link. A signature and a header would take a third of that link
	// if each transfer had its own.
	linkBatchGap = 500 * time.Millisecond
)

// Options are the configured limits of the credits. Zero selects the default.
type Options struct {
	// MaxTargetBytes limits Credits.TargetBytes.
	MaxTargetBytes int
	// UnitBatchGap times the square root of the pending MiB is Credits.BatchGap. The wait and the number of signatures
	// then both grow with the square root of the load.
	UnitBatchGap time.Duration
}

// Network is what a CreditController needs to know of the validators.
type Network struct {
	MaxBlockBytes    int
	ValidatorCount   int
	MinBlockInterval time.Duration
	// FeedbackDelay is the time in which a broadcast batch reaches every pool. It must be positive.
	FeedbackDelay time.Duration
	// While the quorum needs a slow link, the heights in flight hold LinkWindowBytes, and each takes LinkDelay. Both are
	// 0 otherwise.
	LinkWindowBytes int
	LinkDelay       time.Duration
	Options
}

func (n Network) getStallTimeout() time.Duration { return stallTimeout + 2*n.MinBlockInterval }

// Credits says how much each signer may have pending during one interval. It is immutable.
type Credits struct {
	// TargetBytes is the limit for all signers together.
	TargetBytes int
	// BatchGap is the least time between two batches of a client, unless they are full.
	BatchGap time.Duration
	// ExpectedLatency is how long a client should wait for a result before it fails over, or 0 for no statement.
	ExpectedLatency time.Duration
	// CommitRate, in bytes per second, and BaseDelay, from proposal to decision, are what TargetBytes follows.
	CommitRate int
	BaseDelay  time.Duration
	SharedRate int // As of GetSharedRate.
	// IsForwarding means that the batches go to a validator of another site, and not to the local pool.
	IsForwarding bool

	initialBytes int
	bySigner     map[string]int
	isStalled    bool
}

// NewForwardingCredits returns credits that let each signer have pendingBytes pending.
func NewForwardingCredits(pendingBytes int, batchGap, expectedLatency time.Duration) *Credits {
	return &Credits{IsForwarding: true, initialBytes: pendingBytes, BatchGap: batchGap, ExpectedLatency: expectedLatency}
}

func (c *Credits) getPendingLimit(signer string) int {
	if c.isStalled {
		return c.initialBytes
	}
	return c.getShare(signer)
}

// getShare is getPendingLimit without the effect of a stall.
func (c *Credits) getShare(signer string) int { return max(c.initialBytes, c.bySigner[signer]) }

// GetClientCredit returns the bytes of batches that signer's client may have unanswered. It is half as much again as
// may be pending, so that the next batch is at the validator when a commit makes space for it.
func (c *Credits) GetClientCredit(signer string) int {
	return c.getPendingLimit(signer) * 3 / 2
}

// CreditController is the flow control of the network. Every pool holds every signer's pending batches, so all
// validators compute about the same credits without a message. See journal/decisions/consensus/credit.md.
//
// The target for all pending bytes follows the rate of commits, and shrinks while consensus is congested. Signers share
// it max-min fairly: the busiest gets all that the others leave. A credit grows only step by step with its use, once
// per FeedbackDelay, since the pool shows the other origins' batches that much later. Where it may show them later still,
// the credits are in slow start: each is limited by what the blocks take from its signer, whatever the pool shows.
// See journal/decisions/consensus/overload.md.
type CreditController struct {
	pool       *Occupancy
	congestion congestionDetector
	credits    atomic.Pointer[Credits]

	intervalStart, intervalEnd time.Duration
	// demands holds the decaying peak of each signer's pending bytes.
	demands map[string]int
	// signerBytes holds what each signer has committed, and decays with the time that a height takes.
	signerBytes    map[string]int
	slowStartUntil time.Duration
	wasLinkNeeded  bool
	// committedBytes and sharedBytes decay with time constant targetHorizon.
	committedBytes, sharedBytes int
	// progressAt is the time of the last commit, or the last time at which nothing was pending.
	progressAt time.Duration
}

// GetCredits returns the current credits, or nil before the first are computed. It is safe from any goroutine.
func (c *CreditController) GetCredits() *Credits { return c.credits.Load() }

// GetSharedRate returns the recent rate of commits in bytes per second, with batchWeightBytes for each batch, and
// without each block's majority signer.
func (c *CreditController) GetSharedRate() int { return c.sharedBytes }

// GetIntervalEnd returns the time at which the credits change.
func (c *CreditController) GetIntervalEnd() time.Duration { return c.intervalEnd }

// RecordCommit takes the batches of a decided block, which are still in the pool, and the time from its proposal to its
// decision. That is 0 for a downloaded block.
func (c *CreditController) RecordCommit(
	now time.Duration, batches []*chain.Batch, delay time.Duration, network Network,
) {
	bytesBySigner := map[string]int{}
	var totalBytes, largestBytes int
	for _, batch := range batches {
		c.committedBytes += len(batch.Encoded)
		c.signerBytes[batch.Signer] += len(batch.Encoded)
		totalBytes += len(batch.Encoded) + batchWeightBytes
		bytesBySigner[batch.Signer] += len(batch.Encoded) + batchWeightBytes
		largestBytes = max(largestBytes, bytesBySigner[batch.Signer])
	}
	if c.sharedBytes += totalBytes; 2*largestBytes > totalBytes {
		c.sharedBytes -= largestBytes
	}
	c.progressAt = now
	if delay > 0 && network.LinkWindowBytes == 0 {
		c.congestion.recordDelay(now, delay, c.pool.bytes, network)
	}
}

func (c *CreditController) recordRelease(now time.Duration, batch *chain.Batch, network Network) {
	if c.pool.bytes == 0 {
		c.progressAt = now
	}
	if len(c.demands) == 0 {
		c.intervalEnd = now + network.FeedbackDelay // A burst gets a whole interval before its credit grows.
	}
	c.demands[batch.Signer] = max(c.demands[batch.Signer], c.pool.GetSignerBytes(batch.Signer)+len(batch.Encoded))
}

// updateCredits starts a new interval if that is due, and returns the current credits.
func (c *CreditController) updateCredits(now time.Duration, network Network) *Credits {
	if now < c.intervalEnd {
		return c.credits.Load()
	}
	elapsed := now - c.intervalStart
	c.intervalStart, c.intervalEnd = now, now+network.FeedbackDelay
	remainingShare := math.Exp(-elapsed.Seconds() / targetHorizon.Seconds())
	c.committedBytes = int(float64(c.committedBytes) * remainingShare)
	c.sharedBytes = int(float64(c.sharedBytes) * remainingShare)
	if c.pool.bytes == 0 {
		c.progressAt = now
	}
	maxBytes := min(network.GetPoolLimits().SharedBytes, cmp.Or(network.MaxTargetBytes, math.MaxInt))
	if network.LinkWindowBytes > 0 {
		maxBytes = min(maxBytes, 2*network.LinkWindowBytes)
	}
	baseBytes := min(baseTargetBlocks*network.MaxBlockBytes, maxBytes)
	credits := &Credits{
		TargetBytes:  c.congestion.limitBytes(min(baseBytes+c.committedBytes, maxBytes)),
		BatchGap:     c.computeBatchGap(cmp.Or(network.UnitBatchGap, defaultUnitBatchGap)),
		CommitRate:   c.committedBytes,
		SharedRate:   c.GetSharedRate(),
		BaseDelay:    c.congestion.baseDelay,
		initialBytes: min(baseBytes/network.ValidatorCount, maxInitialBytes),
	}
	// A batch waits for the heights in flight, and then for its own.
	credits.ExpectedLatency = 2 * max(now-c.progressAt, c.congestion.getLongestDelay(), network.LinkDelay)
	credits.isStalled = now >= c.progressAt+network.getStallTimeout()+network.LinkDelay
	credits.bySigner = c.shareTarget(credits)
	if network.LinkWindowBytes > 0 {
		credits.BatchGap = linkBatchGap
	}
	c.applySlowStart(now, elapsed, credits, network)
	decayBytes(c.demands, math.Exp2(-elapsed.Seconds()/targetHorizon.Seconds()))
	c.credits.Store(credits)
	return credits
}

func decayBytes(bySigner map[string]int, remainingShare float64) {
	for signer, byteCount := range bySigner {
		bySigner[signer] = int(float64(byteCount) * remainingShare)
	}
	maps.DeleteFunc(bySigner, func(_ string, byteCount int) bool { return byteCount == 0 })
}

// applySlowStart limits each credit by what the blocks take from its signer, while the pool may lack the other origins'
// batches. The rest of the load waits in the clients, where it does not expire.
func (c *CreditController) applySlowStart(now, elapsed time.Duration, credits *Credits, network Network) {
	timeout, isLinkNeeded := network.getStallTimeout(), network.LinkWindowBytes > 0
	// While the pending batches wait for their quotas, only idle blocks commit.
	hasStopped := now >= c.progressAt+timeout+chain.IdleBlockIntervalMs*time.Millisecond
	if hasStopped || c.congestion.getLongestDelay() >= timeout {
		c.slowStartUntil = now + slowStartDuration
	}
	if isLinkNeeded && !c.wasLinkNeeded {
		clear(c.signerBytes) // They were committed over fast links.
	}
	c.wasLinkNeeded = isLinkNeeded
	if hasJustStarted := len(c.congestion.samples) == 0; hasJustStarted || isLinkNeeded || now < c.slowStartUntil {
		for signer, byteCount := range credits.bySigner {
			credits.bySigner[signer] = min(byteCount, credits.initialBytes+2*c.signerBytes[signer])
		}
	}
	heightTime := cmp.Or(network.LinkDelay, max(timeout, c.congestion.getShortestDelay()))
	decayBytes(c.signerBytes, math.Exp(-elapsed.Seconds()/heightTime.Seconds()))
}

func (c *CreditController) computeBatchGap(unitBatchGap time.Duration) time.Duration {
	gap := time.Duration(float64(unitBatchGap) * math.Sqrt(float64(c.pool.bytes)/(1<<20)))
	return max(gap, min(gap*time.Duration(len(c.pool.signers))/unitGapSigners, maxSharedBatchGap))
}

// shareTarget returns the credit of each signer that has had pending batches lately.
func (c *CreditController) shareTarget(credits *Credits) map[string]int {
	pendingSizes := make([]int, 0, len(c.pool.signers))
	for _, signer := range c.pool.signers {
		byteCount := c.pool.GetSignerBytes(signer)
		pendingSizes = append(pendingSizes, byteCount)
		c.demands[signer] = max(c.demands[signer], byteCount)
	}
	fairBytes, bySigner := computeFairShare(pendingSizes, credits.TargetBytes), make(map[string]int, len(c.demands))
	for signer, demand := range c.demands {
		bySigner[signer] = min(credits.initialBytes+demand+min(2*demand, demand/4+maxGrowthBytes), fairBytes)
	}
	return bySigner
}

// computeFairShare returns the limit at which pendingSizes add up to targetBytes, if the largest of them grows to that
// limit and none exceeds it. Those within a factor of two of the largest are taken to grow as well, since signers at
// one limit never have exactly the same size.
func computeFairShare(pendingSizes []int, targetBytes int) int {
	slices.Sort(pendingSizes)
	for index, size := range pendingSizes {
		share := targetBytes / (len(pendingSizes) - index)
		if size >= share || 2*size >= pendingSizes[len(pendingSizes)-1] {
			return share
		}
		targetBytes -= size
	}
	return targetBytes
}
