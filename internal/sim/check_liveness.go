package sim

import (
	"slices"
	"time"
)

const (
	// recoveryTimeout is the time of normal delay after which new blocks must commit.
	recoveryTimeout = 30 * time.Second
	// byzantineRoundsTimeout allows a few more rounds where Byzantine proposers can waste them.
	byzantineRoundsTimeout = 30 * time.Second
	// convergenceTimeout is the further time in which every honest validator must be level and voting,
	// and every operation final.
	convergenceTimeout = 120 * time.Second
)

// checkLiveness runs once all faults but the Byzantine behaviours have ended. It returns the time
// until the next commit.
func (c *cluster) checkLiveness() (recoveryTime time.Duration) {
	start, timeout := c.now, recoveryTimeout
	if len(c.config.behaviors) > 0 {
		timeout += byzantineRoundsTimeout
	}
	previousHeight := c.history.getHeight()
	if !c.runUntil(timeout, func() bool { return c.history.publishedHeight > previousHeight }) {
		c.reportViolation(promiseLiveness, "no block followed height %d within %v of normal delay%s", previousHeight, timeout, c.describeMachines())
		return 0
	}
	recoveryTime = c.now - start
	targetHeight := previousHeight + uint64(c.config.pipelineDepth) + 1
	isLagging := func(m *machine) bool {
		return m.getHeight() < targetHeight || !m.isReady() || !m.process.replica.GetStatus().Signing
	}
	if !c.runUntil(convergenceTimeout, func() bool {
		return c.clients.pendingCount == 0 && !slices.ContainsFunc(c.listHonestMembers(), isLagging)
	}) {
		c.reportViolation(promiseLiveness, "%v after commits resumed, %d operations are pending, or a validator does not vote above height %d%s",
			convergenceTimeout, c.clients.pendingCount, targetHeight, c.describeMachines())
	}
	return recoveryTime
}
