package fork

import (
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// A validator that lacks the height of a resolution learns its branch from a block that it shares with a follower. If
// it shares none, it needs a snapshot on either branch, and that of the followers is on the kept one.

// CanLeaveUnknownBranch reports whether only an unknown branch stops the validator, and followers with more than one
// third of stake have pruned the block after its tip.
func (r *Resolver) CanLeaveUnknownBranch(view component.View, table *peers.Table) bool {
	if r.unknownBranch == nil || r.GetSummary() != r.unknownBranch {
		return false
	}
	return view.Epoch.ExceedsOneThird(table.SumStake(view.Epoch, func(p *peers.Peer) bool {
		return p.BaseHeight > view.Height+1 && r.isFollower(r.getPeerState(p.Name))
	}))
}

// StartSnapshotWait ends the stop. The caller must keep the validator suspended until it calls EndSnapshotWait.
func (r *Resolver) StartSnapshotWait(view component.View) {
	r.checkedHeights[r.unknownBranch.Height] = false // Meanwhile the validator does not announce that it follows.
	r.unknownBranch = nil
	r.unverifiedHeight = view.Height
}

// EndSnapshotWait follows the installation of a snapshot. It prunes the blocks of the unknown branch, whose retention
// must have ended, so that no client gets one.
func (r *Resolver) EndSnapshotWait(view component.View) error {
	if r.unverifiedHeight == 0 {
		return nil
	}
	if err := r.blockLog.Prune(r.unverifiedHeight + 1); err != nil {
		return err
	}
	latest := r.resolutions[len(r.resolutions)-1]
	r.unverifiedHeight = 0
	r.checkedHeights[latest.Height] = true
	r.recordKeptBranch(view, latest)
	return nil
}
