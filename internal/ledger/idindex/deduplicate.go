package idindex

// uncheckedEntries is the number of entries with one prefix that a run keeps without reading their records, so that an
// occasional renewal costs a merge nothing.
const uncheckedEntries = 2

// entryReader fills entries with the next sorted entries of a run.
type entryReader func(entries []entry) error

// deduplicator filters the sorted entries of a new run. A signer can renew a key without limit, and a search for
// another key with that prefix reads one record per distinct entry. So an entry whose successor has the same key is
// replaced by a copy of its predecessor, which keeps the order and the entry count.
type deduplicator struct {
	index       *Index
	run         *run
	readInput   entryReader
	records     segmentReader
	unreadCount int
	// pending is the last input entry, whose output depends on its successor.
	pending    entry
	lastOutput entry
	// distinctCount is the number of distinct output entries with the prefix of pending.
	distinctCount int
}

// writeDeduplicated writes the file of r from readInput. The files of its live segments exist.
func (x *Index) writeDeduplicated(r *run, readInput entryReader) error {
	var first [1]entry
	if err := readInput(first[:]); err != nil {
		return err
	}
	d := deduplicator{
		index: x, run: r, readInput: readInput, unreadCount: r.getCount() - 1, pending: first[0],
		records: segmentReader{config: x.config, log: x.getLog()},
	}
	defer func() { _ = d.records.closeSegments() }() // They were only read.
	err := r.write(x.config.FS, d.readEntries)
	if x.isBuilder {
		r.memory, r.fences, r.filter = nil, nil, nil
	}
	return err
}

func (d *deduplicator) readEntries(entries []entry) error {
	successors := entries[:min(len(entries), d.unreadCount)]
	d.unreadCount -= len(successors)
	if err := d.readInput(successors); err != nil {
		return err
	}
	for index, successor := range successors {
		switch {
		case successor.prefix != d.pending.prefix:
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
func (d *deduplicator) isPendingSuperseded(successor entry) (bool, error) {
	if d.distinctCount < uncheckedEntries {
		return false, nil
	}
	ordinal := d.run.getOrdinal(d.pending)
	if successor == d.pending || ordinal < d.records.log.GetFirstLive() {
		return true, nil
	}
	var keys [2]Key
	for index, e := range [2]entry{d.pending, successor} {
		record, err := d.records.readRecord(d.run, e)
		if err != nil && ordinal < d.index.getLog().GetFirstLive() { // A checkpoint removes expired segments.
			return true, nil
		} else if err != nil {
			return false, err
		}
		keys[index] = record.Key
	}
	return keys[0] == keys[1], nil
}
