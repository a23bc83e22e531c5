package idindex

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// maxRebuildRecords keeps the entries that a rebuild sorts at once near the size of the CPU cache.
	maxRebuildRecords = 1 << 18
	// rebuildMergeInputs rebuilt runs are merged at once, which rewrites each entry less often than Compact does.
	rebuildMergeInputs = 32
)

// openRuns covers the sealed segments with the longest intact run files, builds runs for the gaps,
// and removes every other file.
func (x *Index) openRuns() error {
	names, err := x.config.FS.ListDirectory(x.config.RunDirectory)
	if err != nil {
		return err
	}
	var candidates [][2]uint64
	for _, name := range names {
		var first, end uint64
		_, err := fmt.Sscanf(name, runNameForm, &first, &end)
		if err == nil && name == fmt.Sprintf(runNameForm, first, end) && end <= x.log.Active.First &&
			first < end && end-first <= maxRunLimit {
			candidates = append(candidates, [2]uint64{first, end})
		}
	}
	for ordinal := x.log.GetFirstLive(); ordinal < x.log.Active.First; ordinal = x.runs[len(x.runs)-1].end {
		if r := x.loadLongestRun(candidates, ordinal, slices.Contains(names, damageMarkerName)); r != nil {
			x.runs = append(x.runs, r)
			continue
		}
		startsRun := func(first uint64) bool {
			return slices.ContainsFunc(candidates, func(candidate [2]uint64) bool { return candidate[0] == first })
		}
		if err := x.appendRebuiltRuns(nil, listRebuildSegments(x.log, ordinal, startsRun)); err != nil {
			return err
		}
	}
	if names, err = x.config.FS.ListDirectory(x.config.RunDirectory); err != nil {
		return err
	}
	for _, name := range names {
		path := x.config.RunDirectory + "/" + name
		if !slices.ContainsFunc(x.runs, func(r *run) bool { return r.path == path }) {
			if err := x.config.FS.Remove(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadLongestRun returns an intact run that continues the cover at ordinal, or nil.
func (x *Index) loadLongestRun(candidates [][2]uint64, ordinal uint64, verifiesPages bool) *run {
	for _, candidate := range slices.Backward(candidates) {
		first, end := candidate[0], candidate[1]
		startsWithExpired := first < ordinal && len(x.runs) == 0
		if end <= ordinal || first != ordinal && !startsWithExpired {
			continue
		}
		r := newRun(x.config.RunDirectory, runFormat{}, first, end, x.log.Sealed[x.log.findSealed(end-1)].Digest)
		err := r.load(x.config.FS)
		if err == nil && verifiesPages {
			if err = r.verifyPages(); err != nil {
				err = errors.Join(err, r.file.Close())
			}
		}
		if err == nil {
			return r
		}
		x.config.Logger.Warn("ID index run is unusable and will be rebuilt", "path", r.path, "error", err)
	}
	return nil
}

// listRebuildSegments returns the sealed segments of one rebuilt run, from ordinal until another run starts.
func listRebuildSegments(log Log, ordinal uint64, startsRun func(first uint64) bool) []Segment {
	segments := log.Sealed[log.findSealed(ordinal):]
	for index, segment := range segments {
		if index > 0 && (segment.First-ordinal >= maxRebuildRecords || startsRun(segment.First)) {
			return segments[:index]
		}
	}
	return segments
}

func (x *Index) rebuildRun(segments []Segment) (*run, error) {
	last := segments[len(segments)-1]
	entries, format := make([]entry, 0, last.getEnd()-segments[0].First), x.selectFormat()
	for _, segment := range segments {
		records, err := x.readSegment(segment)
		if err != nil {
			return nil, err
		}
		entries = appendEntries(entries, records, format)
	}
	return x.writeRun(segments[0].First, last.Digest, format, entries)
}

// appendRebuiltRuns adds one run for each of groups, which hold the next segments of an index that is not yet in use.
func (x *Index) appendRebuiltRuns(runner chain.ParallelRunner, groups ...[]Segment) error {
	runs, errs := make([]*run, len(groups)), make([]error, len(groups))
	runner.RunJobs(len(groups)*maxRebuildRecords, len(groups), func(index int) {
		runs[index], errs[index] = x.rebuildRun(groups[index])
	})
	if err := errors.Join(errs...); err != nil {
		for index, r := range runs {
			if errs[index] == nil {
				_ = r.file.Close() // The next start removes or uses the file.
			}
		}
		return err
	}
	x.runs = append(x.runs, runs...)
	if x.rebuiltCount += len(runs); x.rebuiltCount%rebuildMergeInputs != 0 {
		return nil
	}
	return x.Compact()
}

// selectFormat returns the format of a run that follows the present ones, with which it can merge.
func (x *Index) selectFormat() runFormat {
	salt := runSalt(x.config.Salt)
	if runs := x.getRuns(); len(runs) > 0 && runs[len(runs)-1].salt != 0 {
		salt = runs[len(runs)-1].salt
	}
	if salt == 0 {
		return newRunFormat(unsaltedRunVersion, 0)
	}
	return newRunFormat(runVersion, salt)
}

// appendEntries appends the entries of one segment's records, which follow those already in entries.
func appendEntries(entries []entry, records []byte, format runFormat) []entry {
	entries = slices.Grow(entries, len(records)/RecordBytes)
	for ; len(records) > 0; records = records[RecordBytes:] {
		entries = append(entries, entry{format.computePrefix(records), uint64(len(entries))})
	}
	return entries
}

func (x *Index) writeRun(first uint64, lastDigest chain.Hash, format runFormat, entries []entry) (*run, error) {
	entries = new(entrySorter).sortEntries(entries)
	r := newRun(x.config.RunDirectory, format, first, first+uint64(len(entries)), lastDigest)
	return r, x.writeDeduplicated(r, func(destination []entry) error {
		entries = entries[copy(destination, entries):]
		return nil
	})
}
