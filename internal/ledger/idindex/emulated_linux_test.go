package idindex

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

var (
	emulatedRecordCount = flag.Int("emulated-records", 20_000_000, "live records that the emulated benchmarks stand for")
	isEmulatedInstalled = flag.Bool("emulated-installation", false, "use the runs of a snapshot that was just installed")
)

const emulatedSegmentRecords = 1 << 16

// listRunSizes applies the merge policy to the runs of recordCount records, as a validator that executes every block
// does, or one that installs a snapshot.
func listRunSizes(recordCount uint64, isInstalled bool) (sizes []int) {
	stepCount, mergeInterval := uint64(emulatedSegmentRecords), uint64(emulatedSegmentRecords)
	if isInstalled {
		stepCount, mergeInterval = maxRebuildRecords, rebuildMergeInputs*maxRebuildRecords
	}
	var runs []*run
	format := newRunFormat(runVersion, testSalt)
	for end := stepCount; end <= recordCount; end += stepCount {
		runs = append(runs, &run{runFormat: format, first: end - stepCount, end: end})
		log := Log{Sealed: []Segment{{}}, Active: Segment{First: end}}
		if isInstalled {
			log.Active.First = recordCount
		}
		for end%mergeInterval == 0 {
			inputs := selectMerge(runs, 0, computeRunLimit(log))
			if inputs == nil {
				break
			}
			inputs[0].end = inputs[len(inputs)-1].end
			runs = append(runs[:cap(runs)-cap(inputs)+1], runs[cap(runs)-cap(inputs)+len(inputs):]...)
		}
	}
	for _, r := range runs {
		sizes = append(sizes, r.getCount())
	}
	return sizes
}

func TestRunCountStaysSmallUpToAWeekAt20000PerSecond(t *testing.T) {
	for _, recordCount := range []uint64{140e6, 2.4e9, 12.1e9} {
		for isInstalled, maxRunCount := range map[bool]int{false: 36, true: 36 + rebuildMergeInputs} {
			sizes := listRunSizes(recordCount, isInstalled)
			require.LessOrEqual(t, len(sizes), maxRunCount, "runs for %d records: %v", recordCount, sizes)
			require.LessOrEqual(t, sizes[0], max(minRunLimit, int(recordCount)/minFullRunCount))
		}
	}
}

// writeSyntheticRun returns a real run file with random prefixes, which has no segments.
func (x *agedIndex) writeSyntheticRun(count int) *run {
	r := newRun(x.config.RunDirectory, newRunFormat(runVersion, testSalt), 0, uint64(count), chain.Hash{})
	step, index := uint64(1)<<r.prefixBits/uint64(count), uint64(0)
	require.NoError(x.t, r.write(x.config.FS, func(entries []entry) error {
		for position := range entries {
			entries[position] = entry{index*step + rand.Uint64N(step), index}
			index++
		}
		return nil
	}))
	require.NoError(x.t, r.file.Close())
	return r
}

// BenchmarkEmulatedIndex times cold lookups of new keys among -emulated-records records. The runs have the sizes that
// the merges give, and real filters and files. Runs within 20% below one share its file, under other salts. There
// are no segments, which one new key in 23,000 would read at 12 billion records. Run it with -benchtime 1x.
func BenchmarkEmulatedIndex(b *testing.B) {
	for b.Loop() {
		x := newAgedIndex(b)
		var original *run
		recordCount := 0
		sizes := listRunSizes(uint64(*emulatedRecordCount), *isEmulatedInstalled)
		slices.Sort(sizes)
		for index, size := range slices.Backward(sizes) {
			if original == nil || 5*size < 4*original.getCount() {
				original = x.writeSyntheticRun(size)
			}
			r := newRun(x.config.RunDirectory, runFormat{}, 0, original.end, chain.Hash{})
			require.NoError(b, r.load(x.config.FS))
			r.salt += runSalt(index)
			x.runs = append(x.runs, r)
			recordCount += r.getCount()
		}
		x.Index.log.Active.First = 1 << 40 // A matching entry then counts as expired.
		x.measureLookups(b, "new", false, generateAbsentKeys)
		process, err := procfs.Self()
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		b.ReportMetric(float64(status.VmRSS)/1e9, "resident-GB")
		b.ReportMetric(float64(x.GetStatistics().MemoryBytes)/1e9, "filters-GB")
		b.ReportMetric(float64(recordCount)/1e9, "billion-records")
		b.ReportMetric(float64(len(x.runs)), "runs")
		require.NoError(b, x.Close())
	}
}

// BenchmarkSealing seals one segment and expires one in a log of -emulated-records records.
func BenchmarkSealing(b *testing.B) {
	for name, isChained := range map[string]bool{"listed": false, "chained": true} {
		b.Run(name, func(b *testing.B) {
			var full Log
			for first := uint64(0); first < uint64(*emulatedRecordCount); first += emulatedSegmentRecords {
				full.Sealed = append(full.Sealed, Segment{First: first, Count: emulatedSegmentRecords})
				full.Active.First = first + emulatedSegmentRecords
			}
			log := ReadLog(codec.NewReader(codec.Encode(full)), false)
			limits := Limits{
				SegmentRecords: 1, SegmentSpanMs: time.Hour.Milliseconds(), ExpiryTimeMs: 1, IsChained: isChained,
				RetainedCount: log.GetEnd(),
			}
			log = log.Advance(0, limits)
			for b.Loop() {
				log.Active.Count = emulatedSegmentRecords
				log = log.Advance(0, limits)
			}
			require.Len(b, log.Sealed, len(full.Sealed))
		})
	}
}
