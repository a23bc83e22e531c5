package fork

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// SnapshotPolicy implements statesync.BranchPolicy with the resolutions that a node knows.
type SnapshotPolicy struct {
	Resolver   *Resolver
	IsObserver bool
	// CommitLog supplies the height and time of the tip.
	CommitLog interface {
		GetView(now time.Duration) component.View
	}
}

// FindResolution returns the highest resolution whose abandoned branch may have the snapshot with header that origin
// offers. A validator that was down may hold that branch above ThroughHeight. So that bound applies only if origin follows
// the resolution, and the local tip is above the bound and older than header. A tip below the resolution suffices if the
// peers have too little of the stake of latestEpoch to confirm any snapshot.
func (p SnapshotPolicy) FindResolution(
	origin string, header *chain.Header, latestEpoch *chain.Epoch,
) (highest wire.Resolution, exists bool) {
	view := p.CommitLog.GetView(0)
	isFollower := p.Resolver.isFollower(p.Resolver.getPeerState(origin))
	_, storedHeight := p.Resolver.blockLog.GetRange()
	resolutions := p.Resolver.resolutions
	if siteResolution := p.Resolver.siteResolution; siteResolution != nil {
		resolutions = append(slices.Clip(resolutions), *siteResolution)
	}
	for _, resolution := range resolutions {
		isTipResolved := resolution.Height <= storedHeight && storedHeight <= resolution.ThroughHeight
		needsProof := header.Height <= resolution.ThroughHeight || !isFollower || isTipResolved ||
			conflictsWithTip(view, header) || view.Height <= resolution.ThroughHeight && p.canPeersConfirm(latestEpoch)
		if highest.Height < resolution.Height && resolution.Height <= header.Height && needsProof {
			highest = resolution
		}
	}
	return highest, highest.Height > 0
}

// conflictsWithTip reports whether header is higher than the tip but not newer. Block times increase along each branch.
func conflictsWithTip(view component.View, header *chain.Header) bool {
	return header.Height > view.Height && header.TimeMs <= view.TimeMs
}

// canPeersConfirm reports whether HasEnoughConfirmations is true once every peer has confirmed.
func (p SnapshotPolicy) canPeersConfirm(epoch *chain.Epoch) bool {
	index, isMember := epoch.FindValidator(p.Resolver.env.Name)
	return !isMember || epoch.ExceedsOneThird(epoch.GetTotalStake()-epoch.Validators[index].Stake)
}

// HasEnoughConfirmations reports whether confirmingPeers have more than one third of the stake of epoch. An observer
// reaches only the validators of its site, and needs more than half of them.
func (p SnapshotPolicy) HasEnoughConfirmations(epoch *chain.Epoch, confirmingPeers map[string]bool) bool {
	if p.IsObserver {
		return 2*len(confirmingPeers) > max(p.Resolver.siteValidatorCount, len(p.Resolver.peers))
	}
	var stake uint64
	for _, validator := range epoch.Validators {
		if confirmingPeers[validator.Name] {
			stake += validator.Stake
		}
	}
	return epoch.ExceedsOneThird(stake)
}
