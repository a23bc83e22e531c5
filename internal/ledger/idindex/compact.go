package idindex

import (
	"errors"
	iofs "io/fs"
	"slices"
)

const (
	// A merged run has at most 1/minFullRunCount of the live records, which bounds the memory and disk space of its
	// merge, and of the expired records that it keeps. The limit is never below minRunLimit or above maxRunLimit.
	minFullRunCount = 12
	minRunLimit     = 32 << 20
	maxRunLimit     = 1<<31 - 1
	maxMergeInputs  = 256
	// A merge pauses after each pauseEntries for the merges of newer runs that are nestedMergeDivisor times smaller.
	// Otherwise hundreds of small runs would accumulate while a full-size one is written.
	pauseEntries       = 1 << 20
	nestedMergeDivisor = 16
)

var errInterrupted = errors.New("compaction was interrupted")

// Compact removes expired runs and merges the others, so that a lookup probes few filters.
func (x *Index) Compact() error {
	for !x.isInterrupted.Load() {
		runs, log := x.getRuns(), x.getLog()
		var err error
		if len(runs) > 0 && runs[0].end <= log.GetFirstLive() {
			err = x.replaceRuns(runs[:1])
		} else if inputs := selectMerge(runs, log.GetFirstLive(), computeRunLimit(log)); inputs != nil {
			err = x.mergeRuns(inputs)
		} else {
			break
		}
		if err != nil && !errors.Is(err, errInterrupted) {
			return removeIfDamaged(x.config, err)
		}
	}
	return nil
}

func computeRunLimit(log Log) int {
	return int(min(max((log.GetEnd()-log.GetFirstLive())/minFullRunCount, minRunLimit), maxRunLimit))
}

// selectMerge returns the oldest sequence of runs from the ordinal first on that holds 3.5 times the records of its
// first run and at most limit. Equal runs thus merge four at a time. Near limit half that growth suffices.
func selectMerge(runs []*run, first uint64, limit int) []*run {
	for start, oldest := range runs {
		end := start + 1
		for oldest.first >= first && end < min(len(runs), start+maxMergeInputs) &&
			runs[end].runFormat == oldest.runFormat &&
			runs[end].end-oldest.first <= min(uint64(limit), oldest.getMaxOffset()) {
			end++
		}
		minCount := (7*oldest.getCount() + 1) / 2
		if minCount > limit {
			minCount /= 2
		}
		if end > start+1 && int(runs[end-1].end-oldest.first) >= minCount {
			return runs[start:end]
		}
	}
	return nil
}

func (x *Index) mergeRuns(inputs []*run) error {
	last := inputs[len(inputs)-1]
	merged := newRun(x.config.RunDirectory, last.runFormat, inputs[0].first, last.end, last.lastDigest)
	merger, unpausedCount := newRunMerger(inputs), 0
	err := x.writeDeduplicated(merged, func(entries []entry) error {
		if x.isInterrupted.Load() {
			return errInterrupted
		}
		if unpausedCount += len(entries); unpausedCount >= pauseEntries {
			unpausedCount = 0
			if nested := selectMerge(x.getRuns(), merged.end, merged.getCount()/nestedMergeDivisor); nested != nil {
				if err := x.mergeRuns(nested); err != nil {
					return err
				}
			}
		}
		return merger.readEntries(entries)
	})
	if err == nil {
		// Otherwise a power loss could keep the removal of the inputs and lose their replacement.
		err = errors.Join(x.config.FS.SyncDirectory(x.config.RunDirectory), x.replaceRuns(inputs, merged))
	}
	return err
}

func (x *Index) replaceRuns(obsolete []*run, replacement ...*run) (err error) {
	x.mutex.Lock()
	start := slices.Index(x.runs, obsolete[0])
	x.runs = slices.Concat(x.runs[:start], replacement, x.runs[start+len(obsolete):])
	x.generation++
	x.mutex.Unlock()
	for _, r := range obsolete {
		err = errors.Join(err, r.file.Close())
		if slices.ContainsFunc(replacement, func(other *run) bool { return other.path == r.path }) {
			continue
		}
		if removeErr := x.config.FS.Remove(r.path); !errors.Is(removeErr, iofs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}
