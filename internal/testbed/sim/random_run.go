package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// Result is the outcome of one seed.
type Result struct {
	Violation error // nil if every promise held.
	// Digest covers every frame and its time.
	Digest        uint64
	Height        uint64
	SimulatedTime time.Duration
	// RecoveryTime is the time from the end of the faults to the next commit.
	RecoveryTime time.Duration
	// Coverage counts the faults injected and the situations reached, by name.
	Coverage map[string]int
}

// RunSeed runs the network and the faults that seed determines. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) (result Result) {
	config := drawConfig(seed)
	config.trace = trace
	c := newCluster(config)
	defer func() {
		if cause := recover(); cause != nil {
			c.reportViolation("panic", "%v\n%s", cause, debug.Stack())
		}
		result.Violation, result.Digest, result.Coverage = c.violation, c.digest, c.coverage
		result.Height, result.SimulatedTime = c.history.getHeight(), c.now
	}()
	c.writeTrace("stakes %v, sites %v, depth %d, Byzantine %v, parameters %+v, options %+v",
		config.stakes, config.sites, config.pipelineDepth, config.behaviors, config.parameters, config.options)
	c.coverage[fmt.Sprintf("runs with %3d firms", len(config.stakes))]++

	// Each run uses a few kinds of fault, since many kinds at once mostly stop the chain.
	var kinds []fault
	for range 1 + c.random.IntN(6) {
		kinds = append(kinds, drawElement(c.random, faults...))
	}
	duration := c.drawDuration(2*time.Second, 12*time.Second)
	if len(config.stakes) > 20 {
		duration /= 3
	} else if c.drawChance(0.08) {
		duration *= 3 // Long enough to prune blocks and forget IDs.
	}
	c.startAll()
	c.clients.startLoad(drawElement(c.random, 100*time.Millisecond, 200*time.Millisecond, time.Second))
	c.clients.startPaymentLoad(drawElement(c.random, 300*time.Millisecond, time.Second))
	c.scheduleAfter(c.drawDuration(0, duration/2), func() { c.clients.submitChanges(config.changes) })
	if !config.parameters.UsesProtocolV2() && c.drawChance(0.7) {
		c.scheduleAfter(c.drawDuration(0, duration/2), c.submitActivation)
	}
	c.runFor(c.drawSkewedDuration(2 * time.Second))
	c.injectFaults(c.prepareSnapshotRun(kinds), duration,
		drawElement(c.random, 200*time.Millisecond, 600*time.Millisecond, 2*time.Second))
	c.clients.stopLoad()
	if config.maxFaultyIsOneThird {
		c.coverage["runs that allow exactly one third faulty"]++
		c.runFor(5 * time.Second)
		return result
	}
	if c.drawChance(0.5) {
		c.coverage["runs that recover with a bare quorum"]++
		c.keepBareQuorum()
	}
	c.runFor(c.network.drainedAt - c.now) // Until then, new frames wait behind delayed ones.
	result.RecoveryTime = c.checkLiveness()
	return result
}

func drawValidatorCount(random *rand.Rand) int {
	switch permille := random.IntN(1000); {
	case permille < 1:
		return drawElement(random, 60, 120)
	case permille < 10:
		return drawElement(random, 18, 24, 31)
	case permille < 100:
		return 8 + random.IntN(6)
	}
	return drawElement(random, 4, 4, 4, 4, 5, 6, 6, 7)
}

