package idindex

import (
	"slices"
	"sort"
)

// cursorBytes keeps the entries of one step of a merge in the CPU cache.
const cursorBytes = 64 << 10

// runCursor reads a run's entries in order, with offsets in the merged run.
type runCursor struct {
	run         *run
	firstOffset uint64
	nextPage    int
	entries     []entry
	entryBuffer []entry
}

func (c *runCursor) hasUnreadPages() bool { return c.nextPage < c.run.getPageCount() }

func (c *runCursor) refillEntries(buffer []byte) error {
	layout, entryBytes := c.run.runLayout, c.run.getEntryBytes()
	buffer = buffer[:min(len(buffer), (c.run.getPageCount()-c.nextPage)*layout.pageBytes)]
	if err := c.run.readPages(c.nextPage, buffer); err != nil {
		return err
	}
	entries := slices.Grow(c.entryBuffer[:0], len(buffer)/entryBytes)
	for page := range slices.Chunk(buffer, layout.pageBytes) {
		for index := range c.run.countPageEntries(c.nextPage) {
			e := layout.readEntry(page[index*entryBytes:])
			entries = append(entries, entry{e.prefix, e.offset + c.firstOffset})
		}
		c.nextPage++
	}
	c.entries, c.entryBuffer = entries, entries
	return nil
}

// runMerger reads the entries of consecutive runs in order. It sorts one range of prefixes at a time, so an entry
// costs the same for any number of runs.
type runMerger struct {
	cursors    []runCursor
	pageBuffer []byte
	gathered   []entry
	sorter     entrySorter
	sorted     []entry
}

func newRunMerger(inputs []*run) *runMerger {
	m := new(runMerger)
	maxPageCount := 0
	for _, input := range inputs {
		m.cursors = append(m.cursors, runCursor{run: input, firstOffset: input.first - inputs[0].first})
		maxPageCount = max(maxPageCount, input.getPageCount())
	}
	m.pageBuffer = make([]byte, min(cursorBytes, maxPageCount*inputs[0].pageBytes))
	return m
}

// readEntries is an entryReader.
func (m *runMerger) readEntries(entries []entry) error {
	for len(entries) > 0 {
		if len(m.sorted) == 0 {
			if err := m.sortNextRange(); err != nil {
				return err
			}
		}
		count := copy(entries, m.sorted)
		entries, m.sorted = entries[count:], m.sorted[count:]
	}
	return nil
}

// sortNextRange takes the buffered entries that no unread entry is below.
func (m *runMerger) sortNextRange() error {
	limit := entry{^uint64(0), ^uint64(0)}
	for index := range m.cursors {
		cursor := &m.cursors[index]
		if len(cursor.entries) == 0 && cursor.hasUnreadPages() {
			if err := cursor.refillEntries(m.pageBuffer); err != nil {
				return err
			}
		}
		if cursor.hasUnreadPages() && cursor.entries[len(cursor.entries)-1].isBelow(limit) {
			limit = cursor.entries[len(cursor.entries)-1]
		}
	}
	m.gathered = m.gathered[:0]
	for index := range m.cursors {
		entries := m.cursors[index].entries
		count := sort.Search(len(entries), func(index int) bool { return limit.isBelow(entries[index]) })
		m.gathered, m.cursors[index].entries = append(m.gathered, entries[:count]...), entries[count:]
	}
	m.sorted = m.sorter.sortEntries(m.gathered)
	return nil
}
