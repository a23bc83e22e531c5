package idindex

import (
	"crypto/sha256"
	"errors"
	"slices"
)

// hashAliasRecord returns the key under which runs before version 3 have an alias record whose segment has a newer one
// with its key. Equal records share that key, and a signer can look it up.
func hashAliasRecord(record []byte) []byte {
	digest := sha256.Sum256(record[:RecordBytes])
	return digest[:]
}

// HasOutdatedRun reports whether a run of an earlier version is in use. It merges with no current one. Before
// version 3, a signer may have put any number of entries with one prefix into it, so that a lookup reads each record.
func (x *Index) HasOutdatedRun() bool { return x.findOutdatedRun() != nil }

// findOutdatedRun returns the newest, whose replacements can merge with the current runs that follow it.
func (x *Index) findOutdatedRun() *run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range slices.Backward(x.runs) {
		if r.version < runVersion {
			return r
		}
	}
	return nil
}

// ReplaceOutdatedRun rebuilds one outdated run from its segments, and reports false if there is none or the index
// is interrupted. It must not run concurrently with Compact.
func (x *Index) ReplaceOutdatedRun() (isReplaced bool, err error) {
	obsolete := x.findOutdatedRun()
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
	return false, removeIfDamaged(x.config, err)
}

// rebuildRange returns current runs over the live segments from ordinal to end, also those written before an error.
func (x *Index) rebuildRange(ordinal, end uint64) (runs []*run, err error) {
	for !x.isInterrupted.Load() {
		log := x.getLog()
		if ordinal = max(ordinal, log.GetFirstLive()); ordinal >= end {
			return runs, nil
		}
		r, err := x.rebuildRun(listRebuildSegments(log, ordinal, func(first uint64) bool { return first == end }))
		if err == nil {
			runs = append(runs, r)
			ordinal = r.end
		} else if x.getLog().GetFirstLive() <= ordinal { // A checkpoint removes the files of expired segments.
			return runs, err
		}
	}
	return runs, errInterrupted
}
