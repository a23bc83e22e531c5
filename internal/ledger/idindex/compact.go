package idindex

import (
	"errors"
	iofs "io/fs"
	"slices"
)

// maxMergedRecords bounds a run, and with it the time, memory and disk space of one merge.
const maxMergedRecords = 80 << 20

var errInterrupted = errors.New("compaction was interrupted")

// Compact removes expired runs and merges the others, so that a lookup probes few filters.
func (x *Index) Compact() error {
	for !x.isInterrupted.Load() {
		x.mutex.RLock()
		runs, firstLive := x.runs, x.log.GetFirstLive()
		x.mutex.RUnlock()
		var err error
		if len(runs) > 0 && runs[0].end <= firstLive {
			err = x.replaceRuns(runs[:1])
		} else if inputs := selectMerge(runs, firstLive); inputs != nil {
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

// selectMerge returns the oldest sequence of runs that holds 3.5 times the records of its first.
// Equal runs thus merge four at a time, and each entry is rewritten about five times.
func selectMerge(runs []*run, firstLive uint64) []*run {
	for start, oldest := range runs {
		for last := start + 1; last < len(runs) && oldest.first >= firstLive; last++ {
			count := int(runs[last].end - oldest.first)
			if count > maxMergedRecords || runs[last].salt != oldest.salt || runs[last].version != oldest.version {
				break
			}
			if 2*count >= 7*oldest.getCount() {
				return runs[start : last+1]
			}
		}
	}
	return nil
}

// runCursor reads a run's entries in order, with ordinals relative to the merged run.
type runCursor struct {
	run         *run
	offset      uint64
	nextPage    int
	entries     []uint64
	entryBuffer []uint64
}

func (c *runCursor) refillEntries(buffer []byte) (err error) {
	pageCount := min(len(buffer)/pageBytes, c.run.getPageCount()-c.nextPage)
	c.entryBuffer, err = c.run.readPages(c.nextPage, buffer[:pageCount*pageBytes], c.entryBuffer[:0])
	for index := range c.entryBuffer {
		c.entryBuffer[index] += c.offset
	}
	c.entries, c.nextPage = c.entryBuffer, c.nextPage+pageCount
	return err
}

func (x *Index) mergeRuns(inputs []*run) error {
	last := inputs[len(inputs)-1]
	merged := newRun(x.config.RunDirectory, inputs[0].first, last.end, last.lastDigest)
	merged.salt = last.salt
	merged.version = last.version
	buffer := make([]byte, min(bufferPages, merged.getPageCount())*pageBytes)
	cursors := make([]runCursor, len(inputs))
	for index, input := range inputs {
		cursors[index] = runCursor{run: input, offset: input.first - merged.first}
		if err := cursors[index].refillEntries(buffer); err != nil {
			return err
		}
	}
	err := x.writeDeduplicated(merged, func(entries []uint64) error {
		if x.isInterrupted.Load() {
			return errInterrupted
		}
		for index := range entries {
			lowest, entry := 0, cursors[0].entries[0]
			for other := 1; other < len(cursors); other++ {
				if candidate := cursors[other].entries[0]; candidate < entry {
					lowest, entry = other, candidate
				}
			}
			cursor := &cursors[lowest]
			entries[index], cursor.entries = entry, cursor.entries[1:]
			if len(cursor.entries) > 0 {
				continue
			}
			if cursor.nextPage == cursor.run.getPageCount() {
				cursors = slices.Delete(cursors, lowest, lowest+1)
			} else if err := cursor.refillEntries(buffer); err != nil {
				return err
			}
		}
		return nil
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
