package sim

import (
	"github.com/wickerline/wickerline/chain"
)

// getDecidable returns the block that a validator can have decided at height, or zero. isKnown is false at genesis.
func (c *cluster) getDecidable(height uint64) (hash chain.Hash, isKnown bool) {
	if height == 0 {
		return chain.Hash{}, false
	}
	if height <= c.history.getHeight() {
		return c.history.hashes[height-1], true
	}
	if lower, isKnown := c.getDecidable(height - 1); isKnown && lower.IsZero() {
		return chain.Hash{}, true
	}
	return c.signing.getHeight(height).certified, true
}

// checkPrecommitOrder checks that a precommit follows the decision of its parent or, under the conditions for
// chaining, the sender's own precommit for it. Under protocol 2 a nil precommit of round 0 needs neither.
func (p *process) checkPrecommitOrder(ballot chain.Ballot) {
	c := p.cluster
	decided, isKnown := c.getDecidable(ballot.Height - 1)
	parent, hasParent := c.signing.getHeight(ballot.Height).parents[ballot.BlockHash]
	if !isKnown || !decided.IsZero() && (!hasParent || parent == decided) {
		return
	}
	epoch := c.history.getEpoch(ballot.Height)
	parentBallot := chain.Ballot{Step: chain.StepPrecommit, Height: ballot.Height - 1, BlockHash: parent}
	switch {
	case ballot.BlockHash.IsZero() && ballot.Round == 0 && epoch.Parameters.GetProtocol().HasEarlyRound:
		c.coverage["nil precommits above an undecided height"]++
	case !hasParent || ballot.Round > 0 || !epoch.Parameters.GetProtocol().ChainsPrecommits ||
		epoch != c.history.getEpoch(ballot.Height-1):
		c.reportViolation(
			promiseAgreement,
			"%s sent %s before its parent had a commit certificate",
			p,
			describeBallot(ballot),
		)
	case !c.signing.getHeight(ballot.Height - 1).senders[parentBallot].Has(p.firm) && !p.hasSyncedVote(parentBallot):
		c.reportViolation(
			promiseAgreement,
			"%s sent %s without %s",
			p,
			describeBallot(ballot),
			describeBallot(parentBallot),
		)
	default:
		c.coverage["chained precommits"]++
	}
}

func (p *process) recordRelease(ballot chain.Ballot) {
	if c := p.cluster; ballot.Step == chain.StepPrecommit && ballot.Round == 0 && !c.config.isLatencyRun() {
		addFirm(c.signing.getHeight(ballot.Height).releasers, ballot, p.firm)
	}
}

// hasSyncedVote covers a vote that was released while the machine had no connection, and so is in no frame. Its child
// may first leave in a frame after the log has pruned that height.
func (p *process) hasSyncedVote(ballot chain.Ballot) bool {
	log := p.openSyncedSigningLog()
	if ballot.Height <= log.GetFloor() {
		return p.cluster.signing.getHeight(ballot.Height).releasers[ballot].Has(p.firm)
	}
	return log.HasSigned(ballot)
}

// isLockVoid reports whether the height below the lock has a certificate for another block than its parent.
func (c *cluster) isLockVoid(lock chain.Ballot) bool {
	decided, _ := c.getDecidable(lock.Height - 1)
	parent, hasParent := c.signing.getHeight(lock.Height).parents[lock.BlockHash]
	return hasParent && !decided.IsZero() && parent != decided
}

// recordCertifiable checks that the blocks that the faulty firms could certify, and their ancestors, form one chain.
func (c *cluster) recordCertifiable(height uint64, hash chain.Hash) {
	votes := c.signing.getHeight(height)
	if !votes.certifiable.IsZero() && votes.certifiable != hash {
		c.reportViolation(
			promiseAgreement,
			"the faulty firms could certify both %.6s and %.6s at height %d",
			votes.certifiable,
			hash,
			height,
		)
	}
	if parent, hasParent := votes.parents[hash]; hasParent && height > 1 && votes.certifiable.IsZero() {
		c.recordCertifiable(height-1, parent)
	}
	votes.certifiable = hash
}
