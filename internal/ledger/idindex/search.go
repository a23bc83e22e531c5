package idindex

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
)

// candidate is a run whose filter passes the key with keyIndex.
type candidate struct {
	keyIndex int
	run      *run
	// limit is the highest entry of run that may be the key's, and has not been read.
	limit entry
}

// lookup is the search for one key. It visits the distinct entries with the key's prefix, newest first.
type lookup struct {
	// candidates is empty once the search has ended.
	candidates []candidate
	// page and match belong to the first candidate.
	page  int
	match entry
}

// diskSearch is one FindAll over the runs and segment files. All its lookups take each step together, so that their
// reads overlap.
type diskSearch struct {
	records    segmentReader
	keys       []Key
	firstLive  uint64
	found      map[int]Record
	pageBuffer []byte
}

func (s *diskSearch) searchRuns(runs []*run) (err error) {
	defer func() { err = errors.Join(err, s.records.closeSegments()) }()
	for lookups := s.listLookups(runs); len(lookups) > 0; {
		matched, err := s.matchEntries(lookups)
		if err != nil {
			return err
		}
		slices.SortFunc(matched, func(a, b *lookup) int { return cmp.Compare(a.getOrdinal(), b.getOrdinal()) })
		for group := range slices.Chunk(matched, maxOpenSegments) {
			if err := s.compareRecords(group); err != nil {
				return err
			}
		}
		lookups = slices.DeleteFunc(lookups, func(l lookup) bool { return len(l.candidates) == 0 })
	}
	return nil
}

func (l *lookup) getOrdinal() uint64 { return l.candidates[0].run.getOrdinal(l.match) }

// listLookups returns a lookup for each key that is not yet found and passes a filter.
func (s *diskSearch) listLookups(runs []*run) (lookups []lookup) {
	defer runtime.KeepAlive(runs)
	var candidates []candidate
	var probeBuffer [chunkKeys]probe
	var matchBuffer [chunkKeys]int
	for start := 0; start < len(s.keys); start += chunkKeys {
		keys := s.keys[start:min(start+chunkKeys, len(s.keys))]
		var format runFormat
		for _, r := range slices.Backward(runs) {
			probes := probeBuffer[:len(keys)]
			if r.runFormat != format {
				format = r.runFormat
				for index := range keys {
					probes[index] = format.buildProbe(format.computePrefix(keys[index][:]))
				}
			}
			for _, index := range r.filter.appendMatches(matchBuffer[:0], probes) {
				if _, hasNewer := s.found[start+index]; !hasNewer {
					limit := entry{r.computePrefix(keys[index][:]), r.getMaxOffset()}
					candidates = append(candidates, candidate{start + index, r, limit})
				}
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.keyIndex, b.keyIndex) })
	for len(candidates) > 0 {
		count := 1
		for count < len(candidates) && candidates[count].keyIndex == candidates[0].keyIndex {
			count++
		}
		lookups, candidates = append(lookups, lookup{candidates: candidates[:count]}), candidates[count:]
	}
	return lookups
}

// matchEntries reads one page per lookup. It returns those whose first candidate has a further live entry with their
// prefix, and moves the others to their next candidate.
func (s *diskSearch) matchEntries(lookups []lookup) (matched []*lookup, err error) {
	for index := range lookups {
		l := &lookups[index]
		r := l.candidates[0].run
		if l.page = r.findPage(l.candidates[0].limit); l.page >= 0 && len(lookups) > 1 {
			r.file.Prefetch(r.getPageOffset(l.page), r.pageBytes)
		}
	}
	for index := range lookups {
		l := &lookups[index]
		r, limit := l.candidates[0].run, l.candidates[0].limit
		if l.page >= 0 {
			s.pageBuffer = slices.Grow(s.pageBuffer[:0], r.pageBytes)[:r.pageBytes]
			if err := r.readPages(l.page, s.pageBuffer); err != nil {
				return nil, err
			}
			entryIndex := max(0, r.findLastEntry(s.pageBuffer, r.countPageEntries(l.page), limit))
			l.match = r.readEntry(s.pageBuffer[entryIndex*r.getEntryBytes():])
		}
		if l.page >= 0 && l.match.prefix == limit.prefix && l.getOrdinal() >= s.firstLive {
			matched = append(matched, l)
		} else {
			l.candidates = l.candidates[1:]
		}
	}
	return matched, nil
}

// compareRecords reads the record of each lookup's match, and ends the lookup if it has the key.
func (s *diskSearch) compareRecords(lookups []*lookup) error {
	if err := s.records.closeSegments(); err != nil {
		return err
	}
	for _, l := range lookups[1:] {
		if err := s.records.prefetchRecord(l.getOrdinal()); err != nil {
			return err
		}
	}
	for _, l := range lookups {
		first := &l.candidates[0]
		record, err := s.records.readRecord(first.run, l.match)
		switch {
		case err != nil:
			return err
		case record.Key == s.keys[first.keyIndex]:
			s.found[first.keyIndex] = record
			l.candidates = nil
		case l.match.offset == 0:
			l.candidates = l.candidates[1:]
		default:
			first.limit.offset = l.match.offset - 1
		}
	}
	return nil
}
