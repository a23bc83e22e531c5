package fork

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// resolutionSuffix names a file of format version 4 with a wire.Resolution.
	resolutionSuffix = ".resolution"
	// resolvedSuffix names an empty file of format versions 2 and 3: forks through its height are resolved.
	resolvedSuffix = ".resolved"
)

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

// AnnounceResolutions sends the stored resolutions to a new peer, which release 0.3.0 and IsBranchDisputed need.
func (d *Detector) AnnounceResolutions(name string) {
	if count := len(d.resolutions); count > 0 {
		d.env.SendControl(name, &wire.Resolutions{List: d.resolutions[max(0, count-wire.MaxResolutions):]})
	}
}
