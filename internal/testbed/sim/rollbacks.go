package sim

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// rollBackRepeatedly returns a machine to one backup again and again, each time soon after it has voted.
func rollBackRepeatedly(m *machine) func() {
	c, isActive := m.cluster, true
	m.takeBackup()
	m.onVoteSent = func(ownVote) {
		p := m.process
		c.scheduleAfter(c.drawSkewedDuration(300*time.Millisecond), func() {
			if isActive && m.process == p && c.drawChance(0.3) && m.canBecomeFaulty() {
				c.coverage["repeated rollbacks"]++
				m.restoreBackup()
				m.start()
			}
		})
	}
	return func() { m.onVoteSent, isActive = nil, false }
}

// rollBackUnobserved erases the latest votes of a machine from its disk and, by a power loss, from every peer's
// memory. The others start at different times, so the chain often needs the machine in the same round again.
func rollBackUnobserved(m *machine) func() {
	c := m.cluster
	m.takeBackup()
	undo := dropRandomVotes(c)
	return func() {
		undo()
		if !m.canBecomeFaulty() {
			return
		}
		for _, other := range c.machines {
			other.cutPower()
			c.scheduleAfter(c.drawSkewedDuration(4*time.Second), other.start)
		}
		m.restoreBackup()
	}
}

// submitActivation asks for version from a height that the change can still reach in time.
func (c *cluster) submitActivation(version uint32) {
	height := c.history.getHeight() + 2*uint64(c.config.pipelineDepth) + 3 + c.random.Uint64N(6)
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: uint64(version), Height: height}}
	if version < chain.ProtocolV6 {
		c.clients.submitChanges(actions)
	} else if c.clients.isLoadOn {
		budget := governance.Action{Kind: governance.SetQuota, Name: quota.DiskBudget.String(), Value: 1 << 48}
		c.clients.submitUntilFinal(0, c.clients.buildChange(budget, actions[0]), nil)
	}
}

// activateProtocols asks for a later version, one at a time or several at once, until the chain has the newest.
func (r *randomRun) activateProtocols() {
	const retryInterval = 6 * time.Second
	version := r.history.epochs[len(r.history.epochs)-1].Parameters.ProtocolVersion
	if version < chain.LatestProtocolVersion && r.clients.isLoadOn {
		highest := uint32(chain.LatestProtocolVersion)
		if r.history.getNextProtocol().Version < chain.ProtocolV5 { // Only then can a vote set the disk budget.
			highest = chain.ProtocolV5
		}
		if version < highest {
			r.submitActivation(version + 1 + r.random.Uint32N(highest-version))
		}
		r.scheduleAfter(retryInterval, r.activateProtocols)
	}
}
