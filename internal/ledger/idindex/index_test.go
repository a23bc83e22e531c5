package idindex

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const testSalt = 0x6a09e667f3bcc908

// testIndex commits blocks one millisecond apart, and writes segment files as the ledger does.
type testIndex struct {
	*Index
	t      testing.TB
	config Config
	limits Limits
	log    Log
	height uint64
}

func newTestIndex(t testing.TB, fs disk.FS, segmentRecords int) *testIndex {
	require.NoError(t, fs.MakeDirectory("runs"))
	x := &testIndex{
		t: t, limits: Limits{SegmentRecords: segmentRecords, SegmentSpanMs: math.MaxInt64},
		config: Config{
			FS: fs, RunDirectory: "runs", GetSegmentPath: chain.Hash.String, Logger: slog.New(slog.DiscardHandler),
			Salt: testSalt,
		},
	}
	x.reopen()
	return x
}

func (x *testIndex) reopen() {
	var err error
	x.Index, err = Open(x.config, x.log)
	require.NoError(x.t, err)
}

func (x *testIndex) commitKeys(keys ...Key) {
	x.height++
	block := NewTable(x.log.GetEnd(), len(keys))
	for index, key := range keys {
		block.Add(&Record{Key: key, Position: chain.Position{Height: x.height, Index: index}})
	}
	x.log = x.log.Advance(int64(x.height), x.limits).Append(int64(x.height), block)
	x.Commit(x.log, block)
}

func (x *testIndex) flushSegments() {
	frozen := x.Freeze()
	for _, segment := range frozen {
		require.NoError(x.t, disk.ReplaceFile(x.config.FS, segment.Digest.String(), segment.Records))
	}
	require.NoError(x.t, x.Flush(frozen))
	require.NoError(x.t, x.Compact())
}

func (x *testIndex) requireHeight(keys []Key, expectedHeight uint64) {
	found, err := x.FindAll(keys, 0)
	require.NoError(x.t, err)
	for index := range keys {
		require.Equal(x.t, expectedHeight, found[index].Position.Height)
	}
}

func generateKeys(seed uint64, count int) []Key {
	random, keys := rand.NewPCG(seed, 1), make([]Key, count)
	for index := range keys {
		binary.BigEndian.PutUint64(keys[index][:], random.Uint64())
		binary.BigEndian.PutUint64(keys[index][8:], random.Uint64())
	}
	return keys
}

func TestRecordsSurviveMergesOfLargeRunsAndRebuilds(t *testing.T) {
	const blockCount, blockKeys = 70, 2500
	memory := disk.NewMemory()
	x := newTestIndex(t, memory, 2*blockKeys)
	for height := range uint64(blockCount) {
		x.commitKeys(generateKeys(height+1, blockKeys)...)
		x.flushSegments()
	}
	runCount := x.GetStatistics().RunCount
	require.LessOrEqual(t, runCount, 6, "runs for 34 segments")
	removeFirstRun := func() {
		require.NoError(t, memory.Remove(x.runs[0].path))
		x.reopen()
	}
	for _, step := range []func(){x.reopen, removeFirstRun} {
		step()
		require.Equal(t, runCount, x.GetStatistics().RunCount)
		for height := range uint64(blockCount) {
			x.requireHeight(generateKeys(height+1, blockKeys), height+1)
		}
		x.requireHeight(generateKeys(0, 50_000), 0)
	}
}

func TestKeysWithOnePrefixSpanPages(t *testing.T) {
	pageEntries := narrowLayout.getPageEntries()
	x, keys := newTestIndex(t, disk.NewMemory(), 1), generateKeys(1, 4*pageEntries)
	x.config.Salt = 0 // As in version 1, where a key starts with its prefix.
	x.reopen()
	for index := range keys[:3*pageEntries] {
		copy(keys[index][:], "prefix")
	}
	x.commitKeys(keys[1:]...)
	x.commitKeys()
	x.flushSegments()
	x.requireHeight(keys[1:], 1)
	x.requireHeight(keys[:1], 0)
}

func TestExpiryDoesNotDependOnFlushOrCompaction(t *testing.T) {
	for flushInterval := range uint64(8) {
		x := newTestIndex(t, disk.NewMemory(), 1)
		for height := uint64(1); height <= 60; height++ {
			// Each key returns in the block in which its record expires.
			x.limits.ExpiryTimeMs = int64(height) - 19
			x.commitKeys(generateKeys(height%20, 3)...)
			if height%(flushInterval*5+1) == 0 {
				x.flushSegments()
			}
			for age := range min(height, 20) {
				x.requireHeight(generateKeys((height-age)%20, 3), height-age)
			}
		}
		x.limits.ExpiryTimeMs = math.MaxInt64
		x.commitKeys()
		x.requireHeight(generateKeys(0, 3), 0)
		require.NoError(t, x.Compact())
		require.Zero(t, x.GetStatistics().RunCount)
	}
}

