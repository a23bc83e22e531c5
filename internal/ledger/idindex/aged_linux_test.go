package idindex

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// agedBlockKeys is the size of a block at 20,000 transfers/s.
const agedBlockKeys = 1111

var agedRecordCount = flag.Int("records", 2_000_000, "records that BenchmarkAgedIndex commits")

// delayedFS adds delay to each read, as a network disk with an unlimited queue depth does. A prefetch starts the delay.
type delayedFS struct {
	disk.FS
	delay time.Duration
	// readyTimes holds the end of each prefetch.
	readyTimes map[readLocation]time.Time
	readCount  int
}

type readLocation struct {
	path   string
	offset int64
}

type delayedFile struct {
	disk.File
	fs   *delayedFS
	path string
}

func (d *delayedFS) Open(path string) (disk.File, error) {
	file, err := d.FS.Open(path)
	return delayedFile{file, d, path}, err
}

func (f delayedFile) Prefetch(offset int64, byteCount int) {
	f.fs.readyTimes[readLocation{f.path, offset}] = time.Now().Add(f.fs.delay)
	f.File.Prefetch(offset, byteCount)
}

func (f delayedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount++
	readyTime, isPrefetched := f.fs.readyTimes[readLocation{f.path, offset}]
	if !isPrefetched {
		readyTime = time.Now().Add(f.fs.delay)
	}
	time.Sleep(time.Until(readyTime))
	return f.File.ReadAt(buffer, offset)
}

// agedIndex is an index on the real disk.
type agedIndex struct {
	*testIndex
	root string
	fs   *delayedFS
}

func newAgedIndex(b *testing.B) *agedIndex {
	root := b.TempDir()
	directory, err := disk.OpenDirectory(root)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, directory.Close()) })
	delayed := &delayedFS{FS: directory, readyTimes: map[readLocation]time.Time{}}
	return &agedIndex{newTestIndex(b, delayed, 1<<16), root, delayed}
}

// measureLookups reports the median time of cold lookups of the blocks of getKeys, without and with 1 ms per read.
func (x *agedIndex) measureLookups(b *testing.B, name string, isPresent bool, getKeys func(block uint64) []Key) {
	const blockCount = 5
	for delayIndex, suffix := range []string{"-cold-ms", "-1ms-reads-ms"} {
		x.fs.delay = time.Duration(delayIndex) * time.Millisecond
		x.fs.readCount = 0
		var durations []time.Duration
		for block := range blockCount {
			keys := getKeys(uint64(delayIndex*blockCount + block))
			require.NoError(b, ledgertest.EvictPageCache(x.root))
			clear(x.fs.readyTimes)
			start := time.Now()
			found, err := x.FindAll(keys, 0)
			durations = append(durations, time.Since(start))
			require.NoError(b, err)
			require.Equal(b, isPresent, len(found) == len(keys))
			require.Equal(b, isPresent, len(found) > 0)
		}
		slices.Sort(durations)
		b.ReportMetric(durations[blockCount/2].Seconds()*1000, name+suffix)
	}
	b.ReportMetric(float64(x.fs.readCount)/blockCount, name+"-reads")
	x.fs.delay = 0
}

func generateAbsentKeys(block uint64) []Key { return generateKeys(1<<40+block, agedBlockKeys) }

// BenchmarkAgedIndex commits -records random keys, and then times cold lookups of one block of new keys, and of one of
// random old keys. Run it with -benchtime 1x.
func BenchmarkAgedIndex(b *testing.B) {
	for b.Loop() {
		x := newAgedIndex(b)
		blockCount := uint64(*agedRecordCount / agedBlockKeys)
		growthTime := measureProcessTime(b, func() {
			for height := range blockCount {
				keys := generateKeys(height, agedBlockKeys)
				_, err := x.FindAll(keys, 0)
				require.NoError(b, err)
				if x.commitKeys(keys...); len(x.tables) > 1 {
					x.flushSegments()
				}
			}
		})
		b.ReportMetric(float64(growthTime)/float64(*agedRecordCount), "ns/new-key")
		x.flushSegments()
		require.NoError(b, x.Close())
		x.reopen()
		x.measureLookups(b, "new", false, generateAbsentKeys)
		x.measureLookups(b, "old", true, func(block uint64) []Key {
			keys := make([]Key, agedBlockKeys)
			for index := range keys {
				keys[index] = generateKeys((uint64(index)*blockCount/agedBlockKeys+block)%blockCount, agedBlockKeys)[index]
			}
			return keys
		})
		b.ReportMetric(float64(x.GetStatistics().RunCount), "runs")
		require.NoError(b, x.Close())
	}
}
