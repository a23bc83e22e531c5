package fork

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// SnapshotPolicy implements statesync.BranchPolicy with the resolutions that a node knows.
type SnapshotPolicy struct {
	Resolver   *Resolver
	IsObserver bool
}

// FindResolution returns the highest resolution whose abandoned branch may have the snapshot that origin offers at
// height. A validator that was down may hold that branch above ThroughHeight. So that bound applies neither to an origin
// that does not follow the resolution, nor while the local tip is within the resolved heights.
func (p SnapshotPolicy) FindResolution(origin string, height uint64) (highest wire.Resolution, exists bool) {
	isFollower := p.Resolver.isFollower(p.Resolver.getPeerState(origin))
	_, storedHeight := p.Resolver.blockLog.GetRange()
	resolutions := p.Resolver.resolutions
	if siteResolution := p.Resolver.siteResolution; siteResolution != nil {
		resolutions = append(slices.Clip(resolutions), *siteResolution)
	}
	for _, resolution := range resolutions {
		isTipResolved := resolution.Height <= storedHeight && storedHeight <= resolution.ThroughHeight
		if highest.Height < resolution.Height && resolution.Height <= height &&
			(height <= resolution.ThroughHeight || !isFollower || isTipResolved) {
			highest = resolution
		}
	}
	return highest, highest.Height > 0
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