func TestFilterPassesFewAbsentKeys(t *testing.T) {
	const keyCount = 200_000
	f, format := make(filter, getFilterBytes(keyCount)), newRunFormat(runVersion, testSalt)
	buildProbes := func(seed uint64) (probes []probe) {
		for _, key := range generateKeys(seed, keyCount) {
			probes = append(probes, format.buildProbe(format.computePrefix(key[:])))
		}
		return probes
	}
	for _, p := range buildProbes(1) {
		f.add(p)
	}
	require.Len(t, f.appendMatches(nil, buildProbes(1)), keyCount)
	require.Less(t, len(f.appendMatches(nil, buildProbes(2))), keyCount*15/10_000)
}

var benchmarkKeys = flag.Int("keys", 1_000_000, "keys that BenchmarkIndex inserts")

func measureProcessTime(b *testing.B, work func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkIndex reports process CPU time per key, flushes and merges included, for random keys in
// blocks of 8,000. Run it with -benchtime 1x.
func BenchmarkIndex(b *testing.B) {
	const blockKeys, lookupBlocks = 8000, 50
	for b.Loop() {
		directory, err := disk.OpenDirectory(b.TempDir())
		require.NoError(b, err)
		x := newTestIndex(b, directory, 1<<16)
		insertTime := measureProcessTime(b, func() {
			for height := range uint64(*benchmarkKeys / blockKeys) {
				if x.commitKeys(generateKeys(height, blockKeys)...); len(x.tables) > 1 {
					x.flushSegments()
				}
			}
		})
		b.ReportMetric(float64(insertTime)/float64(*benchmarkKeys), "ns/insert")
		for index, unit := range []string{"ns/hit", "ns/miss"} {
			lookupTime := measureProcessTime(b, func() {
				for block := range uint64(lookupBlocks) {
					_, err := x.FindAll(generateKeys(uint64(index)<<40+block*x.height/lookupBlocks, blockKeys), 0)
					require.NoError(b, err)
				}
			})
			b.ReportMetric(float64(lookupTime)/(lookupBlocks*blockKeys), unit)
		}
		b.ReportMetric(float64(x.GetStatistics().MemoryBytes)/1e6, "memory-MB")
		b.ReportMetric(float64(x.GetStatistics().RunCount), "runs")
		x.flushSegments()
		for _, r := range x.runs {
			require.NoError(b, directory.Remove(r.path))
		}
		require.NoError(b, x.Close())
		b.ReportMetric(float64(measureProcessTime(b, x.reopen))/float64(*benchmarkKeys), "ns/rebuild")
		require.NoError(b, x.Close())
		require.NoError(b, directory.Close())
	}
}

func TestRunThatFillsTheDiskLeavesNoTemporaryFile(t *testing.T) {
	memory := disk.NewMemory()
	x := newTestIndex(t, memory, 1)
	x.commitKeys(Key{1})
	x.commitKeys(Key{2})
	memory.SetFaultInjector(func(operation disk.Operation, _ string) error {
		if operation == disk.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, x.Flush(x.Freeze()), syscall.ENOSPC)
	names, err := memory.ListDirectory(x.config.RunDirectory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestOneRestartRebuildsEveryDamagedRun(t *testing.T) {
	const blockCount, blockKeys = 24, 500
	memory := disk.NewMemory()
	x := newTestIndex(t, memory, blockKeys)
	for height := range uint64(blockCount) {
		x.commitKeys(generateKeys(height+1, blockKeys)...)
		x.flushSegments()
	}
	require.Greater(t, len(x.runs), 2)
	for _, r := range x.runs {
		require.NoError(t, memory.FlipBit(r.path, 0))
	}
	_, err := x.FindAll(generateKeys(blockCount-1, blockKeys), 0)
	require.ErrorIs(t, err, ErrDamaged)
	x.reopen()
	for height := range uint64(blockCount) {
		x.requireHeight(generateKeys(height+1, blockKeys), height+1)
	}
	names, err := memory.ListDirectory("runs")
	require.NoError(t, err)
	require.NotContains(t, names, damageMarkerName)
}
