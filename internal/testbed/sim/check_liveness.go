package sim

import (
	"slices"
	"time"
)

const (
	// recoveryTimeout is the time of normal delay after which new blocks must commit.
	recoveryTimeout = 30 * time.Second
	// convergenceTimeout is the further time in which every honest validator must be level and voting,
	// and every operation final.
	convergenceTimeout = 120 * time.Second
)

// checkLiveness runs once delays are normal, and less than one third of stake is Byzantine or kept
// down. It returns the time until the next commit.
func (c *cluster) checkLiveness() (recoveryTime time.Duration) {
	start := c.now
	previousHeight := c.history.getHeight()
	if !c.runUntil(recoveryTimeout, func() bool { return c.history.publishedHeight > previousHeight }) {
		c.reportViolation(promiseLiveness, "no block followed height %d within %v of normal delay%s",
			previousHeight, recoveryTimeout, c.describeMachines())
		return 0
	}
	recoveryTime = c.now - start
	c.clients.isPaused = false
	targetHeight := previousHeight + uint64(c.config.pipelineDepth) + 1
	deadline := c.now + convergenceTimeout
	if !c.runUntil(convergenceTimeout, func() bool {
		return c.history.publishedHeight >= targetHeight && c.clients.pendingCount == 0
	}) {
		c.reportViolation(promiseLiveness, "commits resumed but stopped below height %d, or %d operations are pending%s",
			targetHeight, c.clients.pendingCount, c.describeMachines())
	}
	for _, m := range c.selectMachines(func(m *machine) bool { return m.isKeptDown }) {
		m.isKeptDown = false
		m.start()
	}
	isLagging := func(m *machine) bool {
		return m.getHeight() < targetHeight || !m.isReady() || !m.process.replica.GetStatus().Signing
	}
	if !c.runUntil(deadline-c.now, func() bool {
		return c.clients.pendingCount == 0 && !slices.ContainsFunc(c.listHonestMembers(), isLagging)
	}) {
		c.reportViolation(promiseLiveness,
			"%v after commits resumed, %d operations are pending, or a validator does not vote above height %d%s",
			convergenceTimeout, c.clients.pendingCount, targetHeight, c.describeMachines())
	}
	return recoveryTime
}
