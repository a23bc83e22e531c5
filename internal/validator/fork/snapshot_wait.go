package fork

import (
	"errors"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// A validator that lacks the height of a resolution learns its branch from a block that it shares with a follower. If
// it shares none, it needs a snapshot on either branch, and that of the followers is on the kept one.

// unverifiedSuffix names a file that exists during a snapshot wait. Its name has the tip at the start of the wait.
const unverifiedSuffix = ".unverified"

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
	r.env.RecordFailure(writeFile(r.fs, buildPath(view.Height, unverifiedSuffix), r.resolutions[len(r.resolutions)-1]))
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
	if err := r.PruneUnverifiedBlocks(); err != nil {
		return err
	}
	latest := r.resolutions[len(r.resolutions)-1]
	r.unverifiedHeight = 0
	r.checkedHeights[latest.Height] = true
	r.recordKeptBranch(view, latest)
	return nil
}

// PruneUnverifiedBlocks prunes the blocks below a snapshot that a wait has installed, and removes the file of that wait.
// Each start calls it, since a crash may have preceded EndSnapshotWait. A peer then confirms the snapshot's branch.
func (r *Resolver) PruneUnverifiedBlocks() error {
	heights, err := listHeights(r.fs, unverifiedSuffix, 0)
	for _, height := range heights {
		if _, storedHeight := r.blockLog.GetRange(); storedHeight > height {
			if err := r.blockLog.Prune(height + 1); err != nil {
				return err
			}
		}
		if err := errors.Join(r.fs.Remove(buildPath(height, unverifiedSuffix)), r.fs.SyncDirectory(Directory)); err != nil {
			return err
		}
	}
	return err
}
