package idindex

import (
	"errors"
	"path"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// Builder indexes the sealed segments of a snapshot while the later ones download, so that Open finds merged runs. Its
// runs have a directory of their own until Install. Only Interrupt may be called concurrently with another method.
type Builder struct {
	index *Index
	// first is the ordinal up to which the present index has runs.
	first uint64
}

// IsWorthBuilding reports whether log has enough sealed records for a Builder to write a run.
func IsWorthBuilding(log Log) bool { return log.Active.First-log.GetFirstLive() >= maxRebuildRecords }

// NewBuilder returns a Builder that continues the runs of x in directory, which exists and is empty.
func (x *Index) NewBuilder(directory string) *Builder {
	b := &Builder{index: &Index{config: x.config, isBuilder: true}}
	b.index.config.RunDirectory = directory
	b.index.config.Salt = uint64(x.selectFormat().salt)
	if runs := x.getRuns(); len(runs) > 0 {
		b.first = runs[len(runs)-1].end
	}
	return b
}

// Extend indexes the next sealed segments of log up to the first for which isStored is false, if they fill a run. A later
// call may pass a later log of the chain. Several runs are written at once on runner, so that it keeps up with a download.
func (b *Builder) Extend(log Log, isStored func(chain.Hash) bool, runner chain.ParallelRunner) error {
	x := b.index
	x.log = log
	for !x.isInterrupted.Load() {
		groups := b.listStoredGroups(isStored)
		if len(groups) == 0 {
			return nil
		}
		if err := x.appendRebuiltRuns(runner, groups...); err != nil {
			return err
		}
	}
	return nil
}

// listStoredGroups returns the segments of each further run that can be written before the next merge.
func (b *Builder) listStoredGroups(isStored func(chain.Hash) bool) (groups [][]Segment) {
	x := b.index
	ordinal := max(b.first, x.log.GetFirstLive())
	if len(x.runs) > 0 {
		ordinal = max(ordinal, x.runs[len(x.runs)-1].end)
	}
	for len(groups) < rebuildMergeInputs-x.rebuiltCount%rebuildMergeInputs {
		segments := listRebuildSegments(x.log, ordinal, func(uint64) bool { return false })
		if len(segments) == 0 || segments[len(segments)-1].getEnd()-ordinal < maxRebuildRecords ||
			slices.ContainsFunc(segments, func(segment Segment) bool { return !isStored(segment.Digest) }) {
			break
		}
		groups = append(groups, segments)
		ordinal = segments[len(segments)-1].getEnd()
	}
	return groups
}

// Interrupt makes a running or later Extend return early.
func (b *Builder) Interrupt() { b.index.Interrupt() }

// Install closes the runs and moves them to directory. Open verifies them, and rebuilds any that a crash has lost.
func (b *Builder) Install(directory string) (err error) {
	err = b.index.Close()
	for _, r := range b.index.runs {
		err = errors.Join(err, b.index.config.FS.Rename(r.path, directory+"/"+path.Base(r.path)))
	}
	return err
}

// Discard closes and removes the runs.
func (b *Builder) Discard() error {
	if len(b.index.runs) == 0 {
		return nil
	}
	return b.index.replaceRuns(b.index.runs)
}
