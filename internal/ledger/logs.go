package ledger

import (
	"errors"
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// The state has three logs of ID records, which differ in how long they keep a record. Protocol 1 uses
// only the first.
const (
	// idLog keeps a record for as long as an operation that it answered can execute.
	idLog = iota
	// cancelLog never forgets, since a cancel also covers operations that are dated far ahead.
	cancelLog
	// batchLog keeps a batch for up to batchRetentionMs, so that its signer is charged for it once.
	batchLog
	logCount
)

const (
	// A segment spans at most 1/segmentsPerRetention of the retention, or minSegmentSpanMs, which
	// bounds how long a record outlives the retention under light load.
	segmentsPerRetention = 16
	minSegmentSpanMs     = 1000
	batchRetentionMs     = 20 * 60 * 1000
)

const runDirectory = "ledger/runs"

var runDirectories = [logCount]string{runDirectory, "ledger/cancel-runs", "ledger/batch-runs"}

type logSet [logCount]idindex.Log

// advance returns the logs at the start of a block with timeMs. idLog keeps its last retainedCount records.
func (logs logSet) advance(
	protocol *chain.Protocol, timeMs, horizonMs, retentionMs int64, segmentRecords int, retainedCount uint64,
) logSet {
	// An operation that executed at time T was created no later than T + MaxClockSkewMs.
	spanMs, expiryTimeMs := max(retentionMs/segmentsPerRetention, minSegmentSpanMs), horizonMs-MaxClockSkewMs
	for kind, limits := range [logCount]idindex.Limits{
		idLog:     {SegmentSpanMs: spanMs, ExpiryTimeMs: expiryTimeMs, RetainedCount: retainedCount},
		cancelLog: {SegmentSpanMs: math.MaxInt64, ExpiryTimeMs: math.MinInt64},
		batchLog: {
			SegmentSpanMs: min(spanMs, batchRetentionMs/4), ExpiryTimeMs: max(expiryTimeMs, timeMs-batchRetentionMs),
		},
	} {
		limits.SegmentRecords = segmentRecords
		limits.IsChained = protocol.ChainsIDSegments
		logs[kind] = logs[kind].Advance(timeMs, limits)
	}
	return logs
}

func (logs logSet) countSealedSegments() (count int) {
	for _, log := range logs {
		count += len(log.Sealed)
	}
	return count
}

// indexSet holds the index of each log.
type indexSet [logCount]*idindex.Index

func (indexes indexSet) interrupt() {
	for _, index := range indexes {
		index.Interrupt()
	}
}

func (indexes indexSet) close() (err error) {
	for _, index := range indexes {
		if index != nil {
			err = errors.Join(err, index.Close())
		}
	}
	return err
}

// logWriter is one log during the execution of a block.
type logWriter struct {
	firstLive uint64
	// tables holds the records of the uncommitted ancestors and, last, of the block.
	tables []*idindex.Table
	// earlier holds the newest record before the block of each key of lookUpEarlier that has one, by index.
	earlier map[int]idindex.Record
}

func newLogWriter(kind int, log idindex.Log, branch []*Execution, expectedCount int) *logWriter {
	w := &logWriter{firstLive: log.GetFirstLive()}
	for _, ancestor := range branch {
		if ancestor.tables[kind].GetCount() > 0 {
			w.tables = append(w.tables, ancestor.tables[kind])
		}
	}
	w.tables = append(w.tables, idindex.NewTable(log.GetEnd(), expectedCount))
	return w
}

func (w *logWriter) getBlockTable() *idindex.Table { return w.tables[len(w.tables)-1] }

// lookUpEarlier reads the records of keys in the committed blocks and the uncommitted ancestors. An old record costs
// two disk reads, which runner overlaps.
func (w *logWriter) lookUpEarlier(index *idindex.Index, keys []idindex.Key, runner chain.ParallelRunner) error {
	const rangeKeys = 512
	rangeCount := (len(keys) + rangeKeys - 1) / rangeKeys
	found, failures := make([]map[int]idindex.Record, rangeCount), make([]error, rangeCount)
	runner.RunJobs(len(keys), rangeCount, func(job int) {
		jobKeys := keys[job*rangeKeys : min((job+1)*rangeKeys, len(keys))]
		if found[job], failures[job] = index.FindAll(jobKeys, w.firstLive); failures[job] == nil {
			idindex.FindEach(w.tables[:len(w.tables)-1], jobKeys, w.firstLive, found[job])
		}
	})
	w.earlier = map[int]idindex.Record{}
	for job, records := range found {
		for offset, record := range records {
			w.earlier[job*rangeKeys+offset] = record
		}
	}
	return errors.Join(failures...)
}

// find returns the newest record of key, which lookUpEarlier had at index.
func (w *logWriter) find(index int, key idindex.Key) (record idindex.Record, found bool) {
	if record, found = idindex.Find(w.tables[len(w.tables)-1:], key, w.firstLive); !found {
		record, found = w.earlier[index]
	}
	return record, found
}

// mayContain is false for most keys that find would not find, and true for all others.
func (w *logWriter) mayContain(index int, key *idindex.Key) bool {
	if len(w.earlier) > 0 {
		if _, found := w.earlier[index]; found {
			return true
		}
	}
	return w.getBlockTable().MayContain(key)
}
