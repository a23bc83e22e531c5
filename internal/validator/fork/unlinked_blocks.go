package fork

import (
	"slices"

	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// A stored block is unlinked if gaps separate it from both the kept block and the ledger whose branch was confirmed. It
// may be of the abandoned branch, so it stays on disk, but no client gets it and it confirms no peer's branch.

// unlinkedSuffix names a copy of a resolution. Its name has the last height of the highest gap at the confirmation.
const unlinkedSuffix = ".unlinked"

// readUnprovenRanges reads the files with unlinkedSuffix. A damaged one counts from the lowest resolution.
func (l *Log) readUnprovenRanges() error {
	heights, err := listHeights(l.fs, unlinkedSuffix, 0)
	for _, height := range heights {
		resolution, err := readFile(l.fs, buildPath(height, unlinkedSuffix), wire.ReadResolution)
		if err != nil && len(l.resolutions) > 0 {
			resolution = l.resolutions[0]
		}
		l.unprovenRanges = append(l.unprovenRanges, store.Gap{First: resolution.Height, Last: height})
	}
	return err
}

// recordUnprovenRange durably stores the heights that a confirmation of the ledger's branch for resolution does not
// cover. They start at the lowest resolution that no earlier confirmation has covered.
func (r *Resolver) recordUnprovenRange(resolution wire.Resolution) error {
	for _, earlier := range slices.Backward(r.resolutions) {
		if earlier.Height < resolution.Height {
			if r.isChecked(earlier) {
				break
			}
			resolution = earlier
		}
	}
	gaps := r.blockLog.ListGaps()
	if len(gaps) == 0 || gaps[len(gaps)-1].Last <= resolution.Height {
		return nil
	}
	unproven := store.Gap{First: resolution.Height, Last: gaps[len(gaps)-1].Last}
	r.unprovenRanges = append(r.unprovenRanges, unproven)
	return writeFile(r.fs, buildPath(unproven.Last, unlinkedSuffix), resolution)
}

// saveConfirmation durably records that the ledger is on the kept branch of resolution.
func (r *Resolver) saveConfirmation(resolution wire.Resolution) error {
	if err := r.recordUnprovenRange(resolution); err != nil {
		return err
	}
	return r.markChecked(resolution)
}

// HeightRanges is a set of heights.
type HeightRanges []store.Gap

// ContainsHeight reports whether height is in one of the ranges.
func (h HeightRanges) ContainsHeight(height uint64) bool {
	return slices.ContainsFunc(h, func(heights store.Gap) bool { return heights.Contains(height) })
}

// ListUnlinkedRanges returns the heights of the unlinked blocks. Backfill that closes a gap links the blocks next to it.
func (r *Resolver) ListUnlinkedRanges() (ranges HeightRanges) {
	if r.unverifiedHeight > 0 {
		ranges = append(ranges, store.Gap{First: 1, Last: r.unverifiedHeight})
	}
	for _, unproven := range r.unprovenRanges {
		baseHeight, _ := r.blockLog.GetRange()
		missing := append([]store.Gap{{Last: baseHeight - 1}}, r.blockLog.ListGaps()...)
		missing = slices.DeleteFunc(missing, func(gap store.Gap) bool {
			return gap.Last < unproven.First || gap.First > unproven.Last
		})
		if len(missing) > 1 {
			ranges = append(ranges, store.Gap{First: missing[0].Last + 1, Last: missing[len(missing)-1].First - 1})
		}
	}
	return ranges
}
