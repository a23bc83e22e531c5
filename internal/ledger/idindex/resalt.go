package idindex

import (
	"errors"
	"slices"
)

// HasUnsaltedRun reports whether a run of version 1 is in use. A signer may have put keys with one prefix into all its
// segments, so that a lookup opens each of them.
func (x *Index) HasUnsaltedRun() bool { return x.findUnsaltedRun() != nil }

// findUnsaltedRun returns the newest, whose replacements can merge with the salted runs that follow it.
func (x *Index) findUnsaltedRun() *run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range slices.Backward(x.runs) {
		if r.salt == 0 {
			return r
		}
	}
	return nil
}

// ReplaceUnsaltedRun rebuilds one run of version 1 from its segments, and reports false if there is none or the index
// is interrupted. It must not run concurrently with Compact.
func (x *Index) ReplaceUnsaltedRun() (isReplaced bool, err error) {
	obsolete := x.findUnsaltedRun()
	if obsolete == nil || x.isInterrupted.Load() {
		return false, nil
	}
	replacements, err := x.rebuildRange(obsolete.first, obsolete.end)
	if err == nil {
		// Otherwise a power loss could keep the removal of the run and lose its replacements.
		err = x.config.FS.SyncDirectory(x.config.RunDirectory)
	}
	if err == nil {
		return true, x.replaceRuns([]*run{obsolete}, replacements...)
	}
	for _, r := range replacements {
		_ = r.file.Close() // The next start removes or uses the file.
	}
	if errors.Is(err, errInterrupted) {
		return false, nil
	}
	return false, removeIfDamaged(x.config.FS, err)
}

// rebuildRange returns salted runs over the live segments from ordinal to end, also those written before an error.
func (x *Index) rebuildRange(ordinal, end uint64) (runs []*run, err error) {
	for !x.isInterrupted.Load() {
		log := x.getLog()
		if ordinal = max(ordinal, log.GetFirstLive()); ordinal >= end {
			return runs, nil
		}
		r, err := x.rebuildRun(log, ordinal, func(first uint64) bool { return first == end })
		if err == nil {
			runs = append(runs, r)
			ordinal = r.end
		} else if x.getLog().GetFirstLive() <= ordinal { // A checkpoint removes the files of expired segments.
			return runs, err
		}
	}
	return runs, errInterrupted
}

func (x *Index) getLog() Log {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.log
}
