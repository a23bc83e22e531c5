package idindex

// uncheckedEntries is the number of entries with one prefix that a run keeps without reading their records, so that an
// occasional renewal costs a merge nothing.
const uncheckedEntries = 2

// entryReader fills entries with the next sorted entries of a run.
type entryReader func(entries []uint64) error

// deduplicator filters the sorted entries of a new run. A signer can renew a key without limit, and a search for
// another key with that prefix reads one record per distinct entry. So an entry whose successor has the same key is
// replaced by a copy of its predecessor, which keeps the order and the entry count.
type deduplicator struct {
	index       *Index
	run         *run
	readInput   entryReader
	records     diskSearch
	unreadCount int
	// pending is the last input entry, whose output depends on its successor.
	pending    uint64
	lastOutput uint64
	// distinctCount is the number of distinct output entries with the prefix of pending.
	distinctCount int
}

// writeDeduplicated writes the file of r from readInput. The files of its live segments exist.
func (x *Index) writeDeduplicated(r *run, readInput entryReader) error {
	var first [1]uint64
	if err := readInput(first[:]); err != nil {
		return err
	}
	d := deduplicator{
		index: x, run: r, readInput: readInput, unreadCount: r.getCount() - 1, pending: first[0],
		records: diskSearch{config: x.config, log: x.getLog(), buffer: make([]byte, RecordBytes)},
	}
	defer func() { _ = d.records.closeSegment() }() // The segment was only read.
	return r.write(x.config.FS, d.readEntries)
}

func (d *deduplicator) readEntries(entries []uint64) error {
	successors := entries[:min(len(entries), d.unreadCount)]
	d.unreadCount -= len(successors)
	if err := d.readInput(successors); err != nil {
		return err
	}
	for index, successor := range successors {
		switch {
		case successor>>ordinalBits != d.pending>>ordinalBits:
			d.lastOutput = d.pending
			d.distinctCount = 0
		case d.distinctCount > 0 && d.pending == d.lastOutput:
		default:
			isSuperseded, err := d.isPendingSuperseded(successor)
			if err != nil {
				return err
			}
			if !isSuperseded {
				d.lastOutput = d.pending
				d.distinctCount++
			}
		}
		entries[index] = d.lastOutput
		d.pending = successor
	}
	if len(successors) < len(entries) {
		entries[len(successors)] = d.pending
	}
	return nil
}

// isPendingSuperseded reports whether no search needs the pending entry, given its successor with the same prefix.
func (d *deduplicator) isPendingSuperseded(successor uint64) (bool, error) {
	if d.distinctCount < uncheckedEntries {
		return false, nil
	}
	ordinal := d.run.getOrdinal(d.pending)
	if successor == d.pending || ordinal < d.records.log.GetFirstLive() {
		return true, nil
	}
	var keys [2]Key
	for index, entry := range [2]uint64{d.pending, successor} {
		record, err := d.records.readRecord(d.run, entry)
		if err != nil && ordinal < d.index.getLog().GetFirstLive() { // A checkpoint removes expired segments.
			return true, nil
		} else if err != nil {
			return false, err
		}
		keys[index] = record.Key
	}
	return keys[0] == keys[1], nil
}