func drawConfig(seed uint64) config {
	random := rand.New(rand.NewPCG(seed, 0))
	validatorCount := drawValidatorCount(random)
	c := newConfig(seed, validatorCount, 1+random.IntN(min(validatorCount, 6)))
	c.pipelineDepth, c.syncDelay = drawElement(random, 1, 2, 3, 4, 6),
		drawElement(random, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond)
	isStakeUnequal, areSitesUnequal := random.IntN(3) == 0, random.IntN(3) == 0
	for firm := range c.stakes {
		if isStakeUnequal {
			c.stakes[firm] = 1 + random.Uint64N(drawElement[uint64](random, 3, 10))
		}
		if areSitesUnequal {
			c.sites[firm] = random.IntN(len(c.oneWayDelays))
		}
	}
	for a := range c.oneWayDelays {
		for b := range a {
			c.oneWayDelays[a][b] = time.Duration(2+random.IntN(140)) * time.Millisecond
			c.oneWayDelays[b][a] = c.oneWayDelays[a][b]
		}
	}
	c.hasLargeBatches = random.IntN(2) == 0
	c.drawOptions(random)
	c.drawSnapshotOptions()
	if random.IntN(4) == 0 {
		c.drawChanges(random)
	}
	c.maxFaultyIsOneThird = validatorCount%3 == 0 && !isStakeUnequal && random.IntN(2) == 0
	if random.IntN(2) == 0 {
		c.drawByzantineFirms(random)
	}
	if random.IntN(6) == 0 {
		c.parameters.ProtocolVersion = 1
	}
	return c
}

// drawOptions makes thresholds small, so that short runs rotate segments and write checkpoints.
func (c *config) drawOptions(random *rand.Rand) {
	c.parameters.MinBlockIntervalMs = drawElement[int64](random, 0, 0, 0, 0, 0, 0, 150, 2000)
	c.parameters.IDRetentionMs = drawElement(random, c.parameters.IDRetentionMs, c.parameters.IDRetentionMs, 6000, 1500)
	options := &c.options
	options.BlockPace = drawElement(random, 0, 0, 100*time.Millisecond)
	options.SnapshotGap = drawElement[uint64](random, 0, 4, 12)
	options.Store.SegmentBytes = drawElement[int64](random, 0, 4000, 16000)
	options.Store.CacheBytes = drawElement(random, 0, 1)
	options.Signer.CompactionBytes = drawElement[int64](random, 3000, 20000)
	options.Ledger.CheckpointBlocks = drawElement(random, 0, 4, 15)
	options.Ledger.SegmentRecords = drawElement(random, 8, 64)
}

// drawChanges plans membership changes. The firms that pay stay members.
func (c *config) drawChanges(random *rand.Rand) {
	for _, firm := range random.Perm(len(c.stakes))[:1+random.IntN(3)] {
		name := getFirmName(firm)
		change := governance.Action{
			Kind: governance.SetStake, Name: name, Stake: c.stakes[firm] + 1 + random.Uint64N(2),
		}
		switch kind := random.IntN(4); {
		case kind == 0 && firm >= payerCount:
			change = governance.Action{Kind: governance.RemoveFirm, Name: name}
		case kind <= 1:
			c.stakes, c.sites = append(c.stakes, 0), append(c.sites, random.IntN(len(c.oneWayDelays)))
			change = governance.NewAdmission(c.buildFirm(len(c.stakes)-1, 1))
		case kind == 2:
			change = governance.Action{
				Kind: governance.SetConsensusKey, Name: name, ConsensusKey: listConsensusKeys(name)[1].GetPublicKey(),
			}
		}
		c.changes = append(c.changes, change)
	}
}

// drawByzantineFirms corrupts as much stake as the limit allows, or in some runs less.
func (c *config) drawByzantineFirms(random *rand.Rand) {
	drawBehavior := func() (b behavior) {
		for range 1 + random.IntN(3) {
			b |= drawElement(random, behavior(1)<<random.IntN(len(behaviorNames)),
				behavior(2)<<random.IntN(len(behaviorNames)-1), equivocates, forgetsLocks)
		}
		return b
	}
	shared, firms := drawBehavior(), random.Perm(len(c.stakes))
	if random.IntN(3) == 0 {
		firms = slices.Delete(firms, 1, len(firms))
	}
	for _, firm := range firms {
		if c.isWithinFaultLimit(func(other int) bool { return other == firm || c.behaviors[other] != 0 }) {
			c.behaviors[firm] = drawElement(random, shared, shared, drawBehavior())
		}
	}
}
