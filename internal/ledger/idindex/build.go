package idindex

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// maxRebuildRecords bounds the entries that a rebuild sorts in memory at once.
const maxRebuildRecords = 4 << 20

// maxSortBucketBits keeps the counters of sortEntries in the CPU cache.
const maxSortBucketBits = 17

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
			end-first <= ordinalMask {
			candidates = append(candidates, [2]uint64{first, end})
		}
	}
	for ordinal := x.log.GetFirstLive(); ordinal < x.log.Active.First; ordinal = x.runs[len(x.runs)-1].end {
		r := x.loadLongestRun(candidates, ordinal)
		if r == nil {
			startsRun := func(first uint64) bool {
				return slices.ContainsFunc(candidates, func(candidate [2]uint64) bool { return candidate[0] == first })
			}
			if r, err = x.rebuildRun(x.log, ordinal, startsRun); err != nil {
				return err
			}
		}
		x.runs = append(x.runs, r)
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
func (x *Index) loadLongestRun(candidates [][2]uint64, ordinal uint64) *run {
	for _, candidate := range slices.Backward(candidates) {
		first, end := candidate[0], candidate[1]
		startsWithExpired := first < ordinal && len(x.runs) == 0
		if end <= ordinal || first != ordinal && !startsWithExpired {
			continue
		}
		r := newRun(x.config.RunDirectory, first, end, x.log.Sealed[x.log.findSealed(end-1)].Digest)
		err := r.load(x.config.FS)
		if err == nil {
			return r
		}
		x.config.Logger.Warn("ID index run is unusable and will be rebuilt", "path", r.path, "error", err)
	}
	return nil
}

// rebuildRun indexes segments of log from ordinal until another run starts.
func (x *Index) rebuildRun(log Log, ordinal uint64, startsRun func(first uint64) bool) (*run, error) {
	var entries []uint64
	var lastDigest chain.Hash
	salt := x.selectSalt()
	for _, segment := range log.Sealed[log.findSealed(ordinal):] {
		if len(entries) >= maxRebuildRecords || len(entries) > 0 && startsRun(segment.First) {
			break
		}
		records, err := x.readSegment(segment)
		if err != nil {
			return nil, err
		}
		entries = appendEntries(entries, records, salt)
		lastDigest = segment.Digest
	}
	return x.writeRun(ordinal, lastDigest, salt, entries)
}

// selectSalt returns the salt of a run that follows the present ones. Only runs with one salt can merge.
func (x *Index) selectSalt() runSalt {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.runs) > 0 && x.runs[len(x.runs)-1].salt != 0 {
		return x.runs[len(x.runs)-1].salt
	}
	return runSalt(x.config.Salt)
}

// appendEntries appends the entries of one segment's records, which follow those already in entries.
func appendEntries(entries []uint64, records []byte, salt runSalt) []uint64 {
	entries = slices.Grow(entries, len(records)/RecordBytes)
	for ; len(records) > 0; records = records[RecordBytes:] {
		entries = append(entries, salt.getPrefix(records)<<ordinalBits|uint64(len(entries)))
	}
	return entries
}

func (x *Index) writeRun(first uint64, lastDigest chain.Hash, salt runSalt, entries []uint64) (*run, error) {
	entries = sortEntries(entries)
	r := newRun(x.config.RunDirectory, first, first+uint64(len(entries)), lastDigest)
	r.salt = salt
	if salt == 0 {
		r.version = unsaltedRunVersion
	}
	return r, x.writeDeduplicated(r, func(destination []uint64) error {
		entries = entries[copy(destination, entries):]
		return nil
	})
}

// sortEntries returns a sorted copy of entries. Their highest bits are those of a hash, so a counting sort by them
// leaves a few entries per bucket.
func sortEntries(entries []uint64) []uint64 {
	bucketBits := min(bits.Len(uint(len(entries))), maxSortBucketBits)
	offsets := make([]uint32, 1<<bucketBits+1)
	shift := 64 - bucketBits
	for _, entry := range entries {
		offsets[entry>>shift+1]++
	}
	for bucket := range offsets[1:] {
		offsets[bucket+1] += offsets[bucket]
	}
	sorted := make([]uint64, len(entries))
	for _, entry := range entries {
		sorted[offsets[entry>>shift]] = entry
		offsets[entry>>shift]++
	}
	var start uint32
	for _, end := range offsets {
		slices.Sort(sorted[start:end])
		start = end
	}
	return sorted
}
