package idindex

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Config says where an index keeps its files.
type Config struct {
	FS disk.FS
	// RunDirectory exists and belongs to the index.
	RunDirectory string
	// GetSegmentPath names the file of a segment. The caller writes and removes those files.
	GetSegmentPath func(digest chain.Hash) string
	Logger         *slog.Logger
	// Salt is secret, random and not 0. It affects no result; see runSalt.
	Salt uint64
}

// Index finds committed records. Commit and Freeze are called from one thread; Flush and Compact
// each from one background job at a time; the other methods from any goroutine.
type Index struct {
	config        Config
	isInterrupted atomic.Bool
	// isBuilder means that the index serves no lookups, and so keeps no filters in memory.
	isBuilder bool
	// rebuiltCount counts the runs of appendRebuiltRuns.
	rebuiltCount int

	mutex sync.RWMutex
	log   Log
	// runs, then tables, cover the live records in order. The last table is the active segment.
	// Both slices are replaced, never modified.
	runs   []*run
	tables []*Table
	// generation changes before a file that a concurrent lookup may need is closed or removed.
	generation uint64
}

// Open returns the index of log, whose segments are all in their files. It rebuilds missing and
// damaged runs. A damaged segment gives ErrDamaged.
func Open(config Config, log Log) (*Index, error) {
	x := &Index{config: config, log: log, tables: []*Table{NewTable(log.Active.First, 0)}}
	records, err := x.readSegment(log.Active)
	if err == nil {
		x.tables[0].addEncoded(records)
		err = x.openRuns()
	}
	if err != nil {
		return nil, errors.Join(removeIfDamaged(config, err), x.Close())
	}
	return x, nil
}

func (x *Index) getLog() Log {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.log
}

func (x *Index) getRuns() []*run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.runs
}

func (x *Index) readSegment(segment Segment) ([]byte, error) {
	if segment.Count == 0 {
		return nil, nil
	}
	path, records := x.config.GetSegmentPath(segment.Digest), make([]byte, segment.Count*RecordBytes)
	file, err := openSegment(x.config.FS, path)
	if err == nil {
		err = errors.Join(readExactly(file, path, records, 0), file.Close())
	}
	if err != nil {
		return nil, err
	}
	if ComputeSegmentDigest(records) != segment.Digest {
		return nil, &damageError{path, "its contents do not match its digest"}
	}
	return records, nil
}

// Commit makes log the committed log. It follows from the previous one by Advance and Append(block).
func (x *Index) Commit(log Log, block *Table) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if active := x.tables[len(x.tables)-1]; active.first != log.Active.First {
		x.tables = append(slices.Clip(x.tables), NewTable(log.Active.First, active.GetCount()*17/16))
	}
	if log.GetFirstLive() != x.log.GetFirstLive() {
		x.generation++
		x.dropTablesBelow(log.GetFirstLive())
	}
	x.log = log
	x.tables[len(x.tables)-1].addEncoded(block.data)
}

func (x *Index) dropTablesBelow(ordinal uint64) {
	x.tables = slices.DeleteFunc(slices.Clone(x.tables), func(t *Table) bool { return t.first < ordinal })
}

// FindAll returns the newest committed record of each of keys, by index, except those whose ordinal is
// below firstLive. It removes a file that it finds damaged.
func (x *Index) FindAll(keys []Key, firstLive uint64) (map[int]Record, error) {
	for {
		found := make(map[int]Record)
		x.mutex.RLock()
		log, runs, generation := x.log, x.runs, x.generation
		firstLive = max(firstLive, log.GetFirstLive())
		FindEach(x.tables, keys, firstLive, found)
		x.mutex.RUnlock()

		search := diskSearch{
			records: segmentReader{config: x.config, log: log}, keys: keys, firstLive: firstLive, found: found,
		}
		err := search.searchRuns(runs)
		if err == nil {
			return found, nil
		}
		x.mutex.RLock()
		isCurrent := generation == x.generation
		x.mutex.RUnlock()
		if isCurrent {
			return nil, removeIfDamaged(x.config, err)
		}
	}
}

// SegmentData is a segment with its records.
type SegmentData struct {
	Segment
	Records []byte
}

// Freeze returns the committed segments that are in memory, oldest first. The last is the active
// one. Every other live segment is in its file.
func (x *Index) Freeze() []SegmentData {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	sealedCount := len(x.tables) - 1
	segments := make([]SegmentData, 0, len(x.tables))
	for index, segment := range x.log.Sealed[len(x.log.Sealed)-sealedCount:] {
		segments = append(segments, SegmentData{segment, x.tables[index].getData()})
	}
	return append(segments, SegmentData{x.log.Active, x.tables[sealedCount].getData()})
}

// Flush indexes the sealed segments of a Freeze in one run and releases their memory. The caller has
// written their files.
func (x *Index) Flush(frozen []SegmentData) error {
	sealed := frozen[:len(frozen)-1]
	if len(sealed) == 0 {
		return nil
	}
	first, last := sealed[0].First, sealed[len(sealed)-1]
	entries := make([]entry, 0, last.getEnd()-first)
	format := x.selectFormat()
	for _, segment := range sealed {
		entries = appendEntries(entries, segment.Records, format)
	}
	r, err := x.writeRun(first, last.Digest, format, entries)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append(slices.Clip(x.runs), r)
	x.dropTablesBelow(r.end)
	return nil
}

// Statistics describes the size of an index.
type Statistics struct {
	RecordCount uint64
	RunCount    int
	MemoryBytes int
}

// GetStatistics returns the present size.
func (x *Index) GetStatistics() Statistics {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	statistics := Statistics{RecordCount: x.log.GetEnd() - x.log.GetFirstLive(), RunCount: len(x.runs)}
	for _, r := range x.runs {
		statistics.MemoryBytes += len(r.memory.data)
	}
	for _, t := range x.tables {
		statistics.MemoryBytes += cap(t.data) + 4*len(t.buckets) + 8*len(t.filter)
	}
	return statistics
}

// Interrupt makes a running or later Compact return early.
func (x *Index) Interrupt() { x.isInterrupted.Store(true) }

// Close closes the run files. No Flush or Compact may be running.
func (x *Index) Close() (err error) {
	x.Interrupt()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, r := range x.runs {
		err = errors.Join(err, r.file.Close())
	}
	return err
}
