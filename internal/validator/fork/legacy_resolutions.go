package fork

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// resolutionSuffix names a file of format version 4 with a wire.Resolution.
	resolutionSuffix = ".resolution"
	// resolvedSuffix names an empty file of format versions 2 and 3: forks through its height are resolved.
	resolvedSuffix = ".resolved"
)

// ErrResolutionLearned ends a process that has stored its peers' resolution. A start checks all stored data against it.
var ErrResolutionLearned = errors.New("the peers have resolved a fork with release 0.3.0; restarting to follow their " +
	"branch")

// legacyResolutions are the forks that releases through 0.3.0 have resolved. The votes of their abandoned branches
// verify until a restart record covers their heights.
type legacyResolutions struct {
	resolutions []wire.Resolution
	// resolvedHeight is the height through which a conflict is not evidence of a new fork.
	resolvedHeight uint64
}

// readResolutions skips a damaged file, whose resolution is in configured too if an operator has entered it.
func (l *legacyResolutions) readResolutions(
	directory disk.FS, incarnation chain.Incarnation, configured []wire.Resolution,
) error {
	heights, err := listHeights(directory, resolvedSuffix, 0)
	if err != nil {
		return err
	}
	l.resolvedHeight = slices.Max(append(heights, 0))
	l.resolutions = slices.Clone(configured)
	heights, err = listHeights(directory, resolutionSuffix, 0)
	for _, height := range heights {
		resolution, err := readFile(directory, buildPath(height, resolutionSuffix), wire.ReadResolution)
		if err == nil && !slices.Contains(l.resolutions, resolution) {
			l.resolutions = append(l.resolutions, resolution)
		}
	}
	for _, resolution := range l.resolutions {
		l.resolvedHeight = max(l.resolvedHeight, resolution.ThroughHeight)
	}
	for _, record := range incarnation.Restarts {
		l.resolvedHeight = min(l.resolvedHeight, record.CommonHeight)
		l.resolutions = slices.DeleteFunc(l.resolutions, func(resolution wire.Resolution) bool {
			return resolution.Height > record.CommonHeight
		})
	}
	return err
}

// CheckResolutions returns ErrAbandonedBranch if blockLog has another block than a resolution keeps.
func (l *legacyResolutions) CheckResolutions(blockLog *blocklog.Store) error {
	for _, resolution := range l.resolutions {
		certificate, err := blockLog.ReadCertificate(resolution.Height)
		if err == nil && certificate.BlockHash != resolution.BlockHash {
			return fmt.Errorf("stored block %d: %w; rename the data directory", resolution.Height, ErrAbandonedBranch)
		}
	}
	return nil
}

// IsResolvedBlock reports whether a resolution excludes header, whose height follows that of the block with tipHash.
func (l *legacyResolutions) IsResolvedBlock(header *chain.Header, tipHash chain.Hash) bool {
	if header.ParentHash != tipHash {
		return l.resolvedHeight > 0 && header.Height-1 <= l.resolvedHeight
	}
	return slices.ContainsFunc(l.resolutions, func(resolution wire.Resolution) bool {
		return resolution.Height == header.Height && resolution.BlockHash != header.ComputeHash()
	})
}

// IsAbandonedBallot reports whether ballot is for another block than a resolution keeps at its height.
func (l *legacyResolutions) IsAbandonedBallot(ballot chain.Ballot) bool {
	return slices.ContainsFunc(l.resolutions, func(resolution wire.Resolution) bool {
		return resolution.Height == ballot.Height && !ballot.BlockHash.IsZero() && ballot.BlockHash != resolution.BlockHash
	})
}

// ListResolutions returns the resolutions that no restart record covers. The caller must not change them.
func (l *legacyResolutions) ListResolutions() []wire.Resolution { return l.resolutions }

// AnnounceResolutions sends the stored resolutions to a new peer, since release 0.3.0 ignores a peer that lacks them.
func (d *Detector) AnnounceResolutions(name string) {
	if count := len(d.resolutions); count > 0 {
		d.env.SendControl(name, &wire.Resolutions{List: d.resolutions[max(0, count-wire.MaxResolutions):]})
	}
}

// HandleResolutions takes the resolutions that sender announces.
func (d *Detector) HandleResolutions(view component.View, table *peers.Table, sender string, list []wire.Resolution) {
	d.getPeerState(sender).resolutions = list
	d.learnResolutions(view, table, list)
}

// CheckAnnouncedResolutions repeats the count of HandleResolutions, whose stakes change with the epoch.
func (d *Detector) CheckAnnouncedResolutions(view component.View, table *peers.Table) {
	for _, p := range table.ListPeers() {
		if state := d.peers[p.Name]; state != nil {
			d.learnResolutions(view, table, state.resolutions)
		}
	}
}

// learnResolutions ends the process if this node lacks one of list that more than one third of stake announces. A node
// that has applied a block of protocol 5 needs none, since no abandoned branch has one.
func (d *Detector) learnResolutions(view component.View, table *peers.Table, list []wire.Resolution) {
	if len(list) == 0 || view.Epochs.GetAt(max(view.AppliedHeight, 1)).Parameters.GetProtocol().HasMountainRange {
		return
	}
	for _, resolution := range list {
		isSame := func(other wire.Resolution) bool {
			return other.Height == resolution.Height && other.BlockHash == resolution.BlockHash
		}
		isCovered := func(record *chain.RestartRecord) bool { return resolution.Height > record.CommonHeight }
		if d.env.GetFailure() != nil || slices.ContainsFunc(d.resolutions, isSame) ||
			slices.ContainsFunc(d.env.GetIncarnation().Restarts, isCovered) {
			continue
		}
		// No conflict through ThroughHeight counts as a new fork, so an honest peer must vouch for that height too.
		stake := table.SumStake(view.Epoch, func(p *peers.Peer) bool {
			return slices.ContainsFunc(d.getPeerState(p.Name).resolutions, func(other wire.Resolution) bool {
				return isSame(other) && other.ThroughHeight >= resolution.ThroughHeight
			})
		})
		if view.Epoch.ExceedsOneThird(stake) {
			d.env.RecordFailure(d.storeResolution(resolution))
		}
	}
}

// storeResolution returns ErrResolutionLearned, unless the next start could not check the stored blocks.
func (d *Detector) storeResolution(resolution wire.Resolution) error {
	_, tipHeight := d.blockLog.GetRange()
	certificate, err := d.blockLog.ReadCertificate(resolution.Height)
	if tipHeight >= resolution.Height && (err != nil || certificate.BlockHash != resolution.BlockHash) {
		return fmt.Errorf("the peers have kept block %s at height %d after a fork, and this node does not have it; "+
			"copy their resolved_forks into config.toml, and rename the data directory", resolution.BlockHash,
			resolution.Height)
	}
	if err := writeFile(d.fs, buildPath(resolution.Height, resolutionSuffix), resolution); err != nil {
		return fmt.Errorf("save the resolution of height %d: %w", resolution.Height, err)
	}
	return ErrResolutionLearned
}
