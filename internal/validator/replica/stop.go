package replica

import (
	"slices"
	"time"
)

// stopTimeout bounds a graceful stop when the chain does not move.
const stopTimeout = 3 * time.Second

// BeginStop announces a shutdown. The validator refuses submissions but keeps voting and proposing until
// the schedule excludes it, so that its exit fails no round.
func (r *Replica) BeginStop() {
	if r.stopDeadline == 0 {
		r.now = r.env.Clock.GetMonotonic()
		r.stopDeadline = r.now + stopTimeout
		r.sendProbeToAll()
		r.updatePeerSummary()
		r.updateRouterView()
	}
}

// CanExit reports whether a stop that BeginStop began is complete.
func (r *Replica) CanExit() bool {
	if r.stopDeadline == 0 {
		return false
	}
	active := r.getActive()
	if !active.isSigning || r.snapshots.isInstalling || r.now >= r.stopDeadline {
		return true
	}
	stoppingStake := active.epoch.Validators[active.self].Stake + r.sumPeerStake(func(p *peer) bool { return p.isStopping })
	isBeyondExclusion := active.epoch.ExceedsOneThird(stoppingStake) || !r.canPeersCommit()
	return isBeyondExclusion || !slices.ContainsFunc(r.heights, func(state *heightState) bool {
		return state.self != noValidator && !state.schedule.GetExcluded().Has(state.self)
	})
}
